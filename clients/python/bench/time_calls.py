"""Repeats one call and prints the elapsed seconds. `npm run bench` in `clients/typescript` runs it.

Usage: time_calls.py URL CA_PATH REFERENCE_NAME METHOD CALL_COUNT IN_FLIGHT_COUNT < ARGUMENTS_JSON, with KENVAT_TOKEN set
"""

import asyncio
import json
import os
import sys
import time
from pathlib import Path

from kenvat_client import Client, Home
from kenvat_client.values import decode_value


async def time_calls(client, name, method, call_count, in_flight_count):
    session = await client.open_session(os.environ["KENVAT_TOKEN"])
    target, arguments = await Home(session.root).get_reference(name), decode_value(json.load(sys.stdin), session)
    call_numbers = iter(range(int(call_count)))

    async def run_calls():
        for _ in call_numbers:
            await target.call(method, *arguments)

    start_s = time.perf_counter()
    await asyncio.gather(*(run_calls() for _ in range(int(in_flight_count))))
    print(time.perf_counter() - start_s)
    await session.close()


with Client([sys.argv[1]], ca_certificate=Path(sys.argv[2]).read_text()) as client:
    asyncio.run(time_calls(client, *sys.argv[3:]))
