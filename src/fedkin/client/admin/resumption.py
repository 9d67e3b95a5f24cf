"""Lets a suspended federation serve again, with the changes that it lacks."""

import itertools
import time
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace
from numpy.typing import ArrayLike

from fedkin.client.admin.local_files import LocalFiles
from fedkin.client.admin.missing_changes import (
    LocalChanges,
    MissingChanges,
    compute_missing_changes,
    select_missing_states,
)
from fedkin.client.admin.replacement import ReplacementApi
from fedkin.migrations.client.legacy_logs import ChangeLog, add_logged_changes
from fedkin.protocol.admin import MAX_CREDENTIAL_COUNT, CredentialState
from fedkin.protocol.archive import TakeOverRequest, TakeOverResult
from fedkin.protocol.errors import ConflictError, FedkinError, InvalidRequestError, UnavailableError
from fedkin.protocol.extensions import summarize_extension
from fedkin.protocol.rollback_log import MAX_LOGGED_ROLLBACK_COUNT, has_discarded_training
from fedkin.protocol.schema import Schema, compute_digest
from fedkin.protocol.shapes import fill_parameters
from fedkin.protocol.take_over import check_statements
from fedkin.protocol.transfer import PhaseStatus


@dataclass
class SuspendedCopy:
    """Finds what a suspended federation lacks, and repeats the part that must precede another change."""

    admin: ReplacementApi
    files: LocalFiles
    name: str

    def find_missing_changes(
        self,
        change_logs: Sequence[ChangeLog] = (),
        branch_ids: Collection[str] = (),
        skipped_ids: Collection[str] = (),
        *,
        checks_owner: bool = False,
    ) -> MissingChanges:
        status, report = self.admin.get_phase(self.name), self.admin.get_restore_report(self.name)
        plan = self.admin.get_take_over_plan(self.name, checks_owner=checks_owner)
        clients, local, logs = self.admin.list_clients(self.name), LocalChanges(), list(change_logs)
        if plan.chain_state != "complete":
            local = self.files.load_saved_changes(self.name, status, clients, skipped_ids)
            logs.append(self.files.read_change_log(self.name, status.origin_id))
        add_logged_changes(local, logs, branch_ids, status, clients, report.time_s)
        return compute_missing_changes(status, report, clients, plan, local)

    def prepare_extension(
        self, schema: Schema, parameters: Mapping[str, ArrayLike], accepts_missing: bool
    ) -> None:
        """Raise unless `parameters` repeats the first missing extension. Add the clients that preceded it.

        No extension can be undone, and a client starts in the shape that was the newest at its enrollment.
        """
        missing, info = self.find_missing_changes(), self.admin.get_federation(self.name)
        # One that was repeated with other values stays in `missing.extensions`.
        present_summaries = {each.summary for each in missing.status.extensions}
        pending = [each for each in missing.extensions if each.summary not in present_summaries]
        if not (pending and (summary := summarize_extension(info.tensors, schema.tensors))):
            return
        if summary != (extension := pending[0]).summary:
            raise ConflictError(
                f"federation {self.name!r} was not extended to {summary}, because its clients use the "
                f"extension to {extension.summary}, which the backup lacks: repeat that one first. For a "
                "catalog, pass its number of rows as --product-capacity"
            )
        values = fill_parameters(
            self.admin.get_initial_parameters(self.name), schema.unpack(schema.pack(parameters))
        )
        if not accepts_missing and compute_digest(schema.pack(values)) != extension.initial_digest:
            raise ConflictError(
                f"federation {self.name!r} was not extended to {summary}, because the extension that its "
                "clients use has other initial values: repeat it with the same file. If that or an earlier "
                "one is lost, pass --accept-missing here and to 'resume'"
            )
        absent_states = self._list_absent_clients(missing)
        self._add_clients(missing, absent_states[: max(0, extension.client_count - info.client_count)])

    def add_clients(self, client_ids: Collection[str]) -> None:
        """Repeat the enrollments of those that the backup lacks, and earlier ones, to keep their order."""
        absent_states = self._list_absent_clients(missing := self.find_missing_changes())
        indexes = (index for index, (client_id, _) in enumerate(absent_states) if client_id in client_ids)
        if (count := max(indexes, default=-1) + 1) and missing.extension_count:
            raise ConflictError(
                f"federation {self.name!r} lacks client {absent_states[count - 1][0]!r}, whose shape depends "
                f"on {missing.extension_count} missing extensions: repeat those first"
            )
        self._add_clients(missing, absent_states[:count])

    def _list_absent_clients(self, missing: MissingChanges) -> list[tuple[str, CredentialState]]:
        present_ids = {each.client_id for each in self.admin.list_clients(self.name)}
        return [
            item
            for item in (missing.plan.changes | missing.local_states).items()
            if item[0] not in present_ids
        ]

    def _add_clients(self, missing: MissingChanges, states: list[tuple[str, CredentialState]]) -> None:
        for start in range(0, len(states), MAX_CREDENTIAL_COUNT):
            self.admin.repeat_changes(
                self.name, missing.status, dict(states[start : start + MAX_CREDENTIAL_COUNT])
            )


