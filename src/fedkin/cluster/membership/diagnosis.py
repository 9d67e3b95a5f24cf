"""Tells whether etcd exited because of its data or because of the machine, by experiment.

etcd has the same exit codes for both, and its messages change between releases.
"""

import asyncio
import contextlib
import os
import shutil
import socket
from pathlib import Path

import msgspec

from fedkin.cluster.config import Member, NodeConfig
from fedkin.cluster.etcd.member_state import get_etcd_directory
from fedkin.cluster.etcd.process import (
    get_member_directory,
    get_member_name,
    resolve_bind_address,
    start_etcd,
)
from fedkin.cluster.etcd.version import EtcdProgram
from fedkin.cluster.local.node_process import LOOPBACK_HOST, reserve_port
from fedkin.cluster.network.tls import create_client_context
from fedkin.ledger.etcd.connection import EtcdConnection, EtcdError

_PROBE_TIMEOUT_S = 30.0
_RETRY_INTERVAL_S = 0.05


async def find_environment_fault(config: NodeConfig, program: EtcdProgram) -> str | None:
    """Return what stops etcd whatever its data holds, or None. The node's member must not be running."""
    try:
        address = await resolve_bind_address(config)
        for port in (config.member.etcd_client_port, config.member.etcd_peer_port):
            family = socket.AF_INET6 if ":" in address else socket.AF_INET
            socket.create_server((address, port), family=family).close()
        directory = get_member_directory(config)
        for path in [directory, *directory.rglob("*")]:
            if path.exists() and not os.access(path, os.R_OK | os.W_OK, effective_ids=True):
                return f"{path} is not readable and writable by user {os.geteuid()}"
        if not await _run_empty_member(config, program):
            return "etcd fails on an empty data directory too: see etcd_output"
    except OSError as error:
        return str(error)
    return None


async def _run_empty_member(config: NodeConfig, program: EtcdProgram) -> bool:
    """Return whether a one-member cluster with the same flags, certificates and file system commits.

    It has ports of its own, so that no node can mistake it for a member.
    """
    directory = get_etcd_directory(config) / "probe"
    async with contextlib.AsyncExitStack() as resources:
        ports = [resources.enter_context(reserve_port()).getsockname()[1] for _ in range(4)]
        config = msgspec.structs.replace(
            config,
            cluster_id=f"{config.cluster_id}-probe",
            node_index=0,
            members=[Member(LOOPBACK_HOST, *ports)],
            listen_host=None,
            data_directory=str(directory),
        )
        await _delete_directory(directory)
        resources.push_async_callback(_delete_directory, directory)
        get_etcd_directory(config).mkdir(parents=True)
        peer_urls = {get_member_name(0): [config.get_etcd_peer_url(0)]}
        process = await start_etcd(config, program, peer_urls, is_new_cluster=True)
        resources.push_async_callback(process.kill)
        context = create_client_context(config, alpn_protocols=["h2"], check_hostname=False)
        connection = EtcdConnection(LOOPBACK_HOST, config.member.etcd_client_port, context)
        resources.callback(connection.close)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_PROBE_TIMEOUT_S):
                while process.is_running:
                    with contextlib.suppress(EtcdError):
                        await connection.get_committed_revision(_PROBE_TIMEOUT_S)
                        return True
                    await asyncio.sleep(_RETRY_INTERVAL_S)
    return False


async def _delete_directory(directory: Path) -> None:
    await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)
