"""What a client on a slow link keeps for its next process: the link's rates, and the base of differences."""

from contextlib import suppress

import msgspec

from fedkin.client.http.link import Link
from fedkin.client.sync.state import StateDirectory
from fedkin.protocol.differences import Base
from fedkin.protocol.schema import compute_digest, get_payload_start, view_bytes


class BaseFile:
    """Nothing is synced, and a failure to use the files is ignored: it costs one plain sync."""

    def __init__(self, directory: StateDirectory) -> None:
        self._directory = directory
        self._link_path, self._payload_path = directory.path / "link.json", directory.path / "base.bin"
        self.link = Link()
        with suppress(OSError, msgspec.DecodeError):
            self.link = msgspec.json.decode(self._link_path.read_bytes(), type=Link)
        self._has_files = self.link != Link()

    def load_base(self) -> Base | None:
        """Return the last model, if the link is slow and the model is in the federation's encoding."""
        state = self._directory.state
        if not self.link.is_slow or state.version is None or not (schema := self._directory.load_schema()):
            return None
        with suppress(OSError):
            payload = view_bytes(self._payload_path.read_bytes())
            if (
                len(payload) == schema.size_bytes
                and (digest := compute_digest(payload)) == state.version_digest
            ):
                return Base(schema, state.version, digest, payload)
        return None

    def save_model(self, body: bytearray) -> None:
        with suppress(OSError):
            if self.link != Link():
                self._has_files = True
                self._link_path.write_bytes(msgspec.json.encode(self.link))
                if self.link.is_slow:
                    self._payload_path.touch(0o600)
                    self._payload_path.write_bytes(memoryview(body)[get_payload_start(body) :])
            elif self._has_files:
                self._has_files = False
                self._link_path.unlink()
                self._payload_path.unlink()
