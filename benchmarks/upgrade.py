"""Upgrades a loaded cluster from release 0.4.0 as the changelog says, and reports that release's clients.

Run `fedkin compile` first. The exit status is 1 if a sync has raised or an answer was wrong.
"""

import contextlib
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click

from fedkin.cluster.local.node_process import NodeProcess, wait_until


@click.command(help=__doc__)
@click.argument("old_command", type=click.Path(exists=True))
@click.option("--nodes", "node_count", default=3)
@click.option("--port", default=7400, help="The first one. Each node uses four.")
@click.option("--clients", "client_count", default=12_000)
@click.option("--history-syncs", "history_count", default=12_000, help="Further syncs before the upgrade.")
@click.option(
    "--expired-syncs", "expired_count", default=0, help="Synthetic history, with a cold page cache."
)
@click.option("--syncs-per-s", default=20)
def main(
    old_command: str,
    node_count: int,
    port: int,
    client_count: int,
    history_count: int,
    expired_count: int,
    syncs_per_s: int,
) -> None:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "cluster"
        addresses = [f"127.0.0.1:{port + 4 * index}" for index in range(node_count)]
        run_quietly(old_command, "cluster", "init", *addresses, "--tls", f"--directory={directory}")
        paths = sorted(directory.glob("node-*/node.toml"))
        for path in paths:
            run_quietly(old_command, "cluster", "bootstrap", f"--config={path}")

        def start_nodes(log_name: str, *command: str) -> list[NodeProcess]:
            """Return once all serve."""
            logs = [path.with_name(log_name) for path in paths]
            nodes = [
                NodeProcess([*command, "serve", f"--config={path}"], log)
                for path, log in zip(paths, logs, strict=True)
            ]
            for node in nodes:
                stack.callback(node.kill)
            wait_until(lambda: all("node_serving" in log.read_text() for log in logs), "all serve", 600)
            return nodes

        old_nodes = start_nodes("old.log", old_command)
        burst = [old_command, "bench", "burst", f"--admin-file={directory / 'admin.toml'}", "--processes=1"]
        burst += [f"--clients={client_count}", "--parameters=2000", "--encoding=int8", "--front-share=0"]
        run_quietly(*burst, f"--syncs={history_count}", "--concurrency=64")
        if expired_count:
            stop_nodes(old_nodes)
            script, ledgers = (
                Path(__file__).with_name("release_history.py"),
                directory.glob("node-*/data/ledger.sqlite"),
            )
            subprocess.run(
                [Path(old_command).with_name("python"), script, str(expired_count), *ledgers], check=True
            )
            old_nodes = start_nodes("restarted.log", old_command)
        start_time = time.time() + 20
        burst += ["--no-preload", f"--syncs={40 * syncs_per_s}", "--duration=40", f"--start-at={start_time}"]
        load = stack.enter_context(subprocess.Popen(burst))
        time.sleep(start_time + 5 - time.time())
        stopped_at = time.monotonic()
        stop_nodes(old_nodes)
        started_at = time.monotonic()
        start_nodes("new.log", sys.executable, "-m", "fedkin")
        click.echo(f"Stop {started_at - stopped_at:.1f} s, start {time.monotonic() - started_at:.1f} s")
        exit_code, logs = load.wait(), [path.with_name("new.log") for path in paths]
        wait_until(lambda: all("history_converted" in log.read_text() for log in logs), "all convert", 86_400)
        click.echo(f"The history was converted within {time.monotonic() - started_at:.0f} s")
        sys.exit(exit_code)


def stop_nodes(nodes: list[NodeProcess]) -> None:
    for node in nodes:
        node.request_stop()
    for node in nodes:
        node.wait(60)


def run_quietly(*command: str) -> None:
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
