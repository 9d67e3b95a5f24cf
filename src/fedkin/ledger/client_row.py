"""A client's state as objects: the form that backups, imports and readers use."""

from collections.abc import Sequence
from typing import TYPE_CHECKING, NamedTuple

import msgspec
from msgspec.structs import replace

from fedkin.ledger.records import Blend
from fedkin.ledger.replacement_types import FENCED_VERSION
from fedkin.protocol.admin import CredentialFields
from fedkin.protocol.messages import ClientStatus, Receipt, Replacement

_TOKEN_PREFIX_LENGTH = 12
_MAX_RETIRED_TOKEN_COUNT = 8
_MAX_INITIAL_VERSION_COUNT = 1024


class Upload(msgspec.Struct, frozen=True, array_like=True, gc=False):
    upload_id: int
    federation: str
    client_id: str
    sequence: int
    round_id: int
    """See `Federation.get_round_id`. An imported upload keeps its round id."""
    digest: str
    attempt_id: bytes
    """Empty if the upload was imported after its bytes had expired."""
    data_fragment_count: int
    ordinal: int
    """The federation's upload count, including this upload."""
    received_at_s: float
    target_mask: int = 0
    parity_count: int = 0
    holder_mask: int = 0
    """The nodes whose fragments made the upload durable. The others need only their slices."""
    gap_start: int = 0
    """If not 0, the sequences from this one to below `sequence` were unused when the upload was applied."""

    def get_receipt(self) -> Receipt:
        return Receipt(self.client_id, self.sequence, self.round_id, self.digest)


