"""The shape of each upload and each client's version 0, and the sketcher of each shape."""

import bisect
from operator import attrgetter

import numpy as np

from fedkin.attention import Sketcher
from fedkin.compiled.memory import Integers
from fedkin.ledger.placement.keys import KEY_BYTES, get_attempt_ids
from fedkin.ledger.records import ATTEMPT_ID_DTYPE, SHAPE_INDEX_OFFSET
from fedkin.ledger.state import Federation
from fedkin.protocol.schema import Schema
from fedkin.protocol.shapes import Shapes
from fedkin.storage.key_table import Keys


class FederationShapes(Shapes):
    """A copy from before an extension stays valid for the shapes that it has."""

    def __init__(self, federation: Federation) -> None:
        self.definition = definition = federation.definition
        super().__init__(federation.settings.encoding, definition.list_shapes(), definition.initial_payload)
        self._statistic_patterns = federation.settings.running_statistics or ()
        self._sketchers: dict[int, Sketcher] = {}

    def get_upload_index(self, attempt_id: bytes) -> int:
        return self.definition.get_shape_index(attempt_id)

    def get_upload_indexes(self, keys: Keys) -> Integers:
        """`get_upload_index` for attempt ids with any tags."""
        if (position := self.definition.extension_position) is None:
            return np.zeros(len(keys), np.int64)
        attempt_ids = get_attempt_ids(keys)
        indexes: Integers = attempt_ids.view(np.uint8)[SHAPE_INDEX_OFFSET::KEY_BYTES].astype(np.int64)
        indexes[attempt_ids.view(ATTEMPT_ID_DTYPE)["start_position"] < position] = 0
        return np.minimum(indexes, self.newest_index)

    def get_enrollment_index(self, client_index: int) -> int:
        """Return the index of the shape that was the newest at the client's enrollment."""
        return bisect.bisect_right(
            self.definition.earlier_shapes, client_index, key=attrgetter("client_count")
        )

    def get_sketcher(self, index: int) -> Sketcher:
        if sketcher := self._sketchers.get(index):
            return sketcher
        earlier = [
            (Schema(self.descriptions[each].tensors), self.create_initial_payload(each))
            for each in range(index)
        ]
        arguments = self.get_schema(index), self.get_initial_payload(index), self._statistic_patterns, earlier
        return self._sketchers.setdefault(index, Sketcher(*arguments, self.definition.sketch_seed))
