"""The Helm chart on a real API server, with its pods' commands as processes."""

import json
import random
import shutil
import ssl
import tomllib
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pytest
from click.testing import CliRunner

from fedkin import Client
from fedkin.cli import main
from fedkin.client.admin import AdminClient
from fedkin.cluster.local.node_process import wait_until
from tests.kubernetes.api_server import TIMEOUT_S, ApiServer
from tests.kubernetes.pods import CORE_PATH, HOST_FORMAT, STATEFUL_SET_PATH, Pod

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"
HOSTS = [HOST_FORMAT.format(index) for index in range(3)]
PARAMETERS = {"weight": np.ones(64, np.float32)}
PORT = 26500
LOAD_BALANCER = ["--load-balancer", "https://fedkin.example"]


def run_command(directory, *arguments, exit_code=0, standard_input=None):
    result = CliRunner().invoke(main, ["cluster", *arguments, "--directory", str(directory)], standard_input)
    assert result.exit_code == exit_code, result.output
    return result.output


@pytest.mark.parametrize(
    ("arguments", "expected_error"),
    [
        (HOSTS, "--load-balancer"),
        (["a.example", *LOAD_BALANCER], "expected RELEASE-0"),
        ([HOSTS[0], HOSTS[2], HOSTS[1], *LOAD_BALANCER], "expected RELEASE-1"),
        ([*HOSTS[:2], f"{HOSTS[2]}:7500", *LOAD_BALANCER], "the same port"),
        ([*(f"{host}@zone-{index}" for index, host in enumerate(HOSTS)), *LOAD_BALANCER], "omit @ZONE"),
    ],
)
def test_cluster_that_the_chart_cannot_run_is_refused(tmp_path, arguments, expected_error):
    run_command(tmp_path, "init", "--no-archive", *arguments)
    assert expected_error in run_command(tmp_path, "kubernetes", exit_code=1)


def test_founders_are_recorded_once_and_only_with_one_id_for_each_node(tmp_path):
    run_command(tmp_path, "init", "--no-archive", *HOSTS, *LOAD_BALANCER)
    cluster_id = tomllib.loads((tmp_path / "node-0/node.toml").read_text())["cluster_id"]
    first, second = ([f"founder-{cluster_id}-{index}-{digit * 32}" for index in range(3)] for digit in "ab")
    foreign = [each.replace(cluster_id, "0" * 16) for each in first]
    for ids, exit_code in [(first[:2], 1), (first + second, 1), (foreign, 1), (first, 0), (second, 0)]:
        arguments = "kubernetes", "--founders-from", "-"
        run_command(tmp_path, *arguments, exit_code=exit_code, standard_input="\n".join(ids))
    assert json.loads((tmp_path / "kubernetes/values.json").read_text())["cluster"]["founders"] == first


class Release:
    """The operator's steps of docs/kubernetes.md."""

    def __init__(self, directory, stack):
        self.server, self.directory = ApiServer(directory, stack), directory / "cluster"
        # Unseeded, because concurrent runs need different addresses.
        prefix = "127.{}.{}".format(*random.SystemRandom().sample(range(1, 255), 2))
        addresses = [f"{prefix}.{index + 1}" for index in range(3)]
        self.pods = [Pod(self.server, index, addresses, directory, stack) for index in range(3)]
        options = [f"--extra-name={address}" for address in addresses]
        options.append(f"--load-balancer=https://{addresses[0]}:{PORT}")
        run_command(self.directory, "init", "--no-archive", *(f"{host}:{PORT}" for host in HOSTS), *options)
        metadata = {"name": "retail", "labels": {"pod-security.kubernetes.io/enforce": "restricted"}}
        self.server.send_object("POST", "/api/v1/namespaces", {"metadata": metadata})
        self.server.send_object("POST", f"{CORE_PATH}/secrets", {"metadata": {"name": "demand"}})

    def apply_files(self, *helm_options):
        run_command(self.directory, "kubernetes")
        secret = json.loads((self.directory / "kubernetes/secret.json").read_text())
        self.server.send_object("PUT", f"{CORE_PATH}/secrets/demand", secret)
        self.install_chart("demand", *helm_options)

    def install_chart(self, name, *options, exit_code=0):
        values = "--values", self.directory / "kubernetes/values.json", "--set", "image=fedkin:test"
        command = "upgrade", "--install", name, DEPLOY_DIRECTORY / "helm", "--namespace", "retail"
        return self.server.run_helm(*command, *values, *options, exit_code=exit_code)

    def record_founders(self):
        for pod in self.pods:
            pod.wait_for_log("founder-.*\n")
        logs = "".join(pod.log_path.read_text() for pod in self.pods)
        run_command(self.directory, "kubernetes", "--founders-from", "-", standard_input=logs)

    def start_nodes(self):
        for pod in self.pods:
            pod.update_files()
        for pod in self.pods:
            pod.start_main_container()

    def wait_until_ready(self):
        for pod in self.pods:
            pod.wait_for_probe("readinessProbe")


@pytest.fixture
def release(tmp_path):
    if not (shutil.which("helm") and shutil.which("kube-apiserver")):
        pytest.skip("helm and kube-apiserver are not installed")
    with ExitStack() as stack:
        yield Release(tmp_path, stack)


