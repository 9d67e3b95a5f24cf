"""Clients that sync once, and are then revoked, rotated or erased."""

import asyncio
import itertools
import time
from collections.abc import Callable
from typing import Literal

from msgspec.structs import replace

from faults.checker import STALL_TIMEOUT_S
from faults.client_process import create_call
from faults.history import CredentialChange
from faults.http_traffic import HEDGE_DELAY_S, HttpClient
from faults.recorder import Recorder
from fedkin.client.admin import AdminClient
from fedkin.protocol.errors import ConflictError, FedkinError

NEIGHBOR_DURATION_S = 1.0
"""The time in which other clients can choose a new client as their neighbor."""
_KINDS: tuple[Literal["erase", "revoke", "rotate"], ...] = ("erase", "revoke", "rotate")


class CredentialChanger:
    def __init__(
        self, admin: AdminClient, admin_token: str, recorder: Recorder, client_prefix: str, seed: int
    ) -> None:
        self._admin = admin
        self._admin_token = admin_token
        self._recorder = recorder
        self._client_prefix = client_prefix
        self._seed = seed
        self._old_clients: list[HttpClient] = []
        self._current_clients: list[HttpClient] = []
        """The same clients with a token that may read them: their new one, or the admin's."""
        self._kinds = itertools.cycle(_KINDS)

    async def change_credential(self) -> None:
        """Enroll a client and sync, end its token, and then send that token to every node."""
        admin, federation, kind = self._admin, self._recorder.writer.header.federation, next(self._kinds)
        client_id = f"{self._client_prefix}-changed-{len(self._old_clients)}"
        old, new = (admin.generate_credentials(federation, client_id) for _ in range(2))
        await self._call_with_retries(client_id, lambda: admin.register_credentials(federation, [old]))
        client = HttpClient(self._recorder, client_id, old.token, self._seed)
        await client.sync()
        await asyncio.sleep(NEIGHBOR_DURATION_S)
        changes: dict[str, Callable[[], object]] = {
            "erase": lambda: admin.erase_client(federation, client_id, confirm=client_id),
            "revoke": lambda: admin.revoke_client(federation, client_id),
            "rotate": lambda: admin.register_credentials(federation, [new], replace=True),
        }
        start_s = time.time()
        await self._call_with_retries(client_id, changes[kind])
        change = CredentialChange(kind=kind, client_id=client_id, start_s=start_s, end_s=time.time())
        self._recorder.writer.write_event(change)
        token = new.token if kind == "rotate" else self._admin_token
        self._current_clients.append(HttpClient(self._recorder, client_id, token, self._seed))
        self._old_clients.append(client)
        await self._send_old_token(client)

    async def read_back(self) -> None:
        """Check that no later fault has undone a change."""
        for old, current in zip(self._old_clients, self._current_clients, strict=True):
            await self._send_old_token(old)
            await old.send_with_retries(replace(old.create_read("get_status"), has_old_token=True))
            await current.send_with_retries(current.create_read("get_upload", 1))

    async def _send_old_token(self, client: HttpClient) -> None:
        requests = [
            client.create_read("get_model", version=0),
            client.create_upload("upload", 1),
            client.create_upload("sync", 2),
        ]
        await asyncio.gather(
            *(
                self._recorder.send_request(index, replace(request, has_old_token=True), 5 * HEDGE_DELAY_S)
                for index in range(len(self._recorder.endpoints))
                for request in requests
            )
        )

    async def _call_with_retries(self, client_id: str, call: Callable[[], object]) -> None:
        """Record each error. The checker permits a conflict only for a call that spans a restore."""
        deadline_s = time.monotonic() + 2 * STALL_TIMEOUT_S
        while True:
            start_s = time.time()
            try:
                await asyncio.to_thread(call)
                return
            except FedkinError as error:
                self._recorder.writer.write_event(
                    replace(create_call(client_id, start_s, error), is_admin=True)
                )
                if (
                    not (error.is_retryable or isinstance(error, ConflictError))
                    or time.monotonic() > deadline_s
                ):
                    raise
            await asyncio.sleep(0.25)
