"""A second federation whose operator rolls it back, moves clients between partitions, and adds new ones."""

import contextlib
import itertools
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

import numpy as np

from faults.replacement_checker import ReplacementHistory, Rollback, Sync, check_replacements
from fedkin import Client, ConflictError, ExpiredError, FedkinError, ModelReplacedError, NotFoundError
from fedkin.client.admin.audit import audit_model
from fedkin.client.http.event_loop import run_blocking
from fedkin.client.http.transport import Request
from fedkin.testing.local_cluster import LocalCluster

T = TypeVar("T")

FEDERATION = "replaced"
PARTITIONS = ("east", "west")
RETRY_TIMEOUT_S = 300.0
SYNC_INTERVAL_S = 0.5
_PARAMETER_COUNT = 1024
_MAX_NEW_CLIENT_COUNT = 8


@contextlib.contextmanager
def run_replaced_federation(cluster: LocalCluster, client_count: int, seed: int) -> Iterator[None]:
    """Raises `AssertionError` at its end if the history violates a promise."""
    cluster.create_federation(FEDERATION, {"weights": np.zeros(_PARAMETER_COUNT, np.float32)})
    with ThreadPoolExecutor(client_count + _MAX_NEW_CLIENT_COUNT + 1) as executor:
        fleet = _Fleet(cluster, executor, seed)
        for index in range(client_count):
            fleet.add_client(PARTITIONS[index % 2])
        operator = executor.submit(fleet.run_operator)
        try:
            yield
        finally:
            fleet.should_stop_operator.set()
            try:
                operator.result()
            finally:
                fleet.should_stop_clients.set()
        for future in fleet.futures:
            future.result()
    violations = list(check_replacements(fleet.history))
    print(fleet.history.describe_counts())
    assert not violations, "\n".join(violations[:20])


def _retry_call(call: Callable[..., T], *arguments: object, **options: object) -> T:
    deadline = time.monotonic() + RETRY_TIMEOUT_S
    while True:
        try:
            return call(*arguments, **options)
        except FedkinError as error:
            is_restored = type(error) is ConflictError and "restored" in str(error)
            if not (error.is_retryable or is_restored) or time.monotonic() > deadline:
                raise
            time.sleep(0.2)


