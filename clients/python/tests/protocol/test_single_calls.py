"""Calls that are one HTTP request each, without a client or a session."""

import asyncio
import itertools

import aiohttp
import pytest

from .faults import kill_node


@pytest.fixture
async def post_call(cluster, token, cleanups):
    http = await cleanups.enter_async_context(aiohttp.ClientSession(headers={"authorization": f"Bearer {token}"}))

    async def post(target, method, *arguments, url=cluster.plain_urls[0], query="", **fields):
        body = {"target": target, "method": method, "arguments": arguments, **fields}
        async with http.post(f"{url}/v1/calls{query}", json=body) as response:
            return response.status, await response.json(content_type=None)

    return post


@pytest.fixture
async def purses(post_call):
    assert (await post_call(".", "create_ledger", {"name": "coin", "supply": {"units": 1000}}, save="mint"))[0] == 200
    assert (await post_call("mint", "get_treasury", save="treasury"))[0] == 200
    for _ in range(2):
        assert (await post_call("treasury", "withdraw", 5, None, "wallet-1", save="wallet"))[0] == 200


async def test_keyed_calls_take_effect_once_through_lost_answers_and_a_killed_node(
    cluster, home, purses, post_call, start_http_proxy
):
    request_numbers = itertools.count()

    async def lose_answers(exchange):
        answer = await exchange.forward()
        return (502, b"{}") if next(request_numbers) % 2 == 0 else answer

    async def transfer_unit(key):
        while True:
            answer = await post_call("treasury", "transfer", {"$ref": "wallet"}, 1, None, key, url=proxy.url)
            if answer[0] < 500:
                break
            await asyncio.sleep(0.05)
        assert answer == (200, {"result": None})

    proxy = await start_http_proxy(lose_answers)
    transfers = [asyncio.create_task(transfer_unit(f"order-{index}")) for index in range(100)]
    await transfers[0]
    async with kill_node(cluster, 1):
        await asyncio.gather(*transfers)
    assert [await post_call(name, "get_balance") for name in ["treasury", "wallet"]] == [
        (200, {"result": 895}),
        (200, {"result": 105}),
    ]
    # Only the killed node has left sessions behind.
    own_session = int(home.reference.session.id)
    assert {entry["idle_timeout_ms"] async for entry in home.list_sessions() if entry["session"] != own_session} <= {
        60_000
    }


async def test_invalid_call_has_no_effect_and_names_its_cause(home, purses, counter, post_call):
    await home.set_reference("counter", counter)
    wallet = {"$ref": "wallet"}
    for request, expected_status, expected_outcome, expected_text in [
        (post_call("treasury", "transfer", wallet, 1), 400, "not_submitted", "idempotency key as argument 4"),
        (post_call("mint", "seize", 1, 1), 400, "not_submitted", "would run seize again"),
        (post_call("wallet", "deposit", {"$ref": "treasury"}, 1), 400, "not_submitted", "call transfer"),
        (post_call("treasury", "transfer", {"$ref": 0}, 1, None, "a"), 400, "not_submitted", "must be a name"),
        (post_call("treasury", "transfer", {"$ref": "absent"}, 1, None, "a"), 422, "rejected", '"absent"'),
        (post_call("treasury", "withdraw", 6, None, "wallet-1"), 422, "rejected", "key"),
        (
            post_call(".", "get_account", [{"$ref": f"n{index}"} for index in range(65)]),
            413,
            "not_submitted",
            "64 names",
        ),
        (post_call("treasury", "get_balance", key="a"), 400, "not_submitted", "unknown field `key`"),
        (post_call("treasury", "get_balance", save="balance"), 422, "failed", "the call succeeded, but"),
        (post_call("counter", "add_later", 1, 600_000, query="?wait_ms=200"), 503, "unknown", "no reply after"),
    ]:
        status, body = await request
        assert (status, body["error"]["outcome"]) == (expected_status, expected_outcome), body
        assert expected_text in body["error"]["message"]
    assert await post_call("treasury", "get_balance") == (200, {"result": 995})
    while (await home.get_usage())["usage"]["session_count"] > 1:  # noqa: ASYNC110
        await asyncio.sleep(0.05)


async def test_save_stores_the_first_reference_of_the_answer(purses, post_call):
    options = {"subject": "ann", "purses": {"coin": {"purse": {"$ref": "wallet"}, "limit": 5}}}
    assert (await post_call(".", "create_wallet", options, save="ann"))[0] == 200
    _, body = await post_call("ann", "get_contents", save="facet")
    assert next(iter(body["result"]["purses"]["coin"])) == "deposit"
    assert (await post_call("facet", "get_spending_limit"))[0] == 422


async def test_call_runs_although_its_request_does_not_wait(purses, post_call):
    await post_call("treasury", "transfer", {"$ref": "wallet"}, 1, None, "order", query="?wait_ms=0")
    while await post_call("wallet", "get_balance") != (200, {"result": 6}):  # noqa: ASYNC110
        await asyncio.sleep(0.1)
