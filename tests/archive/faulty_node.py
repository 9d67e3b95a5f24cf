"""A node with short backup intervals, whose requests for backups fail as a JSON file beside the archive says.

The file is `faults`, with any of these keys:

    kind      "error", "lost_reply" or "missing"
    index     The request, counted from the file's last change, that fails with `kind`
    suffix    Instead of `index`: the first request whose key has this suffix, and whose method is `method`
    count     How many consecutive requests of that method fail. It is 1 by default
    rate      The share of all requests that is delayed, and then fails with a random kind

The node creates the file `faults.fired` when a request of `index` or `suffix` fails.
Its first argument is Python code with further patches.
"""

import asyncio
import json
import random
import sys
from contextlib import suppress
from pathlib import Path

from fedkin.cli import main
from fedkin.object_store import ObjectStoreError
from fedkin.object_store.directory import DirectoryStore
from fedkin.server.archive import backup_lag
from fedkin.server.backup import directory, draft

KINDS = "error", "lost_reply", "missing"


def omit_object(names):
    """No reader could tell that a listing omits the last manifest."""
    omitted_name = next((each for each in names if not each.endswith(".manifest")), None)
    return [each for each in names if each != omitted_name]


class FaultInjector:
    def __init__(self):
        self.faults, self.request_count, self.failing_method, self.remaining_count = {}, 0, "", 0
        self.generator = random.Random(0)

    async def choose_kind(self, store, method, key):
        path, faults = Path(store.url).with_name("faults"), {}
        with suppress(FileNotFoundError):
            faults = json.loads(path.read_text())
        if faults != self.faults:
            self.faults, self.request_count, self.failing_method, self.remaining_count = faults, 0, "", 0
        self.request_count += 1
        has_suffix = method == faults.get("method") and key.endswith(faults["suffix"])
        if not self.failing_method and (has_suffix or self.request_count == faults.get("index")):
            self.failing_method, self.remaining_count = method, faults.get("count", 1)
            path.with_suffix(".fired").touch()
        if self.remaining_count and method == self.failing_method:
            self.remaining_count -= 1
            return faults["kind"]
        if self.generator.random() < faults.get("rate", 0):
            await asyncio.sleep(self.generator.random() / 4)
            return self.generator.choice(KINDS)
        return None

    def wrap_method(self, method):
        original = getattr(DirectoryStore, method)

        async def call_or_fail(store, key, *arguments):
            first_key = key if isinstance(key, str) else next(iter(key), "")
            kind = (
                await self.choose_kind(store, method, first_key) if first_key.startswith("backups/") else None
            )
            if kind == "error":
                raise ObjectStoreError("an injected error")
            result = await original(store, key, *arguments)
            if kind == "lost_reply":
                raise ObjectStoreError("an injected loss of the reply")
            if kind == "missing" and method == "write_stream":
                Path(store.url, key).unlink(missing_ok=True)
            elif kind == "missing":
                return omit_object(result) if method == "list_names" else None
            return result

        setattr(DirectoryStore, method, call_or_fail)


if __name__ == "__main__":
    backup_lag._ARCHIVE_INTERVALS_PER_BACKUP = 5
    directory._RETRY_DELAYS_S = (0.01,) * 4
    draft._MAX_BACKLOG_PART_BYTES = 2**20
    injector = FaultInjector()
    for name in "write_stream", "read_object", "read_range", "list_names", "delete_objects":
        injector.wrap_method(name)
    exec(sys.argv.pop(1))
    main()
