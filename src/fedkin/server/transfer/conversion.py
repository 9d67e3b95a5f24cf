"""Converts the rows of an export to the upload ids of this cluster."""

from array import array
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from fedkin.ledger.client_row import ClientQueries
from fedkin.ledger.history.queries import History
from fedkin.ledger.rules.export_checks import describe_missing_uploads, list_input_ids, list_required_ids
from fedkin.ledger.state import ClientRow, ImportProgress, Model, Upload


def convert_rows(
    history: History,
    name: str,
    progress: ImportProgress,
    base_upload_id: int,
    models: list[Model],
    clients: list[ClientRow],
) -> tuple[list[Model], list[ClientRow]]:
    """An input whose receipt has expired gets the id 0, so that its lineage is expired here too.

    `history` must have the imported uploads. Run it in a thread.
    """
    current_models = [client.model for client in clients if client.model]
    source_ids = np.union1d(list_input_ids([*models, *current_models]), list_required_ids(clients)).tolist()
    candidate_ids = list(map(progress.get_upload_id, source_ids))
    imported_ids = history.filter_upload_ids(name, candidate_ids, is_retained=False)
    upload_ids = {
        source_id: upload_id if upload_id in imported_ids or source_id <= base_upload_id else 0
        for source_id, upload_id in zip(source_ids, candidate_ids, strict=True)
    }
    latest_ids = [upload_ids[client.upload.upload_id] for client in clients if client.upload]
    uploads = {upload.upload_id: upload for upload in history.find_uploads(latest_ids, name)}
    lost_ids = set(progress.lost_upload_ids)
    for client in clients:
        if client.model:
            client.model = _convert_model(upload_ids, client.model)
        if client.upload:
            _replace_latest_upload(client, uploads.get(upload_ids[client.upload.upload_id]), lost_ids)
        client.replaced_upload_id = progress.get_upload_id(client.replaced_upload_id)
        if lost_ids and client.model and not lost_ids.isdisjoint(client.model.get_upload_ids()):
            client.has_erased_input = True  # The next read builds a version without the lost input.
    return [_convert_model(upload_ids, model) for model in models], clients


def check_required_uploads(history: History, name: str, clients: Sequence[ClientQueries]) -> None:
    """Raise `ValueError` unless every client's model can be read or built. Run it in a thread."""
    for client in clients:
        if client.profile and not client.upload:
            raise ValueError(f"it lacks the bytes of the latest upload of client {client.client_id!r}")
    required_ids = list_required_ids(clients).tolist()
    if missing_ids := set(required_ids) - history.filter_upload_ids(name, required_ids, is_retained=True):
        raise ValueError(describe_missing_uploads(clients, missing_ids))


def _replace_latest_upload(client: ClientRow, upload: Upload | None, lost_ids: set[int]) -> None:
    """If the bytes expired after the page was read, the client has changed, and a later page has it.

    Until then it has a profile without an upload. A client whose latest upload is lost has neither, and
    gets the initial parameters as a new version.
    """
    assert client.upload
    if upload and upload.get_receipt() != client.upload.get_receipt():
        raise ValueError(f"the latest upload of client {client.client_id!r} differs from its receipt")
    if upload and upload.upload_id in lost_ids:
        client.profile, client.used_sequences = b"", (1, client.highest_sequence + 1)
        client.erasure_base_version = client.first_unerased_version
        client.base_version, client.model, client.has_erased_input = client.version + 1, None, False
    client.upload = upload if upload and upload.attempt_id else None


def _convert_model(upload_ids: dict[int, int], model: Model) -> Model:
    own_id, *neighbor_ids = map(upload_ids.__getitem__, model.get_upload_ids())
    blend = replace(model.blend, neighbor_upload_ids=array("q", neighbor_ids).tobytes(), node_index=None)
    return replace(model, own_upload_id=own_id, blend=blend)
