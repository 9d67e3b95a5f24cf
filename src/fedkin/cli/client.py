"""`fedkin client`: enroll clients, and rotate, revoke, erase and inspect them."""

import functools
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click
import msgspec

from fedkin.attention.signals import compute_signals
from fedkin.cli.client_list import describe_client_ids, pass_client_ids
from fedkin.cli.options.admin import (
    choose_client_route,
    client_route_options,
    format_time,
    json_option,
    pass_admin_client,
    print_json,
    print_table,
)
from fedkin.cli.options.parameter_types import DIRECTORY_PATH
from fedkin.client.admin import AdminClient
from fedkin.client.admin.enrollment import (
    enroll_into_directory,
    load_existing_file,
    lock_directory,
    read_token_hashes,
    rotate_into_directory,
)
from fedkin.client.credentials import Credentials
from fedkin.protocol.errors import ConfigurationError, FedkinError, NotFoundError
from fedkin.protocol.names import generate_token

CredentialsFactory = Callable[[str], Credentials]


@click.group()
def command() -> None:
    """Enroll clients, rotate or revoke their credentials, and erase their data."""


def _pass_credentials_factory(callback: Callable[..., None]) -> Callable[..., None]:
    """Add the options that shape credentials files, and pass `generate_credentials`."""

    @click.option(
        "--output-directory",
        type=DIRECTORY_PATH,
        default="credentials",
        show_default=True,
        help="Directory of the files CLIENT_ID.toml.",
    )
    @client_route_options
    @functools.wraps(callback)
    def call_with_factory(
        admin: AdminClient,
        federation: str,
        endpoints: tuple[str, ...],
        ca_file: Path | None,
        system_ca: bool,
        **arguments: Any,
    ) -> None:
        urls, ca_certificate = choose_client_route(admin, endpoints, ca_file, system_ca)
        try:
            with lock_directory(arguments["output_directory"]):
                callback(
                    admin,
                    federation,
                    lambda client_id: Credentials(
                        urls, federation, client_id, generate_token(), ca_certificate
                    ),
                    **arguments,
                )
        except OSError as error:
            raise ConfigurationError(f"cannot write the credentials files: {error}") from error

    return call_with_factory


@command.command("enroll")
@click.argument("federation")
@pass_client_ids
@click.option("--partition", metavar="NAME", help="Blend these clients only with those of this partition.")
@click.option(
    "--like",
    metavar="ID",
    help="Start from the current model of this client, and by default in its partition.",
)
@pass_admin_client
@_pass_credentials_factory
def enroll_clients(
    admin: AdminClient,
    federation: str,
    generate_credentials: CredentialsFactory,
    client_ids: list[str],
    partition: str | None,
    like: str | None,
    output_directory: Path,
) -> None:
    """Enroll clients and write one credentials file for each.

    Clients that are already enrolled keep their tokens, so the command can be repeated after an
    interruption or with a longer list.
    """
    if not client_ids:
        raise click.UsageError("give CLIENT_IDS or --list")
    new_partition = partition if like is None else admin.check_first_model_source(federation, like, partition)
    report = enroll_into_directory(
        admin, federation, client_ids, output_directory, generate_credentials, new_partition or ""
    )
    click.echo(f"Enrolled {describe_client_ids(report.enrolled)}; credentials are in {output_directory}")
    skipped_ids = {
        "Already enrolled": report.unchanged,
        "Already enrolled, with a token that was renewed or replaced since the file here": report.renewed,
        "Already enrolled, with no valid file here ('fedkin client rotate' issues one)": report.without_file,
        "Left revoked ('fedkin client rotate' readmits a client)": report.revoked,
    }
    for text, ids in skipped_ids.items():
        if ids:
            click.echo(f"{text}: {describe_client_ids(ids)}")
    earlier_ids = [*report.unchanged, *report.renewed, *report.without_file]
    if partition is not None and earlier_ids:
        placed_ids = {
            each.client_id for each in admin.list_clients(federation) if each.partition == partition
        }
        if admin.get_phase(federation).phase == "suspended":  # Its `resume` may repeat other partitions.
            placed_ids.clear()
        if moved_ids := [each for each in earlier_ids if each not in placed_ids]:
            _move_clients(admin, federation, moved_ids, partition)
    if like is not None:
        unused_ids = {each.client_id for each in admin.list_clients(federation) if not each.sequence}
        first_ids = [*report.enrolled, *(each for each in earlier_ids if each in unused_ids)]
        for client_id in first_ids:
            admin.set_first_model(federation, client_id, like=like)
        click.echo(f"The model of {like} is the first model of {describe_client_ids(first_ids)}")


