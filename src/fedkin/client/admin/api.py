"""The admin routes of the HTTP API, except the changes of credentials and settings."""

import logging
import math
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Self, TypeVar
from urllib.parse import urlencode

import msgspec
from numpy.typing import ArrayLike

from fedkin.client.http.event_loop import run_blocking
from fedkin.client.http.transport import Request, Response, Transport, decode_json
from fedkin.protocol.admin import (
    ALL_UPLOADS,
    MAX_CLIENT_PAGE_SIZE,
    ClientSummary,
    CredentialState,
    LoggedChanges,
    RestoreReport,
    Shard,
    StaleReads,
)
from fedkin.protocol.archive import PendingChanges, TakeOverPlan, TakeOverRequest, TakeOverResult
from fedkin.protocol.errors import (
    AuthenticationError,
    ConfigurationError,
    ConflictError,
    ExpiredError,
    NotFoundError,
    OutcomeUnknownError,
    UnavailableError,
)
from fedkin.protocol.int8 import BLOCKS_PREFIX, create_schema
from fedkin.protocol.messages import (
    ClientStatus,
    ClusterStatus,
    FederationInfo,
    FederationSettings,
    FragmentReport,
    ModelInfo,
)
from fedkin.protocol.names import validate_name
from fedkin.protocol.resize import ResizeRequest, ResizeStatus
from fedkin.protocol.schema import Parameters, Schema, compute_digest, load_parameters
from fedkin.protocol.shapes import Shapes
from fedkin.protocol.tokens import NAMED_TOKEN_PREFIX
from fedkin.protocol.transfer import MSGPACK_TYPE, BackupNotice, PhaseChange, PhaseStatus, get_cluster_id
from fedkin.protocol.usage import FederationUsage

T = TypeVar("T")

DEFAULT_TIMEOUT_S = 30.0
ARCHIVE_TIMEOUT_S = 15.0
_BACKUP_TIMEOUT_S = 600.0
_POLL_INTERVAL_S = 0.5
_CONCURRENT_REBUILD_COUNT = 4

_logger = logging.getLogger("fedkin.client")


class ChangePendingError(OutcomeUnknownError):
    """A change is in effect, but a restore would undo it, since the archive does not have it yet."""


