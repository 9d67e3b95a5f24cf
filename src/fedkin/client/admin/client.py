"""The administrator's client: federations, credentials, cluster status and audits."""

import os
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any, Self, TypeVar
from urllib.parse import urlencode

import msgspec
from numpy.typing import ArrayLike

from fedkin.client.admin.admin_file import load_admin_file
from fedkin.client.admin.change_log import get_change_log_path
from fedkin.client.admin.change_tracker import ChangeTracker, RolledBackError
from fedkin.client.admin.missing_changes import MissingChanges
from fedkin.client.credentials import Credentials
from fedkin.client.http.event_loop import run_blocking
from fedkin.client.http.transport import Request, Response, Transport, decode_json
from fedkin.client.model import parse_model
from fedkin.protocol.admin import (
    ALL_UPLOADS,
    MAX_CLIENT_PAGE_SIZE,
    MAX_CREDENTIAL_COUNT,
    ClientSummary,
    CredentialsUpdate,
    LoggedChanges,
    RestoreReport,
    Shard,
)
from fedkin.protocol.errors import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    UnavailableError,
)
from fedkin.protocol.int8 import BLOCKS_PREFIX
from fedkin.protocol.messages import (
    ClientStatus,
    ClusterStatus,
    FederationInfo,
    FederationSettings,
    FragmentReport,
    ModelInfo,
)
from fedkin.protocol.names import generate_token, hash_token, validate_name
from fedkin.protocol.schema import Parameters, Schema, load_parameters
from fedkin.protocol.transfer import MSGPACK_TYPE, BackupNotice, ChangeLogInfo, PhaseChange, PhaseStatus

T = TypeVar("T")

DEFAULT_TIMEOUT_S = 30.0
_CONCURRENT_REBUILD_COUNT = 4


