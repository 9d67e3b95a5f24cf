"""Records the calls of fedkin's client library, its connections, and the plaintext that it passes to TLS.

Each client restarts after a few calls. The integer tensor `call_number` shows which call an upload is from.
"""

import asyncio
import contextvars
import json
import os
import re
import socket
import ssl
import sys
import time
import zlib
from collections import defaultdict
from urllib.parse import quote, urlsplit

import blake3
import numpy as np
import safetensors.numpy
import tomli_w

import fedkin
from experiments.promise_check.differences import decode_difference
from experiments.promise_check.history import load_events
from experiments.promise_check.record import Recorder, create_parser

CLIENT_COUNT = 12
CALLS_PER_START = 4
CALL_INTERVAL_S = 0.5
CALL_TIMEOUT_S = 6
"""Of every other client, so that calls fail in short outages too. The others have the default."""

_is_library_task = contextvars.ContextVar("is_library_task", default=False)


def has_default_timeout(client):
    return int(client.rpartition("-")[2]) % 2 == 0


def split_requests(stream):
    while stream:
        head, _, stream = stream.partition(b"\r\n\r\n")
        line, *lines = head.decode("latin-1").split("\r\n")
        headers = {name.lower(): value for name, _, value in (each.partition(": ") for each in lines)}
        size = int(headers.get("content-length", 0))
        body, stream = bytes(stream[:size]), stream[size:]
        yield line, headers, body


