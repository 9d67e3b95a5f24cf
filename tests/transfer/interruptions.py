"""Ends a move at a chosen request."""

import itertools
from collections.abc import Iterator

import pytest

from fedkin.client import transfer
from fedkin.client.admin import AdminClient


class Interruption(BaseException):
    """Ends a move as a SIGKILL of its command would."""


class InterruptingAdmin(AdminClient):
    """Fails for good once the cluster has applied a request that contains `trigger`.

    An iterator as `trigger` instead says after each request whether to fail.
    """

    def __init__(self, cluster, trigger):
        super().__init__(
            cluster.endpoints,
            cluster.admin_token,
            cluster.ca_certificate,
            admin_path=cluster.admin_path,
        )
        self.trigger = trigger
        self.is_interrupted = False

    def _fetch_response(self, request):
        return self._send_or_fail(request, lambda: AdminClient._fetch_response(self, request))

    def _fetch_message(self, request, message_type):
        return self._send_or_fail(request, lambda: AdminClient._fetch_message(self, request, message_type))

    def _send_or_fail(self, request, send):
        if not self.is_interrupted:
            result = send()
            text = request.path.encode() + b"".join(request.body)[:100]
            if isinstance(self.trigger, Iterator):
                self.is_interrupted |= next(self.trigger)
            else:
                self.is_interrupted |= bool(self.trigger) and self.trigger in text
        if self.is_interrupted:
            raise Interruption
        return result


def interrupt_after(request_count):
    return itertools.chain([False] * (request_count - 1), itertools.repeat(True))


def move_until(source, destination, source_trigger, destination_trigger, name="chain"):
    with (
        InterruptingAdmin(source, source_trigger) as source_admin,
        InterruptingAdmin(destination, destination_trigger) as destination_admin,
        pytest.raises(Interruption),
    ):
        transfer.move_federation(
            source_admin, destination_admin, name, destination.endpoints, destination.ca_certificate
        )


class StallingAdmin(AdminClient):
    """Calls `on_stall` once, before the first request that contains `trigger`, and keeps that request."""

    def __init__(self, cluster, trigger, on_stall=lambda: None):
        super().__init__(cluster.endpoints, cluster.admin_token, admin_path=cluster.admin_path)
        self.trigger, self.on_stall, self.stalled_request = trigger, on_stall, None

    def repeat_request(self):
        """Deliver the request again, as an attempt that was delayed."""
        return self._fetch_response(self.stalled_request)

    def _send_request(self, request, parse):
        text = f"{request.method} {request.path}".encode() + b"".join(request.body)[:100]
        if not self.stalled_request and self.trigger in text:
            self.stalled_request = request
            self.on_stall()
        return super()._send_request(request, parse)
