"""Runs the pods of an installed StatefulSet as processes, in the role of a kubelet."""

import base64
import re
import shutil
import ssl
import sys
import urllib.request
from contextlib import suppress

from fedkin.cluster.local.node_process import wait_until
from tests.kubernetes.api_server import TIMEOUT_S, start_process

CORE_PATH = "/api/v1/namespaces/retail"
STATEFUL_SET_PATH = "/apis/apps/v1/namespaces/retail/statefulsets/demand"
HOST_FORMAT = "demand-{}.demand-nodes.retail.svc.cluster.local"


class Pod:
    """Mount paths become directories below `directory`, and the pods' DNS names become `addresses`."""

    def __init__(self, server, index, addresses, directory, stack):
        self._server, self._addresses, self._stack = server, addresses, stack
        self._name, self.address = f"demand-{index}", addresses[index]
        self._root = directory / self._name
        self.log_path = directory / f"{self._name}.log"
        self.process = None

    def translate_text(self, text):
        for index, address in enumerate(self._addresses):
            text = text.replace(HOST_FORMAT.format(index), address)
        text = text.replace('"0.0.0.0"', f'"{self.address}"').replace("$(POD_NAME)", self._name)
        for mount in self.spec["containers"][0]["volumeMounts"]:
            text = text.replace(mount["mountPath"], str(self._root / mount["name"]))
        return text

    def update_files(self):
        """Replace the projected volume by switching one symbolic link, as a kubelet does."""
        (volume,) = self.spec["volumes"]
        version_directory = self._root / f"version-{len(list(self._root.glob('version-*')))}"
        for source in volume["projected"]["sources"]:
            ((kind, projection),) = source.items()
            data = self._server.get_object(f"{CORE_PATH}/{kind.lower()}s/{projection['name']}")["data"]
            for item in projection["items"]:
                value, path = data[item["key"]], version_directory / item["path"]
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_text(
                    base64.b64decode(value).decode() if kind == "secret" else self.translate_text(value)
                )
        (self._root / "link").symlink_to(version_directory)
        (self._root / "link").replace(self._root / volume["name"])

    def start_init_container(self):
        self.spec = self._server.get_object(STATEFUL_SET_PATH)["spec"]["template"]["spec"]
        self.update_files()
        self._start_container(*self.spec["initContainers"])

    def start_main_container(self):
        assert self.process.wait(TIMEOUT_S) == 0, self.log_path.read_text()
        self.is_founder = "Prepared" in self.log_path.read_text()
        self._start_container(*self.spec["containers"])

    def _start_container(self, container):
        self.log_path.write_text("")
        command = [sys.executable, "-m", "fedkin", *map(self.translate_text, container["args"])]
        self.process = start_process(command, self.log_path, self._stack)

    def wait_for_log(self, pattern):
        wait_until(lambda: re.search(pattern, self.log_path.read_text()), f"it logs {pattern}", TIMEOUT_S)

    def kill_container(self):
        self.process.kill()
        self.process.wait()

    def delete_volume(self):
        def is_deleted():  # The killed node's etcd may still be writing.
            shutil.rmtree(self._root / "data", ignore_errors=True)
            return not (self._root / "data").exists()

        wait_until(is_deleted, "the volume is deleted", TIMEOUT_S)

    def get_port(self, name):
        return next(
            port["containerPort"] for port in self.spec["containers"][0]["ports"] if port["name"] == name
        )

    def run_probe(self, name):
        request = self.spec["containers"][0][name]["httpGet"]
        url = f"{request['scheme']}://{self.address}:{self.get_port(request['port'])}{request['path']}"
        context = ssl.create_default_context(cafile=self._root / "config" / self._name / "ca.pem")
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        with suppress(OSError), urllib.request.build_opener(*handlers).open(url, timeout=30):
            return True
        return False

    def wait_for_probe(self, name):
        wait_until(lambda: self.run_probe(name), f"the {name} of {self._name} passes", TIMEOUT_S)
