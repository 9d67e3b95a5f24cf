"""A coordinator's blend of one slice, which the stand-ins divide."""

from collections.abc import Callable, Mapping

import numpy as np

from fedkin.ledger.placement.configuration import Configuration
from fedkin.protocol.schema import Bytes
from fedkin.server.holder.codec import FragmentCodec
from fedkin.server.holder.frames import UPLOAD_DTYPE, BlendReply, BlendRows, InputState
from fedkin.server.stand_ins.blender import PartBlend
from fedkin.server.stand_ins.parts import Part, create_whole_slice, split_slice
from fedkin.server.state.federations import FederationRuntime

NO_ROWS = BlendRows(np.empty(0, np.int64), np.empty(0, UPLOAD_DTYPE), np.empty(0))


class SliceBlend:
    """One slice of several models, whose parts different nodes blend.

    `own_payloads` has the round's uploads by attempt id. The stand-ins keep them, also without `rows`.
    `on_reply` runs on the data loop.
    """

    def __init__(
        self,
        configuration: Configuration,
        slice_index: int,
        runtime: FederationRuntime,
        rows: BlendRows,
        own_payloads: Mapping[bytes, Bytes],
        on_reply: Callable[[BlendReply | None], None],
    ) -> None:
        self.grid, self.federation_id = configuration.grid, runtime.federation_id
        own_ids = list(own_payloads)
        first_id = own_ids[0] if own_ids else rows.inputs["key"][0].tobytes()
        self._shape_index = runtime.shapes.get_upload_index(first_id)
        codec = FragmentCodec(self.grid, runtime.shapes.get_schema(self._shape_index).size_bytes)
        self.parts = split_slice(
            self.grid, create_whole_slice(configuration.layout_tag, slice_index, codec.symbol_size)
        )
        self.input_bytes = len(rows.inputs) * codec.payload_size
        self.reply = BlendReply(
            np.frombuffer(bytearray(len(rows.inputs)), np.uint8),
            np.empty((len(rows.input_counts), codec.slice_size), np.uint8),
        )
        start = slice_index * codec.slice_size
        self._own_slices = [own_payloads[each].data[start : start + codec.slice_size] for each in own_ids]
        """The last slices of a payload can be short, or empty."""
        self.size_bytes = max(len(own_ids), len(rows.input_counts)) * codec.slice_size
        """The greater of the requests' attachments and the replies."""
        self._fields = (
            rows.input_counts.tolist(),
            rows.inputs["key"].tobytes(),
            rows.weights.tobytes(),
            b"".join(own_ids),
        )
        self._rows = rows
        self._on_reply = on_reply
        self._open_count = len(self.parts)

    def create_request(self, part: Part) -> tuple[PartBlend, bytes]:
        request = PartBlend(self.federation_id, part, *self._fields, self._shape_index)
        own_parts = [bytes(each[part.start : part.end]).ljust(part.size, b"\0") for each in self._own_slices]
        return request, b"".join(own_parts)

    def finish_part(self, part: Part, states: Bytes, data: Bytes) -> None:
        """It copies with `memoryview`, since NumPy would release the GIL for each part."""
        rows, target, source = (
            self._rows.list_complete_rows(states),
            self.reply.slices.reshape(-1).data,
            data.data,
        )
        for index, row in enumerate(rows):
            start = row * part.slice_size + part.start
            target[start : start + part.size] = source[index * part.size : (index + 1) * part.size]
        if len(rows) < len(self.reply.slices):
            self.reply.states[states != 0] = InputState.MISSING
        self._open_count -= 1
        if not self._open_count:
            self._on_reply(self.reply)
