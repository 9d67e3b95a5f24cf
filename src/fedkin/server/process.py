"""Runs one node as a process: logging, signals and the shutdown order."""

import asyncio
import atexit
import gc
import logging
import os
import resource
import signal
import sys
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from itertools import starmap
from pathlib import Path
from typing import TextIO, cast

import structlog
import uvloop

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.etcd.derived_certificates import add_derived_certificates
from fedkin.cluster.membership.disk_identity import verify_disk_identity
from fedkin.cluster.membership.log_directories import apply_saved_members, erase_data_directory
from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE
from fedkin.migrations.cluster.upgrade_check import wait_for_upgraded_peers
from fedkin.migrations.server.space_check import check_local_space, check_upgrade_space
from fedkin.protocol.concurrency import ThreadPool
from fedkin.protocol.errors import FedkinError
from fedkin.protocol.supervision import raise_unhandled_errors
from fedkin.server.backup.service import run_backups
from fedkin.server.http import serve_http
from fedkin.server.http.start_up import answer_health_checks
from fedkin.server.maintenance.unsynced_files import sync_data_directory
from fedkin.server.monitoring.certificates import monitor_certificates
from fedkin.server.node import Node
from fedkin.server.runtime.gc_pauses import limit_gc_pauses
from fedkin.server.runtime.heap_prefault import prefault_heap
from fedkin.server.runtime.log_writer import LogWriter

MAX_OPEN_FILE_COUNT = 2**20

_logger = structlog.get_logger()


def run_node(config: NodeConfig) -> None:
    """Serve until SIGTERM or SIGINT. After a fatal error, log `node_failed` and exit with status 1."""
    _configure_logging(config, log_writer := LogWriter(sys.stderr.fileno()))
    _raise_open_file_limit()
    if not IS_CACHE_WRITABLE:
        _logger.warning("kernel_cache_unwritable", hint="set NUMBA_CACHE_DIR, or every start compiles")
    with closing(log_writer), prefault_heap():
        try:
            verify_disk_identity(config)
            atexit.register(_create_empty_wal_files, config.data_path)
            sync_data_directory(config.data_path)
            uvloop.run(_serve_node(add_derived_certificates(apply_saved_members(config))))
        except Exception as error:
            _log_fatal_error(error)
            sys.exit(1)


def _create_empty_wal_files(data_path: Path) -> None:
    """Let a copy of `data_path` overwrite a later crash's write-ahead logs, which SQLite would apply to it.

    SQLite deletes them when the last thread's connection closes, so this must run after the threads end.
    """
    # An ended thread's connection stays open until it is collected, since its statement cache is a cycle.
    gc.unfreeze()
    gc.collect()
    for path in (*data_path.glob("*.sqlite"), *data_path.glob("etcd*/*.sqlite")):
        with suppress(OSError), path.with_name(f"{path.name}-wal").open("xb") as file:
            # As SQLite does, so that the database's owner can open it after a run as root.
            status = path.stat()
            os.fchmod(file.fileno(), status.st_mode & 0o777)
            os.fchown(file.fileno(), status.st_uid, status.st_gid)


def _log_fatal_error(error: Exception) -> None:
    """Log the first error as `cause`, and the tracebacks unless all errors are a `FedkinError`."""
    _, unexpected_errors = ExceptionGroup("unexpected errors", [error]).split(FedkinError)
    while isinstance(error, ExceptionGroup):
        error = error.exceptions[0]
    cause = str(error) if isinstance(error, FedkinError) else f"{type(error).__name__}: {error}"
    _logger.error("node_failed", exc_info=unexpected_errors, cause=cause)


async def _serve_node(config: NodeConfig) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPool(None, "asyncio"))
    check_local_space(config)
    await wait_for_upgraded_peers(config)
    await check_upgrade_space(config)
    stop_event = asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_event.set)
    with answer_health_checks(config):
        node = Node(config)
    gc.freeze()
    async with asyncio.TaskGroup() as tasks:
        restarted: dict[str, Callable[[], Awaitable[None]]] = {
            "gc_pauses": limit_gc_pauses,
            "certificate_expiry": lambda: monitor_certificates(node.certificates.expiry_times),
            "certificate_reload": node.certificates.reload_repeatedly,
        }
        coroutines = [raise_unhandled_errors(), node.run(), run_backups(node)]
        coroutines += starmap(node.context.jobs.run_task, restarted.items())
        background_tasks = [tasks.create_task(coroutine) for coroutine in coroutines]
        removal = tasks.create_task(node.logs.wait_until_unneeded())
        removal.add_done_callback(lambda _: stop_event.set())
        await serve_http(node, stop_event)
        for task in (*background_tasks, removal):
            task.cancel()
    if not removal.cancelled():
        await asyncio.to_thread(erase_data_directory, config)
        _logger.info("node_removed")
    _logger.info("node_stopped")


def _configure_logging(config: NodeConfig, log_writer: LogWriter) -> None:
    """Write one JSON object for each event."""
    file = cast(TextIO, log_writer)
    processors: list[structlog.typing.Processor] = [
        structlog.contextvars.merge_contextvars,
        structlog.processors.add_log_level,
        structlog.processors.TimeStamper(fmt="iso"),
        structlog.processors.format_exc_info,
    ]
    renderer, handler = structlog.processors.JSONRenderer(), logging.StreamHandler(file)
    handler.setFormatter(structlog.stdlib.ProcessorFormatter(renderer, foreign_pre_chain=processors))
    logging.basicConfig(handlers=[handler])  # asyncio reports errors through `logging`.
    logging.captureWarnings(True)
    sys.unraisablehook = _log_unraisable_error
    structlog.contextvars.bind_contextvars(node_index=config.node_index)
    structlog.configure(
        processors=[*processors, renderer],
        wrapper_class=structlog.make_filtering_bound_logger(logging.INFO),
        logger_factory=structlog.WriteLoggerFactory(file),
        cache_logger_on_first_use=True,
    )


def _log_unraisable_error(arguments: "sys.UnraisableHookArgs") -> None:
    """A finalizer can run while its thread is logging, and only the lock of `logging` is reentrant."""
    logging.getLogger(__name__).warning("finalizer_failed", exc_info=arguments.exc_value)


def _raise_open_file_limit() -> None:
    """Raise the soft limit, usually 1,024, so that idle connections cannot use up the descriptors."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    limit = max(soft_limit, min(hard_limit, MAX_OPEN_FILE_COUNT))
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard_limit))
