"""Lets requests for one model share its blend, so that a slow blend survives their timeouts and retries."""

import asyncio
from dataclasses import dataclass, field

from fedkin.protocol.errors import FedkinError
from fedkin.protocol.schema import MAX_PAYLOAD_BYTES
from fedkin.server.runtime.tracebacks import drop_traceback
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.sync.assembly import BlendTimeoutError, ModelBytes
from fedkin.server.sync.plan import BlendPlan, ModelDraft
from fedkin.server.timeouts import LATE_MODEL_RETENTION_S

MAX_RETAINED_BYTES = 2 * MAX_PAYLOAD_BYTES


@dataclass(slots=True, eq=False)
class PendingBlend:
    """A row of a round's blend: for a read, a retry, or an upload that was committed without its model."""

    runtime: FederationRuntime
    plan: BlendPlan
    draft: ModelDraft | None = None
    """Set while the model may be committed as a new version."""
    waiter_count: int = 0
    model: ModelBytes | FedkinError | None = None
    is_finished: asyncio.Event = field(default_factory=asyncio.Event)

    async def wait_for_model(self, timeout_s: float) -> ModelBytes:
        """Raises `UnavailableError` or `UploadLostError`. The blend continues after a timeout."""
        self.waiter_count += 1
        try:
            async with asyncio.timeout(timeout_s):
                await self.is_finished.wait()
        except TimeoutError:
            raise BlendTimeoutError(timeout_s) from None
        finally:
            self.waiter_count -= 1
        if isinstance(self.model, Exception):
            raise self.model
        assert self.model
        return self.model


class SharedBlends:
    """The unfinished blends and the recently finished late ones, by the attempt id of the own upload."""

    def __init__(self) -> None:
        self._blends: dict[bytes, PendingBlend] = {}
        self._retained_sizes: dict[bytes, int] = {}
        self._retained_bytes = 0

    def find_blend(self, attempt_id: bytes) -> PendingBlend | None:
        return self._blends.get(attempt_id)

    def add_blend(self, blend: PendingBlend) -> PendingBlend:
        """An earlier blend of the same upload continues for its own waiters."""
        self.remove_blend(attempt_id := blend.plan.own_input[0])
        self._blends[attempt_id] = blend
        return blend

    def remove_blend(self, attempt_id: bytes) -> None:
        self._blends.pop(attempt_id, None)
        self._retained_bytes -= self._retained_sizes.pop(attempt_id, 0)

    def discard_draft(self, draft: ModelDraft) -> None:
        """The ledger has committed or rejected `draft`, so another version needs a new one."""
        if (blend := self._blends.get(draft.plan.own_input[0])) and blend.draft is draft:
            blend.draft = None

    def finish_blend(self, blend: PendingBlend, model: ModelBytes | FedkinError, *, is_late: bool) -> None:
        """Keep a late model for `LATE_MODEL_RETENTION_S`: its client may be between two attempts."""
        blend.model = drop_traceback(model) if isinstance(model, FedkinError) else model
        blend.is_finished.set()
        if self._blends.get(attempt_id := blend.plan.own_input[0]) is not blend:
            return
        if not is_late or isinstance(model, FedkinError):
            self.remove_blend(attempt_id)
            return
        self._retained_sizes[attempt_id] = len(model.payload)
        self._retained_bytes += len(model.payload)
        while self._retained_bytes > MAX_RETAINED_BYTES:
            self.remove_blend(next(iter(self._retained_sizes)))
        # The timer refers to the event, so that it does not keep an evicted payload in memory.
        arguments = attempt_id, blend.is_finished
        asyncio.get_running_loop().call_later(LATE_MODEL_RETENTION_S, self._expire_blend, *arguments)

    def _expire_blend(self, attempt_id: bytes, is_finished: asyncio.Event) -> None:
        if (blend := self._blends.get(attempt_id)) and blend.is_finished is is_finished:
            self.remove_blend(attempt_id)
