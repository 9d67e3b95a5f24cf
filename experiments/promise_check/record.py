"""Records raw HTTP exchanges with a cluster. It imports nothing from fedkin.

The federation is named after the history. All requests come from one process, so their times are comparable.
"""

import argparse
import asyncio
import hashlib
import itertools
import json
import socket
import time
from pathlib import Path
from urllib.parse import quote, urlsplit

import safetensors.numpy

from experiments.promise_check.connection import RETRYABLE_STATUSES, Connection
from experiments.promise_check.history import load_events
from experiments.promise_check.uploads import UPLOAD_CLASSES, compute_digest

WRITER_COUNT = 120
PROBER_COUNT = 100
FRONT_INTERVAL_S = 30
"""All writers upload together this often, as clients do that start by the clock."""
REVOCATION_INTERVAL_S = 3
DELETION_INTERVAL_S = 15
FULL_COMPARISON_SHARE = 0.25
READ_BACK_CONCURRENCY = 24
READ_BACK_RETRY_TIMEOUT_S = 60
STALE_READ = ("model", 0)
REQUESTS = [
    ("sync", 2),
    ("upload", 1),
    ("model",),
    STALE_READ,
    ("status",),
    ("lineage", 1),
    ("download", 1),
]


def is_not_restored(event):
    """Whether an admin request has reached the new cluster before its federation did."""
    is_missing = event["status"] == 404 and "does not exist" in event["message"]
    return event["cluster_index"] > 0 and is_missing and event["message"].startswith("federation")