@command.command("set")
@click.argument("federation")
@pass_client_ids
@click.option(
    "--partition", metavar="NAME", required=True, help="The new partition, or '' for the default one."
)
@pass_admin_client
def set_partition(admin: AdminClient, federation: str, client_ids: list[str], partition: str) -> None:
    """Move clients into a partition. Each new model has only inputs from its client's partition."""
    if not client_ids:
        raise click.UsageError("give CLIENT_IDS or --list")
    _move_clients(admin, federation, client_ids, partition)


def _move_clients(admin: AdminClient, federation: str, client_ids: list[str], partition: str) -> None:
    admin.set_partition(federation, client_ids, partition)
    name = f"partition {partition}" if partition else "the default partition"
    click.echo(f"In {name}: {describe_client_ids(client_ids)}")


@command.command("rotate")
@click.argument("federation")
@pass_client_ids
@pass_admin_client
@_pass_credentials_factory
def rotate_clients(
    admin: AdminClient,
    federation: str,
    generate_credentials: CredentialsFactory,
    client_ids: list[str],
    output_directory: Path,
) -> None:
    """Replace clients' tokens on every node. Their models are kept.

    A revoked client is readmitted if it is the only argument, and otherwise stays revoked.
    """
    if not client_ids:
        raise click.UsageError("give CLIENT_IDS or --list")
    generations = None
    if is_single := len(client_ids) == 1 and not click.get_current_context().params["list_file"]:
        admin.add_missing_client(federation, client_ids[0])
        admin.get_client_status(federation, client_ids[0])  # A mistyped id must not enroll a new client.
    else:
        client_ids = list(generations := _select_valid_clients(admin, federation, client_ids))
    old = [load_existing_file(output_directory, federation, each) for each in client_ids]
    new = list(map(generate_credentials, client_ids))
    rotate_into_directory(admin, federation, new, output_directory, generations)
    if is_single:
        (client_id,) = client_ids
        click.echo(f"Wrote {output_directory / client_id}.toml; the previous token of {client_id} is invalid")
    else:
        click.echo(f"Rotated {describe_client_ids(client_ids)}; credentials are in {output_directory}")
    if rerouted := [
        each
        for each, item in zip(old, new, strict=True)
        if each and (each.endpoints, each.ca_certificate) != (item.endpoints, item.ca_certificate)
    ]:
        click.echo(
            f"Warning: the previous file named {', '.join(rerouted[0].endpoints)}"
            f"{' and another CA' * (rerouted[0].ca_certificate != new[0].ca_certificate)}. If "
            f"{describe_client_ids([each.client_id for each in rerouted])} needs that, rotate again with the "
            "--endpoint, --ca-file or --system-ca of its enrollment.",
            err=True,
        )


def _select_valid_clients(admin: AdminClient, federation: str, client_ids: list[str]) -> dict[str, int]:
    """Return the `credential_generation` of each. A list of the fleet may still have closed stores."""
    admin.local_files.check_enrollment(federation, client_ids)
    clients = admin.list_clients(federation)
    token_hashes = read_token_hashes(admin, federation, clients, needs_archive=True)
    if unknown_ids := [each for each in client_ids if each not in token_hashes]:
        raise NotFoundError(f"nothing was rotated, since {describe_client_ids(unknown_ids)} is not enrolled")
    if revoked_ids := [each for each in client_ids if not token_hashes[each]]:
        click.echo(
            f"Left revoked (a rotation of its id alone readmits it): {describe_client_ids(revoked_ids)}"
        )
    generations = {client.client_id: client.credential_generation for client in clients}
    return {each: generations.get(each, 0) for each in client_ids if token_hashes[each]}


@command.command("revoke")
@click.argument("federation")
@click.argument("client_ids", nargs=-1, required=True)
@pass_admin_client
def revoke_clients(admin: AdminClient, federation: str, client_ids: tuple[str, ...]) -> None:
    """Invalidate tokens on every node, and stop blending the clients' uploads into new models.

    Exits with 0 only once every revocation is archived, or without an archive saved beside the admin file,
    and no node accepts the tokens for stale reads.
    """
    revoked_ids, errors = [], []
    for client_id in client_ids:
        try:
            admin.revoke_client(federation, client_id, should_wait=False)
            revoked_ids.append(client_id)
        except FedkinError as error:
            errors.append(f"{client_id}: {error}")
            if error.is_retryable:  # Each further client would wait for the same timeout.
                errors += [f"{each}: not attempted" for each in client_ids[len(revoked_ids) + len(errors) :]]
                break
    try:
        if revoked_ids:
            admin.wait_for_changes(federation)
    except FedkinError as error:
        errors.append(f"{', '.join(revoked_ids)}: {error}")
    else:
        for client_id in revoked_ids:
            click.echo(f"Revoked {client_id}")
    if errors:
        raise click.ClickException("\n".join(errors))


