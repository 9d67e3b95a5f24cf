"""Records raw HTTP exchanges with a cluster. It imports nothing from fedkin, only what docs/api.md describes.

usage: record.py ADMIN_FILE HISTORY load DURATION_S PARAMETER_COUNT | record.py ADMIN_FILE HISTORY read-back
The federation is named after HISTORY. All requests come from one process, so their times are comparable.
"""

import asyncio
import hashlib
import itertools
import json
import random
import ssl
import sys
import time
import tomllib
import zlib
from pathlib import Path
from urllib.parse import urlsplit

import aiohttp
import blake3
import numpy as np
import safetensors.numpy

WRITER_COUNT = 120
WRITES_PER_S = 12
PROBES_PER_S = 4
PROBER_COUNT = 100
REVOCATION_INTERVAL_S = 3
REQUEST_TIMEOUT_S = 20
REQUESTS = [
    ("sync", 2),
    ("upload", 1),
    ("model",),
    ("model", 0),
    ("status",),
    ("lineage", 1),
    ("download", 1),
]
FULL_COMPARISON_SHARE = 0.25
RETRYABLE_STATUSES = (None, 429, 503, 504)


class Uploads:
    """Parameters as a function of (client_id, sequence, variant), so that any input can be recomputed."""

    def __init__(self, parameter_count):
        generator = np.random.default_rng(7)
        self.parameter_count = parameter_count
        self.centers = generator.standard_normal((3, parameter_count), np.float32)
        self.noise = generator.standard_normal(parameter_count + 2**20, np.float32) / 10
        self.keys_by_digest = {}

    def create_values(self, client_id, sequence, variant):
        offset = zlib.crc32(f"{client_id}/{sequence}/{variant}".encode()) % 2**20
        values = (
            self.centers[zlib.crc32(client_id.encode()) % 3] + self.noise[offset:][: self.parameter_count]
        )
        values[0] = (2 * sequence + variant) / 2**16
        return values

    def create_body(self, *key):
        values = self.create_values(*key)
        digest = blake3.blake3(values.tobytes()).hexdigest()
        self.keys_by_digest[digest] = key
        return safetensors.numpy.save({"w": values}), digest

    def compute_blend_error(self, values, lineage):
        """Return the largest difference between `values` and the lineage's weighted sum, or -1."""
        if any(entry["digest"] not in self.keys_by_digest for entry in lineage):
            return -1.0
        total = np.zeros(self.parameter_count)
        for entry in lineage:
            total += np.float64(entry["weight"]) * self.create_values(*self.keys_by_digest[entry["digest"]])
        return float(np.abs(total - values).max())


async def forbid_retry(request, handler):
    try:
        return await handler(request)
    except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError) as error:
        raise aiohttp.ClientError(repr(error)) from error


