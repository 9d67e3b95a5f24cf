"""Asynchronous personalized federated learning."""

import importlib
from typing import TYPE_CHECKING

from fedkin.protocol.errors import (
    AuthenticationError,
    ConfigurationError,
    ConflictError,
    EncodingRequiredError,
    ExpiredError,
    FederationMovedError,
    FedkinError,
    InvalidRequestError,
    InvalidUploadError,
    ModelPendingError,
    ModelReplacedError,
    NotFoundError,
    OutcomeUnknownError,
    OverloadedError,
    PermissionDeniedError,
    PreconditionRequiredError,
    RateLimitedError,
    SequenceConflictError,
    TokenExpiredError,
    UnavailableError,
    UploadRefusedError,
    UploadTooLargeError,
)

if TYPE_CHECKING:
    from fedkin.client.async_client import AsyncClient
    from fedkin.client.client import Client
    from fedkin.client.credentials import Credentials, load_credentials
    from fedkin.client.model import Model
    from fedkin.client.parameters import save_parameters
    from fedkin.client.sync.keys import KeyConflictError
    from fedkin.protocol.messages import LineageEntry, Receipt

__all__ = [
    "AsyncClient",
    "AuthenticationError",
    "Client",
    "ConfigurationError",
    "ConflictError",
    "Credentials",
    "EncodingRequiredError",
    "ExpiredError",
    "FederationMovedError",
    "FedkinError",
    "InvalidRequestError",
    "InvalidUploadError",
    "KeyConflictError",
    "LineageEntry",
    "Model",
    "ModelPendingError",
    "ModelReplacedError",
    "NotFoundError",
    "OutcomeUnknownError",
    "OverloadedError",
    "PermissionDeniedError",
    "PreconditionRequiredError",
    "RateLimitedError",
    "Receipt",
    "SequenceConflictError",
    "TokenExpiredError",
    "UnavailableError",
    "UploadRefusedError",
    "UploadTooLargeError",
    "load_credentials",
    "save_parameters",
]

# Imported on first use, so that nodes and `fedkin --help` do not load the HTTP client.
_MODULES = {
    "AsyncClient": "fedkin.client.async_client",
    "Client": "fedkin.client.client",
    "Credentials": "fedkin.client.credentials",
    "KeyConflictError": "fedkin.client.sync.keys",
    "LineageEntry": "fedkin.protocol.messages",
    "Model": "fedkin.client.model",
    "Receipt": "fedkin.protocol.messages",
    "load_credentials": "fedkin.client.credentials",
    "save_parameters": "fedkin.client.parameters",
}


def __getattr__(name: str) -> object:
    if name not in _MODULES:
        raise AttributeError(f"module 'fedkin' has no attribute {name!r}")
    return getattr(importlib.import_module(_MODULES[name]), name)


def __dir__() -> list[str]:
    return list(__all__)
