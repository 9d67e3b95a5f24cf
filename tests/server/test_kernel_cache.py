"""A cached kernel is used only with the sources that it was compiled from."""

import ast
import importlib.machinery
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from fedkin.compiled.source_digest import PACKAGE_DIRECTORY, list_imports
from fedkin.testing import LocalCluster

KERNEL_SOURCE = """
import numba
from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE
from fedkin.compiled import (
    exported_limit,
)

@numba.njit(cache=IS_CACHE_WRITABLE)
def get_limit():
    return exported_limit.LIMIT

print(get_limit(), len(get_limit.stats.cache_hits))
"""


def test_kernel_is_compiled_again_only_after_a_change_of_an_imported_source(tmp_path):
    shutil.copytree(PACKAGE_DIRECTORY, tmp_path / "fedkin", ignore=lambda *_: ["__pycache__"])
    directory = tmp_path / "fedkin" / "compiled"
    (directory / "kernel.py").write_text(KERNEL_SOURCE)
    (directory / "exported_limit.py").write_text("from fedkin.compiled.limit import LIMIT\n")
    environment = os.environ | {"PYTHONPATH": str(tmp_path), "PYTHONDONTWRITEBYTECODE": "1"}

    def run_kernel(file_name, source):
        (directory / file_name).write_text(source)
        command = [sys.executable, "-c", "import fedkin.compiled.kernel"]
        return tuple(map(int, subprocess.check_output(command, env=environment).split()))

    assert run_kernel("limit.py", "LIMIT = 1\n") == (1, 0)
    assert run_kernel("unrelated.py", "LIMIT = 3\n") == (1, 1)
    assert run_kernel("limit.py", "LIMIT = 2\n") == (2, 0)
    assert run_kernel("limit.py", "LIMIT = 1\n") == (1, 1)


@pytest.mark.parametrize("suffix", [".nbi", ".nbc"])
@pytest.mark.parametrize("kept_fraction", [0, 0.5])
def test_kernel_is_compiled_again_after_a_power_loss_has_truncated_its_file(tmp_path, suffix, kept_fraction):
    (tmp_path / "kernel.py").write_text(
        KERNEL_SOURCE.replace("exported_limit.LIMIT", "1").replace("exported_limit", "libc")
    )
    environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / "cache")}

    def run_kernel():
        return subprocess.check_output([sys.executable, tmp_path / "kernel.py"], env=environment).split()

    assert run_kernel() == [b"1", b"0"]
    (path,) = (tmp_path / "cache").rglob(f"*get_limit*{suffix}")
    os.truncate(path, int(path.stat().st_size * kept_fraction))
    assert [run_kernel(), run_kernel()] == [[b"1", b"0"], [b"1", b"1"]]


def parse_imports(path):
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            assert node.level == 0, f"{path} has a relative import"
            yield node.module
            if PACKAGE_DIRECTORY.parent.joinpath(*node.module.split(".")).is_dir():
                yield from (f"{node.module}.{alias.name}" for alias in node.names)


def find_module_spec(name):
    """It imports no parent package, which may need an optional one."""
    directory = PACKAGE_DIRECTORY.parent.joinpath(*name.split(".")).parent
    return importlib.machinery.PathFinder.find_spec(name, [str(directory)])


def test_pattern_finds_every_import_of_the_package():
    for path in PACKAGE_DIRECTORY.rglob("*.py"):
        specs = [find_module_spec(name) for name in parse_imports(path) if name.startswith("fedkin")]
        assert list_imports(path) >= {Path(spec.origin) for spec in specs if spec}, path


def test_node_compiles_nothing_after_the_command_on_a_python_for_an_old_glibc(tmp_path):
    script = "import select; vars(select).pop('EPOLLEXCLUSIVE', 0); from fedkin.cli import main; main()"
    variables = [f"NUMBA_CACHE_DIR={tmp_path}", "NUMBA_DEBUG_CACHE=1", "PYTHONUNBUFFERED=1"]
    command = ["env", *variables, sys.executable, "-c", script]
    output = subprocess.check_output([*command, "compile"], text=True)
    assert "data saved" in output
    assert str(tmp_path) in output.splitlines()[-1]
    with LocalCluster(1, node_command=command) as cluster:
        log = cluster.get_log_path(0).read_text()
    assert "data loaded" in log
    assert "data saved" not in log


def test_kernel_that_upgrades_profiles_is_compiled_with_the_others():
    script = (
        "from fedkin.attention import compile_attention_kernels, profiles; compile_attention_kernels(); "
        "assert profiles._initialize_mean_update.signatures"
    )
    subprocess.run([sys.executable, "-c", script], check=True)
