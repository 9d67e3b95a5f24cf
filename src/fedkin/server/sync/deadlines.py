"""Checks the deadlines of all uploads at once. See journal/bugs/late-answers-in-the-release-suite.md."""

import asyncio
import math
import time
from collections.abc import Callable

from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S
from fedkin.protocol.errors import FedkinError, OutcomeUnknownError, UploadRefusedError
from fedkin.server.state.context import NodeContext
from fedkin.server.sync.distribution import has_storing_quorum, list_storing_nodes
from fedkin.server.sync.pending import PendingUpload
from fedkin.server.timeouts import FAILURE_TIMEOUT_S, UPLOAD_TIMEOUT_S, extend_timeout_s


class UploadDeadlines:
    """`UPLOAD_TIMEOUT_S` covers every wait of an upload.

    It counts from the arrival, or from the last progress if that is later, because an upload in a moving
    queue should not be sent again. Progress needs both quorums: the ledger still commits with full disks.
    """

    def __init__(self, context: NodeContext, enqueue_upload: Callable[[PendingUpload], None]) -> None:
        self.durable_at = -math.inf
        """The monotonic time at which a round of this node last became durable."""
        self._context = context
        self._enqueue_upload = enqueue_upload
        self._enqueued: set[PendingUpload] = set()
        self._deferred: dict[PendingUpload, float] = {}
        """The uploads that found no quorum, with the time of their refusal. The node may have just joined."""

    def add_upload(self, upload: PendingUpload) -> None:
        if self._has_ledger_quorum():
            self._enqueued.add(upload)
            self._enqueue_upload(upload)
        else:
            self._deferred[upload] = time.monotonic() + FAILURE_TIMEOUT_S - HEARTBEAT_INTERVAL_S

    def remove_uploads(self, uploads: list[PendingUpload]) -> None:
        self._enqueued.difference_update(uploads)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
            if self._enqueued or self._deferred:
                self.check_deadlines(time.monotonic())

    def check_deadlines(self, now: float) -> None:
        refusal = self._find_refusal()
        for upload, deadline in list(self._deferred.items()):
            if self._has_ledger_quorum():
                del self._deferred[upload]
                self.add_upload(upload)
            elif now >= deadline:
                del self._deferred[upload]
                upload.set_result(UploadRefusedError(refusal or "the ledger has no quorum"))
        for upload in self._enqueued:
            if error := self._find_error(upload, refusal, now):
                upload.set_result(error)
        self._enqueued = {upload for upload in self._enqueued if not upload.result.done()}

    def _find_error(self, upload: PendingUpload, refusal: str | None, now: float) -> FedkinError | None:
        """A large upload gets the time of its transfer too, while a quorum's disks make progress."""
        context = self._context
        progress_time = context.ledger.applied_at
        if not upload.is_sent_to_ledger:
            progress_time = min(progress_time, self.durable_at)
        waiting_time_s = now - max(upload.arrived_at, progress_time)
        if refusal and not upload.is_sent_to_ledger and waiting_time_s >= FAILURE_TIMEOUT_S:
            return UploadRefusedError(refusal)
        if waiting_time_s < UPLOAD_TIMEOUT_S or (
            waiting_time_s < extend_timeout_s(UPLOAD_TIMEOUT_S, len(upload.payload))
            and context.peers.local_status.has_quorum
            and has_storing_quorum(context)
        ):
            return None
        if upload.is_sent_to_ledger:
            return OutcomeUnknownError(f"the ledger did not confirm the upload within {UPLOAD_TIMEOUT_S:g} s")
        return context.create_refusal(f"no round was completed for {UPLOAD_TIMEOUT_S:g} s")

    def _find_refusal(self) -> str | None:
        """Return why a round that started now would be refused."""
        try:
            list_storing_nodes(self._context)
        except UploadRefusedError as error:
            return str(error)
        return None

    def _has_ledger_quorum(self) -> bool:
        appender = self._context.ledger.appender
        return appender.get_stall_duration_s() <= appender.timeout_s and self._context.has_peer_quorum
