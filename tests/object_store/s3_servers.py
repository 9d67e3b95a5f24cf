"""S3 servers on loopback. A test is skipped if its program is not on PATH."""

import os
import shutil
import subprocess
import time
import urllib.error
import urllib.request
from contextlib import contextmanager

import pytest

from fedkin.testing.node_process import reserve_port

ACCESS_KEY = "dummy-access-key"
SECRET_KEY = "dummy-secret-key"
# Without credentials in its environment, obstore would request them from the cloud's metadata address.
CREDENTIALS = {"AWS_ACCESS_KEY_ID": ACCESS_KEY, "AWS_SECRET_ACCESS_KEY": SECRET_KEY}
START_TIMEOUT_S = 60


def run_minio(directory):
    environment = {
        "MINIO_ROOT_USER": ACCESS_KEY,
        "MINIO_ROOT_PASSWORD": SECRET_KEY,
        "MINIO_UPDATE": "off",
        "MINIO_BROWSER": "off",
    }
    command = ["minio", "server", "--quiet", directory / "data", "--address"]
    return _run_server(directory, command, environment, "/minio/health/cluster")


def run_rclone(directory):
    """`rclone serve s3` ignores `If-None-Match`."""
    key_pair = f"{ACCESS_KEY},{SECRET_KEY}"
    command = ["rclone", "serve", "s3", "--auth-key", key_pair, directory / "data", "--addr"]
    return _run_server(directory, command, {}, "/")


@contextmanager
def _run_server(directory, command, environment, health_path):
    """Yield the URL of a bucket. Meanwhile this process and its new children have the credentials."""
    if not shutil.which(command[0]):
        pytest.skip(f"{command[0]} is not on PATH")
    (directory / "data" / "bucket").mkdir(parents=True, exist_ok=True)
    reservation = reserve_port()
    address = f"127.0.0.1:{reservation.getsockname()[1]}"
    environment = {"PATH": os.environ["PATH"], "HOME": str(directory), **environment}
    with (
        reservation,
        subprocess.Popen([*command, address], env=environment) as process,
        pytest.MonkeyPatch.context() as patch,
    ):
        try:
            for name, value in CREDENTIALS.items():
                patch.setenv(name, value)
            deadline = time.monotonic() + START_TIMEOUT_S
            while not _is_serving(f"http://{address}{health_path}"):
                assert process.poll() is None and time.monotonic() < deadline, f"{command[0]} did not start"
                time.sleep(0.05)
            yield f"s3://bucket?endpoint=http://{address}"
        finally:
            process.kill()


def _is_serving(url):
    try:
        urllib.request.urlopen(url, timeout=START_TIMEOUT_S).close()
    except urllib.error.HTTPError as error:
        return error.code < 500
    except OSError:
        return False
    return True
