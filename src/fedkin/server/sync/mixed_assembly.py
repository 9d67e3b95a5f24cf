"""Blends the rows of a federation whose uploads have several shapes. See journal/extensions.md.

A slice of one shape has other values than the same slice of another. So holders blend only rows whose inputs
all have one shape, and the coordinator blends the *mixed* ones.
"""

import itertools
from collections import defaultdict
from collections.abc import Collection, Sequence

from fedkin.protocol.errors import FedkinError
from fedkin.protocol.schema import compute_digest
from fedkin.server.runtime.tracebacks import drop_traceback
from fedkin.server.state.context import NodeContext
from fedkin.server.sync.assembly import Assembly, BlendRow, ModelBytes
from fedkin.server.sync.links import Links
from fedkin.server.sync.plan import create_rows


class MixedAssembly:
    """The unfinished rows of one federation, like an `Assembly`. Each shape's own rows go to the holders."""

    def __init__(
        self, context: NodeContext, links: Links, rows: list[BlendRow], nodes: Collection[int]
    ) -> None:
        self.rows = rows
        groups = defaultdict(list)
        for row, index in zip(rows, _list_row_shapes(rows), strict=True):
            groups[index].append(row)
        self._blender = links.mixed_blender
        self._mixed_rows = groups.pop(None, [])
        self._assemblies = [Assembly(context, links, group, nodes) for group in groups.values()]
        self._models: list[tuple[BlendRow, ModelBytes | FedkinError]] = []

    def wait_for_replies(self) -> None:
        for assembly in self._assemblies:
            assembly.send_requests()
        for row in self._mixed_rows:
            try:
                payload = self._blender.blend_plan(row.runtime, row.plan, row.own_payload)
                self._models.append((row, ModelBytes(payload, compute_digest(payload))))
            except FedkinError as error:
                self._models.append((row, drop_traceback(error)))
        for assembly in self._assemblies:
            assembly.wait_for_replies()

    def join_slices(self) -> list[tuple[BlendRow, ModelBytes | FedkinError]]:
        return self._models + [model for assembly in self._assemblies for model in assembly.join_slices()]

    def set_upload_ids(self, upload_ids: dict[bytes, int]) -> None:
        for assembly in self._assemblies:
            assembly.set_upload_ids(upload_ids)


def split_mixed_rows(
    context: NodeContext, links: Links, rows: list[BlendRow], nodes: Collection[int]
) -> tuple[list[BlendRow], list[MixedAssembly]]:
    """Return the rows of the federations whose inputs all have one shape, and an assembly for each other."""
    uniform_rows, assemblies = [], []
    for runtime, members in itertools.groupby(rows, lambda row: row.runtime):
        group = list(members)
        indexes = set(_list_row_shapes(group)) if runtime.shapes.newest_index else {0}
        if None in indexes or len(indexes) > 1:
            assemblies.append(MixedAssembly(context, links, group, nodes))
        else:
            uniform_rows += group
    return uniform_rows, assemblies


def _list_row_shapes(rows: Sequence[BlendRow]) -> list[int | None]:
    """Return for each row of a federation the shape index of all its inputs, or None if it is mixed."""
    counts, inputs, _ = create_rows([row.plan for row in rows])
    indexes = iter(rows[0].runtime.shapes.get_upload_indexes(inputs["key"]).tolist())
    sets = (set(itertools.islice(indexes, count)) for count in counts.tolist())
    return [each.pop() if len(each) == 1 else None for each in sets]
