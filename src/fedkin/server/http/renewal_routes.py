"""The routes by which a client replaces its own token."""

import structlog

from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import RenewalRecord
from fedkin.protocol.errors import ConflictError, InvalidRequestError, UploadRefusedError
from fedkin.protocol.names import hash_token
from fedkin.protocol.renewal import TokenRenewal, TokenStatus, get_token_time_ms
from fedkin.server.http.admission import Admission
from fedkin.server.http.client_routes import CLIENT_PATH
from fedkin.server.http.exchange import Request, Response, create_json_response, decode_json
from fedkin.server.http.routing import route
from fedkin.server.node import Node
from fedkin.server.state.authentication import get_client, split_tokens
from fedkin.server.state.phases import get_time_ms

MAX_RENEWAL_BYTES = 1024
MAX_CLOCK_SKEW_MS = 3_600_000

_logger = structlog.get_logger()


class RenewalRoutes:
    def __init__(self, node: Node, admission: Admission) -> None:
        self._context = node.context
        self._admission = admission

    @route("GET", CLIENT_PATH + "/token", "client_renewal", TokenStatus)
    async def get_token_status(self, request: Request) -> Response:
        """Get which of the client's tokens is valid, and whether to renew it.

        `Authorization` can list up to 64 tokens, separated by spaces. An expired token is accepted.
        """
        request.admit(self._register_request(request), 0)
        runtime, _ = get_client(self._context, request.caller)
        status = TokenStatus(
            _find_valid_token(request)[0],
            max(get_time_ms(), _get_min_time_ms(request)),
            runtime.federation.settings.token_lifetime_s,
            request.caller.is_renewal_due,
        )
        return create_json_response(status)

    @route("PUT", CLIENT_PATH + "/token", "client_renewal", None, TokenRenewal)
    async def renew_token(self, request: Request) -> Response:
        """Replace the client's token, even an expired one. Save the new one durably before the request.

        List both tokens in `Authorization`, so that a repetition succeeds too.
        """
        body = await request.receive_body(self._register_request(request), MAX_RENEWAL_BYTES)
        token, caller = decode_json("body", body, TokenRenewal).token, request.caller
        if hash_token(token) == caller.token_hash:
            return Response(b"", status=204)
        runtime, client = get_client(self._context, caller)
        federation, time_ms = runtime.federation, get_token_time_ms(token)
        if not federation.settings.token_lifetime_s:
            raise ConflictError(f"federation {caller.federation!r} has no token_lifetime_s")
        min_time_ms = _get_min_time_ms(request)
        max_time_ms = max(get_time_ms() + MAX_CLOCK_SKEW_MS, min_time_ms)
        if time_ms is None or not min_time_ms <= time_ms <= max_time_ms:
            raise InvalidRequestError(
                "token is invalid: expected fk2_TIME_SECRET with the time_ms of GET /token"
            )
        record = RenewalRecord(
            caller.federation,
            caller.client_id,
            client.credential_generation,
            caller.token_hash or "",
            hash_token(token),
            get_token_time_ms(_find_valid_token(request)[1]) is None,
            federation.lifecycle.history_key,
        )
        if (verdict := (await self._context.ledger.commit(record)).verdict) is not Verdict.APPLIED:
            # The repetition shows whether another attempt has succeeded, or the client was revoked.
            raise UploadRefusedError(f"the ledger rejected the renewal: {verdict.value}")
        address = request.get_peer_address()
        _logger.info(
            "token_renewed", federation=caller.federation, client_id=caller.client_id, address=address
        )
        return Response(b"", status=204)

    def _register_request(self, request: Request) -> tuple[str, str, str]:
        """Return the key of the request's rate. A client whose syncs use all of theirs can still renew."""
        name = request.caller.federation
        share = self._context.state.federations[name].settings.share
        request.federation = self._admission.register_request(name, share)
        return name, request.caller.client_id, "renewal"


def _find_valid_token(request: Request) -> tuple[int, str]:
    tokens = enumerate(split_tokens(request.token))
    return next(each for each in tokens if hash_token(each[1]) == request.caller.token_hash)


def _get_min_time_ms(request: Request) -> int:
    """Of the next token. The holder of a copy could otherwise return to the copied token unnoticed."""
    time_ms = get_token_time_ms(_find_valid_token(request)[1])
    return 0 if time_ms is None else time_ms + 1
