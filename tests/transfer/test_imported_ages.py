"""Retention continues across moves and restores: nothing is deleted early or stays twice as long."""

import itertools
import random

import pytest
from msgspec.structs import replace

from fedkin.ledger.rules.retention import get_receipt_round_id
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_parameters
from tests.ledger.records import CLIENT_IDS
from tests.server.test_side_failures import sync_model
from tests.transfer.simulated_nodes import SimulatedNode
from tests.transfer.test_imported_gaps import transfer_federation

STEP_S, UPLOAD_RETENTION_S, HISTORY_RETENTION_S = 20, 1000, 4000
SETTINGS = {"upload_retention_s": UPLOAD_RETENTION_S, "history_retention_s": HISTORY_RETENTION_S}
RECEIPTS, RETAINED_UPLOADS, LINEAGES = "receipts", "retained", "lineages"


async def create_aged_node(path):
    node = SimulatedNode(path, **SETTINGS)
    for sequence in range(1, 301):
        node.sync_client("a", sequence, [])
        await node.run_for(STEP_S)
    return node


@pytest.mark.parametrize("seed", range(4))
async def test_rows_expire_at_their_own_ages_across_repeated_moves(seed, tmp_path, monkeypatch):
    monkeypatch.setattr("fedkin.server.transfer.exporter.ROWS_PER_PAGE", 64)
    generator, node = random.Random(seed), SimulatedNode(tmp_path / "0", **SETTINGS)
    sequences = {client_id: itertools.count(1) for client_id in CLIENT_IDS}
    move_steps, times_s, round_ids = {300, *generator.sample(range(200, 500), 2)}, {}, {}
    for step in range(800):
        if step in move_steps:
            source, node = node, SimulatedNode(tmp_path / str(step))
            for sequence in range(1, generator.choice([1, 1000])):  # Its ids and its clock can be higher.
                node.sync_client("a", sequence, [])
                node.advance_time(STEP_S, STEP_S)
            await node.import_federation(source)
        client_id, neighbor_id = generator.sample(CLIENT_IDS, 2)
        key = client_id, next(sequences[client_id])
        times_s[key], round_ids[key] = step * STEP_S, node.sync_client(*key, [neighbor_id]).upload.round_id
        await node.run_for(STEP_S)

        for query, retention_s in (
            (RETAINED_UPLOADS, UPLOAD_RETENTION_S),
            (LINEAGES, HISTORY_RETENTION_S),
            (RECEIPTS, HISTORY_RETENTION_S + UPLOAD_RETENTION_S),
        ):
            rows, start_s = node.select_rows(query), (step + 1) * STEP_S - retention_s
            assert rows >= {key for key, time_s in times_s.items() if time_s > start_s}, (step, query)
            assert len(rows) <= 1.3 * retention_s / STEP_S, (step, query)
        deleted_keys = round_ids.keys() - node.select_rows(RECEIPTS)
        assert max(map(round_ids.get, deleted_keys), default=0) <= get_receipt_round_id(node.federation)
        assert get_receipt_round_id(node.federation) < min(list(round_ids.values())[-150:])
        for model in node.replica.database.history.list_models("f", client_id, 2**62, 1000)[-3:]:
            assert len(node.replica.find_uploads(model.get_upload_ids())) == len(model.get_upload_ids())


async def test_receipts_outlast_their_lineages_after_an_interrupted_move(tmp_path):
    """One node takes a retained lineage without the receipt of an input for a damaged file."""
    source, node = await create_aged_node(tmp_path / "source"), SimulatedNode(tmp_path / "destination")
    await node.import_federation(source, "importing")
    for sequence in range(301, 501):
        source.sync_client("a", sequence, [])
        await source.run_for(STEP_S)
    await node.import_pages(source, node.federation.lifecycle.imported.cursor)
    node.change_phase("active")
    while models := node.replica.database.history.list_models("f", "a", 2**62, 1000):
        assert len(node.replica.find_uploads([each.own_upload_id for each in models])) == len(models)
        await node.run_for(5 * STEP_S)


def remove_ages(page):
    """Return the page as release 0.4.0 wrote it."""
    summary = replace(page.rows.summary, receipt_round_id=None)
    rows = replace(page.rows, summary=summary, upload_ages=[], model_ages=[])
    return replace(page, uploads=[replace(each, expiry_age_s=0) for each in page.uploads], rows=rows)


async def test_rows_of_an_export_without_ages_get_a_whole_retention(tmp_path):
    source, node = await create_aged_node(tmp_path / "source"), SimulatedNode(tmp_path / "destination")
    await node.import_federation(source, convert_page=remove_ages)
    while node.clock_s < HISTORY_RETENTION_S:
        for query in [RECEIPTS, LINEAGES] + [RETAINED_UPLOADS] * (node.clock_s < UPLOAD_RETENTION_S):
            assert node.select_rows(query) == source.select_rows(query)
        await node.run_for(STEP_S)
    for _ in range(100):
        await node.run_for(STEP_S)
    assert node.select_rows(RECEIPTS) == {("a", 300)}


async def test_imported_ages_expire_nothing_until_the_restore_is_resumed(tmp_path):
    source, node = await create_aged_node(tmp_path / "source"), SimulatedNode(tmp_path / "destination")
    await node.import_federation(source, "suspended")
    while node.clock_s < 0.9 * UPLOAD_RETENTION_S:
        await node.run_for(STEP_S)
    for query in RECEIPTS, LINEAGES, RETAINED_UPLOADS:
        assert node.select_rows(query) >= source.select_rows(query)
    node.change_phase("active")
    await node.run_for(UPLOAD_RETENTION_S // 20)
    assert len(node.select_rows(RETAINED_UPLOADS)) < 10


@pytest.mark.parametrize("command", ["move", "restore"])
def test_upload_expires_before_a_later_one_of_the_same_import(command, first, second, name, tmp_path):
    """Without their ages, all uploads of an import expire at once."""
    first.create_federation(name, create_parameters(size=10))
    first.create_federation(timer_name := f"{name}-timer", create_parameters(size=10), upload_retention_s=12)
    client, timer = RawClient.enroll(first, name), RawClient.enroll(first, timer_name)
    for each, sequence in (client, 1), (timer, 1), (timer, 2):
        sync_model(each, sequence)
    wait_until(lambda: timer.send("GET", "/uploads/1").status == 410, "12 s of ledger time have passed")
    for sequence in (2, 3):
        sync_model(client, sequence)
    client.cluster = transfer_federation(command, first, second, name, tmp_path)
    client.cluster.admin.update_settings(name, {"upload_retention_s": 12, "history_retention_s": 12})
    for path in "/uploads/{}", "/models/{}/lineage":
        wait_until(lambda path=path: client.send("GET", path.format(1)).status == 410, "the old one expires")
        assert client.send("GET", path.format(2)).status == 200
