"""Store URLs: a path, `file:///PATH`, or `s3://BUCKET[/PREFIX][?endpoint=URL&region=NAME]`."""

import os
from pathlib import Path
from urllib.parse import SplitResult, parse_qsl, unquote, urlsplit

from fedkin.object_store.directory import DirectoryStore
from fedkin.object_store.store import ObjectStore
from fedkin.protocol.errors import ConfigurationError

_S3_OPTIONS = {"endpoint", "region"}


def normalize_store_url(url: str | Path) -> str:
    """Validate `url`, and return a form that does not depend on the working directory."""
    text = str(url)
    if text and "://" not in text:
        return os.path.abspath(os.path.expanduser(text))
    try:
        parts = urlsplit(text)
        if parts.scheme == "file" and parts.path and not (parts.netloc or parts.query or parts.fragment):
            return os.path.abspath(unquote(parts.path))
        if parts.scheme == "s3" and _is_valid_s3_url(parts):
            return parts.geturl()
    except ValueError:
        pass
    # The message omits `url`, which may contain a secret key.
    raise ConfigurationError(
        "the archive must be a directory, file:///PATH, or s3://BUCKET[/PREFIX][?endpoint=URL&region=NAME] "
        "with its credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
    )


def open_store(url: str | Path) -> ObjectStore:
    """Return the store at `url` without accessing it."""
    url = normalize_store_url(url)
    if not url.startswith("s3://"):
        return DirectoryStore(Path(url))
    from fedkin.object_store.s3 import S3Store  # obstore belongs to the extra `server`.

    parts = urlsplit(url)
    return S3Store(url, parts.netloc, unquote(parts.path).strip("/"), _parse_options(parts))


def _parse_options(parts: SplitResult) -> dict[str, str]:
    return dict(parse_qsl(parts.query, keep_blank_values=True))


def _is_valid_s3_url(parts: SplitResult) -> bool:
    options = _parse_options(parts)
    if "endpoint" in options:
        endpoint = urlsplit(options["endpoint"])
        if endpoint.scheme not in ("http", "https") or not endpoint.hostname or endpoint.port == 0:
            return False
    has_bucket = bool(parts.netloc) and not set(parts.netloc) & set("@: ")
    prefix = unquote(parts.path).strip("/")
    if prefix and set(prefix.split("/")) & {"", ".", ".."}:
        return False
    has_valid_values = all(value.split() == [value] for value in options.values())
    return has_bucket and not parts.fragment and options.keys() <= _S3_OPTIONS and has_valid_values
