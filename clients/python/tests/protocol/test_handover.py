"""Hands one session between the clients while nodes fail, and checks the record of all calls against the manual."""

import asyncio
import itertools
import random
from dataclasses import dataclass, field

from .drivers import CLIENTS, Driver, get_error
from .faults import kill_node, pause_node

SEED = 1
TURN_COUNT = 18
MAX_PENDING_COUNT = 300


@dataclass
class Turn:
    """One client's ownership of the session, whose root is a counter."""

    name: str
    driver: Driver
    initial_count: int
    #: The amount and the answer of each call.
    calls: list = field(default_factory=list)
    #: The calls that a successful `detach` has delivered.
    min_executed_count: int = 0
    #: The calls that were made before the next resume returned.
    max_executed_count: int = 0

    async def make_calls(self, generator):
        while True:
            if len(self.calls) >= MAX_PENDING_COUNT:
                await asyncio.wait([self.calls[-MAX_PENDING_COUNT][1]])
            for _ in range(20):
                amount = generator.randrange(1, 1 << 24)
                self.calls.append((amount, self.driver.call_method("add", amount)))
            await asyncio.sleep(0.005)

    async def wait_for_answers(self):
        await asyncio.gather(*(answer for _, answer in self.calls), return_exceptions=True)

    def list_errors(self):
        return [answer.exception() for _, answer in self.calls if answer.done() and answer.exception()]

    def check_calls(self, final_count):
        """The calls that ran are a prefix of the calls, and each reply is that of its own call."""
        counts, last_answered = [self.initial_count], 0
        for amount, answer in self.calls:
            error = answer.exception()
            is_refused = error and error.outcome != "unknown"
            counts.append(counts[-1] + (0 if is_refused else amount))
            if not error:
                assert answer.result() == counts[-1], f"call {len(counts) - 1} of {self.name} got a wrong reply"
                last_answered = len(counts) - 1
        possible_counts = counts[max(last_answered, self.min_executed_count) : self.max_executed_count + 1]
        assert final_count in possible_counts, f"{self.name} lost a call, or one ran late or twice"


async def inject_faults(cluster, generator, faults):
    for inject_fault in itertools.cycle(faults):
        async with inject_fault(cluster, generator.randrange(3)):
            await asyncio.sleep(generator.uniform(0.2, 2.5))
        await asyncio.sleep(generator.uniform(0.5, 1.5))


async def stop_task(task):
    task.cancel()
    await asyncio.wait([task])


async def run_turns(secret, start_driver, names, generator):
    turns, caller = [], None
    for name in names:
        driver = await start_driver(name)
        ending = turns and generator.choice(["calls", "calls", "crashes", "detaches"])
        if turns:
            await asyncio.sleep(generator.uniform(0, 0.5))
            assert all(error.code == "Overloaded" for error in turns[-1].list_errors()), "a false takeover"
        if ending in ("crashes", "detaches"):
            await stop_task(caller)
            if ending == "detaches":
                await turns[-1].driver.send_operation("detach")
                turns[-1].min_executed_count = len(turns[-1].calls)
            await turns[-1].driver.kill()
        await driver.send_operation("resume", secret=secret)
        if turns:
            turns[-1].max_executed_count = len(turns[-1].calls)
        turn = Turn(name, driver, await driver.call_method("get_count"))
        previous_caller, caller = caller, asyncio.create_task(turn.make_calls(generator))
        if ending == "calls":
            await stop_task(previous_caller)
            await get_error(turns[-1].driver.call_method("add", 1 << 40))
            assert (await get_error(turns[-1].driver.send_operation("close"))).code == "SessionTakenOver"
            await turns[-1].wait_for_answers()
            await turns[-1].driver.kill()
        if turns:
            turns[-1].check_calls(turn.initial_count)
        turns.append(turn)
    await stop_task(caller)
    turns[-1].max_executed_count = len(turns[-1].calls)
    await turns[-1].wait_for_answers()
    turns[-1].check_calls(await turns[-1].driver.call_method("get_count"))
    return turns


async def test_calls_of_successive_owners_run_once_and_in_order_while_nodes_fail(
    cluster, client, counter_token, start_driver
):
    generator, session = random.Random(SEED), await client.open_session(counter_token)
    faults = asyncio.create_task(inject_faults(cluster, random.Random(SEED), [kill_node, pause_node]))
    try:
        turns = await run_turns(
            session.expose_secret(), start_driver, generator.choices(CLIENTS, k=TURN_COUNT), generator
        )
    finally:
        assert not faults.done()
        await stop_task(faults)
    assert sum(len(turn.calls) for turn in turns) > 20 * TURN_COUNT
