"""`fedkin serve`."""

import os
import signal
import sys
from pathlib import Path

import click
import msgspec

from fedkin.cli.options.parameter_types import FILE_PATH
from fedkin.cluster.config import choose_listen_host, load_config

# By default malloc maps each model-sized buffer again and faults in every 4 KiB page. These settings reuse
# buffers and put the heap on huge pages. With several arenas, each would keep its own peak. A large cache
# for each thread keeps OpenSSL's small allocations away from that arena's lock. The settings are read only
# when a process starts. See journal/sync-cpu.md.
_ALLOCATOR_ENVIRONMENT = {
    "GLIBC_TUNABLES": (
        "glibc.malloc.hugetlb=1:glibc.malloc.mmap_threshold=33554432:"
        "glibc.malloc.trim_threshold=268435456:glibc.malloc.top_pad=16777216:glibc.malloc.arena_max=1:"
        "glibc.malloc.tcache_count=512:glibc.malloc.mxfast=0"
    ),
}


@click.command("serve")
@click.option(
    "--config",
    "config_path",
    type=FILE_PATH,
    required=True,
    help="The node's configuration file, written by 'fedkin cluster init'.",
)
def command(config_path: Path) -> None:
    """Run one node and its etcd member until SIGTERM."""
    config = load_config(config_path)
    if not _ALLOCATOR_ENVIRONMENT.keys() <= os.environ.keys():
        os.execve(
            sys.executable, [sys.executable, *sys.orig_argv[1:]], {**_ALLOCATOR_ENVIRONMENT, **os.environ}
        )

    # Process 1 of a container ignores a signal without a handler. The node sets its own before it writes.
    signal.signal(signal.SIGTERM, lambda *_: os._exit(0))
    config = msgspec.structs.replace(config, listen_host=choose_listen_host(config))
    # The imports take about a second, so they come after the restart.
    from fedkin.server.kernels import compile_kernels

    compile_kernels()
    from fedkin.server.process import run_node

    run_node(config)