class AdminApi:
    """Blocking calls that retry and fail over until `timeout_s`. Every call is safe to repeat.

    `on_outage` gets a description when a call finds that no endpoint serves it, and goes on retrying.
    With `node_endpoints`, the first call checks that `endpoints` lead to those nodes.
    """

    def __init__(
        self,
        endpoints: Sequence[str],
        admin_token: str,
        ca_certificate: str | None = None,
        *,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        on_outage: Callable[[str], None] | None = None,
        node_endpoints: Sequence[str] = (),
    ) -> None:
        self._unverified_node_endpoints = list(node_endpoints)
        self.node_endpoints = list(node_endpoints)
        self._token = admin_token
        self.endpoints = list(endpoints)
        self.ca_certificate = ca_certificate
        self._on_outage = on_outage
        self._shapes: dict[str, Shapes] = {}
        self._transport = Transport(
            endpoints,
            admin_token,
            ca_certificate,
            timeout_s=timeout_s,
            is_declinable=False,
            on_outage=on_outage,
        )

    def create_federation(
        self, name: str, parameters: Mapping[str, ArrayLike], settings: FederationSettings | None = None
    ) -> FederationInfo:
        """Create a federation whose schema and initial parameters are those of `parameters`."""
        schema, settings = Schema.from_parameters(parameters), settings or FederationSettings()
        create_schema(settings.encoding, schema, payload := schema.pack(parameters))  # Checks the size.
        query = urlencode({"settings": msgspec.json.encode(settings)})
        request = Request("PUT", f"{get_path(name)}?{query}", [schema.header, payload])
        return self._fetch_message(request, FederationInfo)

    def get_federation(self, name: str) -> FederationInfo:
        return self._fetch_message(Request("GET", get_path(name)), FederationInfo)

    def get_initial_parameters(self, name: str) -> Parameters:
        return load_parameters(
            bytes(self._fetch_response(Request("GET", f"{get_path(name)}/parameters")).body)
        )

    def list_federations(self) -> list[FederationInfo]:
        return self._fetch_message(Request("GET", "/v1/federations"), list[FederationInfo])

    def get_resize_status(self) -> ResizeStatus:
        return self._fetch_message(Request("GET", "/v1/cluster/resize"), ResizeStatus)

    def begin_resize(self, request: ResizeRequest) -> ResizeStatus:
        body = msgspec.json.encode(request)
        return self._fetch_message(Request("PUT", "/v1/cluster/resize", [body]), ResizeStatus)

    def cancel_resize(self, generation: int) -> ResizeStatus:
        request = Request("DELETE", f"/v1/cluster/resize?generation={generation}")
        return self._fetch_message(request, ResizeStatus)

    def get_restore_report(self, name: str) -> RestoreReport:
        body = self._fetch_response(Request("GET", f"{get_path(name)}/restore-report")).body
        if body == b"null":
            raise NotFoundError(f"federation {name!r} was not restored in this cluster")
        return decode_json(body, RestoreReport)

    def get_phase(self, name: str) -> PhaseStatus:
        return self._fetch_message(Request("GET", f"{get_path(name)}/phase"), PhaseStatus)

    def find_phase(self, name: str) -> PhaseStatus | None:
        with suppress(NotFoundError):
            return self.get_phase(name)
        return None

    def wait_for_import(self, name: str) -> PhaseStatus:
        """Return the status on which a change can be based. An unfinished import lacks clients."""
        deadline = time.monotonic() + self._transport.timeout_s
        while (status := self.get_phase(name)).phase == "importing":
            if time.monotonic() > deadline:
                raise UnavailableError(f"federation {name!r} cannot be changed until its import is complete")
            time.sleep(_POLL_INTERVAL_S)
        return status

    def get_cluster_id(self) -> str:
        """Any token is accepted. The result is empty if the server is no node."""
        return self._fetch_response(Request("GET", "/servingz")).headers.get("Fedkin-Cluster-Id", "")

    def record_backup(self, name: str, time_s: float) -> None:
        self._fetch_response(create_json_request("POST", f"{get_path(name)}/backups", BackupNotice(time_s)))

    def abandon_import(self, name: str, source_id: str) -> bool:
        """Delete the import from `source_id` unless it has ended. Return whether it never served."""
        path = f"{get_path(name)}/import?{urlencode({'source_id': source_id})}"
        return self._fetch_message(Request("DELETE", path), bool)

    def change_phase(self, name: str, change: PhaseChange) -> PhaseStatus:
        return self._fetch_message(create_json_request("PUT", f"{get_path(name)}/phase", change), PhaseStatus)

    def suspend_federation(self, name: str) -> None:
        """Treat the federation's state in this cluster as a restored backup, whatever its phase.

        Return once its continuous backup has all uploads, since another cluster can then take it over.
        Raises `UnavailableError` if that takes over 10 minutes without an error. A repetition waits again.
        """
        status = self.get_phase(name)
        if status.phase == "paused":
            status = self.change_phase(name, status.create_change("active"))
        if status.phase != "suspended":
            self.change_phase(name, status.create_change("suspended"))
        if error := self._wait_for_backup(name):
            _logger.warning(
                "the continuous backup of federation %r may lack uploads (%s). Before another "
                "cluster takes it over, run 'fedkin federation backup', or this command once that is solved",
                name,
                error,
            )

    def _wait_for_backup(self, name: str) -> str | None:
        """Return None once it has all earlier changes, or the error that prevents that."""
        started_at = working_at = time.monotonic()
        while True:
            elapsed_s = time.monotonic() - started_at
            status = self.get_phase(name)
            if (archive_state := status.archive_state) not in ("archived", "pending"):
                is_unowned = archive_state == "unowned" and status.has_served
                return "this cluster does not write it until 'resume'" if is_unowned else None
            if not (archive := (cluster := self.get_cluster_status()).archive):
                return None
            if archive.errors:
                return next(iter(archive.errors.values()))
            # Only a lag of 0 depends on no clock. Beside release 0.5.0, or under syncs, it may never be 0.
            max_lag_s = 0.0 if status.phase == "suspended" and cluster.level >= 2 else elapsed_s
            # A node answers from its own replica, which has all uploads once it has the suspension.
            is_stale = status.phase == "suspended" and name not in cluster.suspended_federations
            if not is_stale and archive.backup_lags_s.get(name, 0.0) <= max_lag_s:
                if name not in archive.incomplete_backups:
                    return None
                if status.backfill:  # Only the repetition of an interrupted move or restore may end it.
                    return "it is incomplete until the backfill has ended"
            # A node names only a few federations in its errors, and none to a token of one federation.
            if not (errors := archive.list_backup_errors(name) or list(archive.backup_errors.values())):
                working_at = time.monotonic()
            elif time.monotonic() >= working_at + ARCHIVE_TIMEOUT_S:
                return errors[0]
            if elapsed_s >= _BACKUP_TIMEOUT_S:
                raise UnavailableError(
                    f"federation {name!r} is suspended, but its continuous backup still lacks uploads after "
                    f"{elapsed_s:.0f} s: repeat this command, or run 'fedkin federation backup'"
                )
            time.sleep(_POLL_INTERVAL_S)

    def get_take_over_plan(self, name: str, *, checks_owner: bool) -> TakeOverPlan:
        """With `checks_owner`, the node watches for some seconds whether another cluster still serves it."""
        path = add_query(f"{get_path(name)}/take-over", is_rehearsal=None if checks_owner else 1)
        return self._fetch_message(Request("GET", path), TakeOverPlan)

    def take_over_federation(self, name: str, request: TakeOverRequest) -> TakeOverResult:
        return self._fetch_message(
            create_json_request("POST", f"{get_path(name)}/take-over", request), TakeOverResult
        )

    def repeat_changes(self, name: str, status: PhaseStatus, states: dict[str, CredentialState]) -> None:
        """Apply those of `states` that are later than the suspended federation's."""
        path = add_query(f"{get_path(name)}/logged-changes", history_id=status.history_id)
        self._fetch_response(create_json_request("POST", path, LoggedChanges(states)))

    def rebuild_models(self, federation: str, client_ids: list[str]) -> list[str]:
        """Return `client_ids` without those whose latest upload is lost: no node serves their models."""

        def rebuild_model(client_id: str) -> str | None:
            with suppress(ExpiredError):
                self._fetch_response(Request("GET", f"{get_path(federation, client_id)}/model"))
                return client_id
            return None

        with ThreadPoolExecutor(_CONCURRENT_REBUILD_COUNT) as executor:
            return list(filter(None, executor.map(rebuild_model, client_ids)))

    def send_transfer_message(
        self,
        method: str,
        name: str,
        route: str,
        message: object,
        reply_type: type[T],
        endpoint_offset: int = 0,
    ) -> T:
        """Make one request of `fedkin.client.transfer`."""
        body = [] if message is None else [msgspec.msgpack.encode(message)]
        response = self._fetch_response(
            Request(method, f"{get_path(name)}/{route}", body, MSGPACK_TYPE, endpoint_offset)
        )
        try:
            return msgspec.msgpack.decode(response.body or msgspec.msgpack.encode(None), type=reply_type)
        except msgspec.DecodeError as error:
            raise UnavailableError(f"the response of {response.endpoint} is malformed: {error}") from error

    def list_clients(self, federation: str, *, min_time_ms: int = 0) -> list[ClientSummary]:
        """Return all clients, including revoked ones, in the order of their enrollment.

        With `min_time_ms`, return only those whose `credential_time_ms` is at least that.
        """
        query = f"&min_time_ms={min_time_ms:d}" if min_time_ms else ""
        clients: list[ClientSummary] = []
        while True:
            path = f"{get_path(federation)}/clients?offset={len(clients)}&limit={MAX_CLIENT_PAGE_SIZE}{query}"
            page = self._fetch_message(Request("GET", path), list[ClientSummary])
            clients += page
            if len(page) < MAX_CLIENT_PAGE_SIZE:
                return clients

    def find_client(self, federation: str, client_id: str) -> ClientSummary | None:
        validate_name("client_id", client_id)
        request = Request("GET", f"{get_path(federation)}/clients?client_id={client_id}")
        return next(iter(self._fetch_message(request, list[ClientSummary])), None)

    def list_usage(self) -> list[FederationUsage]:
        return self._fetch_message(Request("GET", "/v1/usage"), list[FederationUsage])

    def get_cluster_status(self) -> ClusterStatus:
        """Prefer the view of a node that sees a quorum: one that is cut off knows nothing of the others."""
        for offset in range(len(self.endpoints)):
            status = self._fetch_message(Request("GET", "/v1/cluster", endpoint_offset=offset), ClusterStatus)
            if status.has_quorum:
                break
        return status

    def has_upgraded_nodes(self) -> bool:
        """Return False while a node of release 0.5.0 may answer, which refuses later options."""
        status = self.get_cluster_status()
        return status.level >= 2 or all(
            each.max_level >= 2 for each in status.nodes if each.state != "unreachable"
        )

    def check_upgraded_nodes(self, option: str) -> None:
        if not self.has_upgraded_nodes():
            raise ConflictError(f"{option} needs release 0.5.1 or later on all nodes: upgrade them first")

    def finalize_upgrade(self) -> ClusterStatus:
        """End a rolling upgrade. Raises `ConflictError` unless every node is ready and upgraded."""
        return self._fetch_message(Request("POST", "/v1/cluster/finalize"), ClusterStatus)

    def skip_archive_check(self) -> None:
        """Let a cluster whose start waits for its archive serve without it."""
        self._fetch_response(Request("POST", "/v1/cluster/archive/skip-check"))

    def confirm_cluster_move(self) -> None:
        """Let the cluster write to the archive again after a majority of its nodes has got new addresses."""
        self._fetch_response(Request("POST", "/v1/cluster/archive/confirm-move"))

    def reset_archive(self) -> None:
        """Let the cluster start new chains in an archive that has lost its records."""
        self._fetch_response(Request("POST", "/v1/cluster/archive/reset"))

    def get_pending_changes(self, name: str) -> PendingChanges:
        try:
            return self._fetch_message(Request("GET", f"{get_path(name)}/pending-changes"), PendingChanges)
        except UnavailableError as error:
            raise OutcomeUnknownError(
                f"the change is committed, but may be incomplete; repeat it: {error}"
            ) from error

    def wait_for_changes(self, name: str, *, invalidates_tokens: bool = True) -> None:
        """Return once the federation's earlier changes are complete. See `wait_for_archive`."""
        self.wait_for_archive(name, invalidates_tokens=invalidates_tokens)

    def wait_for_archive(self, name: str, *, invalidates_tokens: bool) -> None:
        """Return once the archive has the federation's changes from before this call.

        If they invalidate tokens, it also waits for stale reads, and raises `ChangePendingError` after
        `ARCHIVE_TIMEOUT_S`. Otherwise an outage of the archive is only a warning.
        """
        deadline = time.monotonic() + ARCHIVE_TIMEOUT_S
        pending = self.get_pending_changes(name)
        if invalidates_tokens and not pending.is_complete:
            self.wait_for_stale_reads()
        while (
            pending.archive_state == "pending"
            and (pending := self.get_pending_changes(name)).archive_state == "pending"
        ):
            message = (
                f"the change of federation {name!r} is in effect, but a restore would undo it until the "
                f"cluster has archived it: {pending.archive_error or 'the archive is slow'}"
            )
            is_late = time.monotonic() >= deadline
            if invalidates_tokens and is_late:
                raise ChangePendingError(message)
            if not invalidates_tokens and (is_late or pending.archive_error):
                _logger.warning("%s", message)
                return
            time.sleep(_POLL_INTERVAL_S)
        if pending.archive_state == "unowned":
            if invalidates_tokens:
                self._check_no_other_owner(name, "Only this suspended copy has the change")
            _logger.warning(
                "only this copy of federation %r has the change, until 'resume' archives it", name
            )

    def wait_for_stale_reads(self) -> None:
        """Return once no node can answer from a state that lacks a change from before this call.

        While a node is down or cut off, this lasts until its `max_stale_read_s` ends, whatever `timeout_s`.
        """
        deadline = math.inf
        while time.monotonic() < deadline:
            try:
                reads = self._fetch_message(Request("GET", "/v1/cluster/stale-reads"), StaleReads)
            except UnavailableError as error:
                if deadline < math.inf:
                    continue
                raise OutcomeUnknownError(
                    f"the change is committed, but a node that is cut off may lack it; repeat it: {error}"
                ) from error
            if reads.node_indexes and deadline == math.inf and self._on_outage:
                self._on_outage(
                    f"the change is committed; waiting up to {math.ceil(reads.remaining_s)} s, until "
                    f"the nodes {reads.node_indexes} have applied it or their max_stale_read_s has ended. "
                    "A machine that a resize has replaced counts too. If it is off for good, interrupt this "
                    "command, and restart each node without its file retired-leases.1"
                )
            deadline = min(deadline, time.monotonic() + reads.remaining_s)
            time.sleep(max(0.0, min(_POLL_INTERVAL_S, deadline - time.monotonic())))

    def get_client_status(self, federation: str, client_id: str) -> ClientStatus:
        return self._fetch_message(Request("GET", get_path(federation, client_id)), ClientStatus)

    def get_lineage(self, federation: str, client_id: str, version: int) -> ModelInfo:
        return self._fetch_message(
            Request("GET", f"{get_path(federation, client_id)}/models/{version:d}/lineage"), ModelInfo
        )

    def get_upload(self, federation: str, client_id: str, sequence: int) -> Parameters:
        """Return the declared tensors of a retained upload."""
        tensors = self.get_stored_upload(federation, client_id, sequence)
        if not any(name.startswith(BLOCKS_PREFIX) for name in tensors):
            return tensors
        index, payload = (shapes := self.get_shapes(federation)).pack_tensors(tensors)
        return shapes.get_schema(index).decode(payload)

    def get_stored_upload(self, federation: str, client_id: str, sequence: int) -> Parameters:
        """Return the tensors of a retained upload in the federation's encoding."""
        response = self._fetch_response(
            Request("GET", f"{get_path(federation, client_id)}/uploads/{sequence:d}")
        )
        return load_parameters(bytes(response.body))

    def get_shapes(self, federation: str) -> Shapes:
        """Return the schemas of the federation's payloads."""
        while True:
            info = self.get_federation(federation)
            if (shapes := self._shapes.get(federation)) and shapes.descriptions == info.list_shapes():
                return shapes
            parameters = self.get_initial_parameters(federation)
            payload = Schema.from_parameters(parameters).pack(parameters)
            if compute_digest(payload) == info.initial_digest:  # Otherwise it was extended in between.
                self._shapes[federation] = Shapes(info.settings.encoding, info.list_shapes(), payload)
                return self._shapes[federation]

    def verify_uploads(
        self, after_upload_id: int = 0, limit: int = 100, shard: Shard = ALL_UPLOADS
    ) -> list[FragmentReport]:
        """Report on the fragments of the next `limit` retained uploads. An empty list marks the end.

        Consecutive shards are sent to different nodes.
        """
        path = (
            f"/v1/cluster/uploads?after_upload_id={after_upload_id:d}&limit={limit:d}"
            f"&shard_index={shard.index:d}&shard_count={shard.count:d}"
        )
        return self._fetch_message(Request("GET", path, endpoint_offset=shard.index), list[FragmentReport])

    def close(self) -> None:
        run_blocking(self._transport.close())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _check_no_other_owner(self, name: str, effect: str) -> None:
        """A restored copy replaces an owner that has stopped. A former owner's successor may only be down."""
        status, plan = self.get_phase(name), self.get_take_over_plan(name, checks_owner=True)
        owner_id = get_cluster_id(plan.head.history_id) if plan.head else status.cluster_id
        may_have_successor = owner_id != status.cluster_id or (
            plan.chain_state == "unreachable" and name in self.get_cluster_status().fenced_federations
        )
        if plan.is_owner_running or (status.has_served and may_have_successor):
            raise ConflictError(
                f"another cluster owns federation {name!r}, and the old token is still valid there: repeat "
                f"the command with that cluster's admin file. {effect}"
            )

    def _fetch_message(self, request: Request, message_type: type[T]) -> T:
        return self._send_request(request, lambda response: decode_json(response.body, message_type))

    def _fetch_response(self, request: Request) -> Response:
        return self._send_request(request, lambda response: response)

    def _send_request(self, request: Request, parse: Callable[[Response], T]) -> T:
        try:
            if self._unverified_node_endpoints:
                self._verify_node_endpoints()
            return run_blocking(self._transport.send(request, parse))
        except AuthenticationError as error:
            if self._token.startswith(NAMED_TOKEN_PREFIX):
                raise
            raise AuthenticationError(
                f"{error}: {', '.join(self.endpoints)} may lead to another cluster than the admin file's, as "
                "a load balancer or DNS name does until it is switched to the new nodes"
            ) from error

    def _verify_node_endpoints(self) -> None:
        """A copy of a cluster has the original's id, token and load balancer, but other node addresses.

        A majority suffices, since `cluster move` changes one address before the nodes know of it.
        """
        call = self._transport.send(
            Request("GET", "/v1/cluster"), lambda each: decode_json(each.body, ClusterStatus)
        )
        found = {node.endpoint for node in run_blocking(call).nodes}
        expected = set(self._unverified_node_endpoints[: len(found)])  # A resize removes the last nodes.
        if len(expected - found) > len(expected) // 2:
            raise ConfigurationError(
                f"{', '.join(self.endpoints)} leads to another cluster than the admin file's: its nodes are "
                f"{', '.join(sorted(found))}, but node_endpoints is {', '.join(sorted(expected))}. Switch "
                "the load balancer, or set endpoints in the admin file to those nodes"
            )
        self._unverified_node_endpoints = []


def get_path(federation: str, client_id: str | None = None) -> str:
    validate_name("federation", federation)
    if client_id is None:
        return f"/v1/federations/{federation}"
    validate_name("client_id", client_id)
    return f"/v1/federations/{federation}/clients/{client_id}"


def add_query(path: str, **parameters: str | int | None) -> str:
    """Parameters that are None are left out."""
    query = urlencode({name: value for name, value in parameters.items() if value is not None})
    return f"{path}?{query}" if query else path


def create_json_request(method: str, path: str, message: object) -> Request:
    return Request(method, path, [msgspec.json.encode(message)], "application/json")
