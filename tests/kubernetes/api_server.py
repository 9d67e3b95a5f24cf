"""A real Kubernetes API server and its etcd on loopback, without controllers or kubelets."""

import json
import os
import secrets
import ssl
import subprocess
import urllib.request
from contextlib import suppress

from fedkin.cluster.local.node_process import reserve_port, wait_until
from fedkin.cluster.network.tls import create_authority, issue_certificate

TIMEOUT_S = 240


def start_process(command, log_path, stack, **options):
    with log_path.open("a") as log:
        process = subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", *command], stdout=log, stderr=log, **options
        )
    stack.callback(process.wait)
    stack.callback(process.kill)
    return process


class ApiServer:
    def __init__(self, directory, stack):
        self._directory, self._token = directory, secrets.token_hex(16)
        ports = [stack.enter_context(reserve_port()).getsockname()[1] for _ in range(3)]
        etcd_url, peer_url = (f"http://127.0.0.1:{port}" for port in ports[:2])
        self._url = f"https://127.0.0.1:{ports[2]}"
        authority = create_authority("test")
        key_pair = issue_certificate(authority, 0, ["127.0.0.1"])
        kubeconfig = {
            "current-context": "test",
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
            "clusters": [
                {"name": "test", "cluster": {"server": self._url, "certificate-authority": "ca.pem"}}
            ],
            "users": [{"name": "test", "user": {"token": self._token}}],
        }
        for name, content in {
            "ca.pem": authority.certificate,
            "certificate.pem": key_pair.certificate,
            "key.pem": key_pair.key,
            "tokens.csv": f"{self._token},test,test,system:masters\n",
            "kubeconfig": json.dumps(kubeconfig),
        }.items():
            (directory / name).write_text(content)
        etcd_command = f"""etcd --data-dir=etcd --listen-client-urls={etcd_url}
            --advertise-client-urls={etcd_url} --listen-peer-urls={peer_url}
            --initial-advertise-peer-urls={peer_url} --initial-cluster=default={peer_url}"""
        server_command = f"""kube-apiserver --etcd-servers={etcd_url} --bind-address=127.0.0.1
            --advertise-address=127.0.0.1 --secure-port={ports[2]} --endpoint-reconciler-type=none
            --tls-cert-file=certificate.pem --tls-private-key-file=key.pem --token-auth-file=tokens.csv
            --service-account-key-file=certificate.pem --service-account-signing-key-file=key.pem
            --service-account-issuer={self._url} --service-cluster-ip-range=192.0.2.0/24
            --disable-admission-plugins=ServiceAccount --authorization-mode=RBAC"""
        self._environment = {"PATH": os.environ["PATH"], "HOME": str(directory), "GOMAXPROCS": "2"}
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=ssl.create_default_context(cadata=authority.certificate)),
        )
        options = {"cwd": directory, "env": self._environment}
        start_process(etcd_command.split(), directory / "etcd.log", stack, **options)
        process = None

        def is_ready():
            nonlocal process
            # The server exits if a start-up step exceeds its own timeout, as it can on overloaded cores.
            if process is None or process.poll() is not None:
                process = start_process(server_command.split(), directory / "server.log", stack, **options)
            with suppress(OSError):
                return self._send_request("GET", "/readyz") == b"ok"

        wait_until(is_ready, "the API server is ready", TIMEOUT_S)

    def _send_request(self, method, path, body=None):
        headers = {"Authorization": f"Bearer {self._token}", "Content-Type": "application/json"}
        request = urllib.request.Request(self._url + path, body, headers, method=method)
        with self._opener.open(request, timeout=TIMEOUT_S) as response:
            return response.read()

    def get_object(self, path):
        return json.loads(self._send_request("GET", path))

    def send_object(self, method, path, value):
        return json.loads(self._send_request(method, path, json.dumps(value).encode()))

    def run_helm(self, *arguments, exit_code=0):
        command = ["helm", "--kubeconfig", self._directory / "kubeconfig", *arguments]
        result = subprocess.run(command, env=self._environment, capture_output=True, text=True, check=False)
        assert result.returncode == exit_code, result.stderr
        return result.stderr
