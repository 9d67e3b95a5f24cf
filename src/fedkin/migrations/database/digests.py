"""Releases up to 0.4.0 imported any text as a digest from a malformed backup, and no column can store it."""

import re

from msgspec.structs import replace

from fedkin.ledger.state import Model, Upload

_VALID_DIGEST_PATTERN = re.compile("[0-9a-f]{64}")
_ZERO_DIGEST = "0" * 64
"""Like the text that it replaces, it matches no payload."""


def normalize_upload_digest(upload: Upload) -> Upload:
    return upload if _VALID_DIGEST_PATTERN.fullmatch(upload.digest) else replace(upload, digest=_ZERO_DIGEST)


def normalize_model_digest(model: Model) -> Model:
    if _VALID_DIGEST_PATTERN.fullmatch(model.blend.digest):
        return model
    return replace(model, blend=replace(model.blend, digest=_ZERO_DIGEST))