class _Fleet:
    def __init__(self, cluster: LocalCluster, executor: ThreadPoolExecutor, seed: int) -> None:
        self.history, self.futures = ReplacementHistory(), list[Future[None]]()
        self.should_stop_operator, self.should_stop_clients = threading.Event(), threading.Event()
        self._cluster, self._admin, self._executor = cluster, cluster.admin, executor
        self._random, self._partitions = random.Random(seed), dict[str, str]()

    def add_client(self, partition: str, like: str | None = None) -> None:
        admin, client_id = self._admin, f"store-{len(self._partitions)}"
        credentials = admin.generate_credentials(FEDERATION, client_id)
        _retry_call(admin.register_credentials, FEDERATION, [credentials], partition=partition)
        if like:
            replacement = _retry_call(admin.set_first_model, FEDERATION, client_id, like=like)
            self._record_copy(client_id, replacement.version)
        self._partitions[client_id] = partition
        self.history.partition_changes.append((client_id, partition, 0.0, 0.0))
        client = Client(credentials, self._cluster.directory / "clients" / FEDERATION / client_id)
        self.futures.append(self._executor.submit(self._run_client, client, len(self._partitions)))

    def run_operator(self) -> None:
        """It ends after a cycle, so every kind of change occurs."""
        for cycle in itertools.count():
            self._roll_back(None)
            self._change_partition()
            self._roll_back(self._random.sample(sorted(self._partitions), 3))
            if cycle < _MAX_NEW_CLIENT_COUNT:
                self._wait_for_syncs()
                like = self._random.choice(sorted(self._partitions))
                self.add_client(self._partitions[like], like)
            self._wait_for_syncs()
            if self.should_stop_operator.is_set():
                return

    def _run_client(self, client: Client, seed: int) -> None:
        generator, client_id = np.random.default_rng(seed), client.credentials.client_id
        with client:
            model = _retry_call(client.get_model)
            while not self.should_stop_clients.wait(generator.uniform(0, 2 * SYNC_INTERVAL_S)):
                values, base_version = model.parameters["weights"], model.version
                values += 0.2 * (generator.normal(1, 1, _PARAMETER_COUNT).astype(np.float32) - values)
                start_s, result = time.time(), None
                try:
                    model = result = _retry_call(client.sync, {"weights": values})
                except ModelReplacedError:
                    model = _retry_call(client.get_model)
                sequence = client.directory.state.highest_sequence
                self.history.syncs.append(
                    Sync(client_id, sequence, base_version, start_s, time.time(), result)
                )
            self._read_back(client)

    def _read_back(self, client: Client) -> None:
        """Each acknowledged upload must exist, and no refused one."""
        client_id = client.credentials.client_id
        for sync in [each for each in self.history.syncs if each.client_id == client_id]:
            request = Request(
                "GET", f"/v1/federations/{FEDERATION}/clients/{client_id}/uploads/{sync.sequence}"
            )
            try:
                _retry_call(lambda each: run_blocking(client.transport.send(each, lambda _: None)), request)
            except NotFoundError:
                assert not sync.model, f"{sync} was acknowledged, and is lost"
            else:
                assert sync.model, f"{sync} was refused, and is applied"

    def _wait_for_syncs(self) -> None:
        """Return once each client has completed a sync that began after this call."""
        start_s, count = time.time(), len(self.history.syncs)
        while self._partitions.keys() - {
            sync.client_id
            for sync in self.history.syncs[count:]
            if sync.model and sync.model.receipt and not sync.model.replacement and sync.start_s > start_s
        }:
            for future in filter(Future.done, self.futures):
                future.result()
            time.sleep(0.1)

    def _roll_back(self, client_ids: list[str] | None) -> None:
        self._wait_for_syncs()
        admin, chosen_s = self._admin, time.time()
        round_id = _retry_call(admin.get_phase, FEDERATION).round_id
        self._wait_for_syncs()
        versions = {sync.client_id: sync.model.version for sync in self.history.syncs[:] if sync.model}
        _retry_call(
            admin.rollback_federation,
            FEDERATION,
            confirm=FEDERATION,
            to_round=round_id,
            client_ids=client_ids,
        )
        for client_id in client_ids or list(self._partitions):
            status = _retry_call(admin.get_client_status, FEDERATION, client_id)
            versions_since, copies = range(versions[client_id] + 1, status.version + 1), set[int]()
            for ordered_versions in (versions_since, reversed(versions_since)):  # A restore leaves a gap.
                with contextlib.suppress(ExpiredError):
                    copies.update(each for each in ordered_versions if self._record_copy(client_id, each))
                    break
            self.history.rollbacks.append(Rollback(client_id, round_id, chosen_s, sorted(copies)))

    def _record_copy(self, client_id: str, version: int) -> bool:
        """Audit the version if it is a copy, and record it with its source."""
        admin = self._admin
        info = _retry_call(admin.get_lineage, FEDERATION, client_id, version)
        if not (replacement := info.replacement) or replacement.version != version:
            return False
        source = _retry_call(
            admin.get_lineage, FEDERATION, replacement.source_client_id, replacement.source_version
        )
        audit = _retry_call(audit_model, admin, FEDERATION, client_id, version)
        assert not audit.problems, audit
        self.history.copies[client_id, version] = info, source
        return True

    def _change_partition(self) -> None:
        client_id, start_s = self._random.choice(sorted(self._partitions)), time.time()
        partition = self._partitions[client_id] = PARTITIONS[self._partitions[client_id] == PARTITIONS[0]]
        _retry_call(self._admin.set_partition, FEDERATION, [client_id], partition)
        self.history.partition_changes.append((client_id, partition, start_s, time.time()))