class Recorder:
    def __init__(self, admin_path, history_path, parameter_count):
        admin = tomllib.loads(admin_path.read_text())
        self.endpoints, self.admin_token = admin["endpoints"], admin["admin_token"]
        self.nodes = range(len(self.endpoints))
        self.prefix = f"/v1/federations/{history_path.stem}"
        self.context = ssl.create_default_context(cadata=admin["ca_certificate"])
        self.uploads = Uploads(parameter_count)
        self.file = history_path.open("a", buffering=1)
        self.random = random.Random(1)
        connector = aiohttp.TCPConnector(limit=0, keepalive_timeout=2, ssl=self.context)
        self.session = aiohttp.ClientSession(connector=connector, middlewares=(forbid_retry,))

    def get_token(self, client_id, generation=0):
        return hashlib.sha256(
            f"{self.admin_token}/{self.prefix}/{client_id}/{generation}".encode()
        ).hexdigest()

    def write_event(self, event):
        self.file.write(json.dumps(event) + "\n")
        return event

    async def send_request(self, node, method, path, token, body=None, **event):
        event |= {"node": node, "status": None, "start": time.time()}
        try:
            async with self.session.request(
                method,
                self.endpoints[node] + self.prefix + path,
                data=body,
                headers={"Authorization": f"Bearer {token}"}
                | ({"Content-Type": "application/json"} if method == "POST" else {}),
                timeout=aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_S),
            ) as response:
                content = await response.read()
        except (aiohttp.ClientError, TimeoutError) as error:
            return self.write_event(event | {"end": time.time(), "message": repr(error)[:80]})
        event |= {"status": response.status, "end": time.time()}
        event["headers"] = {
            name: response.headers[name]
            for name in ("Fedkin-Version", "Fedkin-Stale", "Fedkin-Round-Id", "Retry-After")
            if name in response.headers
        }
        if response.status >= 300:
            event |= json.loads(content)
        elif event["kind"] in ("sync", "model", "download"):
            values = safetensors.numpy.load(content)["w"]
            event["received"] = blake3.blake3(values.tobytes()).hexdigest()
            if event["kind"] != "download":
                header = json.loads(content[8 : 8 + int.from_bytes(content[:8], "little")])
                event |= json.loads(header["__metadata__"]["fedkin"])
                if event["model"]["lineage"] and self.random.random() < FULL_COMPARISON_SHARE:
                    lineage = event["model"]["lineage"]
                    event["error"] = await asyncio.to_thread(
                        self.uploads.compute_blend_error, values, lineage
                    )
        elif name := {"upload": "receipt", "lineage": "model", "status": "state"}.get(event["kind"]):
            event[name] = json.loads(content)
        return self.write_event(event)

    async def send(self, node, kind, client, number=None, variant=0, token=None, **event):
        """`number` is the sequence, the version or the min_version, depending on `kind`."""
        path = {
            "sync": f"/uploads/{number}?return=model",
            "upload": f"/uploads/{number}",
            "download": f"/uploads/{number}",
            "model": "/model" if number is None else f"/model?min_version={number}",
            "lineage": f"/models/{number}/lineage",
            "status": "",
        }[kind]
        body = None
        if kind in ("sync", "upload"):
            body, event["sent"] = self.uploads.create_body(client, number, variant)
            event["variant"] = variant
        node = self.random.choice(self.nodes) if node is None else node
        return await self.send_request(
            node,
            "PUT" if body else "GET",
            f"/clients/{client}{path}",
            token or self.get_token(client),
            body,
            kind=kind,
            client=client,
            number=number,
            **event,
        )

    async def retry(self, send_once):
        """Try one node after another, with a new attempt after each second without a response."""
        deadline, attempts = time.time() + 120, set()
        for node in itertools.cycle(self.random.sample(self.nodes, len(self.nodes))):
            attempts.add(start_task(send_once(node)))
            done, attempts = await asyncio.wait(attempts, timeout=1, return_when=asyncio.FIRST_COMPLETED)
            for event in (task.result() for task in done):
                if event["status"] not in RETRYABLE_STATUSES or time.time() > deadline:
                    return event
            await asyncio.sleep(0.1)

    def send_with_retries(self, *arguments, **event):
        return self.retry(lambda node: self.send(node, *arguments, **event))

    def send_admin_request(self, method, path, body=None, **event):
        return self.retry(lambda node: self.send_request(node, method, path, self.admin_token, body, **event))

    def set_credentials(self, clients, generation=0, **event):
        hashes = {
            name: hashlib.sha256(self.get_token(name, generation).encode()).hexdigest() for name in clients
        }
        body = json.dumps({"token_hashes": hashes, "replace": generation > 0}).encode()
        return self.send_admin_request("POST", "/credentials", body, **event)

    async def upload_and_disconnect(self, client, sequence):
        """Send a complete upload, close the connection without reading, and look for the upload 5 s later."""
        node = self.random.choice(self.nodes)
        address = urlsplit(self.endpoints[node])
        body, digest = self.uploads.create_body(client, sequence, 0)
        event = {"kind": "upload", "client": client, "number": sequence, "node": node, "sent": digest}
        event |= {"status": None, "variant": 0, "start": time.time()}
        try:
            async with asyncio.timeout(5):
                _, writer = await asyncio.open_connection(address.hostname, address.port, ssl=self.context)
                lines = [
                    f"PUT {self.prefix}/clients/{client}/uploads/{sequence}?return=model HTTP/1.1",
                    f"Host: {address.netloc}",
                    f"Authorization: Bearer {self.get_token(client)}",
                    f"Content-Length: {len(body)}",
                ]
                writer.write("\r\n".join([*lines, "", ""]).encode() + body)
                await writer.drain()
                writer.close()
                await writer.wait_closed()
        except OSError as error:
            event["message"] = repr(error)[:80]
        self.write_event(event | {"end": time.time(), "tag": "disconnect"})
        await asyncio.sleep(5)
        await self.send_with_retries("download", client, sequence, tag="after_disconnect")

    async def run_writer(self, client, deadline):
        sequence, version = 0, 0
        while (delay_s := self.random.expovariate(WRITES_PER_S / WRITER_COUNT)) < deadline - time.time():
            await asyncio.sleep(delay_s)
            sequence += 1
            choice, start = self.random.random(), time.time()
            if choice < 0.04:
                await self.upload_and_disconnect(client, sequence)
                continue
            event = await self.send_with_retries("upload" if choice < 0.12 else "sync", client, sequence)
            self.write_event(
                {"kind": "completion", "start": start, "end": time.time(), "status": event["status"]}
            )
            version = event["model"]["version"] if "model" in event else version
            old_sequence = self.random.randint(1, sequence)
            follow_up = self.random.choice(
                [
                    ("model",),
                    ("model", version),
                    ("model", 0),
                    ("model", version + 1000),
                    ("status",),
                    ("lineage", version),
                    ("upload", old_sequence),
                    ("sync", old_sequence),
                    ("upload", old_sequence, 1),
                    None,
                    None,
                    None,
                ]
            )
            if follow_up:
                start_task(self.send(None, follow_up[0], client, *follow_up[1:], tag="follow_up"))

    async def run_probes(self, deadline):
        """Send uploads that are never retried, and reads, at a fixed rate however the cluster responds."""
        for index in itertools.count():
            if time.time() > deadline:
                return
            client, node = f"probe-{index % PROBER_COUNT}", (index + index // PROBER_COUNT) % len(self.nodes)
            start_task(self.send(node, "sync", client, 1 + index // PROBER_COUNT, tag="probe"))
            writer = f"writer-{self.random.randrange(WRITER_COUNT)}"
            if index % 2:
                start_task(self.send(node, "model", writer, self.random.choice([None, 0, 1]), tag="probe"))
            await asyncio.sleep(1 / PROBES_PER_S)

    async def revoke_or_rotate(self, index):
        client = f"revoked-{index}"
        await self.set_credentials([client], kind="enroll", client=client)
        await self.send_with_retries("sync", client, 1)
        neighbor = f"writer-{index % WRITER_COUNT}"
        kind, *numbers = REQUESTS[index % len(REQUESTS)]
        start_task(self.send(None, kind, neighbor, *numbers, token=self.get_token(client), tag="foreign"))
        start_task(self.send(None, "upload", client, 3, token=self.admin_token, tag="foreign"))
        await asyncio.sleep(REVOCATION_INTERVAL_S)
        if index % 2:
            event = await self.set_credentials([client], 1, kind="rotate", client=client)
        else:
            event = await self.send_admin_request(
                "DELETE", f"/clients/{client}/credential", kind="revoke", client=client
            )
        assert event["status"] < 300, event
        for node in self.nodes:
            kind, *numbers = REQUESTS[(index + node) % len(REQUESTS)]
            start_task(self.send(node, kind, client, *numbers, tag="old_token"))
            if index % 2:
                start_task(
                    self.send(node, "status", client, token=self.get_token(client, 1), tag="new_token")
                )

    async def run_load(self, duration_s):
        initial = np.zeros(self.uploads.parameter_count, np.float32)
        self.write_event(
            {
                "kind": "header",
                "parameter_count": initial.size,
                "node_count": len(self.nodes),
                "end": 0,
                "initial_digest": blake3.blake3(initial.tobytes()).hexdigest(),
            }
        )
        writers = [f"writer-{index}" for index in range(WRITER_COUNT)]
        created = await self.send_admin_request(
            "PUT", "", safetensors.numpy.save({"w": initial}), kind="create"
        )
        enrolled = await self.set_credentials(
            writers + [f"probe-{i}" for i in range(PROBER_COUNT)], kind="enroll"
        )
        assert created["status"] < 300 and enrolled["status"] < 300, (created, enrolled)
        deadline = time.time() + duration_s
        for client in writers:
            start_task(self.run_writer(client, deadline))
        start_task(self.run_probes(deadline))
        for index in range(int(duration_s / REVOCATION_INTERVAL_S) - 1):
            start_task(self.revoke_or_rotate(index))
            await asyncio.sleep(REVOCATION_INTERVAL_S)

    async def read_back(self, events):
        """Download every upload that was ever sent, acknowledged or not, and every client's model."""
        self.write_event({"kind": "read_back", "status": None, "start": time.time(), "end": time.time()})
        attempts = [event for event in events if "sent" in event]
        for key in {(event["client"], event["number"], event["variant"]) for event in attempts}:
            self.uploads.create_body(*key)
        keys = sorted({(event["client"], event["number"]) for event in attempts})
        clients = sorted({client for client, _ in keys if not client.startswith("revoked")})
        requests = iter([("download", *key) for key in keys] + [("model", client) for client in clients])

        async def read_all():
            for request in requests:
                await self.send_with_retries(*request, token=self.admin_token, tag="final")

        await asyncio.gather(*(read_all() for _ in range(24)))


TASKS = set()


def start_task(coroutine):
    task = asyncio.create_task(coroutine)
    TASKS.add(task)
    return task


async def main(admin_file, history_file, command, duration_s=0, parameter_count=0):
    events = []
    if command == "read-back":
        events = [json.loads(line) for line in Path(history_file).read_text().splitlines()]
        parameter_count = events[0]["parameter_count"]
    recorder = Recorder(Path(admin_file), Path(history_file), int(parameter_count))
    async with recorder.session:
        await (recorder.read_back(events) if events else recorder.run_load(float(duration_s)))
        while TASKS:
            await TASKS.pop()


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