class Model(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    federation: str
    client_id: str
    version: int
    round_id: int
    """The position in this cluster's log."""
    own_upload_id: int
    blend: Blend
    time_ms: int = 0
    """Unix time of a model that was built after its upload's round. It is 0 before release 0.5.0."""

    def get_upload_ids(self) -> list[int]:
        return [self.own_upload_id, *memoryview(self.blend.neighbor_upload_ids).cast("q")]

    def get_weights(self) -> list[float]:
        return list(memoryview(self.blend.weights).cast("d"))


class RestoreMark(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A client's state in the backup that was restored last."""

    sequence: int
    version: int
    sequence_floor: int
    next_sequence: int | None = None
    closed_ranges: tuple[tuple[int, int], ...] = ()
    """The gaps that `used_sequences` has dropped since. The last one covers all beyond the limit."""
    is_enrolled_later: bool = False
    """Whether that backup or an earlier restored one lacked the client."""


class ClientQueries(CredentialFields):
    """The methods that `ClientRow` and `Client` share."""

    __slots__ = ()
    if TYPE_CHECKING:
        client_id: str
        index: int
        used_sequences: tuple[int, ...]
        upload: Upload | None
        model: Model | None
        profile: bytes
        base_version: int
        erased_sequence: int
        has_erased_input: bool
        restore_mark: RestoreMark | None
        retired_token_prefixes: tuple[str, ...]
        erasure_base_version: int
        min_base_version: int
        has_unread_rollback: bool
        replacements: tuple[Replacement, ...]
        erasure_floor_version: int | None
        initial_versions: tuple[int, ...]

    @property
    def version(self) -> int:
        return self.model.version if self.model else self.base_version

    @property
    def highest_sequence(self) -> int:
        if used_sequences := self.used_sequences:
            return used_sequences[-1] - 1
        return self.upload.sequence if self.upload else 0

    @property
    def needs_model(self) -> bool:
        upload, model = self.upload, self.model
        if upload and (not model or model.own_upload_id != upload.upload_id):
            return True
        return model is not None and self.has_erased_input

    @property
    def is_fenced(self) -> bool:
        """Whether a rollback has started, and has not given the client its version yet."""
        return self.min_base_version == FENCED_VERSION

    def is_initial_version(self, version: int) -> bool:
        return version in self.list_initial_versions()

    def list_initial_versions(self) -> list[int]:
        versions = [0, self.base_version, self.erasure_base_version, *self.initial_versions]
        for copy in self.replacements:
            if copy.is_initial:
                versions += [copy.version, copy.source_version] if copy.is_exact else [copy.version]
        return versions

    def retire_base_version(self) -> None:
        """From level 2, call it before `base_version` rises."""
        if self.base_version:
            versions = *self.initial_versions, self.base_version
            self.initial_versions = versions[-_MAX_INITIAL_VERSION_COUNT:]  # type: ignore[misc]

    @property
    def has_copied_model(self) -> bool:
        """Whether one of its versions is a copy with inputs, which is data also without an upload."""
        return not all(each.is_initial for each in self.replacements)

    def find_replacement(self, version: int, inputs: Sequence[Upload]) -> Replacement | None:
        """Return the last one up to `version`, unless the version has a later upload of the client."""
        sequence = inputs[0].sequence if inputs and inputs[0].client_id == self.client_id else 0
        replacement = next((each for each in reversed(self.replacements) if each.version <= version), None)
        return replacement if replacement and sequence <= replacement.sequence else None

    @property
    def first_unerased_version(self) -> int:
        return self.erasure_base_version or (self.base_version if self.erased_sequence else 0)

    @property
    def erasure_floor(self) -> int:
        """Training from an earlier version precedes the last erasure."""
        floor = self.erasure_floor_version
        return self.first_unerased_version if floor is None else floor

    @property
    def first_valid_version(self) -> int:
        """A rollback or an erasure has replaced the earlier ones, so training from them is refused."""
        return max(0 if self.is_fenced else self.min_base_version, self.erasure_floor)

    def is_version_erased(self, version: int) -> bool:
        return version < self.first_unerased_version

    def has_retired_token(self, token_hash: str) -> bool:
        return token_hash[:_TOKEN_PREFIX_LENGTH] in self.retired_token_prefixes

    def get_status(self) -> ClientStatus:
        sequence, rollback_version = self.highest_sequence, self.first_valid_version
        # A restore loses the reads after its backup.
        mark, versions = self.restore_mark, [each.version for each in self.replacements[-1:]]
        is_repeated = rollback_version not in (*versions, self.first_unerased_version)
        is_restored = mark is not None and (
            rollback_version <= mark.version or (is_repeated and rollback_version < mark.sequence_floor)
        )
        # If every version is a rollback to the initial parameters, no process can hold a replaced model.
        is_used = bool(sequence or mark) or self.has_copied_model or len(self.replacements) != self.version
        status = ClientStatus(
            self.client_id,
            sequence,
            self.version,
            rollback_version=rollback_version,
            has_unread_rollback=self.is_fenced or (self.has_unread_rollback and not is_restored and is_used),
        )
        if mark and mark.next_sequence is None:
            highest_sequence = max(mark.sequence_floor, sequence)
            return replace(status, highest_sequence=highest_sequence, restored_sequence=sequence)
        floor = mark.sequence_floor if mark and mark.sequence_floor > sequence else 0
        return replace(status, sequence_floor=floor)

    def retire_token(self) -> None:
        if self.token_hash:
            prefixes = *self.retired_token_prefixes, self.token_hash[:_TOKEN_PREFIX_LENGTH]
            self.retired_token_prefixes = prefixes[-_MAX_RETIRED_TOKEN_COUNT:]  # type: ignore[misc]


class RefusedUpload(NamedTuple):
    sequence: int
    digest: str
    was_receipt_refused: bool
    """Whether a request without `return=model` was among its attempts."""


class ClientRow(msgspec.Struct, ClientQueries, array_like=True, gc=False):
    client_id: str
    index: int
    token_hash: str | None
    credential_generation: int
    used_sequences: tuple[int, ...] = ()
    """See `fedkin.ledger.sequences`."""
    upload: Upload | None = None
    """The upload with the highest sequence, or from a rollback until the next one, that of its model."""
    model: Model | None = None
    profile: bytes = b""
    changed_round_id: int = 0
    base_version: int = 0
    """The version that names the initial parameters. An erasure, a restore or a rollback raises it."""
    erased_sequence: int = 0
    """The uploads up to this sequence are erased."""
    has_erased_input: bool = False
    """Whether `model` has an erased upload as an input. It must not be served then."""
    restore_mark: RestoreMark | None = None
    credential_time_ms: int = 0
    """`Lifecycle.credential_time_ms` at the last change of the credential. It is 0 before release 0.3.0."""
    erased_time_ms: int = 0
    retired_token_prefixes: tuple[str, ...] = ()
    """The beginnings of its last token hashes before the present one."""
    erasure_base_version: int = 0
    """The `base_version` of the last erasure, unless that one still has it and `erased_sequence` is set."""
    max_late_sequence: int | None = None
    """Unused."""
    min_base_version: int = 0
    """The version of the last rollback. An upload that was trained from an earlier one is rejected."""
    has_unread_rollback: bool = False
    replaced_upload_id: int = 0
    """While `upload` is not the one with the highest sequence, the id of that one, which stays retained."""
    replacements: tuple[Replacement, ...] = ()
    partition: str = ""
    partition_time_ms: int = 0
    """`Lifecycle.credential_time_ms` at the last change of `partition`."""
    erasure_floor_version: int | None = None
    """The version that the last erasure gave it where it first took place. None until level 2 completes it.

    This field and the following ones keep their defaults at level 1.
    """
    initial_versions: tuple[int, ...] = ()
    """The earlier values of `base_version` since the last erasure."""
    partition_sequence: int = 0
    """The uploads up to this sequence are from an earlier partition, and are no neighbors."""
    refused_uploads: tuple[RefusedUpload, ...] = ()
    """The last replaced uploads that stated no base version."""

    def remove_level_2_fields(self) -> "ClientRow":
        """Return the row as release 0.5.0 reads it."""
        names = self.__struct_fields__
        return ClientRow(*(getattr(self, name) for name in names[: names.index("erasure_floor_version")]))
