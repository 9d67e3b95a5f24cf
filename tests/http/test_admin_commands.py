"""`fedkin federation` and `fedkin client` against a running cluster."""

import errno
import json
import os
import stat
import subprocess
import sys

import pytest
import xlsxwriter
from click.testing import CliRunner

from fedkin import AuthenticationError, Client
from fedkin.cli import main
from fedkin.cli.client_list import read_client_ids
from fedkin.client.credentials import load_credentials, save_credentials
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.names import hash_token
from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, create_body, create_name, create_parameters

IDS = ["0007", "ski-12", "B_3"]


@pytest.fixture
def run_command(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)

    def run_command(line, exit_code=0, input_text=None):
        result = CliRunner().invoke(
            main, line, input_text, env={"FEDKIN_ADMIN_FILE": str(cluster.admin_path)}, catch_exceptions=False
        )
        assert result.exit_code == exit_code, result.output
        assert "fk1_" not in result.output
        return result.output

    return run_command


@pytest.fixture
def federation(cluster):
    return cluster.create_federation(create_name("chain"), create_parameters(size=4)).name


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


@pytest.mark.parametrize(
    "content",
    [
        b"0007\nski-12\nB_3",
        b"\xef\xbb\xbf0007\r\n\r\n  ski-12 \r\n# closed for now\r\nB_3,\r\n0007\r\n",
        "0007\r\nski-12\r\nB_3\r\n".encode("utf-16"),
        b'client_id\n"0007"\nski-12\nB_3\n',
        'Stores, March\n\nCity;Store ID\nKöln;="0007"\n;\nBern;ski-12\nGraz;B_3\n'.encode("cp1252").replace(
            b'="0007"', b"'0007"
        ),
        b'STORE\tname\n0007\t"Main, East"\nski-12\tb\nB_3\tc\n',
    ],
)
def test_client_list_as_people_save_it(tmp_path, content):
    (tmp_path / "list").write_bytes(content)
    assert read_client_ids(tmp_path / "list") == IDS


@pytest.mark.parametrize(
    ("content", "options", "expected_ids"),
    [
        ("aspen\nshop\ntotal\n", {"has_header": False}, ["aspen", "shop", "total"]),
        ("shop\naspen\nreno\n", {"column": "shop"}, ["aspen", "reno"]),
        ("ID,Store\n101,Aspen\n102,Aspen\n", {"column": "ID"}, ["101", "102"]),
        ("Store,Till\n101,1\n101,2\n102,1\n", {"column": "Store"}, ["101", "102"]),
        ("Stores of 2026\n\nStore,City\n101,Aspen\n102,Reno\n", {}, ["101", "102"]),
        ("Store,Store ID,2025\nAspen,101,4\nAspen,102,5\n", {}, ["101", "102"]),
        ("store\n101\n102\n", {}, ["101", "102"]),
    ],
)
def test_client_list_whose_header_is_certain_or_named(tmp_path, content, options, expected_ids):
    (tmp_path / "list").write_text(content)
    assert read_client_ids(tmp_path / "list", **options) == expected_ids


def test_client_list_in_a_workbook(tmp_path):
    with xlsxwriter.Workbook(tmp_path / "list.xlsx") as workbook:
        workbook.add_worksheet().write_column(2, 1, ["Branch", *IDS, 41])
    assert read_client_ids(tmp_path / "list.xlsx", "branch") == [*IDS, "41"]


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"", "no client ids"),
        (b"client_id\n", "no client ids"),
        (b"s1\n\n../s2\n", r"row 3: client_id '\.\./s2' is invalid"),
        (b"s1\nS1\n", "letter case"),
        (b"Branch\n17\n18\n", "may be a header"),
        (b"Branch,City\n17,Bern\n", "no header names the column client_id"),
        (b"Branch,City,State\n1,Aspen,CO\n2,Boise,ID\n3,Reno,NV\n", "'ID' in row 3 may be"),
        (b"1,Boise,ID\n2,Malibu,CA\n3,Reno,NV\n", "'ID' in row 1 may be"),
        (b"B1,Boise,ID\nB2,Malibu,CA\nB3,Reno,NV\n", "'ID' in row 1 may be"),
        (b"Branch;Format\nA;Store\nB;Kiosk\n", "'Store' in row 2 may be"),
        (b"aspen\nmalibu\nshop\nreno\n", "'shop' in row 3 may be"),
        (b"shop\naspen\nreno\n", "'shop' in row 1 may be"),
        (b"s1\ns2\nclient_id\ns3\n", "'client_id' in row 3 may be"),
        (b"ID,Store\n101,Aspen\n102,Reno\n", "--column 'Store' or --column 'ID'"),
        (b"Code,Store\n1,Springfield\n2,Springfield\n", "rows 2 and 3 both have"),
        (b"Store ID,Tills\n101,4\n102,6\nTotal,10\n", "row 4: 'Total' may be a total"),
        (b"101\n102\nTotal\n", "row 3: 'Total' may be a total"),
        (b"Store ID,Tills\n101,4\nCount,1\nAverage,4\n", "row 3: 'Count' may be a total"),
        (b"aspen,Boise,ID\nreno,Reno,NV\nvail,Vail,CO\n", "'ID' in row 1 may be"),
        (b"Export\nclient_id\ns1\ns2\n", "--column 'client_id' if it is the header"),
    ],
)
def test_bad_client_list_names_the_cause(tmp_path, content, message):
    (tmp_path / "list").write_bytes(content)
    with pytest.raises(ConfigurationError, match=message):
        read_client_ids(tmp_path / "list")


