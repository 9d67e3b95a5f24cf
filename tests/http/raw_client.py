"""HTTP without the client library, so that its checks and retries cannot hide what a node answers."""

import http.client
import json
import socket
import ssl
import uuid
from contextlib import closing
from dataclasses import dataclass, replace

import numpy as np
import safetensors.numpy
from prometheus_client.parser import text_string_to_metric_families

from fedkin.testing import LocalCluster

PARAMETER_COUNT = 200_000
SOCKET_TIMEOUT_S = 60


def create_parameters(value=0.0, size=PARAMETER_COUNT):
    return {"weight": np.full(size, value, np.float32), "bias": np.full(3, value, np.float32)}


def create_body(value=0.0, size=PARAMETER_COUNT):
    return safetensors.numpy.save(create_parameters(value, size))


def create_name(prefix):
    return f"{prefix}-{uuid.uuid4().hex[:12]}"


@dataclass
class RawResponse:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    @property
    def json(self):
        return json.loads(self.body)

    def assert_error(self, status, code, *message_parts):
        assert (self.status, self.json["code"]) == (status, code), self.body
        for part in message_parts:
            assert str(part) in self.json["message"]


def read_response(connection):
    response = http.client.HTTPResponse(connection)
    with closing(response):
        response.begin()
        return RawResponse(response.status, response.headers, response.read())


@dataclass
class RawClient:
    """Sends each request on a new connection, and reads only after it has sent the whole body."""

    cluster: LocalCluster
    token: str | None = None
    prefix: str = ""
    node_index: int = 0

    @classmethod
    def enroll(cls, cluster, federation, client_id=None):
        (credentials,) = cluster.create_credentials(federation, [client_id or create_name("store")])
        return cls(
            cluster, credentials.token, f"/v1/federations/{federation}/clients/{credentials.client_id}"
        )

    @property
    def client_id(self):
        return self.prefix.rpartition("/")[2]

    def select_node(self, node_index):
        return replace(self, node_index=node_index)

    def connect(self, receive_buffer_bytes=None):
        member = self.cluster.configs[self.node_index].member
        connection = socket.socket()
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.settimeout(SOCKET_TIMEOUT_S)
        if receive_buffer_bytes:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer_bytes)
        connection.connect((member.host, member.http_port))
        if self.cluster.ca_certificate is None:
            return connection
        context = ssl.create_default_context(cadata=self.cluster.ca_certificate)
        return context.wrap_socket(connection, server_hostname=member.host)

    def create_head(self, method, path, headers):
        if self.token is not None:
            headers = {"Authorization": f"Bearer {self.token}", **headers}
        lines = [
            f"{method} {self.prefix}{path} HTTP/1.1",
            "Host: node",
            *(f"{name}: {value}" for name, value in headers.items()),
        ]
        return "\r\n".join([*lines, "", ""]).encode("latin-1")

    def send(self, method, path="", body=b"", headers=None):
        with self.connect() as connection:
            connection.sendall(
                self.create_head(method, path, {"Content-Length": len(body), **(headers or {})}) + body
            )
            return read_response(connection)

    def send_chunked(self, path, body):
        chunks = [body[start : start + 50_000] for start in range(0, len(body), 50_000)] + [b""]
        with self.connect() as connection:
            connection.sendall(self.create_head("PUT", path, {"Transfer-Encoding": "chunked"}))
            connection.sendall(b"".join(b"%x\r\n%b\r\n" % (len(chunk), chunk) for chunk in chunks))
            return read_response(connection)

    def start_upload(self, sequence, size_bytes):
        """Return a connection on which the node has admitted a sync and waits for its body."""
        connection = self.connect()
        headers = {"Content-Length": size_bytes, "Expect": "100-continue"}
        connection.sendall(self.create_head("PUT", f"/uploads/{sequence}?return=model", headers))
        assert connection.recv(4096) == b"HTTP/1.1 100 Continue\r\n\r\n"
        return connection

    def get_highest_sequence(self):
        return self.send("GET").json["highest_sequence"]


def read_metrics(cluster, node_index=0):
    """Return the samples, keyed by name or by (name, *label values in the order of the label names)."""
    text = (
        RawClient(cluster, cluster.admin_token, node_index=node_index).send("GET", "/metrics").body.decode()
    )
    return {
        (sample.name, *(value for _, value in sorted(sample.labels.items())))
        if sample.labels
        else sample.name: sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }
