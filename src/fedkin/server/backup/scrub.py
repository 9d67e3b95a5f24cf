"""Rereads a backup's objects, so that damage is found while the cluster still has their rows."""

import time

from msgspec.structs import replace

from fedkin.protocol.transfer import ExportDefinition
from fedkin.server.backup.directory import BackupDirectory
from fedkin.server.backup.formats import ClientPage, Manifest, ScrubCursor, get_object_number
from fedkin.server.backup.segment_reader import SegmentReader

SCRUB_INTERVAL_S = 86_400.0


def is_scrub_due(manifest: Manifest, clock_s: float) -> bool:
    """A manifest of release 0.5.0 has no `checked_at_s`. A scrub in progress stays due."""
    return not manifest.checked_at_s or clock_s - manifest.checked_at_s > SCRUB_INTERVAL_S


async def scrub_objects(
    directory: BackupDirectory, manifest: Manifest, clock_s: float, deadline: float
) -> None:
    """Advance the scrub in `manifest` until the monotonic `deadline`. It stays valid after an error."""
    segments = {each.name: each for each in manifest.list_segments()}
    names = sorted(manifest.list_object_names())
    cursor = manifest.scrub or ScrubCursor(clock_s, get_object_number(names[-1]))
    for name in names:
        if name <= cursor.checked_name or get_object_number(name) > cursor.last_number:
            continue
        if segment := segments.get(name):
            reader = SegmentReader(directory, segment)
            await reader.read_intact_payloads({each.upload_id for each in (await reader.read_rows()).uploads})
        else:
            await directory.read_value(
                name, ClientPage if name in manifest.client_names else ExportDefinition
            )
        manifest.scrub = replace(cursor, checked_name=name)
        if time.monotonic() > deadline:
            return
    manifest.checked_at_s, manifest.scrub = cursor.started_at_s, None
