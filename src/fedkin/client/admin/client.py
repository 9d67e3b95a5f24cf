"""The administrator's client: changes of credentials and settings, deletions and resumptions."""

import os
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from contextlib import AbstractContextManager, nullcontext
from pathlib import Path
from typing import Any, Self

import msgspec
from numpy.typing import ArrayLike

from fedkin.client.admin.admin_file import load_admin_file
from fedkin.client.admin.api import DEFAULT_TIMEOUT_S, add_query, create_json_request, get_path
from fedkin.client.admin.local_files import LocalFiles
from fedkin.client.admin.missing_changes import MissingChanges
from fedkin.client.admin.replacement import ReplacementApi
from fedkin.client.admin.resumption import Resumption, SuspendedCopy
from fedkin.client.admin.tokens import TokenApi
from fedkin.client.credentials import Credentials
from fedkin.client.http.transport import Request
from fedkin.migrations.client.legacy_logs import ChangeLog
from fedkin.protocol.admin import (
    MAX_CREDENTIAL_COUNT,
    CredentialsUpdate,
)
from fedkin.protocol.errors import (
    ConflictError,
    FedkinError,
    InvalidRequestError,
    NotFoundError,
)
from fedkin.protocol.messages import (
    FederationInfo,
    FederationSettings,
)
from fedkin.protocol.names import generate_token, hash_token
from fedkin.protocol.replacement import PartitionUpdate
from fedkin.protocol.schema import Schema
from fedkin.protocol.tokens import TokenInfo
from fedkin.protocol.transfer import PhaseStatus


