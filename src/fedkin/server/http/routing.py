"""The route table. It drives both dispatch and the OpenAPI document, so the two cannot disagree."""

import functools
import re
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from typing import Any, Literal, TypeVar
from urllib.parse import parse_qsl, unquote

from fedkin.protocol.errors import InvalidRequestError, NotFoundError
from fedkin.protocol.tokens import ROLES, Role
from fedkin.server.http.exchange import Request, Response

Access = Literal[
    "public",
    "client",
    "client_renewal",
    "client_or_viewer",
    "client_or_owner",
    "client_or_admin",
    Role,
    "admin",
]
"""The least role that a route needs. `admin` is an owner of the whole cluster, as the admin token is.

`client_renewal` admits only a client, but also with an expired token or with several.
"""
Handler = Callable[[Request], Awaitable[Response]]
PATH_PARAMETER_PATTERN = re.compile(r"\{(\w+)\}")

_Method = TypeVar("_Method", bound=Callable[..., Awaitable[Response]])


class MethodNotAllowedError(InvalidRequestError):
    http_status = 405

    def __init__(self, method: str, allowed_methods: list[str]) -> None:
        super().__init__(
            f"method {method[:20]} is not allowed on this path; expected one of {allowed_methods}"
        )
        self.allowed_methods = allowed_methods


@dataclass(frozen=True)
class Route:
    """A `request_type` or `response_type` of `bytes` means safetensors, and a string is a media type."""

    method: str
    path: str
    access: Access
    response_type: Any
    request_type: Any = None
    query: tuple[str, ...] = ()
    can_be_pending: bool = False
    """Whether it answers with status 202 while its change is in effect, but not complete."""
    is_filtered: bool = False
    """Whether it admits a federation's token without `{federation}` in its path. The handler must then
    show and change nothing of the others."""

    @property
    def role(self) -> Role:
        return next((role for role in ROLES if self.access.endswith(role)), "owner")

    @property
    def admits_client(self) -> bool:
        return self.access.startswith("client")

    @property
    def admits_federation_token(self) -> bool:
        return not self.access.endswith("admin") and (self.is_filtered or "{federation}" in self.path)


def route(*arguments: Any, **options: Any) -> Callable[[_Method], _Method]:
    """Declare a method as the handler of `Route(*arguments, **options)`. Its docstring goes into OpenAPI."""

    def attach_route(method: _Method) -> _Method:
        vars(method)["route"] = Route(*arguments, **options)
        return method

    return attach_route


class Router:
    def __init__(self, controllers: Iterable[object]) -> None:
        """Collect the methods of `controllers` that are marked with `route`, in definition order."""
        self.routes: list[tuple[Route, Handler]] = [
            (method.route, getattr(controller, name))
            for controller in controllers
            for name, method in vars(type(controller)).items()
            if hasattr(method, "route")
        ]
        self._patterns = [
            re.compile(PATH_PARAMETER_PATTERN.sub(r"(?P<\1>[^/]*)", route.path.replace(".", r"\.")))
            for route, _ in self.routes
        ]

    def resolve(self, request: Request) -> tuple[Route, Handler]:
        """Return the request's route and handler, and fill in `request.parameters`."""
        allowed_methods, path = [], unquote(request.path)
        for pattern, (route, handler) in zip(self._patterns, self.routes, strict=True):
            if match := pattern.fullmatch(path):
                if route.method == request.method or (route.method, request.method) == ("GET", "HEAD"):
                    request.parameters = _parse_query(route, request) | match.groupdict()
                    return route, handler
                allowed_methods.append(route.method)
        if allowed_methods:
            raise MethodNotAllowedError(request.method, allowed_methods)
        raise NotFoundError(
            f"no route matches the path {path[:200]!r}; a federation or client_id cannot contain '/'"
        )


@functools.lru_cache(maxsize=16)
def _split_query(query_string: str) -> list[tuple[str, str]]:
    return parse_qsl(query_string, keep_blank_values=True)


def _parse_query(route: Route, request: Request) -> dict[str, str]:
    """Reject unknown and repeated parameters, since ignoring a mistyped one would change the answer."""
    parameters: dict[str, str] = {}
    for name, value in _split_query(request.query_string):
        if name not in route.query or name in parameters:
            raise InvalidRequestError(
                f"query parameter {name[:80]!r} is unknown or repeated; this route takes {list(route.query)}"
            )
        parameters[name] = value
    return parameters