@dataclass
class Resumption(SuspendedCopy):
    """One `federation resume`. See `AdminClient.resume_federation` for the options."""

    is_rehearsal: bool = False
    undeletes: bool = False
    trusts_credentials: bool = False
    skipped_erasure_ids: Collection[str] = ()
    change_logs: Sequence[ChangeLog] = ()
    accepted_branch_ids: Collection[str] = ()
    skips_rollbacks: bool = False
    takes_over: bool = False
    confirmed_erasure_ids: Collection[str] | None = ()
    """None if `confirm_changes` asks for each."""
    discards_training: bool | None = None
    accepts_missing: bool = False

    def resume_federation(self, confirm_changes: Callable[[MissingChanges, bool], None]) -> None:
        """`confirm_changes` also learns whether the resumption is permitted, and raises to cancel it."""
        if not self.is_rehearsal and self.files.save_federation(self.name):
            self.admin.suspend_federation(self.name)
        if (status := self.admin.get_phase(self.name)).phase != "suspended":
            self._continue_serving(status)
            return
        sources = self.change_logs, self.accepted_branch_ids, self.skipped_erasure_ids
        missing = self.find_missing_changes(*sources, checks_owner=not self.is_rehearsal)
        request = self._create_request(missing)
        try:
            self._check_request(request, missing)
        except FedkinError:
            confirm_changes(missing, False)
            raise
        confirm_changes(missing, True)
        # The resumption replaces the saved states, so it must know all that were added during the prompt.
        if missing.plan.chain_state != "complete" and (
            self.find_missing_changes(*sources).local_states.items() - missing.local_states.items()
        ):
            raise ConflictError(
                f"the saved states of federation {self.name!r} have changed meanwhile: repeat the command"
            )
        self._repeat_local_changes(missing)
        has_rollbacks = bool(missing.rollbacks or missing.status.rollback_log or self.discards_training)
        dependent_ids = self._take_over_federation(request, has_rollbacks).dependent_ids
        self.files.save_resumption(self.name, missing.status)
        self.admin.rebuild_models(self.name, dependent_ids)

    def _create_request(self, missing: MissingChanges) -> TakeOverRequest:
        """It omits the needless statements, which a node of release 0.5.0 would refuse."""
        plan, confirmed_ids = missing.plan, missing.plan.unconfirmed_erasure_ids
        if self.confirmed_erasure_ids is not None:
            confirmed_ids = [each for each in confirmed_ids if each in self.confirmed_erasure_ids]
        keeps_training = self.discards_training is False and plan.needs_training_statement
        is_incomplete = bool(plan.required_omission or missing.extension_count or plan.later_upload)
        logs = missing.local.rollback_log, plan.head.rollback_log if plan.head else []
        is_incomplete |= MAX_LOGGED_ROLLBACK_COUNT in map(len, logs)
        return TakeOverRequest(
            missing.status.generation,
            missing.status.history_id,
            self.is_rehearsal,
            None if self.is_rehearsal else missing.plan.record_count,
            list(self.skipped_erasure_ids),
            self.trusts_credentials,
            self.undeletes,
            missing.compute_counter_floor(time.time()),
            missing.local.rollback_log,
            self.skips_rollbacks,
            discards_training=False if keeps_training else self.discards_training or None,
            takes_over=self.takes_over and bool(missing.plan.other_owner),
            confirmed_erasure_ids=confirmed_ids,
            accepts_missing=self.accepts_missing and is_incomplete,
            later_settings=missing.local_settings if missing.settings else None,
        )

    def _take_over_federation(self, request: TakeOverRequest, has_rollbacks: bool) -> TakeOverResult:
        """A repeated rollback can outlast the timeout of a request."""
        while has_rollbacks:
            try:
                return self.admin.take_over_federation(self.name, request)
            except UnavailableError:
                if not (status := self.admin.get_rollback_status(self.name)).pending_count:
                    break
                self.admin.wait_for_rollback(self.name, status)
        return self.admin.take_over_federation(self.name, request)

    def _check_request(self, request: TakeOverRequest, missing: MissingChanges) -> None:
        """Raise every refusal before the changes from local files are repeated."""
        if unknown_ids := set(self.skipped_erasure_ids).difference(
            missing.erased_ids, missing.local.unconfirmed_ids
        ):
            raise InvalidRequestError(f"there is no erasure of client {min(unknown_ids)!r} to skip")
        if not self.is_rehearsal and missing.status.archive_state != "rehearsal":
            plan = replace(missing.plan, missing_extension_count=missing.extension_count)
            check_statements(self.name, plan, request, is_deleted=missing.is_deleted)
            if plan.chain_state == "complete" and plan.head and not self.trusts_credentials:
                self._check_later_copies(missing, plan.head.counter_floor)
        if request.discards_training:
            self.admin.check_upgraded_nodes("--discard-training")
        if request.later_settings:
            self.admin.check_upgraded_nodes("the repetition of saved settings")
        if missing.local_states and self.admin.has_upgraded_nodes():
            request = replace(request, is_dry_run=True, pending_client_ids=list(missing.local_states))
            if len(request.pending_client_ids) > MAX_CREDENTIAL_COUNT:  # No rollback can be planned then.
                rollback_log = [replace(each, allows_expired=True) for each in request.rollback_log]
                request = replace(request, pending_client_ids=[], rollback_log=rollback_log)
            self.admin.take_over_federation(self.name, request)

    def _check_later_copies(self, missing: MissingChanges, counter_floor: int) -> None:
        """A chain knows no cluster that has served since without an archive. That may have been a test."""
        clients = self.admin.list_clients(self.name)
        local = self.files.load_later_changes(self.name, missing.status, clients, counter_floor)
        later = compute_missing_changes(missing.status, missing.report, clients, missing.plan, local)
        valid_hashes = {each.client_id: each.token_hash for each in clients}
        valid_hashes |= {**dict.fromkeys(missing.revoked_ids), **missing.token_hashes}
        later_hashes = {**dict.fromkeys(later.revoked_ids), **later.token_hashes}
        client_ids = {
            key for key, value in later_hashes.items() if valid_hashes.get(key) not in (None, value)
        }
        if client_ids := client_ids | set(later.erased_ids).difference(missing.erased_ids):
            raise ConflictError(
                f"federation {self.name!r} has served since in a cluster without an archive, whose state is "
                "saved beside the admin file. It has revoked, rotated or erased "
                f"{' '.join(sorted(client_ids))}: repeat that here, or pass --trust-credentials if that "
                "cluster was a test"
            )

    def _repeat_local_changes(self, missing: MissingChanges) -> None:
        """Each erasure has a request of its own, since it reads the history."""
        states = {
            client_id: replace(state, erased_time_ms=0) if client_id in self.skipped_erasure_ids else state
            for client_id, state in missing.local_states.items()
        }
        erased_ids = states.keys() & set(missing.erased_ids)
        # The order of enrollment gives the client indexes of a logged rollback's mask.
        for is_erased, items in itertools.groupby(states.items(), key=lambda item: item[0] in erased_ids):
            while batch := dict(itertools.islice(items, 1 if is_erased else MAX_CREDENTIAL_COUNT)):
                self.admin.repeat_changes(self.name, missing.status, batch)

    def _continue_serving(self, status: PhaseStatus) -> None:
        """Accept the repetition of a finished resumption, and end the pause of a move."""
        if status.phase in ("importing", "moved"):
            raise ConflictError(
                f"federation {self.name!r} cannot be resumed, because it is {status.phase}: repeat its "
                "'fedkin federation move' or 'restore'. If the other cluster of a move is lost, 'suspend' it "
                "first"
            )
        if self.is_rehearsal and status.archive_state != "rehearsal":
            raise ConflictError(
                f"federation {self.name!r} is {status.phase} here, and is no rehearsal: check the admin file"
            )
        if self.discards_training and not has_discarded_training(status.rollback_log, status.history_id):
            raise ConflictError(
                f"federation {self.name!r} is {status.phase} already, and has discarded no training: run "
                "'fedkin federation rollback' to the time of its resumption"
            )
        if self.change_logs:
            local, clients = LocalChanges(), self.admin.list_clients(self.name)
            add_logged_changes(
                local, list(self.change_logs), self.accepted_branch_ids, status, clients, time.time()
            )
            if client_ids := select_missing_states(local.states, clients).keys() - set(
                self.skipped_erasure_ids
            ):
                raise ConflictError(
                    f"federation {self.name!r} is {status.phase}, but lacks logged changes of "
                    f"{len(client_ids):,} clients, such as {min(client_ids)}: 'suspend' it first"
                )
        if status.phase == "paused":
            self.admin.change_phase(self.name, status.create_change("active"))
