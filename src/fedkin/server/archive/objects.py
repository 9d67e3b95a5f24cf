"""Reads and writes the archive's objects."""

from collections.abc import AsyncIterator
from dataclasses import dataclass, field

from msgspec.structs import replace

from fedkin.ledger.state import Federation
from fedkin.object_store import ObjectStore
from fedkin.protocol.archive import (
    ArchivedCredential,
    ControlRecord,
    DamagedObjectError,
    ObjectType,
    decode_object,
    encode_object,
    get_chain_prefix,
    get_record_key,
)
from fedkin.protocol.concurrency import start_calls
from fedkin.protocol.errors import UnavailableError
from fedkin.protocol.schema import compute_digest
from fedkin.protocol.transfer import get_cluster_id
from fedkin.server.state.phases import get_time_ms

RESET_ADVICE = "If the archive is lost or outdated for good, run 'fedkin cluster archive reset'"
MAX_CONCURRENT_CALL_COUNT = 16
_LEGACY_ORIGIN_PREFIX = "legacy"


class ArchiveContentError(UnavailableError):
    """The store responds, but an object is missing or damaged."""


@dataclass
class ChainContent:
    record_count: int
    head: ControlRecord | None = None
    """The last readable record."""
    credentials: dict[str, ArchivedCredential] = field(default_factory=dict)
    """In the order of enrollment, which gives the client indexes of a logged rollback's mask."""
    defect: str = ""
    """Why `credentials` may lack a change."""


