"""`fedkin compile`."""

import time

import click

from fedkin.protocol.errors import ConfigurationError


@click.command("compile")
def command() -> None:
    """Compile a node's kernels, so that its first start takes seconds instead of a minute.

    Run it after each installation, on the node's machine, as the node's user and with the node's
    NUMBA_CACHE_DIR. A node of another release can keep running meanwhile.
    """
    started_at = time.monotonic()
    from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE

    if not IS_CACHE_WRITABLE:
        raise ConfigurationError("no directory for compiled kernels is writable: set NUMBA_CACHE_DIR to one")
    from fedkin.server.kernels import compile_kernels, get_cache_directory

    compile_kernels()
    duration_s = time.monotonic() - started_at
    click.echo(f"The kernels are ready after {duration_s:.0f} s, in and beside {get_cache_directory()}.")
