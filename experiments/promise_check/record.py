"""Records raw HTTP exchanges with a cluster. It imports nothing from fedkin, only what docs/api.md describes.

The federation is named after the history. All requests come from one process, so their times are comparable.
"""

import argparse
import asyncio
import hashlib
import itertools
import json
import random
import ssl
import time
import tomllib
from pathlib import Path
from urllib.parse import quote, urlsplit

import aiohttp
import safetensors.numpy
from uploads import UPLOAD_CLASSES, compute_digest

WRITER_COUNT = 120
WRITES_PER_S = 12
PROBES_PER_S = 4
PROBER_COUNT = 100
REVOCATION_INTERVAL_S = 3
FIRST_ERASURE_S = 90
"""Release 0.1.0 has no erasure, so an upgrade must end before this time."""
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
RETRYABLE_STATUSES = (None, 421, 429, 503, 504)


async def forbid_retry(request, handler):
    try:
        return await handler(request)
    except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError) as error:
        raise aiohttp.ClientError(repr(error)) from error


class Recorder:
    def __init__(self, admin_path, history_path, parameter_count, encoding="float32"):
        admin = tomllib.loads(admin_path.read_text())
        self.endpoints, self.admin_token = admin["endpoints"], admin["admin_token"]
        self.nodes = range(len(self.endpoints))
        self.encoding = encoding
        self.prefix = f"/v1/federations/{history_path.stem}"
        self.context = ssl.create_default_context(cadata=admin["ca_certificate"])
        self.uploads = UPLOAD_CLASSES[encoding](parameter_count)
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

    async def send_request(self, node, method, path, token, body=None, headers=(), **event):
        node %= len(self.endpoints)
        event |= {"node": node, "node_count": len(self.nodes), "status": None, "start": time.time()}
        try:
            async with self.session.request(
                method,
                self.endpoints[node] + self.prefix + path,
                data=body,
                headers={"Authorization": f"Bearer {token}", **dict(headers)}
                | ({"Content-Type": "application/json"} if method == "POST" else {}),
                timeout=aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_S),
            ) as response:
                content = await response.read()
        except (aiohttp.ClientError, TimeoutError) as error:
            return self.write_event(event | {"end": time.time(), "message": repr(error)[:80]})
        event |= {"status": response.status, "end": time.time()}
        event["headers"] = {
            name: response.headers[name]
            for name in ("Fedkin-Version", "Fedkin-Stale", "Fedkin-Round-Id", "Retry-After", "ETag")
            if name in response.headers
        }
        if response.status >= 400:
            event |= json.loads(content)
            if location := event.pop("location", None):
                self.endpoints, self.nodes = location["endpoints"], range(len(location["endpoints"]))
        elif event["kind"] in ("sync", "model", "download") and response.status != 304:
            (tensor,) = safetensors.numpy.load(content).values()
            event["received"] = compute_digest(tensor)
            if event["kind"] != "download":
                header = json.loads(content[8 : 8 + int.from_bytes(content[:8], "little")])
                event |= json.loads(header["__metadata__"]["fedkin"])
                if event["model"]["lineage"] and self.random.random() < FULL_COMPARISON_SHARE:
                    lineage = event["model"]["lineage"]
                    event["reproduced"] = await asyncio.to_thread(self.uploads.compute_blend_digest, lineage)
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
        body, headers = None, {"If-None-Match": event["etag"]} if event.get("etag") else {}
        if kind in ("sync", "upload"):
            body, event["sent"] = self.uploads.create_body(client, number, variant)
            event["variant"] = variant
            if self.random.random() < 0.5:
                headers["Fedkin-Digest"] = event["sent"]
        node = self.random.choice(self.nodes) if node is None else node
        return await self.send_request(
            node,
            "PUT" if body else "GET",
            f"/clients/{client}{path}",
            token or self.get_token(client),
            body,
            headers,
            kind=kind,
            client=client,
            number=number,
            **event,
        )

    async def retry(self, send_once):
        """Try one node after another, with a new attempt after each second without a response."""
        deadline, attempts = time.time() + 120, set()
        for node in itertools.count(self.random.randrange(2**16)):
            attempts.add(start_task(send_once(node)))
            done, attempts = await asyncio.wait(attempts, timeout=1, return_when=asyncio.FIRST_COMPLETED)
            for event in (task.result() for task in done):
                is_saved = event.get("code") == "model_pending"
                if is_saved or event["status"] not in RETRYABLE_STATUSES or time.time() > deadline:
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
        """Send an admitted upload, close the connection without reading, and look for the upload 5 s later.

        Without `Expect`, a refusal at admission could not be told from an upload that the node has dropped.
        """
        node = self.random.choice(self.nodes)
        address = urlsplit(self.endpoints[node])
        body, digest = self.uploads.create_body(client, sequence, 0)
        event = {"kind": "upload", "client": client, "number": sequence, "node": node, "sent": digest}
        event |= {"status": None, "variant": 0, "start": time.time()}
        try:
            async with asyncio.timeout(5):
                reader, writer = await asyncio.open_connection(
                    address.hostname, address.port, ssl=self.context
                )
                lines = [
                    f"PUT {self.prefix}/clients/{client}/uploads/{sequence}?return=model HTTP/1.1",
                    f"Host: {address.netloc}",
                    f"Authorization: Bearer {self.get_token(client)}",
                    f"Content-Length: {len(body)}",
                    "Expect: 100-continue",
                ]
                writer.write("\r\n".join([*lines, "", ""]).encode())
                if (reply := await reader.readline()).startswith(b"HTTP/1.1 100"):
                    writer.write(body)
                    await writer.drain()
                else:
                    event["message"] = repr(reply)
                writer.close()
                await writer.wait_closed()
        except OSError as error:
            event["message"] = repr(error)[:80]
        self.write_event(event | {"end": time.time(), "tag": "disconnect"})
        await asyncio.sleep(5)
        await self.send_with_retries("download", client, sequence, tag="after_disconnect")

    async def run_writer(self, client, deadline):
        sequence, version, etags = 0, 0, [None]
        while (delay_s := self.random.expovariate(WRITES_PER_S / WRITER_COUNT)) < deadline - time.time():
            await asyncio.sleep(delay_s)
            sequence += 1
            choice, start = self.random.random(), time.time()
            if choice < 0.04:
                await self.upload_and_disconnect(client, sequence)
                continue
            event = await self.send_with_retries("upload" if choice < 0.12 else "sync", client, sequence)
            if event.get("code") == "model_pending":
                event = await self.send_with_retries("model", client)
            self.write_event(
                {"kind": "completion", "start": start, "end": time.time(), "status": event["status"]}
            )
            version = event["model"]["version"] if "model" in event else version
            etags = [etags[-1], event.get("headers", {}).get("ETag")]
            old_sequence = self.random.choice([sequence, self.random.randint(1, sequence)])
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
                etag = self.random.choice([None, *etags]) if follow_up[0] == "model" else None
                start_task(self.send(None, follow_up[0], client, *follow_up[1:], tag="follow_up", etag=etag))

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
        etag = (await self.send_with_retries("sync", client, 1)).get("headers", {}).get("ETag")
        neighbor = f"writer-{index % WRITER_COUNT}"
        kind, *numbers = REQUESTS[index % len(REQUESTS)]
        start_task(self.send(None, kind, neighbor, *numbers, token=self.get_token(client), tag="foreign"))
        start_task(self.send(None, "upload", client, 3, token=self.admin_token, tag="foreign"))
        await asyncio.sleep(REVOCATION_INTERVAL_S)
        if index % 2:
            event = await self.set_credentials([client], 1, kind="rotate", client=client)
        elif index % 4 and index * REVOCATION_INTERVAL_S > FIRST_ERASURE_S:
            path = f"/clients/{client}/data?confirm={client}"
            event = await self.send_admin_request("DELETE", path, kind="erase", client=client)
        else:
            event = await self.send_admin_request(
                "DELETE", f"/clients/{client}/credential", kind="revoke", client=client
            )
        assert event["status"] < 300, event
        for node in self.nodes:
            kind, *numbers = REQUESTS[(index + node) % len(REQUESTS)]
            start_task(self.send(node, kind, client, *numbers, tag="old_token", etag=etag))
            if index % 2:
                start_task(
                    self.send(node, "status", client, token=self.get_token(client, 1), tag="new_token")
                )

    async def run_load(self, duration_s):
        initial = self.uploads.initial
        self.write_event(
            {
                "kind": "header",
                "parameter_count": initial.size,
                "node_count": len(self.nodes),
                "encoding": self.encoding,
                "end": 0,
                "initial_digest": compute_digest(initial),
            }
        )
        writers = [f"writer-{index}" for index in range(WRITER_COUNT)]
        query = "?settings=" + quote('{"encoding": "int8"}') if self.encoding == "int8" else ""
        created = await self.send_admin_request(
            "PUT", query, safetensors.numpy.save({"w": initial}), kind="create"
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


async def main(admin_file, history_file, command, duration_s, parameter_count, encoding):
    events = []
    if command == "read-back":
        events = [json.loads(line) for line in Path(history_file).read_text().splitlines()]
        parameter_count, encoding = events[0]["parameter_count"], events[0]["encoding"]
    recorder = Recorder(Path(admin_file), Path(history_file), parameter_count, encoding)
    async with recorder.session:
        await (recorder.read_back(events) if events else recorder.run_load(duration_s))
        while TASKS:
            await TASKS.pop()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("admin_file")
    parser.add_argument("history_file")
    parser.add_argument("command", choices=["load", "read-back"])
    parser.add_argument("duration_s", type=float, nargs="?", default=60)
    parser.add_argument("parameter_count", type=int, nargs="?", default=200_000)
    parser.add_argument("encoding", choices=UPLOAD_CLASSES, nargs="?", default="float32")
    asyncio.run(main(**vars(parser.parse_args())))
