"""Issues credentials files so that an interrupted run loses no token and can be repeated."""

import os
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from fedkin.client.admin import AdminClient
from fedkin.client.credentials import Credentials, load_credentials, save_credentials
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.files import remove_temporary_files, sync_directory
from fedkin.protocol.names import hash_token

WRITER_THREAD_COUNT = 32
"""Concurrent fsyncs share journal commits."""


@dataclass
class EnrollmentReport:
    """The client ids of one run, by outcome."""

    enrolled: list[str] = field(default_factory=list)
    unchanged: list[str] = field(default_factory=list)
    without_file: list[str] = field(default_factory=list)
    """Enrolled earlier. The output directory holds no file for them, or one with a replaced token."""
    revoked: list[str] = field(default_factory=list)


def enroll_into_directory(
    admin: AdminClient,
    federation: str,
    client_ids: Sequence[str],
    output_directory: Path,
    generate_credentials: Callable[[str], Credentials],
) -> EnrollmentReport:
    """Enroll the clients that the federation lacks. No existing token is changed or readmitted.

    Each file is on disk before its token becomes valid, and a later run registers the files it finds.
    """
    token_hashes = {client.client_id: client.token_hash for client in admin.list_clients(federation)}
    output_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    remove_temporary_files(output_directory)
    report = EnrollmentReport()
    unregistered: list[Credentials] = []
    unsaved: list[Credentials] = []
    for client_id in client_ids:
        saved = _load_existing_file(output_directory, federation, client_id)
        if client_id not in token_hashes:
            credentials = generate_credentials(client_id)
            if saved is None:
                unsaved.append(credentials)
            elif msgspec.structs.replace(credentials, token=saved.token) != saved:
                raise ConfigurationError(
                    f"{_get_path(output_directory, client_id)} names other endpoints or another CA: "
                    "delete it or choose another output directory"
                )
            unregistered.append(saved or credentials)
            report.enrolled.append(client_id)
        elif token_hashes[client_id] is None:
            report.revoked.append(client_id)
        elif saved and hash_token(saved.token) == token_hashes[client_id]:
            report.unchanged.append(client_id)
        else:
            report.without_file.append(client_id)
    executor = ThreadPoolExecutor(WRITER_THREAD_COUNT)
    try:
        paths = [_get_path(output_directory, credentials.client_id) for credentials in unsaved]
        list(executor.map(save_credentials, unsaved, paths))
    finally:
        executor.shutdown(cancel_futures=True)
    admin.register_credentials(federation, unregistered)
    return report


def rotate_into_directory(admin: AdminClient, credentials: Credentials, output_directory: Path) -> Path:
    """Make `credentials` the client's only valid ones. The old file stays until they are."""
    output_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    _load_existing_file(output_directory, credentials.federation, credentials.client_id)
    path = _get_path(output_directory, credentials.client_id)
    pending_path = path.with_name(f"{path.name}.new")
    save_credentials(credentials, pending_path)
    admin.register_credentials(credentials.federation, [credentials], replace=True)
    os.replace(pending_path, path)
    sync_directory(output_directory)
    return path


def _get_path(output_directory: Path, client_id: str) -> Path:
    return output_directory / f"{client_id}.toml"


def _load_existing_file(output_directory: Path, federation: str, client_id: str) -> Credentials | None:
    """Return the client's saved credentials. Any other file at their path is an error, so it is kept."""
    path = _get_path(output_directory, client_id)
    if not path.exists():
        return None
    credentials = load_credentials(path)
    if (credentials.federation, credentials.client_id) != (federation, client_id):
        raise ConfigurationError(
            f"{path} belongs to client {credentials.client_id!r} of federation {credentials.federation!r}: "
            "choose another output directory"
        )
    return credentials
