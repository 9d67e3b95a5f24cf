"""The administrator's client: changes of credentials and settings, which it logs and repeats."""

import os
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Self
from urllib.parse import urlencode

import msgspec

from fedkin.client.admin.admin_file import load_admin_file
from fedkin.client.admin.api import DEFAULT_TIMEOUT_S, AdminApi, create_json_request, get_path
from fedkin.client.admin.change_log import get_change_log_path
from fedkin.client.admin.change_tracker import ChangeTracker, RolledBackError
from fedkin.client.admin.missing_changes import MissingChanges
from fedkin.client.credentials import Credentials
from fedkin.client.http.transport import Request
from fedkin.protocol.admin import (
    MAX_CREDENTIAL_COUNT,
    CredentialsUpdate,
    LoggedChanges,
)
from fedkin.protocol.errors import (
    ConflictError,
    InvalidRequestError,
)
from fedkin.protocol.messages import (
    FederationInfo,
    FederationSettings,
)
from fedkin.protocol.names import generate_token, hash_token
from fedkin.protocol.transfer import PhaseChange

_CONCURRENT_REBUILD_COUNT = 4


class AdminClient(AdminApi):
    """Changes of credentials and settings, and deletions, are logged in `change_log_path`."""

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
        super().__init__(endpoints, admin_token, ca_certificate, timeout_s=timeout_s, on_outage=on_outage)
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
            change_log_path=get_change_log_path(path),
        )

    def update_settings(self, name: str, settings: FederationSettings | Mapping[str, Any]) -> FederationInfo:
        """Replace all settings but the encoding, or with a mapping only those that it names."""
        if isinstance(settings, FederationSettings) and settings.encoding == FederationSettings().encoding:
            settings = {
                key: value for key, value in msgspec.to_builtins(settings).items() if key != "encoding"
            }
        message = settings if isinstance(settings, FederationSettings) else dict(settings)
        request = create_json_request("PATCH", f"{get_path(name)}/settings", message)
        with self.changes.track_changes(name):
            return self._fetch_message(request, FederationInfo)

    def delete_federation(self, name: str, *, confirm: str) -> None:
        """Delete a federation and all of its data irreversibly. `confirm` must be `name` again."""
        with self.changes.track_end(name, "delete"):
            self._fetch_response(Request("DELETE", f"{get_path(name)}?{urlencode({'confirm': confirm})}"))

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
            self._fetch_response(Request("DELETE", f"{get_path(federation, client_id)}/credential"))

    def erase_client(self, federation: str, client_id: str, *, confirm: str) -> list[str]:
        """Revoke a client, erase its data irreversibly, and rebuild the current models that used it.

        `confirm` must be `client_id` again. Return the ids of the clients whose models were rebuilt.
        """
        path = f"{get_path(federation, client_id)}/data?{urlencode({'confirm': confirm})}"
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
            request = create_json_request("POST", f"{get_path(name)}/logged-changes", changes)
            dependent_ids = self._fetch_message(request, list[str])
        self._rebuild_models(name, dependent_ids)

    def _set_token_hashes(self, federation: str, token_hashes: dict[str, str], replace: bool) -> None:
        items, path = list(token_hashes.items()), f"{get_path(federation)}/credentials"
        for start in range(0, len(items), MAX_CREDENTIAL_COUNT):
            update = CredentialsUpdate(dict(items[start : start + MAX_CREDENTIAL_COUNT]), replace)
            self._fetch_response(create_json_request("POST", path, update))

    def _rebuild_models(self, federation: str, client_ids: list[str]) -> None:
        def rebuild_model(client_id: str) -> None:
            self._fetch_response(Request("GET", f"{get_path(federation, client_id)}/model"))

        with ThreadPoolExecutor(_CONCURRENT_REBUILD_COUNT) as executor:
            list(executor.map(rebuild_model, client_ids))
