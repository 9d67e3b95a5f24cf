"""Derives the OpenAPI 3.1 document from the route table and the message types."""

import importlib.metadata
import inspect
import types
import typing
from typing import Any

import msgspec

from fedkin.protocol.archive import PendingChanges
from fedkin.protocol.messages import ErrorBody, ModelEnvelope
from fedkin.protocol.names import MAX_SEQUENCE
from fedkin.server.dashboard.client_table import ClientFilter, ClientOrder
from fedkin.server.http.exchange import JSON_TYPE, SAFETENSORS_TYPE
from fedkin.server.http.routing import PATH_PARAMETER_PATTERN, Handler, Route, Router

_NAME = {"type": "string", "pattern": "^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$"}
_COUNTER = {"type": "integer", "minimum": 0, "maximum": MAX_SEQUENCE}
_PARAMETERS: dict[str, tuple[str, dict[str, Any]]] = {
    "federation": ("Name of the federation.", _NAME),
    "client_id": ("Id of the client.", _NAME),
    "sequence": ("Number of the upload, chosen by the client. Gaps are allowed.", _COUNTER | {"minimum": 1}),
    "version": ("Version of the cloud model. Version 0 holds the initial parameters.", _COUNTER),
    "min_version": ("Lowest version that the client accepts. It permits a stale answer.", _COUNTER),
    "shape": ("The initial_digest of one of the federation's shapes.", {"type": "string"}),
    "return": ("What the response holds.", {"enum": ["receipt", "model"], "default": "receipt"}),
    "settings": ("FederationSettings as JSON.", {"type": "string", "contentMediaType": JSON_TYPE}),
    "confirm": ("The federation's name or the client_id again. The request is refused without it.", _NAME),
    "origin_id": ("Selects one of several federations of this name.", {"type": "string"}),
    "previous": ("Number of newer continuous backups to skip.", _COUNTER),
    "accepts_missing": ("1 restores a backup that is damaged or far behind.", {"enum": [0, 1]}),
    "wait_s": ("Seconds after which an unfinished check gets the status 202.", _COUNTER | {"maximum": 3600}),
    "after_upload_id": ("Last upload_id of the previous page.", _COUNTER),
    "shard_index": ("Select the uploads whose upload_id modulo shard_count is this.", _COUNTER),
    "shard_count": ("Number of shards, which can be read concurrently.", {"type": "integer", "minimum": 1}),
    "offset": ("Number of items to skip.", _COUNTER),
    "min_time_ms": ("Select the clients whose credential_time_ms is at least this.", _COUNTER),
    "source_id": ("The history_id of the federation that is being imported.", {"type": "string"}),
    "replaces": ("The history_id of a federation to delete for the import.", {"type": "string"}),
    "credential_time_ms": ("The expected credential_time_ms of the deleted federation.", _COUNTER),
    "history_id": ("The expected history_id, from `/phase`. Any other is a conflict.", {"type": "string"}),
    "generation": ("The expected generation of the credential, the settings or the phase.", _COUNTER),
    "is_logged": ("Ignored.", _COUNTER | {"maximum": 1}),
    "should_wait": ("0 if the sender polls `/pending-changes` afterwards.", _COUNTER | {"maximum": 1}),
    "is_rehearsal": ("1 to skip the wait that shows whether the owner runs.", _COUNTER | {"maximum": 1}),
    "token_id": ("The token_id from the list of tokens.", {"type": "string"}),
    "after_id": ("The next_after_id of the previous page.", _COUNTER),
    "file_name": ("Name of the file.", {"type": "string"}),
    "limit": ("Largest number of items to return.", {"type": "integer", "minimum": 1}),
    "max_version": ("Highest version to return.", _COUNTER),
    "start_s": ("Unix time at which the period starts.", _COUNTER),
    "end_s": ("Unix time before which the period ends.", _COUNTER),
    "search": ("Part of a client id, in any case.", {"type": "string"}),
    "filter": ("The clients to list.", {"enum": typing.get_args(ClientFilter), "default": "active"}),
    "order": ("The field to sort by.", {"enum": typing.get_args(ClientOrder), "default": "client_id"}),
    "direction": ("Direction of the order.", {"enum": ["ascending", "descending"], "default": "ascending"}),
}
_MODEL_HEADERS = {
    "ETag": "Names the model's version and digest, for `If-None-Match`.",
    "Fedkin-Version": "Version of the model in the body.",
    "Fedkin-Stale": "`true` if the node had no quorum and a newer version may exist.",
    "Fedkin-Round-Id": "Round id of the upload, if the request was one.",
    "Fedkin-Endpoints": "Comma-separated endpoints of the healthy nodes.",
    "Fedkin-Node-Count": "Number of nodes, if the cluster has been resized.",
}


