import os
import subprocess
import sys

SCRIPT = """
import os, sys
from fedkin.cli import main
main(["audit", "--help"], standalone_mode=False)
print("numpy" in sys.modules, len(os.listdir("/proc/self/task")))
"""


def test_command_starts_no_blas_threads():
    environment = {name: value for name, value in os.environ.items() if not name.endswith("_NUM_THREADS")}
    output = subprocess.check_output([sys.executable, "-c", SCRIPT], env=environment, text=True)
    assert output.splitlines()[-1] == "True 1"
