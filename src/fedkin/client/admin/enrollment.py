"""Issues credentials files so that an interrupted run loses no token and can be repeated.

The caller holds `lock_directory` on the output directory.
"""

import contextlib
import os
import shutil
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from fedkin.client.admin.client import AdminClient
from fedkin.client.credentials import Credentials, encode_credentials, load_credentials
from fedkin.protocol.admin import MAX_CREDENTIAL_COUNT, ClientSummary
from fedkin.protocol.errors import ConfigurationError, FedkinError, UnavailableError
from fedkin.protocol.file_lock import FileLock
from fedkin.protocol.files import follow_link, sync_directory
from fedkin.protocol.names import hash_token


@dataclass
class EnrollmentReport:
    """The client ids of one run, by outcome."""

    enrolled: list[str] = field(default_factory=list)
    unchanged: list[str] = field(default_factory=list)
    renewed: list[str] = field(default_factory=list)
    """Their files have another token than the federation, in which clients renew their tokens."""
    without_file: list[str] = field(default_factory=list)
    """Enrolled earlier. The output directory holds no file for them, or one with a replaced token."""
    revoked: list[str] = field(default_factory=list)


def read_token_hashes(
    admin: AdminClient, federation: str, clients: Sequence[ClientSummary], *, needs_archive: bool = False
) -> dict[str, str | None]:
    """Return those of `clients` by client_id, with the changes that a suspended federation lacks."""
    token_hashes = {client.client_id: client.token_hash for client in clients}
    if admin.get_phase(federation).phase == "suspended":
        missing = admin.find_missing_changes(federation)
        if needs_archive and missing.plan.chain_state == "unreachable":
            raise UnavailableError(f"the revoked clients are unknown, since {missing.unknown_cause}")
        token_hashes |= {**dict.fromkeys(missing.revoked_ids), **missing.token_hashes}
    return token_hashes


def enroll_into_directory(
    admin: AdminClient,
    federation: str,
    client_ids: Sequence[str],
    output_directory: Path,
    generate_credentials: Callable[[str], Credentials],
    partition: str = "",
) -> EnrollmentReport:
    """Enroll the clients that the federation lacks. No existing token is changed or readmitted.

    Each file is on disk before its token becomes valid, and a later run registers the files it finds.
    """
    token_hashes = read_token_hashes(admin, federation, admin.list_clients(federation))
    report, has_lifetime = EnrollmentReport(), admin.get_federation(federation).settings.token_lifetime_s
    unregistered: list[Credentials] = []
    unsaved: list[Credentials] = []
    for client_id in client_ids:
        saved = load_existing_file(output_directory, federation, client_id)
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
        elif saved and has_lifetime:
            report.renewed.append(client_id)
        else:
            report.without_file.append(client_id)
    _save_in_bulk(unsaved, output_directory)
    if unregistered:
        admin.register_credentials(federation, unregistered, partition=partition)
    elif report.unchanged:  # An interrupted run may have committed them without waiting.
        admin.wait_for_changes(federation, invalidates_tokens=False)
    return report


def rotate_into_directory(
    admin: AdminClient,
    federation: str,
    credentials: Sequence[Credentials],
    output_directory: Path,
    expected_generations: Mapping[str, int] | None = None,
) -> None:
    """Make `credentials` their clients' only valid ones. The old files stay until they are."""
    _check_no_real_files(admin, federation, credentials, output_directory)
    target_paths = [follow_link(_get_path(output_directory, each.client_id)) for each in credentials]
    pending_paths = [path.with_name(f"{path.name}.new") for path in target_paths]
    directories = {path.parent for path in target_paths}
    for item, path in zip(credentials, pending_paths, strict=True):
        path.unlink(missing_ok=True)
        _create_file(item, path)
    for directory in directories:
        sync_directory(directory)
    try:
        admin.register_credentials(
            federation,
            credentials,
            replace=True,
            should_wait=False,
            expected_generations=expected_generations,
        )
    except FedkinError as error:
        if error.is_retryable or len(credentials) > MAX_CREDENTIAL_COUNT:
            others = " or its siblings" * (len(credentials) > 1)
            error.args = (
                f"{error}. The token in {pending_paths[0]}{others} may be the valid one: repeat the rotation",
            )
        raise
    for pending_path, target_path in zip(pending_paths, target_paths, strict=True):
        os.replace(pending_path, target_path)
    for directory in directories:
        sync_directory(directory)
    admin.wait_for_changes(federation)


def lock_directory(output_directory: Path) -> contextlib.closing[FileLock]:
    """Create the directory and exclude other runs, which could replace the file of a valid token."""
    output_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    return contextlib.closing(FileLock.acquire(output_directory))


def _check_no_real_files(
    admin: AdminClient, federation: str, credentials: Sequence[Credentials], output_directory: Path
) -> None:
    """A running client adopts a replaced file, so a copy must not overwrite one of the real federation."""
    status = admin.get_phase(federation)
    if status.archive_state != "rehearsal" and status.phase != "suspended":
        return
    files = (load_existing_file(output_directory, federation, each.client_id) for each in credentials)
    if not (saved := list(filter(None, files))):
        return
    if status.archive_state == "rehearsal":
        clients, cause = admin.list_clients(federation), "this is a rehearsal"
        own_ids = {each.client_id for each in clients if each.credential_time_ms > status.counter_floor}
        endpoints = credentials[0].endpoints
        saved = [each for each in saved if each.client_id not in own_ids or each.endpoints != endpoints]
    elif admin.get_take_over_plan(federation, checks_owner=True).is_owner_running:
        cause = "another cluster serves the federation"
    else:
        return
    if saved:
        raise ConfigurationError(
            f"nothing was rotated, because {cause}, and {_get_path(output_directory, saved[0].client_id)} "
            "may be a real client's file: choose another --output-directory"
        )


def _save_in_bulk(credentials: Sequence[Credentials], output_directory: Path) -> None:
    """Write all files durably and each atomically, with one sync instead of two for each file."""
    if not credentials:
        return
    staging_directory = output_directory / ".staging"
    shutil.rmtree(staging_directory, ignore_errors=True)
    staging_directory.mkdir(mode=0o700)
    for item in credentials:
        _create_file(item, _get_path(staging_directory, item.client_id))
    for path in staging_directory.iterdir():
        path.rename(output_directory / path.name)
    staging_directory.rmdir()
    sync_directory(output_directory)


def _create_file(credentials: Credentials, path: Path) -> None:
    with open(path, "xb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        file.write(encode_credentials(credentials))
        file.flush()
        os.fsync(file.fileno())  # Unlike `os.sync`, it reports a failed write.


def _get_path(output_directory: Path, client_id: str) -> Path:
    return output_directory / f"{client_id}.toml"


def load_existing_file(output_directory: Path, federation: str, client_id: str) -> Credentials | None:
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
