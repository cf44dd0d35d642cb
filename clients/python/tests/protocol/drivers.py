"""Runs each client in a process of its own, so that one test serves all three.

A driver gets its options as a JSON argument, and one operation on each line of its input: `open`, `resume`, `call`, `release`,
`receive_event`, `detach` or `close`. The drivers of HTTP clients also have `get_next_sequence`, `get_reply`, `confirm_reply`,
`count_references`, `abandon_offer`, `get_journal_end` and `read_feed`.
It starts them in that order, and prints `{id, result}` or `{id, error}` as each ends. `id` counts the lines from 0.
"""

import asyncio
import json
import os
import sys
from pathlib import Path

from cluster import BINARY, REPOSITORY

COMMANDS = {
    "python": [sys.executable, Path(__file__).with_name("python_driver.py")],
    "typescript": ["node", REPOSITORY / "clients/typescript/dist/protocol/test/protocol-driver.js"],
    "rust": [BINARY.with_name("examples") / "protocol_driver"],
}
CLIENTS = list(COMMANDS)
HTTP_CLIENTS = ["python", "typescript"]
MAX_LINE_BYTES = 32 << 20


class DriverError(Exception):
    def __init__(self, outcome, code, message):
        super().__init__(f"{code} ({outcome}): {message}")
        self.outcome, self.code = outcome, code


async def get_error(answer):
    try:
        result = await answer
    except DriverError as error:
        return error
    raise AssertionError(f"expected an error, but got {result!r}")


class Driver:
    def __init__(self, process):
        self.process = process
        self.answers = []
        self.reader = asyncio.create_task(self.read_answers())

    @classmethod
    async def start(cls, client, options):
        process = await asyncio.create_subprocess_exec(
            *COMMANDS[client],
            json.dumps(options),
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            limit=MAX_LINE_BYTES,
            env=os.environ | {"PYTHONPATH": str(REPOSITORY / "clients/python/src")},
        )
        return cls(process)

    async def read_answers(self):
        async for line in self.process.stdout:
            if not line.endswith(b"\n"):
                break
            answer = json.loads(line)
            future = self.answers[answer["id"]]
            if "error" in answer:
                future.set_exception(DriverError(**answer["error"]))
            else:
                future.set_result(answer["result"])
        for future in self.answers:
            if not future.done():
                future.set_exception(DriverError("unknown", "Crashed", "the driver has exited"))

    def send_operation(self, operation, **fields):
        self.process.stdin.write(json.dumps({"operation": operation, **fields}).encode() + b"\n")
        future = asyncio.get_running_loop().create_future()
        # A test need not await every answer.
        future.add_done_callback(asyncio.Future.exception)
        self.answers.append(future)
        return future

    def call_method(self, method, *arguments, target=0):
        return self.send_operation("call", target=target, method=method, arguments=arguments)

    async def kill(self):
        if self.process.returncode is None:
            self.process.kill()
        await self.reader
        await self.process.wait()
