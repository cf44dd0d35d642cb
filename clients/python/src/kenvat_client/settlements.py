"""The settlements of all shards. `docs/marketplace.md` describes the feed."""

import asyncio
import json
import math
import re
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Mapping
from typing import cast

from .answers import is_settlement_batch
from .errors import KenvatError
from .nodes import Request, Requester
from .records import SettlementBatch

WAIT_S = 5
#: A node needs a second to find that a shard is unavailable, so the client stays for this time after it has left another.
MIN_NODE_DURATION_S = 5
POSITION_PATTERN = re.compile(r"_(\d+)\.(\d+)")


def _parse_positions(cursor: str) -> dict[int, int]:
    return {int(shard): int(number) for shard, number in POSITION_PATTERN.findall(cursor)}


class _FeedEnd:
    """Where a reader that does not follow stops: at the end that each shard's feed had when it first answered."""

    def __init__(self, fetch_end: Callable[[], Awaitable[SettlementBatch]]) -> None:
        self._fetch_end = fetch_end
        #: The end of each shard that has not been read to it, or infinity while it is unknown.
        self._numbers: dict[int, float] | None = None

    async def find_remaining_shards(self, batch: SettlementBatch) -> set[int]:
        if batch["is_caught_up"]:
            return set()
        numbers, unavailable_shards = self._numbers, set(batch["unavailable_shards"])
        if numbers is None or any(numbers[shard] == math.inf for shard in numbers.keys() - unavailable_shards):
            end = await self._fetch_end()
            ends: dict[int, float] = dict.fromkeys(unavailable_shards, 1)
            ends |= _parse_positions(end["cursor"]) | dict.fromkeys(end["unavailable_shards"], math.inf)
            numbers = ends if numbers is None else {shard: min(numbers[shard], ends.get(shard, 1)) for shard in numbers}
        positions = _parse_positions(batch["cursor"])
        self._numbers = {
            shard: number
            for shard, number in numbers.items()
            if shard in unavailable_shards or positions.get(shard, 1) < number
        }
        return set(self._numbers)


async def read_batches(
    requester: Requester, cursor: str | None, follow: bool, options: Mapping[str, object]
) -> AsyncIterator[list[SettlementBatch]]:
    """Yields the pages of a `Stream`, each with one batch."""
    leave_time_s = 0.0

    async def send_query(query: Mapping[str, object], wait_s: int) -> SettlementBatch:
        nonlocal leave_time_s
        body = json.dumps({**query, "wait_ms": 1000 * wait_s}).encode()
        request = Request("POST", "/v1/settlements", is_settlement_batch, body, wait_s, decodes_integers=True)
        batch = cast(SettlementBatch, await requester.send_with_retries(request, math.inf if follow else None))
        # Another node may reach them.
        if (shards := batch["unavailable_shards"]) and time.monotonic() >= leave_time_s:
            requester.nodes.leave_node(requester.nodes.rotation_count, f"shards {shards} are unavailable")
            leave_time_s = time.monotonic() + min(MIN_NODE_DURATION_S, requester.timeout_s / 4)
        return batch

    def fetch_batch(cursor: str | None, wait_s: int) -> Coroutine[object, object, SettlementBatch]:
        return send_query({**options, "cursor": cursor}, wait_s)

    end, deadline_s = _FeedEnd(lambda: send_query({"recent_count": 0, "max_count": 1}, 0)), math.inf
    batch = await fetch_batch(cursor, 0)
    while True:
        next_cursor, unavailable_shards, next_batch = batch["cursor"], batch["unavailable_shards"], None
        remaining_shards = None if follow else await end.find_remaining_shards(batch)
        is_blocked = remaining_shards is not None and remaining_shards.issubset(unavailable_shards)
        deadline_s = min(deadline_s, time.monotonic() + requester.timeout_s) if is_blocked else math.inf
        has_timed_out = time.monotonic() > deadline_s
        # The node prepares the next batch of a backlog while the caller handles this one.
        if batch["settlements"] and not batch["is_caught_up"] and not is_blocked:
            next_batch = asyncio.create_task(fetch_batch(next_cursor, 0))
            # The caller may stop before it needs that batch or its error.
            next_batch.add_done_callback(lambda task: task.cancelled() or task.exception())
        if next_cursor != cursor or batch["gaps"]:
            yield [batch]
        if remaining_shards == set():
            return
        if has_timed_out:
            message = f"shards {unavailable_shards} are unavailable, so their settlements are missing"
            raise KenvatError("unknown", "Unavailable", message)
        cursor = next_cursor
        batch = await (next_batch or fetch_batch(cursor, WAIT_S if follow else 0))