class AdminClient:
    """Blocking calls that retry and fail over until `timeout_s`. Every call is safe to repeat.

    `on_outage` gets a description when a call finds that no endpoint serves it, and goes on retrying.
    Changes of credentials and settings, and deletions, are logged in `change_log_path`.
    """

    def __init__(
        self,
        endpoints: Sequence[str],
        admin_token: str,
        ca_certificate: str | None = None,
        *,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        on_outage: Callable[[str], None] | None = None,
        change_log_path: Path | None = None,
    ) -> None:
        self.changes = ChangeTracker(self, change_log_path)
        self.endpoints = list(endpoints)
        self.ca_certificate = ca_certificate
        self._schemas: dict[str, Schema] = {}
        self._transport = Transport(
            endpoints, admin_token, ca_certificate, timeout_s=timeout_s, on_outage=on_outage
        )

    @property
    def change_log_path(self) -> Path | None:
        return self.changes.path

    @classmethod
    def from_file(
        cls,
        path: str | os.PathLike[str],
        *,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        on_outage: Callable[[str], None] | None = None,
    ) -> Self:
        file = load_admin_file(path)
        return cls(
            file.endpoints,
            file.admin_token,
            file.ca_certificate,
            timeout_s=timeout_s,
            on_outage=on_outage,
            change_log_path=get_change_log_path(path),
        )

    def create_federation(
        self, name: str, parameters: Mapping[str, ArrayLike], settings: FederationSettings | None = None
    ) -> FederationInfo:
        """Create a federation whose schema and initial parameters are those of `parameters`."""
        schema = Schema.from_parameters(parameters)
        query = urlencode({"settings": msgspec.json.encode(settings or FederationSettings())})
        request = Request("PUT", f"{_get_path(name)}?{query}", [schema.header, schema.pack(parameters)])
        return self._fetch_message(request, FederationInfo)

    def update_settings(self, name: str, settings: FederationSettings | Mapping[str, Any]) -> FederationInfo:
        """Replace all settings but the encoding, or with a mapping only those that it names."""
        if isinstance(settings, FederationSettings) and settings.encoding == FederationSettings().encoding:
            settings = {
                key: value for key, value in msgspec.to_builtins(settings).items() if key != "encoding"
            }
        message = settings if isinstance(settings, FederationSettings) else dict(settings)
        request = _create_json_request("PATCH", f"{_get_path(name)}/settings", message)
        with self.changes.track_changes(name):
            return self._fetch_message(request, FederationInfo)

    def delete_federation(self, name: str, *, confirm: str) -> None:
        """Delete a federation and all of its data irreversibly. `confirm` must be `name` again."""
        with self.changes.track_end(name, "delete"):
            self._fetch_response(Request("DELETE", f"{_get_path(name)}?{urlencode({'confirm': confirm})}"))

    def get_federation(self, name: str) -> FederationInfo:
        return self._fetch_message(Request("GET", _get_path(name)), FederationInfo)

    def get_initial_parameters(self, name: str) -> Parameters:
        return load_parameters(
            bytes(self._fetch_response(Request("GET", f"{_get_path(name)}/parameters")).body)
        )

    def list_federations(self) -> list[FederationInfo]:
        return self._fetch_message(Request("GET", "/v1/federations"), list[FederationInfo])

    def enroll_clients(self, federation: str, client_ids: Iterable[str]) -> list[Credentials]:
        """Enroll new clients and return their credentials. Only the tokens' hashes leave this process."""
        credentials = [self.generate_credentials(federation, client_id) for client_id in client_ids]
        self.register_credentials(federation, credentials)
        return credentials

    def rotate_client(self, federation: str, client_id: str) -> Credentials:
        """Give a client a new token. The old one stops working, and a revoked client is readmitted."""
        credentials = self.generate_credentials(federation, client_id)
        self.register_credentials(federation, [credentials], replace=True)
        return credentials

    def generate_credentials(self, federation: str, client_id: str) -> Credentials:
        """Return credentials with a new token, which is invalid until `register_credentials`."""
        return Credentials(self.endpoints, federation, client_id, generate_token(), self.ca_certificate)

    def register_credentials(
        self, federation: str, credentials: Sequence[Credentials], *, replace: bool = False
    ) -> None:
        """Make tokens valid, in atomic batches. Without `replace`, an existing other token is a conflict."""
        if len({item.client_id for item in credentials}) < len(credentials):
            raise InvalidRequestError("client_ids contains duplicates")
        token_hashes = {item.client_id: hash_token(item.token) for item in credentials}
        if token_hashes:
            with self.changes.track_changes(federation):
                self._set_token_hashes(federation, token_hashes, replace)

    def revoke_client(self, federation: str, client_id: str) -> None:
        with self.changes.track_changes(federation):
            self._fetch_response(Request("DELETE", f"{_get_path(federation, client_id)}/credential"))

    def erase_client(self, federation: str, client_id: str, *, confirm: str) -> list[str]:
        """Revoke a client, erase its data irreversibly, and rebuild the current models that used it.

        `confirm` must be `client_id` again. Return the ids of the clients whose models were rebuilt.
        """
        path = f"{_get_path(federation, client_id)}/data?{urlencode({'confirm': confirm})}"
        with self.changes.track_changes(federation):
            dependent_ids = self._fetch_message(Request("DELETE", path), list[str])
        self._rebuild_models(federation, dependent_ids)
        return dependent_ids

    def find_missing_changes(self, name: str) -> MissingChanges:
        """Return the changes in the change logs that a suspended federation lacks."""
        return self.changes.find_missing_changes(name)

    def suspend_federation(self, name: str) -> None:
        """Treat the federation's state in this cluster as a restored backup, whatever its phase."""
        status = self.get_phase(name)
        if status.phase == "paused":
            status = self.change_phase(name, PhaseChange(status.generation, "active"))
        if status.phase != "suspended":
            self.change_phase(name, PhaseChange(status.generation, "suspended"))

    def suspend_if_rolled_back(self, name: str) -> None:
        try:
            self.changes.check_federation(name)
        except RolledBackError:
            self.suspend_federation(name)

    def resume_federation(
        self, name: str, *, confirm: str, undelete: bool = False, trust_credentials: bool = False
    ) -> None:
        """Repeat the missing changes, and let a restored federation serve. `confirm` must be `name` again.

        If the change logs may be incomplete, this raises `ConflictError` unless `trust_credentials` is set.
        """
        if confirm != name:
            raise InvalidRequestError(f"confirm must be the federation's name, {name!r}")
        self.suspend_if_rolled_back(name)
        status = self.get_phase(name)
        if status.phase in ("importing", "moved"):
            raise ConflictError(
                f"federation {name!r} cannot be resumed, because it is {status.phase}: repeat its 'fedkin "
                "federation move' or 'restore'. If the other cluster of a move is lost, 'suspend' it first"
            )
        if status.phase == "suspended":
            missing = self.find_missing_changes(name)
            if missing.is_deleted and not undelete:
                raise ConflictError(
                    f"federation {name!r} was deleted after its backup: delete it again, or pass --undelete"
                )
            if missing.unknown_causes and not trust_credentials:
                raise ConflictError(
                    f"federation {name!r} stays suspended, because revoked tokens could become valid again: "
                    f"{'; '.join(missing.unknown_causes)}. Pass each log with --change-log, or repeat the "
                    "changes yourself and pass --trust-credentials"
                )
            self.changes.save_added_logs(name, status)
            self._repeat_changes(name, missing)
        if status.phase != "active":
            self.change_phase(name, PhaseChange(status.generation, "active"))
            self.changes.check_federation(name, registers=True)

    def get_restore_report(self, name: str) -> RestoreReport:
        body = self._fetch_response(Request("GET", f"{_get_path(name)}/restore-report")).body
        if body == b"null":
            raise NotFoundError(f"federation {name!r} was not restored in this cluster")
        return decode_json(body, RestoreReport)

    def get_phase(self, name: str) -> PhaseStatus:
        return self._fetch_message(Request("GET", f"{_get_path(name)}/phase"), PhaseStatus)

    def find_phase(self, name: str) -> PhaseStatus | None:
        with suppress(NotFoundError):
            return self.get_phase(name)
        return None

    def get_cluster_id(self) -> str:
        """Any token is accepted. The result is empty if the server is no node of release 0.3.0 or later."""
        return self._fetch_response(Request("GET", "/servingz")).headers.get("Fedkin-Cluster-Id", "")

    def register_change_log(self, name: str, change_log: ChangeLogInfo) -> None:
        self._fetch_response(_create_json_request("POST", f"{_get_path(name)}/change-logs", change_log))

    def record_backup(self, name: str, time_s: float) -> None:
        self._fetch_response(_create_json_request("POST", f"{_get_path(name)}/backups", BackupNotice(time_s)))

    def abandon_import(self, name: str, source_id: str) -> bool:
        """Delete the import from `source_id` unless it has ended. Return whether it never served."""
        path = f"{_get_path(name)}/import?{urlencode({'source_id': source_id})}"
        return self._fetch_message(Request("DELETE", path), bool)

    def change_phase(self, name: str, change: PhaseChange) -> PhaseStatus:
        return self._fetch_message(
            _create_json_request("PUT", f"{_get_path(name)}/phase", change), PhaseStatus
        )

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
            Request(method, f"{_get_path(name)}/{route}", body, MSGPACK_TYPE, endpoint_offset)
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
            path = (
                f"{_get_path(federation)}/clients?offset={len(clients)}&limit={MAX_CLIENT_PAGE_SIZE}{query}"
            )
            page = self._fetch_message(Request("GET", path), list[ClientSummary])
            clients += page
            if len(page) < MAX_CLIENT_PAGE_SIZE:
                return clients

    def get_cluster_status(self) -> ClusterStatus:
        return self._fetch_message(Request("GET", "/v1/cluster"), ClusterStatus)

    def get_client_status(self, federation: str, client_id: str) -> ClientStatus:
        return self._fetch_message(Request("GET", _get_path(federation, client_id)), ClientStatus)

    def get_lineage(self, federation: str, client_id: str, version: int) -> ModelInfo:
        return self._fetch_message(
            Request("GET", f"{_get_path(federation, client_id)}/models/{version:d}/lineage"), ModelInfo
        )

    def get_upload(self, federation: str, client_id: str, sequence: int) -> Parameters:
        """Return the declared tensors of a retained upload."""
        tensors = self.get_stored_upload(federation, client_id, sequence)
        if not any(name.startswith(BLOCKS_PREFIX) for name in tensors):
            return tensors
        schema = self.get_schema(federation, client_id)
        return schema.decode(schema.pack(tensors))

    def get_stored_upload(self, federation: str, client_id: str, sequence: int) -> Parameters:
        """Return the tensors of a retained upload in the federation's encoding."""
        response = self._fetch_response(
            Request("GET", f"{_get_path(federation, client_id)}/uploads/{sequence:d}")
        )
        return load_parameters(bytes(response.body))

    def get_schema(self, federation: str, client_id: str) -> Schema:
        """Return the schema of the federation's payloads. `client_id` is any of its clients."""
        if federation not in self._schemas:
            request = Request("GET", f"{_get_path(federation, client_id)}/initial-model")
            _, self._schemas[federation] = self._send_request(
                request, lambda response: parse_model(response.body, client_id, None)
            )
        return self._schemas[federation]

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

    def _repeat_changes(self, name: str, missing: MissingChanges) -> None:
        """Each erasure has a request of its own, since it reads the history."""
        other_ids = sorted(missing.states.keys() - set(missing.erased_ids))
        groups = [
            other_ids[start : start + MAX_CREDENTIAL_COUNT]
            for start in range(0, len(other_ids), MAX_CREDENTIAL_COUNT)
        ]
        dependent_ids: list[str] = []
        for group in [*groups, *([client_id] for client_id in missing.erased_ids), []]:
            changes = LoggedChanges({client_id: missing.states[client_id] for client_id in group})
            request = _create_json_request("POST", f"{_get_path(name)}/logged-changes", changes)
            dependent_ids = self._fetch_message(request, list[str])
        self._rebuild_models(name, dependent_ids)

    def _set_token_hashes(self, federation: str, token_hashes: dict[str, str], replace: bool) -> None:
        items, path = list(token_hashes.items()), f"{_get_path(federation)}/credentials"
        for start in range(0, len(items), MAX_CREDENTIAL_COUNT):
            update = CredentialsUpdate(dict(items[start : start + MAX_CREDENTIAL_COUNT]), replace)
            self._fetch_response(_create_json_request("POST", path, update))

    def _rebuild_models(self, federation: str, client_ids: list[str]) -> None:
        def rebuild_model(client_id: str) -> None:
            self._fetch_response(Request("GET", f"{_get_path(federation, client_id)}/model"))

        with ThreadPoolExecutor(_CONCURRENT_REBUILD_COUNT) as executor:
            list(executor.map(rebuild_model, client_ids))

    def _fetch_message(self, request: Request, message_type: type[T]) -> T:
        return self._send_request(request, lambda response: decode_json(response.body, message_type))

    def _fetch_response(self, request: Request) -> Response:
        return self._send_request(request, lambda response: response)

    def _send_request(self, request: Request, parse: Callable[[Response], T]) -> T:
        return run_blocking(self._transport.send(request, parse))


def _get_path(federation: str, client_id: str | None = None) -> str:
    validate_name("federation", federation)
    if client_id is None:
        return f"/v1/federations/{federation}"
    validate_name("client_id", client_id)
    return f"/v1/federations/{federation}/clients/{client_id}"


def _create_json_request(method: str, path: str, message: object) -> Request:
    return Request(method, path, [msgspec.json.encode(message)], "application/json")
