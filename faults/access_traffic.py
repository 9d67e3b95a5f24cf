"""A second federation whose clients renew their tokens and are killed, beside changes of named tokens."""

import contextlib
import itertools
import multiprocessing
import random
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from faults.client_process import run_sync
from faults.processes import join_process, start_process
from faults.statements import resume_federation
from fedkin.client.admin import AdminClient
from fedkin.client.credentials import Credentials
from fedkin.client.http.event_loop import run_blocking
from fedkin.client.http.transport import Request, Transport
from fedkin.protocol.errors import AuthenticationError, FedkinError
from fedkin.testing.local_cluster import LocalCluster

FEDERATION = "renewing"
TOKEN_LIFETIME_S = 2
"""Short enough that nearly every sync renews, and that an outage lets the tokens expire."""
CLIENT_COUNT = 2
_PROBE_TIMEOUT_S = 1.0


class AccessViolationError(AssertionError):
    """A client is locked out, an ended token was accepted, or the audit log lacks a request."""


class AccessTraffic:
    def __init__(self, cluster: LocalCluster, seed: int) -> None:
        self._cluster = cluster
        self._generator = random.Random(seed)
        self._processes = multiprocessing.get_context("forkserver")
        self._processes.set_forkserver_preload(["faults.client_process"])
        parameters = {"weights": np.zeros(16, np.float32)}
        cluster.create_federation(FEDERATION, parameters, token_lifetime_s=TOKEN_LIFETIME_S)
        self._clients = cluster.create_credentials(FEDERATION, map("store-{}".format, range(CLIENT_COUNT)))
        self._line_count = max(map(self._sync_client, self._clients))
        self._revoked_tokens: list[str] = []
        self._expected_entries: set[tuple[str, str]] = set()
        """The actor and the operation of each request that has succeeded since the last restore."""
        self.counts = Counter[str]()
        self.stop_event = threading.Event()

    def repeat_syncs(self) -> None:
        while not self.stop_event.wait(0.1):
            line_count = self._generator.choice([0, self._generator.randint(1, self._line_count)])
            is_complete = self._sync_client(self._generator.choice(self._clients), line_count)
            self.counts["syncs" if is_complete else "kills"] += 1

    def repeat_token_changes(self) -> None:
        for index in itertools.count():
            if self.stop_event.wait(1.0):
                return
            try:
                self._resume_after_restore()
                self._use_and_revoke_token(f"token-{index}")
            except FedkinError as error:  # A restore may have removed the token meanwhile.
                self.counts[error.code] += 1

    def check_final_state(self) -> None:
        self._resume_after_restore()
        for client in self._clients:
            self._sync_client(client)
            self._check_refused(
                client.token, f"/v1/federations/{FEDERATION}/clients/{client.client_id}/token"
            )
        for token in self._revoked_tokens[-20:]:
            self._check_refused(token, "/v1/cluster")
        logged = {(each.actor, each.operation) for each in self._cluster.admin.iterate_audit_log()}
        if missing := self._expected_entries - logged:
            raise AccessViolationError(f"the audit log lacks {sorted(missing)}")

    def _use_and_revoke_token(self, name: str) -> None:
        cluster = self._cluster
        token, _ = cluster.admin.create_token(name, "owner")
        with AdminClient(cluster.endpoints, token, cluster.ca_certificate) as holder:
            holder.get_initial_parameters(FEDERATION)
        self._expected_entries.add((name, "get_initial_parameters"))
        cluster.admin.revoke_token(name)
        self._revoked_tokens.append(token)
        self.counts["revocations"] += 1
        for each in (token, self._generator.choice(self._revoked_tokens)):
            self._check_refused(each, "/v1/cluster")

    def _resume_after_restore(self) -> None:
        if self._cluster.admin.get_phase(FEDERATION).phase == "suspended":
            self._expected_entries.clear()
            resume_federation(self._cluster.admin, FEDERATION)

    def _sync_client(self, client: Credentials, kill_after_line_count: int = 0) -> int:
        """Return the number of executed lines, or 0 if the process was killed."""
        receiver, sender = self._processes.Pipe(duplex=False)
        directory = self._cluster.directory / "clients" / FEDERATION / client.client_id
        parameters = {"weights": np.full(16, time.monotonic() % 1000, np.float32)}
        arguments = client, directory, parameters, kill_after_line_count, sender
        process = self._processes.Process(target=run_sync, args=arguments, daemon=True)
        start_process(process)
        sender.close()
        with receiver, contextlib.suppress(EOFError):
            calls, line_count = receiver.recv()
            join_process(process)
            if calls[-1].error:
                raise AccessViolationError(f"client {client.client_id} cannot sync: {calls[-1].error}")
            return int(line_count)
        join_process(process)
        if not kill_after_line_count:
            raise AccessViolationError(f"client {client.client_id} exited with status {process.exitcode}")
        return 0

    def _check_refused(self, token: str, path: str) -> None:
        for endpoint in self._cluster.endpoints:
            transport = Transport(
                [endpoint], token, self._cluster.ca_certificate, timeout_s=_PROBE_TIMEOUT_S, keep_alive=False
            )
            try:
                run_blocking(transport.send(Request("GET", path), lambda response: None))
            except FedkinError as error:
                self.counts["refusals"] += isinstance(error, AuthenticationError)
            else:
                raise AccessViolationError(f"{endpoint} has accepted an ended token for {path}")


@contextlib.contextmanager
def run_access_traffic(cluster: LocalCluster, seed: int) -> Iterator[None]:
    """Raises `AccessViolationError` at its end."""
    traffic = AccessTraffic(cluster, seed)
    with ThreadPoolExecutor(2) as executor:
        futures = [executor.submit(traffic.repeat_syncs), executor.submit(traffic.repeat_token_changes)]
        try:
            yield
        finally:
            traffic.stop_event.set()
    for future in futures:
        future.result()
    traffic.check_final_state()
    print(dict(traffic.counts))
    if not (traffic.counts["syncs"] and traffic.counts["refusals"]):
        raise AccessViolationError(f"the scenario did nothing: {dict(traffic.counts)}")