class LibraryRecorder(Recorder):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.bases_by_digest, self.bodies_by_path = {}, defaultdict(list)

    def create_parameters(self, client, call_number):
        generator = np.random.default_rng([zlib.crc32(client.encode()), call_number])
        noise = generator.standard_normal(self.uploads.initial.size, np.float32) / 10
        return {"w": self.uploads.centers[0] + noise, "call_number": np.array([call_number])}

    def observe_library(self):
        """Return the plaintext by connection, which grows from now on."""
        streams, write = defaultdict(bytearray), ssl.SSLObject.write

        def write_and_copy(connection, data):
            size = write(connection, data)
            if connection.context is not self.tls_context:
                streams[connection] += memoryview(data).cast("B")[:size]
            return size

        def record_address(name, arguments):
            if name in ("socket.connect", "socket.sendto") and _is_library_task.get():
                self.write_event({"kind": "connection", "end": time.time(), "address": arguments[1][:2]})

        def copy_base(name, arguments):
            """`os.open` has the mode None, so this hook does not recurse."""
            if name == "open" and arguments[1] == "r" and str(arguments[0]).endswith("/base.bin"):
                with open(os.open(arguments[0], os.O_RDONLY), "rb") as file:
                    base = file.read()
                self.bases_by_digest[blake3.blake3(base).hexdigest()] = base

        ssl.SSLObject.write = write_and_copy
        sys.addaudithook(copy_base)
        sys.addaudithook(record_address)
        return streams

    def record_request(self, line, headers, body):
        client = "".join(re.findall(r"/clients/(store-\d+)", line))
        headers["authorization"] = headers.get("authorization", "").replace(self.get_token(client), "TOKEN")
        event = {"kind": "request", "end": time.time(), "line": line, "headers": headers}
        try:
            if plain_body := self.decode_body(line.split()[1], headers, body):
                event |= self.describe_body(client, plain_body)
        except ValueError as error:
            event |= {"other_keys": [], "has_parameters": False, "message": str(error)}
        self.write_event(event)

    def decode_body(self, target, headers, body):
        """Return the plain body, or None if `body` is empty or truncated. Raises `ValueError`."""
        is_complete = 0 < len(body) == int(headers.get("content-length", 0))
        earlier_bodies = self.bodies_by_path[target.partition("?")[0]]
        if offset := int(headers.get("upload-offset", 0)):
            prefixes = {blake3.blake3(each[:offset]).hexdigest(): each[:offset] for each in earlier_bodies}
            if (digest := headers.get("fedkin-prefix-digest")) not in prefixes:
                raise ValueError(f"no earlier body of {target} has a prefix with the digest {digest}")
            body = prefixes[digest] + body
        earlier_bodies.append(body)
        if not is_complete:
            return None
        if "content-encoding" not in headers:
            return body
        if (digest := headers.get("fedkin-base", "").partition("-")[2]) not in self.bases_by_digest:
            raise ValueError(f"the library has read no base with the digest {digest!r}")
        return decode_difference(self.bases_by_digest[digest], body)

    def describe_body(self, client, body):
        tensors = safetensors.numpy.load(body)
        values = self.create_parameters(client, int(tensors["call_number"][0]))["w"]
        name = max(tensors, key=lambda name: tensors[name].size)
        if (blocks := tensors[name]).dtype == np.uint8:
            steps = (2 ** (blocks[:, :1] - 100.0)).repeat(62)[: values.size]
            decoded = self.uploads.initial + blocks[:, 2:].view("i1").ravel()[: values.size] * steps
            has_parameters = (abs(decoded - values) <= steps).all()
        else:
            has_parameters = np.array_equal(blocks, values)
        header = json.loads(body[8 : 8 + int.from_bytes(body[:8], "little")])
        other_keys = sorted(header.keys() - {"call_number", name})
        return {"other_keys": other_keys, "has_parameters": bool(has_parameters)}

    async def run_client(self, name, directory, deadline):
        _is_library_task.set(True)
        fields = {key: self.admin_files[0][key] for key in ("endpoints", "ca_certificate")}
        fields |= {"format_version": 1, "federation": self.federation, "client_id": name}
        (path := directory / f"{name}.toml").touch(0o600)
        path.write_text(tomli_w.dumps(fields | {"token": self.get_token(name)}))
        call_number = 0
        while time.time() < deadline:
            options = {} if has_default_timeout(name) else {"timeout_s": CALL_TIMEOUT_S}
            client = fedkin.AsyncClient.from_credentials(path, directory / name, **options)
            async with client:
                for _ in range(CALLS_PER_START):
                    call_number += 1
                    await self.record_call(client, name, call_number)
                    await asyncio.sleep(CALL_INTERVAL_S)

    async def record_call(self, client, name, call_number):
        event = {"kind": "call", "client": name, "call_number": call_number, "start": time.time()}
        event["has_default_timeout"] = has_default_timeout(name)
        try:
            if self.random.random() < 0.3:
                model = await client.get_model()
            else:
                model = await client.sync(self.create_parameters(name, call_number))
                event["sequence"] = model.receipt.sequence
            event["version"] = model.version
        except fedkin.FedkinError as error:
            event |= {"error": type(error).__name__, "message": str(error)[:200]}
        self.write_event(event | {"end": time.time()})

    async def run_load(self, duration_s, directory):
        addresses = [urlsplit(endpoint) for each in self.admin_files for endpoint in each["endpoints"]]
        self.write_event(
            self.header
            | {"addresses": [(socket.gethostbyname(each.hostname), each.port) for each in addresses]}
        )
        initial = safetensors.numpy.save({"w": self.uploads.initial, "call_number": np.array([0])})
        path = f"{self.get_path()}?settings={quote(json.dumps({'encoding': self.header['encoding']}))}"
        await self.send_admin_request("PUT", path, initial, kind="create")
        await self.set_credentials(
            names := [f"store-{index}" for index in range(CLIENT_COUNT)], kind="enroll"
        )
        streams, deadline = self.observe_library(), time.time() + duration_s
        await asyncio.gather(
            *(self.run_client(name, directory, deadline) for name in names), self.poll_readiness(deadline)
        )
        requests = [request for stream in streams.values() for request in split_requests(stream)]
        # A resumed body follows the one with its prefix, whichever connection is older.
        for request in sorted(requests, key=lambda request: int(request[1].get("upload-offset", 0))):
            self.record_request(*request)

    async def parse_response(self, kind, content):
        return {"call_number": int(safetensors.numpy.load(content)["call_number"][0])}

    async def read_back(self, events):
        """Download every sequence that the library has put into a request."""
        self.select_cluster(len(self.admin_files) - 1)
        paths = {event["line"].split()[1].split("?")[0] for event in events if "has_parameters" in event}

        async def download_uploads(client):
            for path in (each for each in paths if f"/{client}/" in each):
                sequence = int(path.rpartition("/")[2])
                await self.send_with_retries("download", client, sequence, token=self.admin_token)

        await asyncio.gather(*(download_uploads(f"store-{index}") for index in range(CLIENT_COUNT)))


async def record_history(command, history_path, admin_paths, duration_s, **settings):
    events = load_events(history_path) if command == "read-back" else []
    header = events[0] if events else {"kind": "header", "recorder": "library", **settings}
    (directory := history_path.with_suffix(".state")).mkdir(exist_ok=True)
    async with LibraryRecorder(admin_paths, history_path, header) as recorder:
        await (recorder.read_back(events) if events else recorder.run_load(duration_s, directory))


if __name__ == "__main__":
    asyncio.run(record_history(**vars(create_parser(__doc__).parse_args())))
