"""Settings for all tests. Without etcd, cluster tests fail with an error that says how to install it."""

import os
from pathlib import Path

_UNPACKED_ETCD = Path(__file__).parents[1] / ".tools" / "etcd" / "usr" / "bin" / "etcd"

if _UNPACKED_ETCD.exists():
    os.environ.setdefault("FEDKIN_ETCD", str(_UNPACKED_ETCD))

# With a random seed for each federation, the weights of models over 512 parameters would vary between runs.
os.environ.setdefault("FEDKIN_SKETCH_SEED", "5f0c9a7e31d84b62a9e07c13b8d2f465")

# Test processes already run in parallel, and every node is one more.
os.environ.setdefault("OMP_NUM_THREADS", "1")
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
