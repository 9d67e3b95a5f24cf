"""Errors shared by clients and nodes. `code` and `http_status` are part of the HTTP API."""

from typing import TYPE_CHECKING, ClassVar

if TYPE_CHECKING:  # `import fedkin` does not load msgspec.
    from fedkin.protocol.error_details import Location, Receipt

_ERROR_TYPES: dict[str, type["FedkinError"]] = {}


class FedkinError(Exception):
    """Base class of every error that fedkin raises."""

    code: ClassVar[str] = "internal_error"
    http_status: ClassVar[int] = 500
    is_retryable: ClassVar[bool] = False

    def __init_subclass__(cls) -> None:
        if "code" in vars(cls):
            _ERROR_TYPES[cls.code] = cls


def create_error(code: str, message: str) -> FedkinError:
    """Return the error for a wire `code`. An unknown code gives the base class."""
    return _ERROR_TYPES.get(code, FedkinError)(message)


class ConfigurationError(FedkinError):
    """A local file, directory or option is missing or invalid."""


class InvalidRequestError(FedkinError):
    """A name, parameter or setting in the request is invalid."""

    code = "invalid_request"
    http_status = 400


class InvalidUploadError(InvalidRequestError):
    """The tensors are malformed, not finite, or differ from the federation's schema."""

    code = "invalid_upload"


class UploadTooLargeError(InvalidUploadError):
    """The body exceeds the size limit."""

    code = "upload_too_large"
    http_status = 413


class EncodingRequiredError(InvalidRequestError):
    """The client cannot decode a model: it does not know its encoding, or lacks the initial parameters."""

    code = "encoding_required"


class AuthenticationError(FedkinError):
    """The token is missing, wrong or revoked, or belongs to another client."""

    code = "authentication_failed"
    http_status = 401


class TokenExpiredError(AuthenticationError):
    """The client's token is older than `token_lifetime_s`. It permits only its own renewal."""

    code = "token_expired"


class PermissionDeniedError(FedkinError):
    """The token is valid, but its role or its federation does not permit the request."""

    code = "permission_denied"
    http_status = 403


class NotFoundError(FedkinError):
    """The federation, client, upload or version does not exist."""

    code = "not_found"
    http_status = 404


class ConflictError(FedkinError):
    """The name already exists with other content, or was changed concurrently."""

    code = "conflict"
    http_status = 409


class SequenceConflictError(ConflictError):
    """The sequence was already used for an upload with other parameters."""

    code = "sequence_conflict"


class ModelReplacedError(ConflictError):
    """The upload was trained from a model that a rollback has replaced. It is never applied."""

    code = "model_replaced"


class ExpiredError(FedkinError):
    """The upload, receipt or lineage is older than its retention."""

    code = "expired"
    http_status = 410


class FederationMovedError(FedkinError):
    """Another cluster serves the federation. The request was not processed."""

    code = "federation_moved"
    http_status = 421

    def __init__(self, message: str, location: "Location | None" = None) -> None:
        super().__init__(message)
        self.location = location


class PreconditionRequiredError(FedkinError):
    """The change cannot be undone, so the request must name the state to which it applies."""

    code = "precondition_required"
    http_status = 428


class UnavailableError(FedkinError):
    """The request cannot be served now and changed nothing."""

    code = "unavailable"
    http_status = 503
    is_retryable = True


class UploadRefusedError(UnavailableError):
    """This attempt was not applied and never will be."""

    code = "upload_refused"


class OverloadedError(UploadRefusedError):
    """A queue of the node is full. The request was not processed."""

    code = "overloaded"
    retry_delay_s: float | None = None
    """The time until the retry, if the node has reserved one for this request."""


class RateLimitedError(UploadRefusedError):
    """The client exceeded its request rate. The request was not processed."""

    code = "rate_limited"
    http_status = 429


class OutcomeUnknownError(FedkinError):
    """The request may or may not be applied. Retry with the same identity and bytes."""

    code = "outcome_unknown"
    http_status = 504
    is_retryable = True


class ModelPendingError(OutcomeUnknownError):
    """The upload is saved, as `receipt` confirms, but its model is not ready. Read the model or retry."""

    code = "model_pending"

    def __init__(self, message: str, receipt: "Receipt | None" = None) -> None:
        super().__init__(message)
        self.receipt = receipt
