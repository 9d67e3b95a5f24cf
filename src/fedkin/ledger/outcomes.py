"""What applying a record yields: a verdict for its sender, and changes for the next checkpoint."""

from dataclasses import dataclass, field
from enum import Enum
from typing import NamedTuple

from fedkin.ledger.state import Client, Federation, Model, Upload


class Verdict(Enum):
    """Every verdict but APPLIED is final: a replay of the record changes nothing either."""

    APPLIED = "applied"
    DUPLICATE = "the record was applied before"
    UNKNOWN_TARGET = "the federation, client or node does not exist"
    PREDECESSOR_CHANGED = "the record's expected predecessor is no longer current"
    CREDENTIAL_CHANGED = "the client's credential was rotated or revoked"
    ATTEMPT_EXPIRED = "the attempt began before the attempt horizon"
    NOT_DURABLE = "too few current disks hold a fragment"
    INPUT_EXPIRED = "an input of the model is not retained"
    LIMIT_REACHED = "the limit on the number of federations or clients is reached"
    NOT_ACTIVE = "the federation is not active: it is being moved or restored"
    INVALID = "the record has a value that no node could apply"


class Outcome(NamedTuple):
    verdict: Verdict
    upload: Upload | None = None
    model: Model | None = None
    displaced_upload: Upload | None = None
    needs_reset: bool = False
    """Whether the record changed so much that data derived from the state must be rebuilt."""
    ends_access: bool = False
    """Whether a node without the record may serve a token or a model that it has ended."""


@dataclass
class Changes:
    """What has changed since the last checkpoint."""

    federation_names: set[str] = field(default_factory=set)
    clients: dict[tuple[str, int], Client] = field(default_factory=dict)
    uploads: dict[int, Upload] = field(default_factory=dict)
    expiry_ages_s: dict[int, int] = field(default_factory=dict)
    """By id, for those of `uploads` that had expired before their import."""
    models: list[Model] = field(default_factory=list)
    erased_clients: dict[tuple[str, int], Client] = field(default_factory=dict)
    imported_names: set[str] = field(default_factory=set)
    """The stored rows of these names belong to deleted federations."""

    def start_import(self, name: str) -> None:
        """Discard the changes of a deleted federation of the same name."""
        self.imported_names.add(name)
        self.clients = {key: client for key, client in self.clients.items() if key[0] != name}
        self.erased_clients = {key: client for key, client in self.erased_clients.items() if key[0] != name}
        self.uploads = {key: upload for key, upload in self.uploads.items() if upload.federation != name}
        self.models = [model for model in self.models if model.federation != name]

    def merge_later(self, later: "Changes") -> None:
        for name in later.imported_names:
            self.start_import(name)
        self.federation_names |= later.federation_names
        self.clients |= later.clients
        self.uploads |= later.uploads
        self.expiry_ages_s |= later.expiry_ages_s
        self.models += later.models
        self.erased_clients |= later.erased_clients

    def mark_client_changed(self, federation: Federation, client: Client, position: int) -> None:
        client.changed_round_id = federation.get_round_id(position)
        self.clients[federation.name, client.index] = client
