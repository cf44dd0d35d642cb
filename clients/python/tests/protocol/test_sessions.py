"""What the manual promises about the sessions of every client."""

import asyncio
from base64 import b64decode

import pytest
from cluster import read_module

from kenvat_client import Home, OwnObject

from .drivers import CLIENTS, HTTP_CLIENTS, get_error
from .faults import kill_node, pause_node

pytestmark = pytest.mark.parametrize("name", CLIENTS)


def get_next_client(name):
    return CLIENTS[(CLIENTS.index(name) + 1) % len(CLIENTS)]


@pytest.mark.parametrize("inject_fault", [kill_node, pause_node])
async def test_pipelined_calls_run_once_and_in_order_when_their_node_fails(
    name, inject_fault, cluster, counter_token, start_behind_tcp_proxy
):
    driver, proxy = await start_behind_tcp_proxy(name)
    await driver.send_operation("open", token=counter_token)
    replies = [driver.call_method("add", 1) for _ in range(3000)]
    await replies[500]
    async with inject_fault(cluster, proxy.current_index):
        replies += [driver.call_method("add", 1) for _ in range(2000)]
        assert await asyncio.gather(*replies) == list(range(1, 5001))


async def test_calls_run_once_and_in_order_while_connections_are_reset(name, counter_token, start_behind_tcp_proxy):
    driver, proxy = await start_behind_tcp_proxy(name)
    await driver.send_operation("open", token=counter_token)
    replies = []
    for delay_ms in range(12):
        replies += [driver.call_method("add", 1) for _ in range(100)]
        await asyncio.sleep(delay_ms / 1000)
        proxy.reset_connections()
        await replies[-100]
    assert await asyncio.gather(*replies) == list(range(1, 1201))


async def test_results_are_exact_and_errors_state_their_outcome(name, counter_token, start_driver):
    driver = await start_driver(name)
    secret = await driver.send_operation("open", token=counter_token)
    assert await driver.call_method("add", {"$int": str(2**64 - 1)}) in [2**64 - 1, {"$int": str(2**64 - 1)}]
    for method, expected in [("add", ("failed", "Application")), ("subtract", ("rejected", "UnknownMethod"))]:
        error = await get_error(driver.call_method(method, 1))
        assert (error.outcome, error.code) == expected
    open_call = driver.call_method("add_later", 0, 600_000)
    await driver.send_operation("close")
    assert (await get_error(open_call)).outcome == "unknown"
    assert (await get_error(driver.call_method("get_count"))).outcome == "not_submitted"
    assert (await get_error((await start_driver(name)).send_operation("resume", secret=secret))).code == "SessionEnded"


@pytest.mark.parametrize("has_calls", [True, False])
async def test_superseded_client_can_neither_call_nor_close(name, has_calls, counter_token, start_driver):
    old, new = await start_driver(name), await start_driver(get_next_client(name))
    secret = await old.send_operation("open", token=counter_token)
    if has_calls:
        open_call = old.call_method("add_later", 1, 600_000)
        await old.call_method("get_count")
    await new.send_operation("resume", secret=secret)
    if has_calls:
        assert (await get_error(open_call)).outcome == "unknown"
    assert (await get_error(old.send_operation("close"))).code == "SessionTakenOver"
    assert (await get_error(old.call_method("add", 100))).outcome == "not_submitted"
    assert await new.call_method("add", 1) == 1
    await old.send_operation("resume", secret=secret)
    assert await old.call_method("add", 1) == 2


@pytest.mark.parametrize("delayed_operation", ["call", "resume", "close"])
async def test_delayed_request_of_a_crashed_process_has_no_effect(
    name, delayed_operation, counter_token, start_driver, start_behind_tcp_proxy
):
    (old, proxy), new = await start_behind_tcp_proxy(name), await start_driver(name)
    secret = await old.send_operation("open", token=counter_token)
    await old.call_method("add", 1)
    proxy.is_forwarding.clear()
    fields = {"call": {"target": 0, "method": "add", "arguments": [100]}, "resume": {"secret": secret}, "close": {}}
    old.send_operation(delayed_operation, **fields[delayed_operation])
    await proxy.has_held_data.wait()
    await old.kill()
    await new.send_operation("resume", secret=secret)
    proxy.is_forwarding.set()
    await asyncio.sleep(0.5)
    assert await new.call_method("add", 1) == 2


async def test_successor_gets_the_replies_to_the_calls_that_detach_has_delivered(name, home, open_offer, start_driver):
    (purse, offer_key), old, new = open_offer, await start_driver(name), await start_driver(get_next_client(name))
    secret = await old.send_operation("open", token=await home.export_token(purse))
    assert await old.call_method("get_balance") == 7
    for _ in range(50):
        old.call_method("wait_for_receipt", "bid")
    await old.send_operation("detach")
    await old.kill()
    await purse.cancel_offer(offer_key)
    await new.send_operation("resume", secret=secret)
    assert [(await new.send_operation("receive_event"))["result"]["amount"] for _ in range(50)] == [3] * 50


