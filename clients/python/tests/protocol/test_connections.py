"""Every client behind a proxy that loses, replaces or delays the bytes of its connections."""

import asyncio

import pytest
from cluster import read_module

from .drivers import CLIENTS, get_error

pytestmark = pytest.mark.parametrize("name", CLIENTS)


@pytest.mark.parametrize("fault", ["lose_requests", "lose_answers", "answer_with_notice"])
async def test_each_operation_takes_effect_once_although_its_first_attempt_fails(
    name, fault, home, counter, counter_token, start_behind_tcp_proxy
):
    driver, proxy = await start_behind_tcp_proxy(name)

    async def run_with_fault(operation, **fields):
        proxy.fault = fault
        answer = driver.send_operation(operation, **fields)
        await proxy.has_injected_fault.wait()
        await asyncio.sleep(0.3)
        proxy.fault = None
        proxy.has_injected_fault.clear()
        return await answer

    async def count_sessions():
        return len([entry async for entry in home.list_sessions() if entry["vat"] == counter.vat])

    await driver.send_operation("open", token=counter_token)
    secret = await run_with_fault("open", token=counter_token)
    assert await count_sessions() == 2
    assert await run_with_fault("call", target=0, method="add", arguments=[7]) == 7
    await driver.send_operation("detach")
    await run_with_fault("resume", secret=secret)
    assert await driver.call_method("add", 1) == 8
    await run_with_fault("close")
    assert await count_sessions() == 1


@pytest.mark.parametrize("fault", ["lose_requests", "answer_with_notice"])
async def test_close_fails_while_no_node_gets_it(name, fault, counter_token, start_behind_tcp_proxy):
    driver, proxy = await start_behind_tcp_proxy(name, timeout_ms=8000)
    await driver.send_operation("open", token=counter_token)
    proxy.fault = fault
    assert (await get_error(driver.send_operation("close"))).code == "Unavailable"


async def test_call_whose_transfers_outlast_the_response_timeout_succeeds(name, home, start_behind_tcp_proxy):
    driver, proxy = await start_behind_tcp_proxy(name)
    await driver.send_operation("open", token=await home.export_token((await home.spawn(read_module("registry"))).root))
    proxy.bytes_per_s, value = 100_000, {"$bytes": "A" * 400_000}
    await driver.call_method("put", "large", value, [])
    assert await driver.call_method("get", "large") == [value, []]
