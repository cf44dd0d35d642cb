"""Times keyed transfers through `POST /v1/calls` on a new `kenvat dev`. Usage: time_single_calls.py KENVAT_BINARY"""

import asyncio
import itertools
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import aiohttp

DURATION_S = 3


async def time_transfers(url: str, token: str) -> None:
    async with aiohttp.ClientSession(headers={"authorization": f"Bearer {token}"}, raise_for_status=True) as http:

        async def call_method(**body: object) -> None:
            async with http.post(f"{url}/v1/calls", json=body) as response:
                await response.read()

        async def repeat_transfer(end_s: float) -> int:
            count = 0
            while time.monotonic() < end_s:
                arguments = [{"$ref": "wallet"}, 1, None, f"order-{next(order_numbers)}"]
                await call_method(target="treasury", method="transfer", arguments=arguments)
                count += 1
            return count

        order_numbers = itertools.count()
        await call_method(method="create_ledger", arguments=[{"name": "gold", "supply": {"units": 10**9}}], save="gold")
        await call_method(target="gold", method="get_treasury", save="treasury")
        await call_method(target="treasury", method="withdraw", arguments=[0, None, "wallet"], save="wallet")
        for in_flight_count in (1, 64):
            start_s = time.monotonic()
            counts = await asyncio.gather(*(repeat_transfer(start_s + DURATION_S) for _ in range(in_flight_count)))
            print(f"{in_flight_count} in flight: {sum(counts) / (time.monotonic() - start_s):.0f} calls/s")


with tempfile.TemporaryDirectory() as directory:
    command = [sys.argv[1], "dev", "--port", "0", "--json"]
    with subprocess.Popen(command, env=os.environ | {"KENVAT_HOME": directory}, stdout=subprocess.PIPE) as cluster:
        try:
            summary = json.loads(cluster.stdout.readline())
            token = re.findall(r"kv1_\w+", Path(summary["profile"]).read_text())[0]
            asyncio.run(time_transfers(summary["nodes"][0]["url"], token))
        finally:
            cluster.terminate()