class _Schemas:
    """Collects the JSON schemas of the message types that the operations refer to."""

    def __init__(self) -> None:
        self.components: dict[str, Any] = {}

    def describe_content(self, content_type: Any) -> dict[str, Any]:
        if isinstance(content_type, types.UnionType):
            options = (
                self.describe_content(each)
                for each in typing.get_args(content_type)
                if each is not types.NoneType
            )
            return {media_type: content for option in options for media_type, content in option.items()}
        if content_type is bytes:
            return {
                SAFETENSORS_TYPE: {"schema": {"type": "string", "format": "binary", "title": "safetensors"}}
            }
        if isinstance(content_type, str):
            return {content_type: {}}
        (schema,), components = msgspec.json.schema_components(
            [content_type], ref_template="#/components/schemas/{name}"
        )
        self.components |= components
        return {JSON_TYPE: {"schema": schema}}


def create_openapi_document(router: Router) -> dict[str, Any]:
    schemas = _Schemas()
    schemas.describe_content(ModelEnvelope)
    paths: dict[str, dict[str, Any]] = {}
    for route, handler in router.routes:
        paths.setdefault(route.path, {})[route.method.lower()] = _describe_operation(route, handler, schemas)
    error_response = {
        "description": "The request failed. Retry it unchanged if the response has a Retry-After header.",
        "headers": {"Retry-After": {"description": "Delay in seconds.", "schema": {"type": "integer"}}},
        "content": schemas.describe_content(ErrorBody),
    }
    return {
        "openapi": "3.1.0",
        "info": {"title": "fedkin", "version": importlib.metadata.version("fedkin")},
        "paths": paths,
        "components": {
            "schemas": schemas.components,
            "responses": {"Error": error_response},
            "securitySchemes": {
                name: {"type": "http", "scheme": "bearer"} for name in ("clientToken", "adminToken")
            },
        },
    }


def _describe_security(route: Route) -> list[dict[str, list[str]]]:
    """`adminToken` is the admin token or a named one. It lists the least role, and `cluster` if a token of
    one federation is refused."""
    schemes: list[dict[str, list[str]]] = [{"clientToken": []}] if route.admits_client else []
    if route.access not in ("public", "client", "client_renewal"):
        schemes.append({"adminToken": [route.role, *([] if route.admits_federation_token else ["cluster"])]})
    return schemes


def _describe_operation(route: Route, handler: Handler, schemas: _Schemas) -> dict[str, Any]:
    summary, _, description = (inspect.getdoc(handler) or "").partition("\n\n")
    success: dict[str, Any] = {"description": "Success."}
    if route.response_type is not None:
        success["content"] = schemas.describe_content(route.response_type)
    if {"return", "min_version"} & set(route.query):
        success["headers"] = {
            name: {"description": text, "schema": {"type": "string"}} for name, text in _MODEL_HEADERS.items()
        }
    locations = dict.fromkeys(PATH_PARAMETER_PATTERN.findall(route.path), "path") | dict.fromkeys(
        route.query, "query"
    )
    operation: dict[str, Any] = {
        "operationId": handler.__name__,
        "summary": summary,
        "description": description,
        "security": _describe_security(route),
        "parameters": [
            {
                "name": name,
                "in": location,
                "required": location == "path",
                "description": _PARAMETERS[name][0],
                "schema": _PARAMETERS[name][1],
            }
            for name, location in locations.items()
        ],
        "responses": {
            "204" if route.response_type is None else "200": success,
            "default": {"$ref": "#/components/responses/Error"},
        },
    }
    if types.NoneType in typing.get_args(route.response_type):
        operation["responses"]["204"] = {"description": "Success, with nothing to report."}
    if route.can_be_pending:
        operation["responses"]["202"] = {
            "description": "The change is in effect, but not complete. See `/pending-changes`.",
            "content": schemas.describe_content(route.response_type or PendingChanges),
        }
    if route.request_type is not None:
        operation["requestBody"] = {"required": True, "content": schemas.describe_content(route.request_type)}
    return operation