class AdminClient(TokenApi, ReplacementApi):
    """Each change names the state that was read before its first attempt, so a late attempt changes nothing.

    A call that invalidates tokens returns once that is complete, or raises `ChangePendingError`. If the
    cluster has no archive, the resulting credentials are saved beside `admin_path`.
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
        admin_path: Path | None = None,
    ) -> None:
        super().__init__(
            endpoints,
            admin_token,
            ca_certificate,
            timeout_s=timeout_s,
            on_outage=on_outage,
            node_endpoints=node_endpoints,
        )
        self.local_files = LocalFiles(self, admin_path)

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
            admin_path=Path(path).absolute(),
        )

    def update_settings(self, name: str, settings: FederationSettings | Mapping[str, Any]) -> FederationInfo:
        """Replace all settings but the encoding, or with a mapping only those that it names."""
        if isinstance(settings, FederationSettings):
            message = {"client_sizes": {}} | msgspec.to_builtins(settings)
            if settings.encoding == FederationSettings().encoding:
                del message["encoding"]
        else:
            message = dict(settings)
        status = self.wait_for_import(name)
        if status.phase == "suspended" and status.has_served and status.archive_state == "unowned":
            # `resume` would keep a value that this request only restates, over the owner's later changes.
            values = {"client_sizes": {}} | msgspec.to_builtins(status.settings or {})
            has_unchanged_value = any(values.get(key) == value for key, value in message.items())
            if has_unchanged_value and self.get_take_over_plan(name, checks_owner=True).is_owner_running:
                raise ConflictError(
                    f"the settings of federation {name!r} are unchanged, because another cluster owns it: "
                    "repeat the command with that cluster's admin file"
                )
        path = add_query(
            f"{get_path(name)}/settings", history_id=status.history_id, generation=status.settings_generation
        )
        federation = self._fetch_message(create_json_request("PATCH", path, message), FederationInfo)
        self.wait_for_changes(name, invalidates_tokens=False)
        return federation

    def extend_federation(
        self, name: str, parameters: Mapping[str, ArrayLike], *, accept_missing: bool = False
    ) -> FederationInfo:
        """Add tensors, and rows along their first axis. `parameters` is the whole larger model.

        It gives the initial values of what is added. If the federation has that shape, nothing changes.
        After a restore, `accept_missing` repeats a missing extension with other values than it had.
        """
        schema, status = Schema.from_parameters(parameters), self.wait_for_import(name)
        if status.phase == "suspended":
            SuspendedCopy(self, self.local_files, name).prepare_extension(schema, parameters, accept_missing)
            # The partitions of the added clients raise it.
            status = msgspec.structs.replace(
                status, settings_generation=self.get_phase(name).settings_generation
            )
        path = add_query(
            f"{get_path(name)}/parameters",
            history_id=status.history_id,
            generation=status.settings_generation,
        )
        info = self._fetch_message(
            Request("PUT", path, [schema.header, schema.pack(parameters)]), FederationInfo
        )
        self.wait_for_changes(name, invalidates_tokens=False)
        return info

    def delete_federation(self, name: str, *, confirm: str) -> None:
        """Delete a federation and all of its data irreversibly. `confirm` must be `name` again."""
        status = self.find_phase(name)
        mark: AbstractContextManager[None] = nullcontext()
        if status and status.history_id:
            time_ms = self.local_files.save_before_removal(name, status) if confirm == name else None
            path = add_query(
                get_path(name),
                confirm=confirm,
                history_id=status.history_id,
                generation=status.generation,
                credential_time_ms=time_ms,
            )
            if time_ms is not None and status.has_served:
                mark = self.local_files.mark_deletion(name, status)
        else:  # The request only confirms a deletion, so it names a history that no federation has.
            path = add_query(get_path(name), confirm=confirm, history_id="deleted")
        try:
            with mark:
                self._fetch_response(Request("DELETE", path))
        except NotFoundError:
            if not self.local_files.save_end(name, "deleted"):  # Otherwise a rollback has removed it.
                raise
            return
        if not status:  # An earlier attempt may have been interrupted.
            self.local_files.confirm_deletion(name)
        self.wait_for_archive(name, invalidates_tokens=True)

    def enroll_clients(
        self,
        federation: str,
        client_ids: Iterable[str],
        *,
        partition: str | None = None,
        like: str | None = None,
    ) -> list[Credentials]:
        """Enroll new clients and return their credentials. Only the tokens' hashes leave this process.

        With `like`, they get the current model of that client, and by default its partition. An error after
        their enrollment has the attribute `credentials`.
        """
        if like is not None:
            partition = self.check_first_model_source(federation, like, partition)
        credentials = [self.generate_credentials(federation, client_id) for client_id in client_ids]
        self.register_credentials(federation, credentials, partition=partition or "")
        try:
            for item in credentials:
                if like is not None:
                    self.set_first_model(federation, item.client_id, like=like)
        except FedkinError as error:
            vars(error)["credentials"] = credentials
            error.add_note("The clients are enrolled: keep error.credentials, and call set_first_model")
            raise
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
        partition: str = "",
        expected_generations: Mapping[str, int] | None = None,
    ) -> None:
        """Make tokens valid, in atomic batches. Without `replace`, an existing other token is a conflict.

        Without `should_wait`, the change is complete only once `wait_for_changes` returns. `partition` is
        that of the new clients. A replacement is a conflict if a client's `credential_generation` is not in
        `expected_generations`, which by default is read now.
        """
        if len({item.client_id for item in credentials}) < len(credentials):
            raise InvalidRequestError("client_ids contains duplicates")
        token_hashes = {item.client_id: hash_token(item.token) for item in credentials}
        if token_hashes:
            if not replace:  # After a rollback, an enrollment would outrank a saved revocation.
                self.local_files.check_enrollment(federation, token_hashes)
            self._set_token_hashes(federation, token_hashes, replace, partition, expected_generations)
            if should_wait:
                self.wait_for_changes(federation, invalidates_tokens=replace)

    def set_partition(self, federation: str, client_ids: Iterable[str], partition: str) -> None:
        """Move clients into `partition`, or with an empty name into the default one, in atomic batches."""
        status, client_ids = self.wait_for_import(federation), list(dict.fromkeys(client_ids))
        path = add_query(f"{get_path(federation)}/partitions", history_id=status.history_id)
        if status.phase == "suspended":
            SuspendedCopy(self, self.local_files, federation).add_clients(set(client_ids))
        times_ms = {client.client_id: client.partition_time_ms for client in self.list_clients(federation)}
        if unknown_ids := set(client_ids) - times_ms.keys():
            raise NotFoundError(f"client {min(unknown_ids)!r} is not enrolled in federation {federation!r}")
        for start in range(0, len(client_ids), MAX_CREDENTIAL_COUNT):
            expected = {each: times_ms[each] for each in client_ids[start : start + MAX_CREDENTIAL_COUNT]}
            self._fetch_response(create_json_request("PUT", path, PartitionUpdate(partition, expected)))
        self.wait_for_changes(federation, invalidates_tokens=False)

    def revoke_client(self, federation: str, client_id: str, *, should_wait: bool = True) -> None:
        """Without `should_wait`, the revocation is complete only once `wait_for_changes` returns."""
        self._fetch_response(
            Request("DELETE", self._prepare_client_path(federation, client_id, "credential"))
        )
        if should_wait:
            self.wait_for_changes(federation)

    def wait_for_changes(self, name: str, *, invalidates_tokens: bool = True) -> None:
        if invalidates_tokens:
            self.local_files.save_invalidation(name)
        else:
            self.local_files.save_federation(name)
        super().wait_for_changes(name, invalidates_tokens=invalidates_tokens)

    def list_revived_tokens(self) -> list[TokenInfo]:
        """Return the valid named tokens that this admin file has revoked. Only a disk rollback causes one."""
        token_ids = self.local_files.list_revoked_token_ids()
        tokens = self.list_tokens() if token_ids else []
        return [token for token in tokens if token.state == "valid" and token.token_id in token_ids]

    def _revoke_until_complete(self, name: str, token_id: str) -> None:
        super()._revoke_until_complete(name, token_id)
        self.local_files.save_token_revocation(token_id)

    def erase_client(self, federation: str, client_id: str, *, confirm: str) -> list[str]:
        """Revoke a client, erase its data irreversibly, and rebuild the current models that used it.

        `confirm` must be `client_id` again. Return the ids of the clients whose models were rebuilt.
        """
        path = self._prepare_client_path(federation, client_id, "data", confirm=confirm)
        rebuilt_ids = self.rebuild_models(federation, self._fetch_message(Request("DELETE", path), list[str]))
        self.wait_for_changes(federation)
        return rebuilt_ids

    def rebuild_erased_model(self, federation: str, client_id: str) -> None:
        """Rebuild the client's current model if it has an erased input, as the client's next read would."""
        version = self.get_client_status(federation, client_id).version
        for entry in self.get_lineage(federation, client_id, version).lineage:
            if (
                client := self.find_client(federation, entry.client_id)
            ) and entry.sequence <= client.erased_sequence:
                # Unlike a read of the model, this one rebuilds it for a viewer too.
                self._fetch_response(Request("GET", f"{get_path(federation, client_id)}/history?limit=1"))
                return

    def find_missing_changes(self, name: str) -> MissingChanges:
        """Return what a suspended federation lacks. It does not check whether another cluster serves it."""
        return SuspendedCopy(self, self.local_files, name).find_missing_changes()

    def add_missing_client(self, federation: str, client_id: str) -> PhaseStatus:
        """In a suspended federation, repeat the client's enrollment if that has followed the backup."""
        status = self.wait_for_import(federation)
        if status.phase == "suspended" and not self.find_client(federation, client_id):
            SuspendedCopy(self, self.local_files, federation).add_clients({client_id})
        return status

    def resume_federation(
        self,
        name: str,
        *,
        confirm: str,
        take_over: bool = False,
        rehearsal: bool = False,
        undelete: bool = False,
        accept_missing: bool = False,
        trust_credentials: bool = False,
        skipped_erasure_ids: Collection[str] = (),
        confirmed_erasure_ids: Collection[str] | None = (),
        skip_rollbacks: bool = False,
        keep_training: bool = False,
        discard_training: bool = False,
        change_logs: Sequence[ChangeLog] = (),
        accepted_branch_ids: Collection[str] = (),
        confirm_changes: Callable[[MissingChanges, bool], None] = lambda missing, is_permitted: None,
    ) -> None:
        """Repeat the missing changes, and take a suspended federation over. `confirm` must be `name` again.

        Raises `ConflictError` while another cluster serves it, if one has not given it up (unless
        `take_over`), if it was deleted (unless `undelete`), or if changes may be unknown (unless
        `trust_credentials`). A `rehearsal` instead detaches this copy. If another cluster took it from this
        one, each of that cluster's erasures must be in `skipped_erasure_ids` or in `confirmed_erasure_ids`,
        where None stands for all. A restore that has replaced the federation needs `keep_training` or
        `discard_training`. `accept_missing` accepts that it lacks extensions, the latest uploads of a damaged
        backup, or later uploads that only another cluster's continuous backup has.
        """
        if keep_training and discard_training:
            raise InvalidRequestError("--keep-training and --discard-training exclude each other")
        if take_over and rehearsal:
            raise InvalidRequestError("--take-over and --rehearsal exclude each other")
        if confirm != name:
            raise InvalidRequestError(f"confirm must be the federation's name, {name!r}")
        Resumption(
            self,
            self.local_files,
            name,
            rehearsal,
            undelete,
            trust_credentials,
            skipped_erasure_ids,
            change_logs,
            accepted_branch_ids,
            skip_rollbacks,
            takes_over=take_over,
            discards_training=discard_training if keep_training or discard_training else None,
            confirmed_erasure_ids=confirmed_erasure_ids,
            accepts_missing=accept_missing,
        ).resume_federation(confirm_changes)

    def _set_token_hashes(
        self,
        federation: str,
        token_hashes: dict[str, str],
        replace: bool,
        partition: str,
        generations: Mapping[str, int] | None,
    ) -> None:
        status, items = self.wait_for_import(federation), list(token_hashes.items())
        if replace and status.archive_state == "unowned":  # The token would outrank that owner's changes.
            self._check_no_other_owner(federation, "No token was changed")
        path = add_query(f"{get_path(federation)}/credentials", history_id=status.history_id, should_wait=0)
        if generations is None:
            generations = self._read_generations(federation, list(token_hashes)) if replace else {}
        for start in range(0, len(items), MAX_CREDENTIAL_COUNT):
            group = dict(items[start : start + MAX_CREDENTIAL_COUNT])
            expected = {client_id: generations[client_id] for client_id in group if generations}
            self._fetch_response(
                create_json_request("POST", path, CredentialsUpdate(group, replace, expected, partition))
            )

    def _prepare_client_path(self, federation: str, client_id: str, route: str, **parameters: str) -> str:
        """Read the client's state, and return a path that names it."""
        path = f"{get_path(federation, client_id)}/{route}"
        history_id = self.add_missing_client(federation, client_id).history_id
        generation = self._read_generations(federation, [client_id])[client_id]
        return add_query(path, **parameters, history_id=history_id, generation=generation, should_wait=0)

    def _read_generations(self, federation: str, client_ids: list[str]) -> dict[str, int]:
        clients = (
            self.list_clients(federation)
            if len(client_ids) > 1
            else [self.find_client(federation, client_ids[0])]
        )
        generations = {client.client_id: client.credential_generation for client in clients if client}
        return {client_id: generations.get(client_id, 0) for client_id in client_ids}
