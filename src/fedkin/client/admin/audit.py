"""Checks a cluster from outside: recomputes models from their lineages and verifies stored uploads."""

import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor, as_completed

import msgspec

from fedkin.client.admin.client import AdminClient
from fedkin.protocol.admin import Shard
from fedkin.protocol.errors import ExpiredError, NotFoundError
from fedkin.protocol.messages import FragmentReport, ModelInfo
from fedkin.protocol.schema import Bytes, compute_digest
from fedkin.protocol.shapes import Shapes

WEIGHT_SUM_TOLERANCE = 1e-6
MAX_LISTED_FAILURES = 100
PAGE_SIZE = 100
PAGE_DURATION_S = 1.0
"""Pages shrink to take about this long. One that times out is repeated while the node still works on it."""
_MAX_PAGE_GROWTH = 4
SHARDS_PER_NODE = 2


class ModelAudit(msgspec.Struct, frozen=True):
    federation: str
    model: ModelInfo
    recomputed_digest: str
    problems: list[str]
    """Empty if the listed uploads reproduce the model bit for bit."""


class UploadAudit(msgspec.Struct):
    upload_count: int = 0
    unreadable_count: int = 0
    not_durable_count: int = 0
    failures: list[FragmentReport] = []
    """The first `MAX_LISTED_FAILURES` uploads that are unreadable or not durable."""


def audit_model(
    admin: AdminClient, federation: str, client_id: str, version: int | None = None
) -> ModelAudit:
    """Recompute a version, by default the current one. Raises `ExpiredError` if it is no longer retained."""
    if version is None:
        version = admin.get_client_status(federation, client_id).version
    model = admin.get_lineage(federation, client_id, version)
    if model.lineage:
        digest, problems = _recompute_digest(admin, federation, admin.get_shapes(federation), model)
    else:
        digests = [shape.initial_digest for shape in admin.get_federation(federation).list_shapes()]
        digest, problems = model.digest if model.digest in digests else digests[-1], []
    if digest != model.digest:
        problems.append(f"the inputs give digest {digest}, expected {model.digest}")
    problems += _compare_source(admin, federation, model)
    return ModelAudit(federation, model, digest, problems)


def audit_uploads(admin: AdminClient) -> UploadAudit:
    """Have the cluster read every node's fragment of every retained upload."""
    audit = UploadAudit()
    for report in iterate_fragment_reports(admin):
        audit.upload_count += 1
        audit.unreadable_count += not report.is_readable
        audit.not_durable_count += not report.is_durable
        if not (report.is_readable and report.is_durable) and len(audit.failures) < MAX_LISTED_FAILURES:
            audit.failures.append(report)
    return audit


def iterate_fragment_reports(admin: AdminClient) -> Iterator[FragmentReport]:
    """Report on the uploads that were committed before the call. Under load new ones would never end.

    Shards are verified concurrently on all nodes, so the reports are in no order.
    """
    shard_count = SHARDS_PER_NODE * len(admin.get_cluster_status().nodes)
    last_position = 0  # That of the first report. The status is a local read, and may be old.
    pages: dict[Future[list[FragmentReport]], tuple[Shard, int, float]] = {}
    with ThreadPoolExecutor(shard_count) as executor:

        def request_page(shard: Shard, after_upload_id: int, limit: int) -> None:
            page = executor.submit(admin.verify_uploads, after_upload_id, limit, shard)
            pages[page] = shard, limit, time.monotonic()

        for index in range(shard_count):
            request_page(Shard(index, shard_count), 0, 1)
        while pages:
            page = next(as_completed(pages))
            (shard, limit, started_at), reports = pages.pop(page), page.result()
            last_position = last_position or next((report.read_position for report in reports), 0)
            if len(reports) == limit and not 0 < last_position < reports[-1].start_position:
                factor = min(_MAX_PAGE_GROWTH, PAGE_DURATION_S / (time.monotonic() - started_at + 1e-6))
                request_page(shard, reports[-1].upload_id, max(1, min(PAGE_SIZE, int(factor * limit))))
            yield from reports


def _compare_source(admin: AdminClient, federation: str, model: ModelInfo) -> list[str]:
    """A copied version has the lineage of its source, or some of its inputs. That one may have expired."""
    if not (replacement := model.replacement) or replacement.version != model.version:
        return []
    try:
        source = admin.get_lineage(federation, replacement.source_client_id, replacement.source_version)
    except ExpiredError:
        return []
    name = f"version {source.version} of {source.client_id}"
    if replacement.is_exact and (model.digest, model.lineage) != (source.digest, source.lineage):
        return [f"the digest or the lineage differs from that of its source, {name}"]
    if replacement.kind == "rollback" and [entry.client_id for entry in model.lineage] == [model.client_id]:
        return []  # It may be an upload that had no model at the point.
    inputs = {(entry.client_id, entry.sequence) for entry in source.lineage}
    return [
        f"upload {entry.sequence} of {entry.client_id} is no input of its source, {name}"
        for entry in model.lineage
        if (entry.client_id, entry.sequence) not in inputs
    ]


def _recompute_digest(
    admin: AdminClient, federation: str, shapes: Shapes, model: ModelInfo
) -> tuple[str, list[str]]:
    problems = []
    weights = [entry.weight for entry in model.lineage]
    if not abs(sum(weights) - 1) <= WEIGHT_SUM_TOLERANCE or min(weights) <= 0:
        problems.append(f"the weights {weights} are not all positive with sum 1")
    if model.lineage[0].client_id != model.client_id and not model.replacement:
        return "", [*problems, f"the first input is not an upload of {model.client_id}"]

    def fetch_payloads() -> Iterator[tuple[int, Bytes]]:
        for entry in model.lineage:
            name = f"upload {entry.sequence} of {entry.client_id}"
            try:
                tensors = admin.get_stored_upload(federation, entry.client_id, entry.sequence)
            except NotFoundError as error:
                raise NotFoundError(f"{name} does not exist") from error
            except ExpiredError as error:
                raise ExpiredError(
                    f"version {model.version} cannot be recomputed: "
                    f"{name} is older than upload_retention_s, or erased"
                ) from error
            shape_index, payload = shapes.pack_tensors(tensors)
            if (digest := compute_digest(payload)) != entry.digest:
                problems.append(f"{name} has digest {digest}, expected {entry.digest}")
            yield shape_index, payload

    try:
        return compute_digest(shapes.blend_inputs(fetch_payloads(), weights)), problems
    except NotFoundError as error:
        return "", [*problems, str(error)]
