"""Sends HTTP requests as docs/api.md describes them, and writes each exchange to the history."""

import asyncio
import itertools
import json
import math
import random
import ssl
import time
import tomllib

import aiohttp

REQUEST_TIMEOUT_S = 20
RETRY_TIMEOUT_S = 180
RETRYABLE_STATUSES = (None, 421, 429, 503, 504)
RECORDED_HEADERS = ("Fedkin-Version", "Fedkin-Stale", "Fedkin-Round-Id", "Retry-After", "ETag")


async def forbid_retry(request, handler):
    """aiohttp would otherwise repeat a request after a lost connection, and the history would lack one."""
    try:
        return await handler(request)
    except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError) as error:
        raise aiohttp.ClientError(repr(error)) from error


class Connection:
    """`admin_paths` names the clusters in the order in which a move or a restore reaches them."""

    def __init__(self, admin_paths, history_path):
        self.admin_files = [tomllib.loads(path.read_text()) for path in admin_paths]
        self.select_cluster(0)
        certificates = "\n".join(each["ca_certificate"] for each in self.admin_files)
        self.tls_context = ssl.create_default_context(cadata=certificates)
        self.random = random.Random(history_path.stem)
        self._file = history_path.open("a", buffering=1)
        self.retry_timeout_s, self._tasks = RETRY_TIMEOUT_S, set()

    async def __aenter__(self):
        connector = aiohttp.TCPConnector(limit=0, keepalive_timeout=2, ssl=self.tls_context)
        self._session = aiohttp.ClientSession(connector=connector, middlewares=(forbid_retry,))
        return self

    async def __aexit__(self, exception_type, *_):
        async with self._session:
            while self._tasks and not exception_type:
                await self._tasks.pop()

    def select_cluster(self, index):
        admin_file = self.admin_files[index]
        self.cluster_index, self.admin_token = index, admin_file["admin_token"]
        self.endpoints = admin_file["endpoints"]

    def start_task(self, coroutine):
        """The task is awaited when the connection closes."""
        self._tasks.add(task := asyncio.create_task(coroutine))
        return task

    def write_event(self, event):
        self._file.write(json.dumps(event) + "\n")
        return event

    async def send_request(self, endpoint, method, path, token, body=None, headers=(), **event):
        """Return the unwritten event and the body of the response. Without a response its status is None."""
        event |= {"endpoint": endpoint, "status": None, "start": time.time()}
        headers = {"Authorization": f"Bearer {token}", **dict(headers)}
        if method == "POST":
            headers["Content-Type"] = "application/json"
        timeout = aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_S)
        try:
            async with self._session.request(
                method, endpoint + path, data=body, headers=headers, timeout=timeout
            ) as response:
                content = await response.read()
        except (aiohttp.ClientError, TimeoutError) as error:
            return event | {"end": time.time(), "message": repr(error)[:80]}, None
        event |= {"status": response.status, "end": time.time()}
        event["headers"] = {
            name: response.headers[name] for name in RECORDED_HEADERS if name in response.headers
        }
        if response.status >= 400:
            event |= json.loads(content)
            if location := event.pop("location", None):
                self.endpoints = location["endpoints"]
        return event, content

    async def retry_request(self, send_once):
        """Try one node after another, with a new attempt after each second without a response."""
        deadline, attempts = time.time() + self.retry_timeout_s, set()
        for index in itertools.count(self.random.randrange(2**16)):
            attempts.add(self.start_task(send_once(self.endpoints[index % len(self.endpoints)])))
            done, attempts = await asyncio.wait(attempts, timeout=1, return_when=asyncio.FIRST_COMPLETED)
            for event in (task.result() for task in done):
                is_saved = event.get("code") == "model_pending"
                if is_saved or event["status"] not in RETRYABLE_STATUSES or time.time() > deadline:
                    return event
            await asyncio.sleep(0.2)

    async def send_admin_request(self, method, path, body=None, **fields):
        async def send_once(endpoint):
            index = self.cluster_index
            event, content = await self.send_request(
                endpoint, method, path, self.admin_token, body, cluster_index=index, **fields
            )
            if event["status"] == 401 and index + 1 < len(self.admin_files):
                self.select_cluster(max(index + 1, self.cluster_index))
                event["status"] = None
            if event["status"] == 200 and method == "GET":
                event["result"] = json.loads(content)
            return self.write_event(event)

        return await self.retry_request(send_once)

    async def wait_for_stale_reads(self):
        """Return once every node has the earlier changes or has stopped answering, by the cluster's claim."""
        deadline = math.inf
        while time.time() < deadline:
            event = await self.send_admin_request("GET", "/v1/cluster/stale-reads", kind="stale_reads")
            deadline = min(deadline, time.time() + event.get("result", {}).get("remaining_s", 0))
            await asyncio.sleep(min(1, deadline - time.time()))

    async def poll_readiness(self, deadline):
        """Record each second which nodes of all clusters answer /readyz with 200."""
        endpoints = sorted({endpoint for each in self.admin_files for endpoint in each["endpoints"]})

        async def is_ready(endpoint):
            try:
                async with asyncio.timeout(1), self._session.get(endpoint + "/readyz") as response:
                    return response.status == 200
            except (aiohttp.ClientError, TimeoutError):
                return False

        while (start := time.time()) < deadline:
            *results, _ = await asyncio.gather(*map(is_ready, endpoints), asyncio.sleep(1))
            ready = list(itertools.compress(endpoints, results))
            self.write_event({"kind": "readiness", "start": start, "end": time.time(), "ready": ready})
