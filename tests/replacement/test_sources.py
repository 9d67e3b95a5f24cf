"""Which version a rollback copies if the history lacks some."""

import pytest

from fedkin import Client, ExpiredError
from fedkin.ledger.rules.replacement import MAX_REPLACEMENT_COUNT
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.known_issues.marks import check_behavior, mark_known_issue
from tests.replacement.fleet import Fleet, list_contents, list_input_ids
from tests.transfer.commands import run_command


def is_lineage_expired(cluster, name, version):
    try:
        cluster.admin.get_lineage(name, "store-0", version)
    except ExpiredError:
        return True
    return False


def test_lineage_that_expired_before_a_restore_is_not_the_initial_model(cluster, name, tmp_path):
    fleet = Fleet(cluster, name, 1)
    round_id = fleet.run_rounds(2)
    fleet.run_rounds(2)
    cluster.admin.update_settings(name, {"upload_retention_s": 0, "history_retention_s": 0})
    wait_until(lambda: is_lineage_expired(cluster, name, 3), "the lineage expires", 90)
    cluster.admin.update_settings(name, {"upload_retention_s": 3600, "history_retention_s": 3600})
    assert cluster.admin.plan_rollback(name, to_round=round_id).expired_ids == ["store-0"]
    run_command(cluster, "federation", "backup", name, tmp_path / "backup")
    run_command(cluster, "federation", "restore", tmp_path / "backup", "--replace", input_text=f"{name}\n")
    run_command(cluster, "federation", "resume", name, "--keep-training", "--take-over", "--confirm", name)

    with pytest.raises(ExpiredError, match="nothing was changed"):
        fleet.roll_back(to_round=round_id)
    assert list_contents(fleet.models) == list_contents(fleet.read_models())


def test_version_of_an_erasure_stays_readable_after_a_rollback_to_it(cluster, name, tmp_path):
    fleet = Fleet(cluster, name, 1)
    fleet.run_rounds(2)
    cluster.admin.erase_client(name, "store-0", confirm="store-0")
    round_id = cluster.admin.get_phase(name).round_id
    fleet.clients = [Client(cluster.admin.rotate_client(name, "store-0"), tmp_path)]
    (initial,) = fleet.read_models()
    fleet.run_rounds(1)
    fleet.roll_back(to_round=round_id)
    assert fleet.clients[0].get_model(version=initial.version).digest == initial.digest


def test_rollback_to_before_the_first_upload_makes_no_expired_version_the_initial_model(cluster, name):
    fleet = Fleet(cluster, name, 1)
    round_id = cluster.admin.get_phase(name).round_id
    fleet.run_rounds(3)
    cluster.admin.update_settings(name, {"history_retention_s": 0})
    wait_until(lambda: is_lineage_expired(cluster, name, 2), "the lineage expires", 90)
    cluster.admin.update_settings(name, {"history_retention_s": 3600})
    fleet.run_rounds(1)

    fleet.roll_back(to_round=round_id)
    (model,) = fleet.read_models()
    assert (model.replacement.source_version, list(model.lineage)) == (0, [])
    assert is_lineage_expired(cluster, name, 1) and is_lineage_expired(cluster, name, 2)


def test_late_first_sequence_does_not_hide_an_expired_model(cluster, name):
    cluster.create_federation(name, create_parameters(size=4))
    client = RawClient.enroll(cluster, name, "store-0")

    def sync_sequences(*sequences):
        for sequence in sequences:
            assert client.send("PUT", f"/uploads/{sequence}?return=model", create_body(1, 4)).status == 200

    sync_sequences(2)
    round_id = cluster.admin.get_phase(name).round_id
    sync_sequences(1)
    later_round_id = cluster.admin.get_phase(name).round_id
    sync_sequences(3, 4)
    cluster.admin.update_settings(name, {"history_retention_s": 0})
    wait_until(lambda: is_lineage_expired(cluster, name, 2), "the lineage expires", 90)
    cluster.admin.update_settings(name, {"history_retention_s": 3600})
    sync_sequences(5)
    assert cluster.admin.plan_rollback(name, to_round=round_id).expired_ids == ["store-0"]

    cluster.admin.rollback_federation(name, confirm=name, to_round=round_id, allow_expired=True)
    version = cluster.admin.get_client_status(name, "store-0").version
    replacement = cluster.admin.get_lineage(name, "store-0", version).replacement
    assert (replacement.source_version, replacement.is_initial, replacement.is_exact) == (0, True, False)
    assert cluster.admin.plan_rollback(name, to_round=round_id).client_count == 0

    # That copy has the initial parameters, so it must not pass for the model at an expired point.
    assert cluster.admin.plan_rollback(name, to_round=later_round_id).expired_ids == ["store-0"]
    with pytest.raises(ExpiredError, match="store-0"):
        cluster.admin.rollback_federation(name, confirm=name, to_round=later_round_id)
    cluster.admin.rollback_federation(name, confirm=name, to_round=later_round_id, allow_expired=True)
    assert cluster.admin.get_client_status(name, "store-0").version == version