def test_rotation_says_that_it_changes_the_endpoints_of_a_file(cluster, run_command, federation):
    run_command(f"client enroll {federation} a --endpoint {cluster.endpoints[1]}")
    assert f"named {cluster.endpoints[1]}" in run_command(f"client rotate {federation} a")
    assert "named" not in run_command(f"client rotate {federation} a")


def test_enrollment_spans_batches_and_each_file_is_private_and_valid(
    cluster, run_command, federation, tmp_path
):
    (tmp_path / "stores.txt").write_text("\n".join(f"store-{index}" for index in range(2001)))
    assert "Enrolled 2,001 clients" in run_command(f"client enroll {federation} --list stores.txt")
    for client in cluster.admin.list_clients(federation):
        path = tmp_path / "credentials" / f"{client.client_id}.toml"
        assert stat.S_IMODE(path.stat().st_mode) == 0o600
        assert hash_token(load_credentials(path).token) == client.token_hash
    assert len(json.loads(run_command(f"client list {federation} --json"))) == 2001
    with Client.from_credentials(path, tmp_path / "state") as store:
        assert store.sync(create_parameters(1.0, size=4)).version == 1
    assert "store-2000  1" in run_command(f"client show {federation} store-2000")


def test_repeated_enrollment_finishes_an_interrupted_one_and_changes_no_token(
    cluster, run_command, federation, tmp_path
):
    directory = tmp_path / "credentials"
    run_command(f"client enroll {federation} done delivered closed")
    (directory / "delivered.toml").unlink()
    run_command(f"client revoke {federation} closed")
    unregistered = cluster.admin.generate_credentials(federation, "interrupted")
    save_credentials(unregistered, directory / "interrupted.toml")
    files, clients = read_files(directory), cluster.admin.list_clients(federation)

    output = run_command(f"client enroll {federation} done delivered closed interrupted new")
    assert "Enrolled 2 clients (interrupted, new)" in output
    assert "issues one): 1 client (delivered)" in output
    assert "readmits a client): 1 client (closed)" in output
    assert files.items() < read_files(directory).items()
    *earlier, interrupted, _ = cluster.admin.list_clients(federation)
    assert (earlier, interrupted.token_hash) == (clients, hash_token(unregistered.token))


def test_enrollment_with_a_failed_write_back_enrolls_nobody(cluster, run_command, federation, monkeypatch):
    def fail_for_files(descriptor):
        if os.readlink(f"/proc/self/fd/{descriptor}").endswith("/a.toml"):
            raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr(os, "fsync", fail_for_files)
    assert "Input/output error" in run_command(f"client enroll {federation} a", 1)
    assert cluster.admin.list_clients(federation) == []


def test_failed_enrollment_enrolls_nobody_and_keeps_other_files(cluster, run_command, federation, tmp_path):
    other_id = create_name("store")
    run_command(f"client enroll chain {other_id}")
    files = read_files(tmp_path / "credentials")
    assert "federation 'chain'" in run_command(f"client enroll {federation} first {other_id}", 1)
    assert "'../x' is invalid" in run_command(f"client enroll {federation} first ../x", 1)
    assert "does not exist" in run_command("client enroll absent first", 1)
    assert "cannot write" in run_command(
        f"client enroll {federation} first --output-directory credentials/{other_id}.toml/x", 1
    )
    assert (read_files(tmp_path / "credentials"), cluster.admin.list_clients(federation)) == (files, [])


def test_rotation_replaces_the_file_and_readmits_a_revoked_client(cluster, run_command, federation, tmp_path):
    path = tmp_path / "credentials" / "a.toml"
    run_command(f"client enroll {federation} a")
    old_credentials = load_credentials(path)
    run_command(f"client revoke {federation} a")
    assert "revoked" in run_command(f"client list {federation}")
    assert "not enrolled" in run_command(f"client rotate {federation} b", 1)
    run_command(f"client rotate {federation} a --endpoint {cluster.endpoints[1]}")
    assert list(path.parent.iterdir()) == [path]
    with Client.from_credentials(path, tmp_path / "state") as client:
        assert (client.get_model().version, client.credentials.endpoints) == (0, [cluster.endpoints[1]])
    with Client(old_credentials, tmp_path / "old") as client, pytest.raises(AuthenticationError):
        client.get_model()


