"""All nodes of an installation take the kernels' lock at their start, so they must hold it only briefly."""

import subprocess
import sys

from fedkin.server.kernels import compile_kernels

PRINT_IMPORTS_UNDER_LOCK = """
import sys, types
from fedkin.server import kernels

def acquire_lock(path):
    names = set(sys.modules)
    count_imports = lambda: sum(name.startswith("numba") for name in set(sys.modules) - names)
    return types.SimpleNamespace(close=lambda: print(count_imports()))

kernels.FileLock = types.SimpleNamespace(acquire=acquire_lock)
kernels.compile_kernels()
"""


def test_numba_is_initialized_before_the_lock_is_taken():
    compile_kernels()
    assert subprocess.check_output([sys.executable, "-c", PRINT_IMPORTS_UNDER_LOCK], text=True) == "0\n"