def test_exact_rollback_does_not_pass_for_one_to_an_earlier_expired_point(cluster, name):
    fleet = Fleet(cluster, name, 1)
    early_round_id = fleet.run_rounds(2)
    round_id = fleet.run_rounds(2, is_corrupt=True)
    fleet.roll_back(to_round=round_id)
    (copy,) = fleet.read_models()
    cluster.admin.update_settings(name, {"history_retention_s": 0})
    wait_until(lambda: is_lineage_expired(cluster, name, 4), "the lineages expire", 90)
    assert fleet.roll_back(to_round=round_id, allow_expired=True).client_count == 0
    assert fleet.clients[0].get_model().version == copy.version
    status = fleet.roll_back(to_round=early_round_id, allow_expired=True)
    assert (status.client_count, status.inexact_count) == (1, 1)
    assert not fleet.clients[0].get_model().lineage


def expire_lineage(cluster, name, version):
    cluster.admin.update_settings(name, {"history_retention_s": 0})
    wait_until(lambda: is_lineage_expired(cluster, name, version), "the lineage expires", 90)
    cluster.admin.update_settings(name, {"history_retention_s": 3600})


def create_averaging_fleet(cluster, name):
    """Each model has the latest uploads of all three clients."""
    return Fleet(cluster, name, 3, weighting_rule="fedamp", rule_parameters={"sigma": 1e9, "alpha": 1e8})


def create_first_model(cluster, name, client_id, source_id):
    cluster.admin.enroll_clients(name, [client_id], like=source_id)
    version = cluster.admin.get_client_status(name, client_id).version
    return cluster.admin.get_lineage(name, client_id, version)


def list_sequences(model):
    return {(entry.client_id, entry.sequence) for entry in model.lineage}


def test_first_model_has_no_discarded_upload_after_the_lineage_has_expired(cluster, name):
    fleet = create_averaging_fleet(cluster, name)
    round_id = fleet.run_rounds(2)
    fleet.run_rounds(1)
    assert ("store-0", 3) in list_sequences(fleet.models[2])
    fleet.roll_back(to_round=round_id, client_ids=["store-0"])
    fleet.run_rounds(1, indexes=[1])
    assert ("store-0", 2) in list_sequences(fleet.models[1])
    fleet.run_rounds(2, indexes=[0])
    expire_lineage(cluster, name, 4)

    model = create_first_model(cluster, name, "first", "store-2")
    assert list_input_ids(model) == {"store-1", "store-2"}
    assert not model.replacement.is_exact
    # This source was built after the rollback, from the upload that it has restored.
    assert create_first_model(cluster, name, "second", "store-1").digest == fleet.models[1].digest


def test_first_model_keeps_the_restored_upload_of_a_current_model(cluster, name, tmp_path):
    fleet = Fleet(cluster, name, 1)
    round_id = fleet.run_rounds(1)
    fleet.run_rounds(1)
    fleet.roll_back(to_round=round_id)
    (source,) = fleet.read_models()
    run_command(cluster, "federation", "backup", name, tmp_path / "backup")
    run_command(cluster, "federation", "restore", tmp_path / "backup", "--replace", input_text=f"{name}\n")
    run_command(cluster, "federation", "resume", name, "--keep-training", "--take-over", "--confirm", name)
    expire_lineage(cluster, name, source.version)

    assert create_first_model(cluster, name, "new", "store-0").digest == source.digest