class Recorder(Connection):
    def __init__(self, admin_paths, history_path, header):
        super().__init__(admin_paths, history_path)
        self.header, self.federation = header, history_path.stem
        self.uploads = UPLOAD_CLASSES[header["encoding"]](header["parameter_count"])

    def get_token(self, client, generation=0):
        secret = self.admin_files[0]["admin_token"]
        return hashlib.sha256(f"{secret}/{self.federation}/{client}/{generation}".encode()).hexdigest()

    def get_path(self, client=""):
        """A client named `deleted-N` is alone in a federation of its own."""
        suffix = f"-{client}" if client.startswith("deleted") else ""
        return f"/v1/federations/{self.federation}{suffix}"

    async def send_once(self, endpoint, kind, client, number=None, variant=0, token=None, **event):
        """`number` is the sequence, the version or the min_version, depending on `kind`."""
        path = {
            "sync": f"/uploads/{number}?return=model",
            "upload": f"/uploads/{number}",
            "download": f"/uploads/{number}",
            "model": "/model" if number is None else f"/model?min_version={number}",
            "initial": "/initial-model",
            "lineage": f"/models/{number}/lineage",
            "status": "",
        }[kind]
        body, headers = None, {"If-None-Match": event["etag"]} if event.get("etag") else {}
        if kind in ("sync", "upload"):
            body, event["sent"] = self.uploads.create_body(client, number, variant)
            event["variant"] = variant
            if self.random.random() < 0.5:
                headers["Fedkin-Digest"] = event["sent"]
        event, content = await self.send_request(
            endpoint or self.random.choice(self.endpoints),
            "PUT" if body else "GET",
            f"{self.get_path(client)}/clients/{client}{path}",
            token or self.get_token(client),
            body,
            headers,
            **{"kind": kind, "client": client, "number": number, **event},
        )
        if event["status"] == 200:
            event |= await self.parse_response(kind, content)
        return self.write_event(event)

    async def parse_response(self, kind, content):
        if name := {"upload": "receipt", "lineage": "model", "status": "state"}.get(kind):
            return {name: json.loads(content)}
        (tensor,) = safetensors.numpy.load(content).values()
        fields = {"received": compute_digest(tensor)}
        if kind in ("sync", "model"):
            header = json.loads(content[8 : 8 + int.from_bytes(content[:8], "little")])
            fields |= json.loads(header["__metadata__"]["fedkin"])
            if (lineage := fields["model"]["lineage"]) and self.random.random() < FULL_COMPARISON_SHARE:
                fields["reproduced"] = await asyncio.to_thread(self.uploads.compute_blend_digest, lineage)
        return fields

    async def send_change(self, method, path, body=None, **fields):
        """After status 202 the change is in effect, but a restore may undo it."""
        while True:
            event = await self.send_admin_request(method, path, body, **fields)
            if event["status"] != 202 or not self.header.get("waits_for_archive"):
                return event

    def start_request(self, *arguments, **event):
        self.start_task(self.send_once(*arguments, **event))

    def send_with_retries(self, *arguments, **event):
        return self.retry_request(lambda endpoint: self.send_once(endpoint, *arguments, **event))

    def create_federation(self, **event):
        settings = {name: self.header[name] for name in ("encoding", "upload_retention_s", "weighting_rule")}
        if settings["weighting_rule"] == "fedamp":
            # Squared distances are 0.02 per parameter within a group, and 2 between groups.
            sigma = self.header["parameter_count"] / 10
            settings["rule_parameters"] = {"sigma": sigma, "alpha": sigma / 50}
        path = f"{self.get_path(event.get('client', ''))}?settings={quote(json.dumps(settings))}"
        body = safetensors.numpy.save({"w": self.uploads.initial})
        return self.send_admin_request("PUT", path, body, kind="create", **event)

    def set_credentials(self, clients, generation=0, **event):
        hashes = {
            name: hashlib.sha256(self.get_token(name, generation).encode()).hexdigest() for name in clients
        }
        body = json.dumps({"token_hashes": hashes, "replace": generation > 0}).encode()
        return self.send_change("POST", self.get_path(clients[0]) + "/credentials", body, **event)

    async def upload_and_disconnect(self, client, sequence):
        """Send an admitted upload, close the connection without reading, and look for the upload 5 s later.

        Without `Expect`, a refusal at admission could not be told from an upload that the node has dropped.
        """
        address = urlsplit(endpoint := self.random.choice(self.endpoints))
        body, digest = self.uploads.create_body(client, sequence, 0)
        event = {"kind": "upload", "client": client, "number": sequence, "endpoint": endpoint, "sent": digest}
        event |= {"status": None, "variant": 0, "start": time.time()}
        lines = [
            f"PUT {self.get_path()}/clients/{client}/uploads/{sequence}?return=model HTTP/1.1",
            f"Host: {address.netloc}",
            f"Authorization: Bearer {self.get_token(client)}",
            f"Content-Length: {len(body)}",
            "Expect: 100-continue",
        ]

        def send_and_close():
            connected = socket.create_connection((address.hostname, address.port), timeout=5)
            with self.tls_context.wrap_socket(connected, server_hostname=address.hostname) as connection:
                connection.sendall("\r\n".join([*lines, "", ""]).encode())
                if not (reply := connection.recv(2**16)).startswith(b"HTTP/1.1 100"):
                    raise ConnectionError(reply)
                connection.sendall(body)

        try:
            await asyncio.to_thread(send_and_close)
        except OSError as error:
            event["message"] = repr(error)[:80]
        self.write_event(event | {"end": time.time(), "tag": "disconnect"})
        await asyncio.sleep(5)
        await self.send_with_retries("download", client, sequence, tag="after_disconnect")

    async def run_writer(self, client, deadline):
        sequence, version, etags = 0, 0, [None]
        while True:
            delay_s = self.random.expovariate(self.header["writes_per_s"] / WRITER_COUNT)
            delay_s = min(delay_s, -time.time() % FRONT_INTERVAL_S)
            if time.time() + delay_s > deadline:
                return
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
            follow_ups = [("model", each) for each in (None, 0, version, version + 1000)]
            follow_ups += [("status",), ("initial",), ("lineage", version), ("download", old_sequence)]
            follow_ups += [("upload", old_sequence), ("sync", old_sequence), ("upload", old_sequence, 1)]
            kind, *numbers = self.random.choice(follow_ups)
            etag = self.random.choice([None, *etags]) if kind == "model" else None
            self.start_request(None, kind, client, *numbers, tag="follow_up", etag=etag)

    async def run_probes(self, deadline):
        """Send uploads that are never retried, and reads, at a fixed rate however the cluster responds."""
        for index in itertools.count():
            if time.time() > deadline:
                return
            endpoint = self.endpoints[(index + index // PROBER_COUNT) % len(self.endpoints)]
            sequence, client_index = divmod(index, PROBER_COUNT)
            self.start_request(endpoint, "sync", f"probe-{client_index}", 1 + sequence, tag="probe")
            writer = f"writer-{self.random.randrange(WRITER_COUNT)}"
            self.start_request(endpoint, "model", writer, self.random.choice([None, 0, 1]), tag="probe")
            await asyncio.sleep(3 / self.header["writes_per_s"])

    async def revoke_client(self, index):
        """Rotate, erase or revoke a new client, and then use its old token on every node."""
        client = f"revoked-{index}"
        if is_not_restored(await self.set_credentials([client], kind="enroll", client=client)):
            return
        etag = (await self.send_with_retries("sync", client, 1)).get("headers", {}).get("ETag")
        neighbor = f"writer-{index % WRITER_COUNT}"
        kind, *numbers = REQUESTS[index % len(REQUESTS)]
        self.start_request(None, kind, neighbor, *numbers, token=self.get_token(client), tag="foreign")
        self.start_request(None, "upload", client, 3, token=self.admin_token, tag="foreign")
        await asyncio.sleep(REVOCATION_INTERVAL_S)
        path = f"{self.get_path()}/clients/{client}"
        if index % 2:
            event = await self.set_credentials([client], 1, kind="rotate", client=client)
        elif index % 4:
            path += f"/data?confirm={client}"
            event = await self.send_change("DELETE", path, kind="erase", client=client)
        else:
            event = await self.send_change("DELETE", path + "/credential", kind="revoke", client=client)
        if is_not_restored(event):
            return
        self.write_event(event | {"kind": "completion"})
        if event["status"] not in (200, 202, 204):
            return
        for endpoint in self.endpoints * (index % 2):
            self.start_request(endpoint, "status", client, token=self.get_token(client, 1), tag="new_token")
        await self.send_old_token(client, index, etag)

    async def send_old_token(self, client, index, etag=None):
        """Send linearizable requests at once, and stale reads when `AdminClient` would have returned."""
        requests = [request for request in REQUESTS if request != STALE_READ]
        for offset, endpoint in enumerate(self.endpoints):
            kind, *numbers = requests[(index + offset) % len(requests)]
            self.start_request(endpoint, kind, client, *numbers, tag="old_token", etag=etag)
        await self.wait_for_stale_reads()
        for endpoint in self.endpoints:
            self.start_request(endpoint, "model", client, 0, tag="old_token", etag=etag)

    async def delete_federation(self, index):
        """Create, use and delete a federation, and then use its token and its name again."""
        client = f"deleted-{index}"
        creation = await self.create_federation(client=client)
        await self.set_credentials([client], kind="enroll", client=client)
        await self.send_with_retries("sync", client, 1)
        path = f"{self.get_path(client)}?confirm={self.federation}-{client}"
        event = await self.send_admin_request("DELETE", path, kind="delete", client=client)
        if event["status"] in (200, 202, 204):
            self.start_task(self.send_old_token(client, index))
            await self.create_federation(client=client, deleted_in=creation["cluster_index"])

    async def repeat_action(self, run_action, interval_s, deadline):
        for index in range(int((deadline - time.time()) / interval_s) - 1):
            self.start_task(run_action(index))
            await asyncio.sleep(interval_s)

    async def run_load(self, duration_s):
        self.write_event(self.header | {"initial_digest": compute_digest(self.uploads.initial)})
        writers = [f"writer-{index}" for index in range(WRITER_COUNT)]
        probers = [f"probe-{index}" for index in range(PROBER_COUNT)]
        events = await self.create_federation(), await self.set_credentials(writers + probers, kind="enroll")
        assert all(event["status"] < 300 for event in events), events
        deadline = time.time() + duration_s
        await asyncio.gather(
            *(self.run_writer(client, deadline) for client in writers),
            self.run_probes(deadline),
            self.repeat_action(self.revoke_client, REVOCATION_INTERVAL_S, deadline),
            self.repeat_action(self.delete_federation, DELETION_INTERVAL_S, deadline),
            self.poll_readiness(deadline),
        )

    async def read_back(self, events):
        """Read every client's model and lineages, and every upload that was sent, acknowledged or not."""
        self.select_cluster(len(self.admin_files) - 1)
        self.write_event({"kind": "read_back", "status": None, "start": time.time(), "end": time.time()})
        events = [event for event in events if not event.get("client", "").startswith("deleted")]
        keys = {(event["client"], event["number"], event["variant"]) for event in events if "sent" in event}
        for key in keys:
            self.uploads.create_body(*key)
        seen_versions = {(event["client"], event["model"]["version"]) for event in events if "model" in event}
        revoked = {event["client"] for event in events if event.get("tag") == "old_token"}
        slots, self.retry_timeout_s = asyncio.Semaphore(READ_BACK_CONCURRENCY), READ_BACK_RETRY_TIMEOUT_S

        async def read_resource(*request, token=self.admin_token, tag="final"):
            async with slots:
                event = await self.send_with_retries(*request, token=token, tag=tag)
            if event["status"] in RETRYABLE_STATUSES:
                self.retry_timeout_s = 0  # The check has failed, and thousands of uploads may be lost.
            return event

        async def read_versions(client):
            version = (await read_resource("model", client)).get("model", {}).get("version", 0)
            while version > 0 and (await read_resource("lineage", client, version))["status"] == 200:
                seen_versions.discard((client, version))
                version -= 1

        # A read can build a model and so release older inputs, so the uploads are read after all models.
        await asyncio.gather(*map(read_versions, {key[0] for key in keys} - revoked))
        await asyncio.gather(
            *(read_resource("lineage", *key) for key in seen_versions if key[0] not in revoked),
            *(read_resource("download", *key) for key in {key[:2] for key in keys}),
            *(read_resource("status", client, token=None, tag="old_token") for client in revoked),
            self.send_admin_request("GET", self.get_path() + "/restore-report", kind="restore_report"),
        )


async def record_history(command, history_path, admin_paths, duration_s, **settings):
    events = load_events(history_path) if command == "read-back" else []
    header = events[0] if events else {"kind": "header", "recorder": "http", **settings}
    async with Recorder(admin_paths, history_path, header) as recorder:
        await (recorder.read_back(events) if events else recorder.run_load(duration_s))


def create_parser(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("command", choices=["load", "read-back"])
    parser.add_argument("history_path", type=Path)
    parser.add_argument("admin_paths", type=Path, nargs="+", help="A second one is for a move or a restore.")
    parser.add_argument("--duration-s", type=float, default=60)
    parser.add_argument("--parameter-count", type=int, default=200_000)
    parser.add_argument("--encoding", choices=UPLOAD_CLASSES, default="float32")
    return parser


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--writes-per-s", type=float, default=12)
    parser.add_argument("--upload-retention-s", type=float, default=86_400)
    parser.add_argument("--weighting-rule", choices=["adaptive", "fedamp"], default="adaptive")
    parser.add_argument("--waits-for-archive", action="store_true", help="Repeat a change after status 202.")
    asyncio.run(record_history(**vars(parser.parse_args())))
