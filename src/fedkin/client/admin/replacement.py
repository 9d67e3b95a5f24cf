"""The administrator's calls that replace models: rollbacks and first models."""

import secrets
import time
from collections.abc import Callable, Iterable
from datetime import datetime

from fedkin.client.admin.api import AdminApi, add_query, create_json_request, get_path
from fedkin.client.http.transport import Request
from fedkin.protocol.errors import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    OutcomeUnknownError,
    UnavailableError,
)
from fedkin.protocol.messages import Replacement
from fedkin.protocol.replacement import (
    FirstModelRequest,
    RollbackPlan,
    RollbackRequest,
    RollbackStatus,
    RollbackTarget,
)
from fedkin.protocol.take_over import check_first_model_phase

_POLL_INTERVAL_S = 0.2


class ReplacementApi(AdminApi):
    def plan_rollback(
        self,
        name: str,
        *,
        to: datetime | float | None = None,
        to_round: int | None = None,
        client_ids: Iterable[str] | None = None,
    ) -> RollbackPlan:
        """Return what `rollback_federation` would change."""
        target = _create_target(to, to_round, client_ids)
        return self._fetch_message(
            create_json_request("POST", f"{get_path(name)}/rollback-plan", target), RollbackPlan
        )

    def rollback_federation(
        self,
        name: str,
        *,
        confirm: str,
        to: datetime | float | None = None,
        to_round: int | None = None,
        client_ids: Iterable[str] | None = None,
        allow_expired: bool = False,
        on_progress: Callable[[RollbackStatus], None] = lambda status: None,
    ) -> RollbackStatus:
        """Give clients, by default all, a new version with the model that they had at a time or a round.

        `to` is a `datetime` or a Unix time. If an input of one of those models has expired, it raises
        `ExpiredError` and changes nothing, unless `allow_expired`. It returns once all have their versions.
        """
        if confirm != name:
            raise InvalidRequestError(f"confirm must be the federation's name, {name!r}")
        target = _create_target(to, to_round, client_ids)
        status = self.wait_for_rollback(name, self.get_rollback_status(name), on_progress)
        request = RollbackRequest(
            target, status.history_id, status.generation, secrets.token_hex(16), allow_expired
        )
        status = self._fetch_message(
            create_json_request("POST", f"{get_path(name)}/rollback", request), RollbackStatus
        )
        try:
            self.wait_for_changes(name, invalidates_tokens=False)
            return self.wait_for_rollback(name, status, on_progress)
        except UnavailableError as error:
            raise OutcomeUnknownError(
                f"the rollback has started, and the cluster will finish it: {error}"
            ) from error

    def get_rollback_status(self, name: str) -> RollbackStatus:
        return self._fetch_message(Request("GET", f"{get_path(name)}/rollback"), RollbackStatus)

    def check_first_model_source(self, federation: str, like: str, partition: str | None) -> str:
        """Return the partition of `like`. It raises before an enrollment what `set_first_model` would."""
        check_first_model_phase(federation, self.get_phase(federation).phase)
        if not (source := self.find_client(federation, like)):
            raise NotFoundError(f"client {like!r} is not enrolled in federation {federation!r}")
        self._fetch_response(Request("GET", f"{get_path(federation, like)}/shapes"))  # It needs an owner too.
        has_upload = source.last_upload_time_s and not source.is_upload_undone
        if not (source.token_hash and (has_upload or self._has_lineage(federation, like))):
            raise ConflictError(f"client {like!r} is revoked, or has no model yet")
        if partition not in (None, source.partition):
            raise ConflictError(f"client {like!r} is in partition {source.partition!r}, not in {partition!r}")
        return source.partition

    def _has_lineage(self, federation: str, client_id: str) -> bool:
        """A restore, an erasure or a rollback also gives the initial parameters a version above 0."""
        version = self.get_client_status(federation, client_id).version
        return bool(self.get_lineage(federation, client_id, version).lineage)

    def set_first_model(self, federation: str, client_id: str, *, like: str) -> Replacement:
        """Give a client that has not uploaded the current model of the client `like`, with its lineage."""
        path = add_query(
            f"{get_path(federation, client_id)}/first-model", history_id=self.get_phase(federation).history_id
        )
        body = FirstModelRequest(like, self.get_client_status(federation, client_id).version)
        return self._fetch_message(create_json_request("PUT", path, body), Replacement)

    def wait_for_rollback(
        self,
        name: str,
        status: RollbackStatus,
        on_progress: Callable[[RollbackStatus], None] = lambda status: None,
    ) -> RollbackStatus:
        started = status
        while status.pending_count and status.generation == started.generation:
            on_progress(status)
            time.sleep(_POLL_INTERVAL_S)
            if (status := self.get_rollback_status(name)).history_id != started.history_id:
                raise ConflictError(
                    f"federation {name!r} was restored during its rollback: repeat the command"
                )
        return status


def _create_target(
    to: datetime | float | None, to_round: int | None, client_ids: Iterable[str] | None
) -> RollbackTarget:
    if (to is None) == (to_round is None):
        raise InvalidRequestError("exactly one of to and to_round must be given")
    if isinstance(client_ids, str):
        raise InvalidRequestError(f"client_ids is the string {client_ids!r}, expected a list")
    time_s = to.timestamp() if isinstance(to, datetime) else to
    return RollbackTarget(to_round, time_s, None if client_ids is None else list(dict.fromkeys(client_ids)))
