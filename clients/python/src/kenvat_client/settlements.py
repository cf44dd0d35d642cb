"""The settlements of all shards. `docs/marketplace.md` describes the feed."""

import asyncio
import json
import math
import time
from collections.abc import AsyncIterator, Mapping
from typing import cast

from .answers import is_settlement_batch
from .errors import KenvatError
from .nodes import Request, Requester
from .records import SettlementBatch

WAIT_S = 5


async def read_batches(
    requester: Requester, cursor: str | None, follow: bool, options: Mapping[str, object]
) -> AsyncIterator[list[SettlementBatch]]:
    """Yields the pages of a `Stream`, each with one batch."""

    async def fetch_batch(cursor: str | None, wait_s: int) -> SettlementBatch:
        body = json.dumps({**options, "cursor": cursor, "wait_ms": 1000 * wait_s}).encode()
        request = Request("POST", "/v1/settlements", is_settlement_batch, body, wait_s, decodes_integers=True)
        batch = cast(SettlementBatch, await requester.send_with_retries(request, math.inf if follow else None))
        # Another node may reach them.
        if shards := batch["unavailable_shards"]:
            requester.nodes.leave_node(requester.nodes.rotation_count, f"shards {shards} are unavailable")
        return batch

    batch, progress_s = await fetch_batch(cursor, 0), time.monotonic()
    while True:
        next_cursor, is_caught_up, next_batch = batch["cursor"], batch["is_caught_up"], None
        # The node prepares the next batch of a backlog while the caller handles this one.
        if batch["settlements"] and not is_caught_up:
            next_batch = asyncio.create_task(fetch_batch(next_cursor, 0))
            # The caller may stop before it needs that batch or its error.
            next_batch.add_done_callback(lambda task: task.cancelled() or task.exception())
        if next_cursor != cursor or batch["gaps"]:
            yield [batch]
            progress_s = time.monotonic()
        if not follow and is_caught_up:
            return
        if not follow and time.monotonic() > progress_s + requester.timeout_s:
            message = f"shards {batch['unavailable_shards']} are unavailable, so their settlements are missing"
            raise KenvatError("unknown", "Unavailable", message)
        cursor = next_cursor
        batch = await (next_batch or fetch_batch(cursor, WAIT_S if follow else 0))
