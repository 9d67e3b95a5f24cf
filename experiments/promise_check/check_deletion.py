"""Deletes one federation every 5 s, and checks that no node serves it or accepts its name afterwards."""

import argparse
import asyncio
import sys
import time
from collections import Counter
from pathlib import Path

from record import REQUESTS, RETRYABLE_STATUSES, Recorder

DELETION_INTERVAL_S = 5
PARAMETER_COUNT = 200_000


async def delete_federation(admin_path, history_path, index):
    """Return the (check, result) of each request that followed the deletion."""
    name = f"{history_path.stem}-{index}"
    recorder = Recorder(admin_path, history_path, PARAMETER_COUNT)
    recorder.prefix = f"/v1/federations/{name}"
    recorder.random.seed(index)
    body, _ = recorder.uploads.create_body("initial", 0, 0)
    async with recorder.session:
        for send_request in (
            lambda: recorder.send_admin_request("PUT", "", body, kind="create"),
            lambda: recorder.set_credentials(["store"], kind="enroll"),
            lambda: recorder.send_with_retries("sync", "store", 1),
            lambda: recorder.send_admin_request("DELETE", f"?confirm={name}", kind="delete"),
        ):
            if (event := await send_request())["status"] not in (200, 201, 204) and "receipt" not in event:
                return [(event["kind"], f"VIOLATION {event}")]
        requests = [REQUESTS[(index + node) % len(REQUESTS)] for node in recorder.nodes]
        *events, creation = await asyncio.gather(
            *(recorder.send(node, kind, "store", *numbers) for node, (kind, *numbers) in enumerate(requests)),
            recorder.send_admin_request("PUT", "", body, kind="create"),
        )
    return [("create again", describe_result(creation, (409,)))] + [
        ("client request", describe_result(event, (401, *RETRYABLE_STATUSES))) for event in events
    ]


def describe_result(event, expected_statuses):
    return str(event["status"]) if event["status"] in expected_statuses else f"VIOLATION {event}"


async def main(admin_file, history_file, duration_s):
    deadline, tasks = time.time() + duration_s, []
    while time.time() < deadline:
        tasks.append(asyncio.create_task(delete_federation(Path(admin_file), Path(history_file), len(tasks))))
        await asyncio.sleep(DELETION_INTERVAL_S)
    counts = Counter(result for results in await asyncio.gather(*tasks) for result in results)
    for (check, result), count in sorted(counts.items()):
        print(f"{count:5} {check}: {result[:400]}")
    return any(result.startswith("VIOLATION") for _, result in counts)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("admin_file")
    parser.add_argument("history_file")
    parser.add_argument("duration_s", type=float)
    sys.exit(asyncio.run(main(**vars(parser.parse_args()))))