async def test_detach_delivers_a_release(name, home, counter, token, start_driver):
    await home.set_reference("counter", counter)
    driver = await start_driver(name)
    secret = await driver.send_operation("open", token=token)
    slot = (await driver.call_method("get_reference", "counter"))["$ref"]
    driver.send_operation("release", target=slot)
    await driver.send_operation("detach")
    await driver.send_operation("resume", secret=secret)
    assert (await get_error(driver.call_method("get_count", target=slot))).code == "InvalidReference"


@pytest.fixture
async def full_session_secret(client, home, administration, account_name):
    """The session's root is a registry, and its one unconfirmed reply exceeds the account's quota."""
    registry = (await home.spawn(read_module("registry"))).root
    await registry.call("put", "large", bytes(200_000), [])
    session = await client.open_session(await home.export_token(registry), retains_replies=True)
    await administration.set_quotas(account_name, {"max_session_event_bytes": 100_000})
    await session.root.call("get", "large")
    await session.detach()
    return session.expose_secret()


async def test_detach_delivers_or_reports_a_call_to_a_full_session(name, full_session_secret, start_driver):
    driver = await start_driver(name, timeout_ms=8000 if name in HTTP_CLIENTS else 60_000)
    await driver.send_operation("resume", secret=full_session_secret)
    call = driver.call_method("get", "absent")
    if name in HTTP_CLIENTS:
        error = await get_error(driver.send_operation("detach"))
        assert (error.outcome, error.code) == ("unknown", "Unavailable")
        return
    # Only the Rust client releases its calls, which the shard then admits beyond the quota.
    await driver.send_operation("detach")
    assert await call is None


async def test_detach_reports_a_call_that_a_takeover_has_discarded(name, full_session_secret, start_driver):
    old, new = await start_driver(name), await start_driver(name)
    await old.send_operation("resume", secret=full_session_secret)
    call = old.call_method("get", "absent")
    await new.send_operation("resume", secret=full_session_secret)
    assert (await get_error(call)).outcome == "unknown"
    assert (await get_error(old.send_operation("detach"))).code == "SessionTakenOver"


async def test_full_session_admits_a_call_once_its_events_are_handled(name, full_session_secret, start_driver):
    driver = await start_driver(name)
    await driver.send_operation("resume", secret=full_session_secret)
    call = driver.call_method("get", "absent")
    assert len((await driver.send_operation("receive_event"))["result"]) == 2
    driver.send_operation("receive_event")
    assert await call is None


async def test_session_has_the_idle_timeout_of_its_creator_and_its_account_can_close_it(
    name, home, administration, account_name, counter, counter_token, start_driver
):
    driver = await start_driver(name)
    assert (
        await get_error(driver.send_operation("open", token=counter_token, idle_timeout_ms=5))
    ).code == "InvalidArgument"
    await driver.send_operation("open", token=counter_token, idle_timeout_ms=3_600_000)
    open_call = driver.call_method("add_later", 1, 600_000)
    await driver.call_method("get_count")
    [entry] = [entry async for entry in administration.list_sessions(account_name) if entry["vat"] == counter.vat]
    assert (entry["idle_timeout_ms"], entry["pending_call_count"]) == (3_600_000, 1)
    assert [await home.close_session(entry["session"], min_idle_ms=idle_ms) for idle_ms in [10**6, 0]] == [False, True]
    assert (await get_error(open_call)).outcome == "unknown"


async def test_call_never_overtakes_the_confirmation_of_a_handled_reply(
    name, home, token, administration, account_name, start_driver
):
    registry = (await home.spawn(read_module("registry"))).root
    # One such reply exceeds what a session can hold while its account is at the quota.
    await registry.call("put", "large", bytes(40_000), [])
    await home.set_reference("registry", registry)
    driver = await start_driver(name)
    await driver.send_operation("open", token=token)
    slot = (await driver.call_method("get_reference", "registry"))["$ref"]
    await driver.call_method("set_reference", "listener", {"$own": 1})
    await (await home.get_reference("listener")).call("stay_unhandled")
    await administration.set_quotas(account_name, {"max_session_event_bytes": 1})
    for _ in range(30):
        data, _ = await driver.call_method("get", "large", target=slot)
        assert b64decode(data["$bytes"]) == bytes(40_000)


async def test_handled_events_are_confirmed_while_a_backlog_remains(name, client, home, token, start_driver):
    session = await client.open_session(token)
    await Home(session.root).set_reference("listener", OwnObject(1))
    await session.detach()
    listener = await home.get_reference("listener")
    for index in range(5):
        await listener.call("notify", index)

    async def get_event_bytes():
        return {entry["session"]: entry["event_bytes"] async for entry in home.list_sessions()}[session.id]

    driver = await start_driver(name)
    await driver.send_operation("resume", secret=session.expose_secret())
    initial_bytes = await get_event_bytes()
    for index in range(3):
        assert await driver.send_operation("receive_event") == {"arguments": [index]}
    while await get_event_bytes() >= initial_bytes:  # noqa: ASYNC110
        await asyncio.sleep(0.1)
