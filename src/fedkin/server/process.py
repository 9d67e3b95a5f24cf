"""Runs one node as a process: logging, signals and the shutdown order."""

import asyncio
import gc
import logging
import signal
import sys

import numpy as np
import structlog
import uvloop

from fedkin.attention import compile_attention_kernels
from fedkin.attention.blend import blend_parameters
from fedkin.cluster.config import NodeConfig
from fedkin.protocol.errors import FedkinError
from fedkin.protocol.schema import DTYPES, FLOAT_DTYPES, Schema, view_bytes
from fedkin.server.http import serve_http
from fedkin.server.node import Node

_logger = structlog.get_logger()


def run_node(config: NodeConfig) -> None:
    """Serve until SIGTERM or SIGINT. Raises the error that stopped the node, if any."""
    _configure_logging(config)
    _compile_kernels()
    try:
        uvloop.run(_serve(config))
    except* FedkinError as errors:
        error: BaseException = errors
        while isinstance(error, BaseExceptionGroup):
            error = error.exceptions[0]
        raise error from None


async def _serve(config: NodeConfig) -> None:
    stop_event = asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_event.set)
    node = Node(config)
    gc.freeze()
    async with asyncio.TaskGroup() as tasks:
        node_task = tasks.create_task(node.run())
        await serve_http(node, stop_event)
        node_task.cancel()
    _logger.info("node_stopped")


def _configure_logging(config: NodeConfig) -> None:
    """Write one JSON object for each event to standard error."""
    structlog.contextvars.bind_contextvars(node_index=config.node_index)
    structlog.configure(
        processors=[
            structlog.contextvars.merge_contextvars,
            structlog.processors.add_log_level,
            structlog.processors.TimeStamper(fmt="iso"),
            structlog.processors.format_exc_info,
            structlog.processors.JSONRenderer(),
        ],
        wrapper_class=structlog.make_filtering_bound_logger(logging.INFO),
        logger_factory=structlog.WriteLoggerFactory(sys.stderr),
        cache_logger_on_first_use=True,
    )


def _compile_kernels() -> None:
    """Compile or load every numba kernel now. Later it would stall the event loop during a sync."""
    parameters = {name: np.ones(4, DTYPES[name]) for name in FLOAT_DTYPES}
    schema = Schema.from_parameters(parameters)
    payload = schema.pack(parameters)
    read_only_payload = view_bytes(payload.tobytes())
    blend_parameters(schema, [payload, read_only_payload], [0.5, 0.5])
    compile_attention_kernels()
