"""Checks of the models that a load generator receives."""

import math
import zlib

import numpy as np

from fedkin.client.model import Model
from fedkin.protocol.completeness import has_all_neighbors
from fedkin.protocol.reference_blend import blend_payloads
from fedkin.protocol.schema import compute_digest
from fedkin.simulation.burst.fleet import SyntheticFleet
from fedkin.simulation.burst.workload import HUB_INDEX, get_client_index

SAMPLED_POSITION_COUNT = 64
"""Every model is compared with its lineage at this many evenly spaced positions, so in every node's slice."""


class AnswerChecker:
    """Collects violations. `client.model.parse_model` has already verified each model's digest."""

    def __init__(self, fleet: SyntheticFleet) -> None:
        self.violations: list[str] = []
        self.fleet = fleet
        self._versions: dict[str, int] = {}
        self._first_versions_with_alike_neighbor: dict[str, float] = {}
        self._round_ids: dict[tuple[str, int], int] = {}
        self._digests: dict[tuple[str, int], str] = {}

    def get_version_floor(self, client_id: str) -> int:
        return self._versions.get(client_id, 0)

    def check_model(self, client_id: str, model: Model, version_floor: int) -> None:
        """`version_floor` is the highest version that the client had received before it sent the request."""
        self._versions[client_id] = max(model.version, self.get_version_floor(client_id))
        subject = f"{client_id} version {model.version}"
        if model.version < version_floor:
            self.violations.append(f"{subject} was returned after version {version_floor}")
        if self._digests.setdefault((client_id, model.version), model.digest) != model.digest:
            self.violations.append(f"{subject} has two digests")
        if model.version == 0:
            return
        # The answers to concurrent requests arrive in any order, so an older version can follow a newer one.
        first_version = self._first_versions_with_alike_neighbor.get(client_id, math.inf)
        if not has_all_neighbors(model.lineage, has_alike_client=model.version >= first_version):
            self.violations.append(
                f"{subject} lacks a chosen neighbor, or is from a release before 0.3.0: "
                f"it has {len(model.lineage)} inputs"
            )
        indexes = [get_client_index(entry.client_id) for entry in model.lineage]
        if self._has_alike_neighbor(indexes):
            self._first_versions_with_alike_neighbor[client_id] = min(first_version, model.version)
        if not math.isclose(total := sum(entry.weight for entry in model.lineage), 1, abs_tol=1e-5):
            self.violations.append(f"{subject} has weights that sum to {total:.7g}")
        elif model.lineage[0].client_id != client_id:
            self.violations.append(f"{subject} does not list its own upload first")
        elif not all(map(self.fleet.federation.client_indexes.__contains__, indexes)):
            self.violations.append(f"{subject} has an input of another federation")
        elif not self._matches_sampled_blend(model, indexes):
            self.violations.append(f"{subject} differs from its lineage at sampled positions")

    def check_receipt(self, client_id: str, sequence: int, digest: str, model: Model) -> None:
        subject = f"{client_id} sequence {sequence}"
        receipt = model.receipt
        expected = (client_id, sequence, digest)
        if receipt is None or (receipt.client_id, receipt.sequence, receipt.digest) != expected:
            self.violations.append(f"{subject} got the receipt {receipt}")
        elif self._round_ids.setdefault((client_id, sequence), receipt.round_id) != receipt.round_id:
            self.violations.append(f"{subject} got two round ids")
        if not model.lineage or model.lineage[0].sequence < sequence:
            self.violations.append(f"{subject} got a model that is older than the upload")

    def recompute_model(self, client_id: str, model: Model) -> None:
        """Regenerate every input of `model`, and require their reference blend to equal it bit for bit."""
        subject, schema = f"{client_id} version {model.version}", self.fleet.schema
        payloads = [
            self.fleet.generate_payload(get_client_index(entry.client_id), entry.sequence)
            for entry in model.lineage
        ]
        for entry, payload in zip(model.lineage, payloads, strict=True):
            if compute_digest(payload) != entry.digest:
                self.violations.append(f"{subject} lists a wrong digest for {entry.client_id}")
        if payloads:
            expected = schema.decode(
                blend_payloads(schema, payloads, [entry.weight for entry in model.lineage])
            )
            if not np.array_equal(model.parameters["weights"], expected["weights"]):
                self.violations.append(f"{subject} differs from the weighted sum of its lineage")

    def _has_alike_neighbor(self, indexes: list[int]) -> bool:
        """Only the heaviest neighbor is compared. A hub belongs to no group."""
        groups = [self.fleet.groups[index] for index in indexes[:2] if index != HUB_INDEX]
        return len(groups) == 2 and groups[0] == groups[1]

    def _matches_sampled_blend(self, model: Model, indexes: list[int]) -> bool:
        actual = model.parameters["weights"]
        stride = max(1, len(actual) // SAMPLED_POSITION_COUNT)
        positions = np.arange(zlib.crc32(model.digest.encode()) % stride, len(actual), stride)
        inputs = self.fleet.sample_values(indexes, [entry.sequence for entry in model.lineage], positions)
        weights = [entry.weight * self.fleet.value_unit for entry in model.lineage]
        # einsum, unlike dot, starts no BLAS threads.
        expected = np.einsum("i,ij", weights, inputs)
        tolerance = 1e-6 * np.abs(expected).max() + self.fleet.max_encoding_error
        return bool(np.abs(actual[positions] - expected).max() <= tolerance)