def test_objects_select_the_pods_and_hold_no_secret(release):
    server, group = release.server, "monitoring.coreos.com"
    for kind in ("PodMonitor", "PrometheusRule"):
        plural, schema = f"{kind.lower()}s", {"type": "object", "x-kubernetes-preserve-unknown-fields": True}
        version = {"name": "v1", "served": True, "storage": True, "schema": {"openAPIV3Schema": schema}}
        names = {"kind": kind, "plural": plural}
        spec = {"group": group, "scope": "Namespaced", "names": names, "versions": [version]}
        definition = {"metadata": {"name": f"{plural}.{group}"}, "spec": spec}
        server.send_object("POST", "/apis/apiextensions.k8s.io/v1/customresourcedefinitions", definition)

    def is_discoverable():
        groups = [each["name"] for each in server.get_object("/apis")["groups"]]
        return group in groups and len(server.get_object(f"/apis/{group}/v1")["resources"]) == 2

    wait_until(is_discoverable, "both kinds are served", TIMEOUT_S)
    release.apply_files(
        "--set=monitoring.enabled=true,monitoring.tokenSecretName=a,environmentSecretName=b,storage.className=c",
        f"--set-file=monitoring.rules={DEPLOY_DIRECTORY / 'alerts.yml'}",
    )
    template = server.get_object(STATEFUL_SET_PATH)["spec"]["template"]
    budget = server.get_object("/apis/policy/v1/namespaces/retail/poddisruptionbudgets/demand")["spec"]
    monitor = server.get_object(f"/apis/{group}/v1/namespaces/retail/podmonitors/demand")["spec"]
    # Only evictions obey the budget. A rolling update deletes a pod while a lower one is not ready.
    assert server.get_object(STATEFUL_SET_PATH)["spec"]["updateStrategy"] == {"type": "OnDelete"}
    assert budget["maxUnavailable"] == 1
    (spread,) = template["spec"]["topologySpreadConstraints"]
    selectors = [each["spec"]["selector"] for each in server.get_object(f"{CORE_PATH}/services")["items"]]
    selectors += [
        each["matchLabels"] for each in (budget["selector"], monitor["selector"], spread["labelSelector"])
    ]
    assert selectors == [template["metadata"]["labels"]] * 5
    rules = server.get_object(f"/apis/{group}/v1/namespaces/retail/prometheusrules/demand")["spec"]
    rule_count = sum(len(each["rules"]) for each in rules["groups"])
    assert rule_count == (DEPLOY_DIRECTORY / "alerts.yml").read_text().count("expr:")

    # The namespace enforces the restricted security standard.
    template["metadata"]["name"] = "demand-0"
    template["spec"]["volumes"].append({"name": "data", "persistentVolumeClaim": {"claimName": "data"}})
    server.send_object("POST", f"{CORE_PATH}/pods?dryRun=All", template)

    fields = tomllib.loads((release.directory / "node-0/node.toml").read_text())
    values = (release.directory / "kubernetes/values.json").read_text()
    assert not any(
        secret in values for secret in (fields["peer_secret"], fields["admin_token_hash"], "PRIVATE")
    )
    assert "need the release demand" in release.install_chart("other", exit_code=1)


def test_cluster_survives_failures_and_is_founded_only_once(release, tmp_path):
    pods = release.pods
    release.apply_files()
    shutil.copy(release.directory / "kubernetes/values.json", tmp_path / "first-values.json")
    for pod in pods:
        pod.start_init_container()
    release.record_founders()
    pods[2].kill_container()  # Its id is lost, so it joins the other two.
    pods[2].start_init_container()
    release.apply_files()
    assert release.server.get_object(STATEFUL_SET_PATH)["metadata"]["generation"] == 1
    release.start_nodes()
    assert [pod.is_founder for pod in pods] == [True, True, False]
    release.wait_until_ready()

    admin_path = tmp_path / "admin.toml"
    admin_path.write_text(pods[0].translate_text((release.directory / "admin.toml").read_text()))
    with AdminClient.from_file(admin_path, timeout_s=TIMEOUT_S) as admin:
        admin.create_federation("demand", PARAMETERS)
        (credentials,) = admin.enroll_clients("demand", ["a"])
    with Client(credentials, tmp_path / "client", timeout_s=TIMEOUT_S) as client:
        assert client.sync(PARAMETERS).version == 1
        for version, pod, is_volume_lost in [(2, pods[1], False), (4, pods[2], True)]:
            pod.kill_container()
            assert client.sync(PARAMETERS).version == version
            if is_volume_lost:
                pod.delete_volume()
            pod.start_init_container()
            pod.start_main_container()
            release.wait_until_ready()
            assert client.sync(PARAMETERS).version == version + 1

        run_command(release.directory, "renew")
        release.apply_files()
        for index, pod in enumerate(pods):
            pod.update_files()
            pod.wait_for_log("certificate_reloaded")
            expected = (release.directory / f"node-{index}/certificate.pem").read_text()
            for name in ("https", "monitoring"):
                assert ssl.get_server_certificate((pod.address, pod.get_port(name))) == expected

        # A reinstallation on the old volumes continues the cluster.
        release.server.run_helm("uninstall", "demand", "--namespace", "retail")
        for pod in pods:
            pod.kill_container()
        release.apply_files()
        for pod in pods:
            pod.start_init_container()
        release.start_nodes()
        release.wait_until_ready()
        assert client.sync(PARAMETERS).version == 6

    # All volumes are lost, and the operator repeats every step of the installation, from the first values.
    release.server.run_helm("uninstall", "demand", "--namespace", "retail")
    release.install_chart("demand", "--values", tmp_path / "first-values.json")
    for pod in pods:
        pod.kill_container()
    for pod in pods:
        pod.delete_volume()
        pod.start_init_container()
    release.record_founders()
    release.apply_files()
    release.start_nodes()
    for pod in pods:
        assert not pod.is_founder
        pod.wait_for_log("rejoining_cluster")
        pod.wait_for_probe("startupProbe")
        pod.wait_for_probe("livenessProbe")
    assert not any(pod.run_probe("readinessProbe") for pod in pods)
