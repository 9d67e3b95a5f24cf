"""The example alerts select the series that real failures produce."""

import re
from pathlib import Path

import pytest

from fedkin import Client, FedkinError
from fedkin.testing import LocalCluster
from tests.http.raw_client import create_parameters, read_metrics

RULES = (Path(__file__).parents[2] / "deploy" / "alerts.yml").read_text()


def test_alert_counts_the_sync_that_fails_before_its_upload(tmp_path):
    selector = re.search(r"FedkinUploadsFailing.*?fedkin_request_errors_total\{(.*?)\}", RULES, re.DOTALL)[1]
    patterns = dict(re.findall(r'(\w+)=~?"(.*?)"', selector))
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        (credentials,) = cluster.create_credentials("chain", ["store"])
        cluster.admin.suspend_federation("chain")
        with Client(credentials, tmp_path, timeout_s=1) as client, pytest.raises(FedkinError):
            client.sync(create_parameters(1, size=4))
        samples = read_metrics(cluster)
    errors = [key[1:] for key, count in samples.items() if key[0] == "fedkin_request_errors_total" and count]
    assert any(
        re.fullmatch(patterns["code"], code) and re.fullmatch(patterns["operation"], operation)
        for code, operation in errors
    ), errors