class ArchiveObjects:
    """Each method raises `ObjectStoreError` or `ArchiveContentError`."""

    def __init__(self, store: ObjectStore) -> None:
        self.store = store
        self.s3_url = store.url if "://" in store.url else ""

    async def read_object(self, key: str, object_type: type[ObjectType]) -> ObjectType | None:
        if (content := await self.store.read_object(key)) is None:
            return None
        try:
            return decode_object(content, object_type)
        except DamagedObjectError as error:
            raise ArchiveContentError(
                f"object {key} of the archive {self.store.url} is damaged: {error}"
            ) from error

    async def read_required_object(self, key: str, object_type: type[ObjectType]) -> ObjectType:
        if (value := await self.read_object(key, object_type)) is None:
            raise ArchiveContentError(f"the archive {self.store.url} lacks the object {key}")
        return value

    async def create_object(self, key: str, value: ObjectType) -> ObjectType:
        """Return the object at `key`, which is `value` unless the key existed."""
        if await self.store.create_object(key, encode_object(value)):
            return value
        return await self.read_required_object(key, type(value))

    async def write_record(self, record: ControlRecord) -> bool:
        """Return False if another record has its index."""
        key = get_record_key(record.federation, record.origin_id, record.index)
        stored = await self.create_object(key, replace(record, time_ms=get_time_ms()))
        return replace(stored, time_ms=record.time_ms) == record

    async def read_record(self, name: str, origin_id: str, index: int) -> ControlRecord:
        key = get_record_key(name, origin_id, index)
        record = await self.read_required_object(key, ControlRecord)
        if (record.federation, record.origin_id, record.index) != (name, origin_id, index):
            raise ArchiveContentError(f"object {key} of the archive {self.store.url} belongs to another key")
        return record

    async def find_origin_id(self, federation: Federation, cluster_id: str) -> str:
        """Return the `origin_id` of the federation's keys in the archive.

        A federation from before release 0.3.0 has none. It belongs to the chain with which it shares a token,
        and otherwise to one that is named after the cluster from which it came.
        """
        lifecycle = federation.lifecycle
        if origin_id := lifecycle.chain.origin_id if lifecycle.chain else lifecycle.origin_id:
            return origin_id
        for origin_id in await self.store.list_names(f"federations/{federation.name}"):
            if origin_id.startswith(_LEGACY_ORIGIN_PREFIX):
                credentials = (await self.read_chain(federation.name, origin_id)).credentials
                clients = (each for each in federation.clients_by_index if each.client_id in credentials)
                if any(
                    each.token_hash and credentials[each.client_id].has_had_token(each.token_hash)
                    for each in clients
                ):
                    return origin_id
        source_id = lifecycle.imported.source_id if lifecycle.imported else cluster_id
        return _LEGACY_ORIGIN_PREFIX + compute_digest(get_cluster_id(source_id).encode())[:32]

    async def read_chain(self, name: str, origin_id: str, *, is_head_only: bool = False) -> ChainContent:
        """Read a federation's records from the last one back to its `base_index`."""
        indexes = await self._list_indexes(name, origin_id)
        content, used_indexes = ChainContent(0), set(indexes)
        while indexes and not content.head:
            async for record in self._read_records(name, origin_id, [indexes.pop()], content):
                content.head, content.credentials = record, dict(record.credentials)
        # An unreadable object after a gap is a defect, but its name must not choose the next index.
        content.record_count = content.head.index + 1 if content.head else 0
        while content.record_count in used_indexes:
            content.record_count += 1
        if is_head_only or not (head := content.head):
            return content
        indexes = [index for index in indexes if index >= (head.base_index or 0)]
        if head.base_index is None:
            content.defect = "its owner had not archived every client yet"
        elif len(indexes) != head.index - head.base_index:
            content.defect = f"records between {head.base_index} and {head.index} are missing"
        # A client keeps the credential of its last record, and the index of its first one.
        credentials = dict(reversed(head.credentials.items()))
        async for record in self._read_records(name, origin_id, indexes[::-1], content):
            for client_id, credential in reversed(record.credentials.items()):
                credentials[client_id] = credentials.pop(client_id, credential)
        content.credentials = dict(reversed(credentials.items()))
        return content

    async def iterate_records(self, name: str, origin_id: str) -> AsyncIterator[ControlRecord]:
        """Yield the readable records of all owners, the last one first."""
        indexes = await self._list_indexes(name, origin_id)
        async for record in self._read_records(name, origin_id, indexes[::-1], ChainContent(0)):
            yield record

    async def find_archived_overrides(
        self, federation: Federation, origin_id: str, history_id: str
    ) -> set[str]:
        """Return the clients whose change during the suspension `history_id` is known to the archive.

        Every later owner has known such a change, so it must not outrank theirs.
        """
        name, overriding_ids = federation.name, set(federation.lifecycle.overriding_client_ids)
        superseded_ids, known_token_ids, reused_token_ids = set[str](), set[str](), set[str]()
        if not overriding_ids:
            return set()
        async for record in self.iterate_records(name, origin_id):
            for client_id in overriding_ids.intersection(record.credentials):
                archived, client = record.credentials[client_id], federation.clients[client_id]
                is_earlier = archived.time_ms < client.credential_time_ms
                if record.history_id == history_id and not is_earlier:
                    superseded_ids.add(client_id)
                elif client.token_hash and archived.has_had_token(client.token_hash):
                    (reused_token_ids if is_earlier else known_token_ids).add(client_id)
        # A token identifies its change in any history, unless the operator has registered it again.
        return superseded_ids | (known_token_ids - reused_token_ids)

    async def _list_indexes(self, name: str, origin_id: str) -> list[int]:
        names = await self.store.list_names(get_chain_prefix(name, origin_id))
        return sorted(int(each) for each in names if len(each) == 12 and each.isascii() and each.isdigit())

    async def _read_records(
        self, name: str, origin_id: str, indexes: list[int], content: ChainContent
    ) -> AsyncIterator[ControlRecord]:
        """Yield the records of the descending `indexes`. An unreadable one sets `content.defect`."""
        for start in range(0, len(indexes), MAX_CONCURRENT_CALL_COUNT):
            group, records = indexes[start : start + MAX_CONCURRENT_CALL_COUNT], []
            async with start_calls(self.read_record(name, origin_id, index) for index in group) as calls:
                for call in calls:
                    try:
                        records.append(await call)
                    except ArchiveContentError as error:
                        content.defect = str(error)
            for record in sorted(records, key=lambda each: -each.index):
                yield record
