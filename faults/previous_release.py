"""Runs the real previous release, from this repository's history, with this environment's packages."""

import os
import subprocess
import sys
from pathlib import Path
from typing import NoReturn

PREVIOUS_COMMIT = "2143b62fb28493aeb55ce8321ed1c59f32a6a131"
"""Release 0.5.0."""
PREVIOUS_RELEASE_OFFSET = -1
_REPOSITORY = Path(__file__).parents[1]
_DIRECTORY = _REPOSITORY / ".tools" / f"release-{PREVIOUS_COMMIT[:8]}"
_ENVIRONMENT = {"PYTHONPATH": str(_DIRECTORY / "src")}
_COMMAND = [sys.executable, "-m", "fedkin"]


def has_previous_release() -> bool:
    """A source archive or a shallow clone lacks it."""
    command = ["git", "-C", str(_REPOSITORY), "cat-file", "-e", PREVIOUS_COMMIT]
    return not subprocess.run(command, stderr=subprocess.DEVNULL).returncode


def install_previous_release() -> None:
    """Unpack it and compile its kernels. A repetition changes no file."""
    _DIRECTORY.mkdir(parents=True, exist_ok=True)
    archive = subprocess.check_output(["git", "-C", str(_REPOSITORY), "archive", PREVIOUS_COMMIT, "src"])
    subprocess.run(["tar", "--extract", "--skip-old-files", "-C", str(_DIRECTORY)], input=archive, check=True)
    subprocess.run([*_COMMAND, "compile"], env=os.environ | _ENVIRONMENT, check=True)


def execute_previous_release(arguments: list[str]) -> NoReturn:
    os.execve(sys.executable, [*_COMMAND, *arguments], os.environ | _ENVIRONMENT)
