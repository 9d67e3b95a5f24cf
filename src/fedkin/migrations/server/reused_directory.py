"""Finds the fragments of another node index, which release 0.5.0 took over with a reused data directory.

No file records that mistake, so the fragments are compared with the uploads. Finalization needs every node to
be ready, and so to have passed this check.
"""

import asyncio
import random
from collections.abc import Sequence

import numpy as np

from fedkin.ledger.placement.configuration import Configuration
from fedkin.ledger.state import Upload
from fedkin.protocol.errors import ConfigurationError, FedkinError, NotFoundError
from fedkin.protocol.schema import Bytes
from fedkin.server.holder.codec import FragmentCodec
from fedkin.server.holder.copier import BATCH_BYTES
from fedkin.server.holder.reader import UploadLostError, UploadReader, get_upload_keys, is_converted
from fedkin.server.holder.symbols import list_fragment_views
from fedkin.server.state.context import NodeContext
from fedkin.server.timeouts import FAILURE_TIMEOUT_S


class ReusedDirectoryCheck:
    def __init__(self, context: NodeContext, reader: UploadReader) -> None:
        self.has_passed = not len(context.fragments.segments)
        self._context, self._reader = context, reader

    async def run(self) -> None:
        """Raises `ConfigurationError`. Only an upload from before the last resize can be affected."""
        context, cluster = self._context, self._context.state.cluster
        configuration = cluster.configuration
        if (
            not self.has_passed
            and cluster.level < 2
            and configuration.generation
            and cluster.grid.slice_count > 1
        ):
            await context.replica.write_checkpoint()
            async for page in context.replica.iterate_verified_uploads():
                uploads = [each for each in page if is_converted(configuration, each)]
                while uploads := await self._check_uploads(uploads):
                    await asyncio.sleep(FAILURE_TIMEOUT_S)
        self.has_passed = True

    async def _check_uploads(self, uploads: list[Upload]) -> list[Upload]:
        """Return those that could not be read."""
        context, failed = self._context, list[Upload]()
        while uploads := list(filter(context.is_retained, uploads)):
            size_bytes = context.registry.runtimes[uploads[0].federation].schema.size_bytes
            batch, uploads = uploads[: (count := max(1, BATCH_BYTES // size_bytes))], uploads[count:]
            configuration, own_node = context.state.cluster.configuration, context.config.node_index
            # Another node may have wrong fragments too, so each attempt has other sources.
            nodes = self._reader.rank_sources(range(configuration.node_count))
            nodes.sort(key=lambda node: (node == own_node, random.random()))
            try:
                payloads = await self._reader.read_payloads(batch, nodes)
            except NotFoundError:
                continue
            if own_node < configuration.node_count:
                await asyncio.to_thread(self._compare_fragments, configuration, batch, payloads)
            failed += (
                upload
                for upload, payload in zip(batch, payloads, strict=True)
                if isinstance(payload, FedkinError) and not isinstance(payload, UploadLostError)
            )
        return failed

    def _compare_fragments(
        self, configuration: Configuration, uploads: list[Upload], payloads: Sequence[Bytes | FedkinError]
    ) -> None:
        config = self._context.config
        stored = self._context.fragments.read_fragments(get_upload_keys(uploads, configuration))
        for payload, fragment in zip(payloads, list_fragment_views(stored), strict=True):
            if isinstance(payload, FedkinError) or not len(fragment):
                continue
            codec = FragmentCodec(configuration.grid, len(payload))
            expected = codec.encode_fragment(
                payload, config.node_index, codec.get_parity_count(len(fragment))
            )
            if not np.array_equal(fragment, expected):
                raise ConfigurationError(
                    f"data_directory {config.data_path} has fragments of another node index, since it was "
                    "reused under release 0.5.0. Start this node on an empty data_directory"
                )