def test_federation_is_created_once_and_configured(run_command, tmp_path):
    name = create_name("model")
    (tmp_path / "initial.safetensors").write_bytes(create_body(size=7))
    create = f"federation create {name} --parameters initial.safetensors --upload-retention 36h"
    assert run_command(create) == run_command(create)
    assert "already exists" in run_command(f"{create} --neighbor-count 3", 1)
    run_command(f"federation configure {name} --weighting-rule fedamp --rule-parameter sigma=2.5")
    assert "{'sigma': 2.5}" in run_command(f"federation configure {name} --history-retention 30d")
    assert "unit" in run_command(f"federation configure {name} --history-retention 30", 2)
    run_command(f"federation configure {name} --weighting-rule adaptive")
    settings = json.loads(run_command(f"federation show {name} --json"))["settings"]
    expected = {"rule_parameters": {}, "upload_retention_s": 36 * 3600, "history_retention_s": 30 * 86_400}
    assert expected.items() <= settings.items()
    assert [name, "0", "10", "adaptive"] in [
        line.split() for line in run_command("federation list").splitlines()
    ]


def test_federation_from_a_catalog_has_one_embedding_row_per_product(cluster, run_command, tmp_path):
    name = create_name("demand")
    (tmp_path / "catalog.csv").write_text("SKU;Name\n001;Milk\n002;Bread\n")
    assert "not a safetensors" in run_command(f"federation create {name} --parameters catalog.csv", 1)
    assert "2 products" in run_command(f"federation create {name} --catalog catalog.csv --product-capacity 9")
    (embedding,) = [
        tensor for tensor in cluster.admin.get_federation(name).tensors if "embedding" in tensor.name
    ]
    assert embedding.shape[0] == 9


def test_encoding_defaults_to_int8_only_for_a_catalog(run_command, tmp_path):
    (tmp_path / "catalog.csv").write_text("SKU\n001\n002\n")
    (tmp_path / "own.safetensors").write_bytes(create_body(size=10))
    for options, expected in [
        ("--catalog catalog.csv", "int8"),
        ("--catalog catalog.csv --encoding float32", "float32"),
        ("--parameters own.safetensors", "float32"),
        ("--parameters own.safetensors --encoding int8", "int8"),
    ]:
        assert f"encoding = {expected}" in run_command(f"federation create {create_name('f')} {options}")


def test_enroll_refuses_a_list_that_is_given_as_a_client_id(run_command, federation, tmp_path):
    (tmp_path / "stores.csv").write_text("client_id\na\n")
    assert "--list stores.csv" in run_command(f"client enroll {federation} stores.csv", exit_code=2)
    assert json.loads(run_command(f"client list {federation} --json")) == []


def test_admin_file_of_another_kind_names_the_expected_file(run_command, federation):
    run_command(f"client enroll {federation} a")
    assert "expected the admin.toml" in run_command("federation list --admin-file credentials/a.toml", 1)


@pytest.mark.parametrize(
    ("fail_node", "restore_node", "cause"),
    [
        (LocalCluster.kill_node, LocalCluster.start_node, "cannot connect"),
        (LocalCluster.pause_node, LocalCluster.resume_node, "no response"),
    ],
)
def test_outage_is_reported_once_while_the_command_retries(fail_node, restore_node, cause):
    with LocalCluster(1) as cluster:
        fail_node(cluster, 0)
        arguments = ["federation", "list", "--json", "--admin-file", cluster.admin_path]
        with subprocess.Popen(
            [sys.executable, "-m", "fedkin", *arguments],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        ) as process:
            warning = process.stderr.readline()
            restore_node(cluster, 0)
            assert (process.communicate(), process.returncode) == (("[]\n", ""), 0)
    assert all(part in warning for part in ("no node serves", cluster.endpoints[0], cause))


def test_deletion_needs_the_name_again_and_can_be_repeated(cluster, run_command, federation):
    assert "Aborted" in run_command(f"federation delete {federation}", 1)
    assert "confirm must be" in run_command(f"federation delete {federation} --confirm other", 1)
    admin = RawClient(cluster, cluster.admin_token)
    admin.send("DELETE", f"/v1/federations/{federation}").assert_error(400, "invalid_request", "confirm")
    assert federation in run_command("federation list")

    assert "Deleted" in run_command(f"federation delete {federation}", input_text=f"{federation}\n")
    assert "Deleted" in run_command(f"federation delete {federation} --confirm {federation}")
    assert federation not in run_command("federation list")
    assert "was deleted" in run_command(f"federation show {federation}", 1)
    assert "does not exist" in run_command("federation delete absent --confirm absent", 1)


def test_show_has_no_erased_input_in_the_current_model(cluster, run_command, federation, admin):
    for client_id in ("erased", "kept"):
        model = cluster.create_client(federation, client_id).sync(create_parameters(1.0, size=4))
    assert [entry.client_id for entry in model.lineage] == ["kept", "erased"]
    assert admin.send("DELETE", f"/v1/federations/{federation}/clients/erased/data?confirm=erased").json == [
        "kept"
    ]
    assert "erased" not in run_command(f"client show {federation} kept")
