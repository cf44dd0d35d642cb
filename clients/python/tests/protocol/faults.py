"""Faults of one node. The cluster has all its processes again when the block ends."""

import asyncio
import contextlib
import os
import signal


@contextlib.asynccontextmanager
async def kill_node(cluster, index):
    address, cluster.has_had_fault = cluster.addresses[index], True
    os.kill(cluster.process_ids.pop(address), signal.SIGKILL)
    try:
        yield
    finally:
        while address not in cluster.process_ids:  # noqa: ASYNC110 (another thread sets it)
            await asyncio.sleep(0.05)


@contextlib.asynccontextmanager
async def pause_node(cluster, index):
    process_id, cluster.has_had_fault = cluster.process_ids[cluster.addresses[index]], True
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)