def test_first_model_has_no_upload_that_a_forgotten_rollback_has_discarded(cluster, name):
    fleet = create_averaging_fleet(cluster, name)

    def roll_back_one_sync():
        round_id = fleet.run_rounds(2, indexes=[0])
        fleet.run_rounds(1, indexes=[0])
        fleet.roll_back(to_round=round_id, client_ids=["store-0"])

    roll_back_one_sync()  # A client's first replacement is never forgotten.
    round_id = fleet.run_rounds(2)
    fleet.run_rounds(1)
    assert "store-0" in list_input_ids(fleet.models[2])
    fleet.roll_back(to_round=round_id, client_ids=["store-0"])
    for _ in range(MAX_REPLACEMENT_COUNT - 1):
        roll_back_one_sync()

    assert "store-0" not in list_input_ids(create_first_model(cluster, name, "first", "store-2"))
    fleet.run_rounds(1, indexes=[2])
    assert "store-0" in list_input_ids(fleet.models[2])
    assert create_first_model(cluster, name, "second", "store-2").digest == fleet.models[2].digest


@mark_known_issue("without the previous lineage, a rebuild passes for the first model of its upload")
def test_rebuild_after_the_point_is_no_exact_source_if_the_earlier_lineage_has_expired(cluster, name):
    fleet = Fleet(cluster, name, 3)
    round_id, (original, *_) = fleet.run_rounds(3), fleet.models
    cluster.admin.erase_client(name, "store-2", confirm="store-2")
    assert fleet.clients[0].get_model().digest != original.digest
    cluster.admin.update_settings(name, {"history_retention_s": 0})
    wait_until(lambda: is_lineage_expired(cluster, name, original.version), "the lineage expires", 90)
    fleet.roll_back(to_round=round_id, client_ids=["store-0"], allow_expired=True)
    check_behavior(not fleet.clients[0].get_model().replacement.is_exact, "the copy counts as exact")


def test_first_model_keeps_its_other_inputs_after_a_rollbacks_lineage_has_expired(cluster, name):
    fleet = create_averaging_fleet(cluster, name)
    round_id = fleet.run_rounds(2)
    fleet.run_rounds(1)
    fleet.roll_back(to_round=round_id)
    fleet.read_models()
    model = create_first_model(cluster, name, "new", "store-2")
    assert list_input_ids(model) == {"store-0", "store-1", "store-2"}
    fleet.run_rounds(2)
    expire_lineage(cluster, name, 4)
    assert create_first_model(cluster, name, "second", "new").digest == model.digest

    run_command(cluster, "client", "erase", name, "store-1", "--confirm", "store-1")
    version = cluster.admin.get_client_status(name, "new").version
    assert list_input_ids(cluster.admin.get_lineage(name, "new", version)) == {"store-0", "store-2"}


def test_erasure_keeps_the_inputs_of_a_first_model_from_before_an_expired_rollback(cluster, name):
    fleet = create_averaging_fleet(cluster, name)
    round_id = fleet.run_rounds(2)
    create_first_model(cluster, name, "new", "store-2")
    fleet.run_rounds(1)
    fleet.roll_back(to_round=round_id, client_ids=["store-0", "store-1", "store-2"])
    fleet.read_models()
    fleet.run_rounds(2)
    expire_lineage(cluster, name, 4)

    run_command(cluster, "client", "erase", name, "store-1", "--confirm", "store-1")
    version = cluster.admin.get_client_status(name, "new").version
    assert list_input_ids(cluster.admin.get_lineage(name, "new", version)) == {"store-0", "store-2"}


@mark_known_issue("a rebuild keeps an input if the point of its client's rollback is unknown")
def test_rebuild_of_a_first_model_has_no_upload_that_an_expired_rollback_has_discarded(cluster, name):
    fleet = create_averaging_fleet(cluster, name)
    round_id = fleet.run_rounds(2)
    fleet.run_rounds(1)
    assert ("store-0", 3) in list_sequences(create_first_model(cluster, name, "new", "store-0"))
    fleet.roll_back(to_round=round_id, client_ids=["store-0"])
    fleet.read_models()
    fleet.run_rounds(2)
    expire_lineage(cluster, name, 4)

    run_command(cluster, "client", "erase", name, "store-1", "--confirm", "store-1")
    model = cluster.admin.get_lineage(name, "new", cluster.admin.get_client_status(name, "new").version)
    check_behavior(("store-0", 3) not in list_sequences(model), "the rebuild has the discarded upload")
