"""The `--output-directory` of the commands that write reports."""

from pathlib import Path

import click


def create_output_directory(path: Path) -> None:
    try:
        path.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise click.ClickException(f"cannot create --output-directory {path}: {error}") from error