@command.command("erase")
@click.argument("federation")
@click.argument("client_id")
@click.option("--confirm", metavar="CLIENT_ID", help="The client's id again, instead of the prompt.")
@pass_admin_client
def erase_client(admin: AdminClient, federation: str, client_id: str, confirm: str | None) -> None:
    """Revoke a client, erase its uploads from every node, and rebuild the current models that used them."""
    if confirm is None:
        admin.add_missing_client(federation, client_id)
        admin.get_client_status(federation, client_id)
        confirm = click.prompt("The erasure is irreversible. Type the client's id to confirm")
    rebuilt_ids = admin.erase_client(federation, client_id, confirm=confirm)
    click.echo(f"Erased {client_id}, and rebuilt the models of {describe_client_ids(rebuilt_ids)}")
    click.echo("Each node logs purge_finished once its files no longer hold the bytes. Backups still do.")
    if endpoints := admin.get_phase(federation).source_endpoints:
        click.echo(
            f"So does the cluster at {', '.join(endpoints)}, from which {federation} was moved here, "
            f"unless you have run 'fedkin federation delete {federation}' there. Its redirect stays."
        )


@command.command("list")
@click.argument("federation")
@click.option(
    "--not-followed", is_flag=True, help="Only valid clients that have not uploaded since a move or restore."
)
@json_option
@pass_admin_client
def list_clients(admin: AdminClient, federation: str, not_followed: bool, as_json: bool) -> None:
    """List a federation's clients with their latest uploads."""
    clients = admin.list_clients(federation)
    if admin.get_federation(federation).phase == "moved":
        notice = f"federation {federation!r} has moved: use the destination's admin file"
        if not_followed:
            raise click.UsageError(notice)
        click.echo(f"Warning: this list is outdated, because {notice}", err=True)
    if not_followed:
        clients = [client for client in clients if client.token_hash and not client.has_followed]
    if as_json:
        print_json(clients)
        return
    has_partitions = any(client.partition for client in clients)
    print_table(
        ["CLIENT", "CREDENTIAL", "SEQUENCE", "VERSION", "LAST UPLOAD", *["PARTITION"] * has_partitions],
        (
            [
                client.client_id,
                "valid" if client.token_hash else "revoked",
                client.sequence,
                client.version,
                format_time(client.last_upload_time_s),
                *[client.partition] * has_partitions,
            ]
            for client in clients
        ),
    )


@command.command("show")
@click.argument("federation")
@click.argument("client_id")
@click.option("--version", type=click.IntRange(min=0), help="Version of the model. Default: the current one.")
@json_option
@pass_admin_client
def show_client(
    admin: AdminClient, federation: str, client_id: str, version: int | None, as_json: bool
) -> None:
    """Show a client's model and the uploads that it was blended from."""
    if version is None:
        admin.rebuild_erased_model(federation, client_id)
    status = admin.get_client_status(federation, client_id)
    model = admin.get_lineage(federation, client_id, status.version if version is None else version)
    if as_json:
        print_json(msgspec.structs.asdict(status) | {"model": model})
        return
    click.echo(f"{client_id}: highest sequence {status.highest_sequence}, current version {status.version}")
    click.echo(f"Version {model.version} has the digest {model.digest} and {len(model.lineage)} inputs")
    if replacement := model.replacement:
        click.echo(
            f"Version {replacement.version} is {'a' if replacement.is_exact else 'an incomplete'} copy of "
            f"version {replacement.source_version} of {replacement.source_client_id} "
            f"({replacement.kind}, {format_time(replacement.time_ms / 1000)})"
        )
    if model.lineage:
        signals = compute_signals(model.lineage, client_id=model.client_id)
        click.echo(
            f"Self weight {signals.self_weight:.3f}, "
            f"{signals.effective_neighbor_count:.1f} effective neighbors"
        )
        print_table(
            ["CLIENT", "SEQUENCE", "ROUND", "WEIGHT"],
            (
                [entry.client_id, entry.sequence, entry.round_id, f"{entry.weight:.4f}"]
                for entry in model.lineage
            ),
        )
