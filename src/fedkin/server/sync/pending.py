"""An upload on its way through a round."""

import asyncio
from dataclasses import dataclass, field

from fedkin.ledger.outcomes import Outcome
from fedkin.protocol.errors import FedkinError
from fedkin.protocol.schema import Bytes
from fedkin.server.runtime.tracebacks import drop_traceback
from fedkin.server.state.authentication import Caller
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.sync.assembly import ModelBytes
from fedkin.server.sync.plan import ModelDraft


@dataclass(slots=True, eq=False)
class PendingUpload:
    """The steps of the round fill in the fields after `result`."""

    runtime: FederationRuntime
    caller: Caller
    sequence: int
    payload: Bytes
    should_blend: bool
    arrived_at: float
    """The monotonic time from which its deadline counts."""
    max_ordinal: int = 0
    """The ledger rejects the upload if its federation has had this many. 0 is no limit."""
    shape_index: int = 0
    result: asyncio.Future[Outcome] = field(default_factory=asyncio.Future)
    rejection: Outcome | FedkinError | None = None
    """The answer to an upload that must not be committed."""
    own_input: tuple[bytes, int, int] = (b"", 0, 0)
    """The attempt id, an upload id of 0, and the client index."""
    digest: str = ""
    profile: bytes = b""
    draft: ModelDraft | None = None
    model: ModelBytes | FedkinError | None = None
    is_sent_to_ledger: bool = False

    def set_result(self, result: Outcome | Exception) -> None:
        """Only the first result counts."""
        if isinstance(result, FedkinError):
            drop_traceback(result)
        if self.result.done():
            return
        if isinstance(result, Exception):
            self.result.set_exception(result)
        else:
            self.result.set_result(result)
