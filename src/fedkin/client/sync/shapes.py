"""The client's *own shape*: that of its last upload or selection, in which it returns every model.

A client that only meets models of its own shape makes none of these requests but the first download.
"""

from collections.abc import Callable, Sequence
from typing import TypeVar

from fedkin.client.http.transport import Request, Response, Transport, decode_json
from fedkin.client.model import Model, parse_model
from fedkin.client.schemas import get_schema
from fedkin.client.sync.state import StateDirectory
from fedkin.client.sync.verification import UnknownShapeError, create_foreign_schema_error
from fedkin.protocol.errors import InvalidUploadError, NotFoundError
from fedkin.protocol.int8 import Int8Schema
from fedkin.protocol.messages import Shape
from fedkin.protocol.schema import Parameters, Schema
from fedkin.protocol.shapes import Shapes, describe_obstacle

T = TypeVar("T")


def infer_schema(own: Schema, parameters: Parameters) -> Schema:
    """Return the declared schema of `parameters` if it may be another shape of the federation, else `own`."""
    if {name: array.shape for name, array in parameters.items()} == {
        tensor.name: tensor.shape for tensor in own.tensors
    }:
        return own
    try:
        other = Schema.from_parameters(parameters)
    except InvalidUploadError:
        return own
    is_unrelated = describe_obstacle(own.tensors, other.tensors) and describe_obstacle(
        other.tensors, own.tensors
    )
    return own if is_unrelated else other


class ShapeLoader:
    """All methods but `fetch_shapes` need the lock of `directory`."""

    def __init__(self, transport: Transport, directory: StateDirectory, client_path: str) -> None:
        self._transport, self._directory, self._path = transport, directory, client_path

    async def request_model(self, request: Request, parse_response: Callable[[Response], T]) -> T:
        """Send `request`, and repeat it once the initial parameters of its model's shape are loaded."""
        try:
            return await self._transport.send(request, parse_response)
        except UnknownShapeError as error:
            request.may_be_applied |= request.method == "PUT"
            if self._directory.load_schema() is None:
                await self._fetch_schema(error.initial_digest)
            if not error.initial_digest or error.initial_digest != self._directory.state.initial_digest:
                await self._load_shapes(await self.fetch_shapes())
        try:
            return await self._transport.send(request, parse_response)
        except UnknownShapeError:
            raise create_foreign_schema_error(self._directory) from None

    async def load_schema(self) -> Schema:
        """Return the own shape. Without one yet, that of version 0 becomes it."""
        return self._directory.load_schema() or await self._fetch_schema(None)

    async def fetch_shapes(self, timeout_s: float | None = None) -> list[Shape]:
        """Return the federation's shapes, oldest first, or none from a node before release 0.5.0."""
        try:
            return await self._transport.send(
                Request("GET", f"{self._path}/shapes"),
                lambda response: decode_json(response.body, list[Shape]),
                timeout_s=timeout_s,
            )
        except NotFoundError:
            return []

    async def find_other_schema(self, parameters: Parameters | None) -> Schema | None:
        """Return the shape of `parameters`, or the newest one, unless that is the own shape.

        Raises `InvalidUploadError` if the federation has no such shape.
        """
        own = (await self.load_schema()).declared
        if parameters is not None and (declared := infer_schema(own, parameters)) is own:
            own.check_parameters(parameters)
            return None
        descriptions = await self.fetch_shapes()
        tensor_lists = [each.tensors for each in descriptions] or [own.tensors]
        if parameters is None:
            declared = get_schema(tuple(tensor_lists[-1]))
        elif declared.tensors not in tensor_lists:
            own.check_parameters(parameters)
        if declared.tensors == own.tensors:
            return None
        return (await self._load_shapes(descriptions)).get_schema(tensor_lists.index(declared.tensors))

    async def _fetch_schema(self, model_initial_digest: str | None) -> Schema:
        """Download and save the initial parameters, which an encoded payload is relative to."""
        directory, (model, schema) = self._directory, await self._fetch_initial_model("")
        if (digest := directory.state.initial_digest or model_initial_digest) not in (None, model.digest):
            shapes = await self._load_shapes(await self.fetch_shapes())
            schema = shapes.get_schema(index) if (index := shapes.find_index(digest)) is not None else schema
        if not directory.is_compatible(schema):
            raise create_foreign_schema_error(directory)
        await directory.save_schema(schema, version_0_digest=model.digest)
        return schema

    async def _load_shapes(self, descriptions: Sequence[Shape]) -> Shapes:
        """The initial parameters of the newest shape include those of all others."""
        directory = self._directory
        if directory.shapes and directory.shapes.descriptions == descriptions:
            return directory.shapes
        if len(descriptions) < 2:
            raise create_foreign_schema_error(directory)
        own, digest = directory.load_schema(), descriptions[-1].initial_digest
        if isinstance(own, Int8Schema) and own.initial_digest == digest:
            shapes = Shapes(own.encoding, descriptions, own.initial_payload)
        else:
            model, schema = await self._fetch_initial_model(f"?shape={digest}")
            shapes = Shapes(schema.encoding, descriptions, schema.declared.pack(model.parameters))
        if directory.state.tensors and directory.find_own_index(shapes) is None:
            raise create_foreign_schema_error(directory)
        directory.shapes = shapes
        return shapes

    async def _fetch_initial_model(self, query: str) -> tuple[Model, Schema]:
        request = Request("GET", path := f"{self._path}/initial-model{query}", range_path=path)
        client_id = self._directory.state.client_id
        return await self._transport.send(
            request, lambda response: parse_model(response.body, client_id, None)
        )
