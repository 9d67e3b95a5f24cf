"""The administrator's client: changes of credentials and settings, which it logs and repeats."""

import os
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any, Self

import msgspec
from msgspec import structs

from fedkin.client.admin.admin_file import load_admin_file
from fedkin.client.admin.api import DEFAULT_TIMEOUT_S, AdminApi, add_query, create_json_request, get_path
from fedkin.client.admin.change_log import get_change_log_path
from fedkin.client.admin.change_tracker import ChangeTracker, RolledBackError
from fedkin.client.admin.missing_changes import MissingChanges, compute_min_counter_floor
from fedkin.client.credentials import Credentials
from fedkin.client.http.transport import Request
from fedkin.protocol.admin import (
    MAX_CREDENTIAL_COUNT,
    CredentialsUpdate,
    LoggedChanges,
)
from fedkin.protocol.errors import (
    ConflictError,
    ExpiredError,
    InvalidRequestError,
)
from fedkin.protocol.messages import (
    FederationInfo,
    FederationSettings,
)
from fedkin.protocol.names import generate_token, hash_token
from fedkin.protocol.transfer import PhaseStatus

_CONCURRENT_REBUILD_COUNT = 4


class AdminClient(AdminApi):
    """Changes of credentials and settings, and deletions, are logged in `change_log_path`.

    Each change names the state that was read before its first attempt, so a late attempt changes nothing.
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
        change_log_path: Path | None = None,
    ) -> None:
        super().__init__(
            endpoints,
            admin_token,
            ca_certificate,
            timeout_s=timeout_s,
            on_outage=on_outage,
            node_endpoints=node_endpoints,
        )
        self.changes = ChangeTracker(self, change_log_path)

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
            node_endpoints=file.node_endpoints,
            change_log_path=get_change_log_path(path),
        )

    def update_settings(self, name: str, settings: FederationSettings | Mapping[str, Any]) -> FederationInfo:
        """Replace all settings but the encoding, or with a mapping only those that it names."""
        if isinstance(settings, FederationSettings) and settings.encoding == FederationSettings().encoding:
            settings = {
                key: value for key, value in msgspec.to_builtins(settings).items() if key != "encoding"
            }
        message = settings if isinstance(settings, FederationSettings) else dict(settings)
        with self.changes.track_changes(name):
            status = self.get_phase(name)
            path = _add_precondition(f"{get_path(name)}/settings", status, status.settings_generation)
            return self._fetch_message(create_json_request("PATCH", path, message), FederationInfo)

    def delete_federation(self, name: str, *, confirm: str) -> None:
        """Delete a federation and all of its data irreversibly. `confirm` must be `name` again."""
        status = self.find_phase(name)
        if status and (status.phase != "moved" or status.generation):
            parameters = self._get_log_parameters(status)
            if self.changes.path and status.phase_round_id is not None:  # Earlier nodes reject the parameter.
                parameters["credential_time_ms"] = status.credential_time_ms
            path = _add_precondition(get_path(name), status, status.generation, confirm=confirm, **parameters)
        else:  # The request only confirms a deletion, so it names a history that no federation has.
            path = add_query(get_path(name), confirm=confirm, history_id="deleted")
        with self.changes.track_end(name, "delete", status):
            try:
                self._fetch_response(Request("DELETE", path))
            except InvalidRequestError as error:
                if "is unknown" not in str(error):
                    raise
                # The node runs a release before 0.4.0, which takes no preconditions.
                self._fetch_response(Request("DELETE", add_query(get_path(name), confirm=confirm)))
        self.wait_for_stale_reads()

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
        self,
        federation: str,
        credentials: Sequence[Credentials],
        *,
        replace: bool = False,
        should_wait: bool = True,
    ) -> None:
        """Make tokens valid, in atomic batches. Without `replace`, an existing other token is a conflict.

        With `replace` and without `should_wait`, an old token may work until `wait_for_stale_reads` returns.
        """
        if len({item.client_id for item in credentials}) < len(credentials):
            raise InvalidRequestError("client_ids contains duplicates")
        token_hashes = {item.client_id: hash_token(item.token) for item in credentials}
        if token_hashes:
            if not replace:
                self.changes.check_enrollment(federation, token_hashes)
            with self.changes.track_changes(federation):
                self._set_token_hashes(federation, token_hashes, replace)
            if replace and should_wait:
                self.wait_for_stale_reads()

    def revoke_client(self, federation: str, client_id: str, *, should_wait: bool = True) -> None:
        """Without `should_wait`, the token may get stale models until `wait_for_stale_reads` returns."""
        with self.changes.track_changes(federation):
            self._fetch_response(
                Request("DELETE", self._prepare_client_path(federation, client_id, "credential"))
            )
        if should_wait:
            self.wait_for_stale_reads()

    def erase_client(self, federation: str, client_id: str, *, confirm: str) -> list[str]:
        """Revoke a client, erase its data irreversibly, and rebuild the current models that used it.

        `confirm` must be `client_id` again. Return the ids of the clients whose models were rebuilt.
        """
        with self.changes.track_changes(federation):
            path = self._prepare_client_path(federation, client_id, "data", confirm=confirm)
            dependent_ids = self._fetch_message(Request("DELETE", path), list[str])
        rebuilt_ids = self._rebuild_models(federation, dependent_ids)
        self.wait_for_stale_reads()
        return rebuilt_ids

    def rebuild_erased_model(self, federation: str, client_id: str) -> None:
        """Rebuild the client's current model if it has an erased input, as the client's next read would."""
        version = self.get_client_status(federation, client_id).version
        for entry in self.get_lineage(federation, client_id, version).lineage:
            if (
                client := self.find_client(federation, entry.client_id)
            ) and entry.sequence <= client.erased_sequence:
                self._rebuild_models(federation, [client_id])
                return

    def find_missing_changes(self, name: str) -> MissingChanges:
        """Return the changes in the change logs that a suspended federation lacks."""
        return self.changes.find_missing_changes(name)

    def suspend_federation(self, name: str) -> None:
        """Treat the federation's state in this cluster as a restored backup, whatever its phase."""
        status = self.get_phase(name)
        if status.phase == "paused":
            status = self.change_phase(name, status.create_change("active"))
        if status.phase != "suspended":
            self.change_phase(name, status.create_change("suspended"))

    def suspend_if_rolled_back(self, name: str) -> None:
        try:
            self.changes.check_federation(name)
        except RolledBackError:
            self.suspend_federation(name)
        if self.get_phase(name).phase == "active" and self.changes.list_added_changes(name):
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
        is_checked = status.phase != "suspended" and not trust_credentials
        if is_checked and (disputes := self.changes.list_added_disputes(name)):
            raise ConflictError(f"federation {name!r} is {status.phase}, but {'; '.join(disputes)}")
        change, missing = status.create_change("active"), MissingChanges()
        if status.phase == "suspended":
            is_lost = status.hand_over and self.changes.has_added_log(name, status.hand_over.cluster_id)
            missing = self.find_missing_changes(name)
            if missing.deleted_copy_cluster_id and not undelete:
                raise ConflictError(
                    f"a copy of federation {name!r} in cluster {missing.deleted_copy_cluster_id} was deleted "
                    "after the backup. If that was a rehearsal, pass --undelete"
                )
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
            is_deleted = missing.is_deleted and not missing.deleted_copy_cluster_id
            if status.hand_over and not (is_lost or is_deleted or trust_credentials):
                raise ConflictError(
                    f"federation {name!r} stays suspended, because the destination of its move may "
                    "still serve it. Once that cluster is stopped for good, pass its log with --change-log"
                )
            self.changes.save_added_logs(name, status)
            self.changes.log_erasure_decisions(name, status, missing)
            self._repeat_changes(name, status, missing)
            if status.has_preconditions:
                log, report = self.changes.read_log(name, status), self.get_restore_report(name)
                change = structs.replace(
                    change, min_counter_floor=compute_min_counter_floor(log, report, time.time())
                )
        if status.phase != "active":
            self.change_phase(name, change)
            self.changes.check_federation(name, registers=True, dismissed_times_ms=missing.dismissed_times_ms)
        else:  # An earlier run may have been interrupted before it registered the log.
            self.changes.renew_registration(name)

    def _repeat_changes(self, name: str, status: PhaseStatus, missing: MissingChanges) -> None:
        """Each erasure has a request of its own, since it reads the history."""
        other_ids = sorted(missing.states.keys() - set(missing.erased_ids))
        groups = [
            other_ids[start : start + MAX_CREDENTIAL_COUNT]
            for start in range(0, len(other_ids), MAX_CREDENTIAL_COUNT)
        ]
        dependent_ids: list[str] = []
        path = _add_precondition(f"{get_path(name)}/logged-changes", status)
        for group in [*groups, *([client_id] for client_id in missing.erased_ids), []]:
            changes = LoggedChanges({client_id: missing.states[client_id] for client_id in group})
            dependent_ids = self._fetch_message(create_json_request("POST", path, changes), list[str])
        self._rebuild_models(name, dependent_ids)

    def _set_token_hashes(self, federation: str, token_hashes: dict[str, str], replace: bool) -> None:
        status, items = self.get_phase(federation), list(token_hashes.items())
        path = _add_precondition(
            f"{get_path(federation)}/credentials", status, **self._get_credential_parameters(status)
        )
        generations = (
            self._read_generations(federation, list(token_hashes))
            if replace and status.has_preconditions
            else {}
        )
        for start in range(0, len(items), MAX_CREDENTIAL_COUNT):
            group = dict(items[start : start + MAX_CREDENTIAL_COUNT])
            expected = {client_id: generations[client_id] for client_id in group if generations}
            self._fetch_response(
                create_json_request("POST", path, CredentialsUpdate(group, replace, expected))
            )

    def _prepare_client_path(self, federation: str, client_id: str, route: str, **parameters: str) -> str:
        """Read the client's state, and return a path that names it."""
        path, status = f"{get_path(federation, client_id)}/{route}", self.get_phase(federation)
        generation = (
            self._read_generations(federation, [client_id])[client_id] if status.has_preconditions else None
        )
        return _add_precondition(
            path, status, generation, **parameters, **self._get_credential_parameters(status)
        )

    def _get_credential_parameters(self, status: PhaseStatus) -> dict[str, Any]:
        """`wait_for_stale_reads` waits once for all requests, so the node need not wait for each."""
        return {"should_wait": 0, **self._get_log_parameters(status)} if status.accepts_is_logged else {}

    def _get_log_parameters(self, status: PhaseStatus) -> dict[str, Any]:
        return {"is_logged": 1} if self.changes.path and status.accepts_is_logged else {}

    def _read_generations(self, federation: str, client_ids: list[str]) -> dict[str, int]:
        clients = (
            self.list_clients(federation)
            if len(client_ids) > 1
            else [self.find_client(federation, client_ids[0])]
        )
        generations = {client.client_id: client.credential_generation for client in clients if client}
        return {client_id: generations.get(client_id, 0) for client_id in client_ids}

    def _rebuild_models(self, federation: str, client_ids: list[str]) -> list[str]:
        """Return `client_ids` without those whose latest upload is lost: no node serves their models."""

        def rebuild_model(client_id: str) -> str | None:
            with suppress(ExpiredError):
                self._fetch_response(Request("GET", f"{get_path(federation, client_id)}/model"))
                return client_id
            return None

        with ThreadPoolExecutor(_CONCURRENT_REBUILD_COUNT) as executor:
            return list(filter(None, executor.map(rebuild_model, client_ids)))


def _add_precondition(
    path: str, status: PhaseStatus, generation: int | None = None, **parameters: str
) -> str:
    if not status.has_preconditions:
        return add_query(path, **parameters)
    return add_query(path, **parameters, history_id=status.history_id, generation=generation)
