"""Settings for all tests. Without etcd, cluster tests fail with an error that says how to install it."""

import os
from pathlib import Path

_UNPACKED_ETCD = Path(__file__).parents[1] / ".tools" / "etcd" / "usr" / "bin" / "etcd"

if _UNPACKED_ETCD.exists():
    os.environ.setdefault("FEDKIN_ETCD", str(_UNPACKED_ETCD))

# Test processes already run in parallel, and every node is one more.
os.environ.setdefault("OMP_NUM_THREADS", "1")
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
