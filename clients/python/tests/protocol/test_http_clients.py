"""The HTTP clients behind a load balancer that loses, replaces and refuses requests.

The Rust client does not speak HTTP. `test_connections.py` has the faults that a proxy can cause for it too.
"""

import asyncio
import itertools
import json
import math
import time

import pytest
from proxies import refuse_first_attempts, refuse_matches

from .drivers import HTTP_CLIENTS, get_error

pytestmark = pytest.mark.parametrize("name", HTTP_CLIENTS)

NOTICES = [
    (200, b'{"state":"failed","events":"paused","secret":"none","epoch":"x"}'),
    (200, b"<h1>Maintenance \xff</h1>"),
    (202, b"[]"),
    (204, b""),
    (307, b""),
    (401, b'{"error":{"code":"login","message":"sign in"}}'),
    (409, b'{"error":"conflict"}'),
    (410, b"null"),
    (599, b""),
]


@pytest.mark.parametrize("notice", NOTICES, ids=lambda notice: str(notice[0]))
async def test_each_request_is_repeated_after_an_answer_of_a_proxy(
    name, notice, counter_token, start_driver, start_behind_http_proxy
):
    old, new = [await start_behind_http_proxy(name, refuse_first_attempts(notice)) for _ in range(2)]
    secret = await old.send_operation("open", token=counter_token, retains_replies=True)
    assert await asyncio.gather(old.call_method("add", 1), old.call_method("add", 2)) == [1, 3]
    await old.send_operation("confirm_reply", sequence=2)
    await old.send_operation("detach")

    await new.send_operation("resume", secret=secret, sequences=[1, 2, 3])
    assert await new.send_operation("get_reply", sequence=1) == 1
    assert (await get_error(new.send_operation("get_reply", sequence=2))).code == "ReplyConfirmed"
    assert (await get_error(new.send_operation("get_reply", sequence=3))).code == "NeverArrived"
    await new.send_operation("close")
    assert (await get_error(old.send_operation("resume", secret=secret))).code == "SessionEnded"


async def test_close_fails_while_a_proxy_answers_it(name, counter_token, start_behind_http_proxy):
    rule = refuse_matches(lambda exchange: exchange.method == "DELETE", (204, b""))
    driver = await start_behind_http_proxy(name, rule, timeout_ms=8000)
    await driver.send_operation("open", token=counter_token)
    assert (await get_error(driver.send_operation("close"))).code == "Unavailable"


async def test_calls_run_once_although_answers_are_lost(name, counter_token, start_behind_http_proxy):
    request_numbers = itertools.count()

    async def lose_answers(exchange):
        number, answer = next(request_numbers), await exchange.forward()
        return (502, b"<html>Bad Gateway</html>") if number % 5 == 0 else answer

    driver = await start_behind_http_proxy(name, lose_answers)
    await driver.send_operation("open", token=counter_token)
    counts = []
    for _ in range(30):
        counts += await asyncio.gather(*(driver.call_method("add", 1) for _ in range(10)))
    assert counts == list(range(1, 301))


@pytest.mark.parametrize("refusal", [(403, b"<h1>Forbidden</h1>"), (200, b"Request rejected"), None], ids=str)
async def test_only_the_calls_that_a_firewall_refuses_fail(name, refusal, counter_token, start_behind_http_proxy):
    driver = await start_behind_http_proxy(name, refuse_matches(lambda exchange: b"<iframe" in exchange.body, refusal))
    await driver.send_operation("open", token=counter_token)
    replies = [driver.call_method("add", "<iframe>" if index in (1, 150) else 1) for index in range(300)]
    for index in (150, 1):
        error = await get_error(replies.pop(index))
        assert (error.outcome, error.code) == ("not_submitted", "ProxyRefused")
    assert await asyncio.gather(*replies) == list(range(1, 299))


@pytest.mark.parametrize("refusal", [(413, b"<html>Too large</html>"), None], ids=str)
async def test_body_limit_splits_batches_and_fails_only_larger_calls(
    name, refusal, counter_token, start_behind_http_proxy
):
    driver = await start_behind_http_proxy(name, refuse_matches(lambda exchange: len(exchange.body) > 20_000, refusal))
    await driver.send_operation("open", token=counter_token)
    replies = [driver.call_method("add", "€" * 10_000 if index == 2000 else 1) for index in range(2002)]
    error = await get_error(replies.pop(2000))
    assert (error.outcome, error.code) == ("not_submitted", "LimitExceeded")
    assert await asyncio.gather(*replies) == list(range(1, 2002))


async def test_call_that_has_run_gets_its_reply_although_its_repeat_is_refused(
    name, counter_token, start_behind_http_proxy
):
    attempt_numbers = itertools.count()

    async def refuse_repeats(exchange):
        if b'"add"' not in exchange.body:
            return await exchange.forward()
        if next(attempt_numbers) > 0:
            return 413, b""
        await exchange.forward(exchange.url.replace("pipelined=true", "pipelined=false"))
        return 502, b""

    driver = await start_behind_http_proxy(name, refuse_repeats)
    await driver.send_operation("open", token=counter_token)
    assert await driver.call_method("add", 7) == 7
    assert next(attempt_numbers) == 2


async def test_rate_limit_fails_no_call(name, counter_token, start_behind_http_proxy):
    attempt_numbers = itertools.count()
    rule = refuse_matches(lambda exchange: b'"add"' in exchange.body and next(attempt_numbers) < 10, (429, b""))
    driver = await start_behind_http_proxy(name, rule)
    await driver.send_operation("open", token=counter_token)
    assert await driver.call_method("add", 7) == 7


async def test_command_that_a_node_has_lost_is_sent_again(name, counter_token, start_behind_http_proxy):
    attempt_numbers = itertools.count()

    async def lose_command(exchange):
        if b'"add"' in exchange.body and next(attempt_numbers) > 0:
            return await exchange.forward()
        if "/calls" not in exchange.url:
            return await exchange.forward()
        await asyncio.sleep(0.05)
        return 200, b'{"events":[],"admitted_sequence":0}'

    driver = await start_behind_http_proxy(name, lose_command)
    await driver.send_operation("open", token=counter_token)
    assert await driver.call_method("add", 7) == 7


async def test_session_ends_if_its_shard_has_lost_admitted_commands(name, counter_token, start_behind_http_proxy):
    has_lost_data = False

    async def report_loss(exchange):
        return (
            (200, b'{"events":[],"admitted_sequence":0,"last_event":0}') if has_lost_data else await exchange.forward()
        )

    driver = await start_behind_http_proxy(name, report_loss)
    await driver.send_operation("open", token=counter_token)
    await driver.call_method("add", 1)
    has_lost_data = True
    error = await get_error(driver.call_method("add", 1))
    assert (error.outcome, error.code) == ("unknown", "SessionEnded")


@pytest.mark.parametrize("status", [413, 414])
async def test_replies_behind_a_retained_one_are_confirmed_despite_a_url_limit(
    name, status, client, counter_token, start_behind_http_proxy
):
    driver = await start_behind_http_proxy(
        name, refuse_matches(lambda exchange: len(exchange.url) > 400, (status, b""))
    )
    secret = await driver.send_operation("open", token=counter_token, retains_replies=True)
    await asyncio.gather(*(driver.call_method("add", 1) for _ in range(600)))
    await asyncio.gather(*(driver.send_operation("confirm_reply", sequence=sequence) for sequence in range(2, 600)))
    await driver.send_operation("detach")
    events = (await client.resume_session(secret)).receive_events()
    assert [(await anext(events)).sequence for _ in range(2)] == [1, 600]


async def test_resume_succeeds_although_its_grants_are_lost(name, client, counter_token, start_behind_http_proxy):
    grant_numbers = itertools.count()

    async def lose_grants(exchange):
        status, body = await exchange.forward()
        return None if b'"is_granted":true' in body and next(grant_numbers) < 2 else (status, body)

    driver = await start_behind_http_proxy(name, lose_grants)
    await driver.send_operation(
        "resume", secret=(await client.open_session(counter_token)).expose_secret(), sequences=[1]
    )
    assert (await get_error(driver.send_operation("get_reply", sequence=1))).code == "NeverArrived"
    assert await driver.call_method("add", 7) == 7


async def test_unsent_call_never_arrives_for_as_long_as_each_resume_lists_it(name, counter_token, start_driver):
    driver = await start_driver(name)
    secret, sequences = await driver.send_operation("open", token=counter_token), []
    # The session's own list has only the last 64 runs of numbers without a reply.
    for _ in range(70):
        sequences.append(await driver.send_operation("get_next_sequence"))
        await driver.send_operation("resume", secret=secret, sequences=sequences)
        await driver.call_method("get_count")
    for sequence in sequences:
        assert (await get_error(driver.send_operation("get_reply", sequence=sequence))).code == "NeverArrived"


async def test_calls_outside_the_advised_window_are_refused_without_a_number(
    name, counter_token, start_behind_http_proxy
):
    async def add_advice(exchange):
        status, body = await exchange.forward()
        window = {"open_us": 0, "period_us": 50_000, "lifetime_ms": 600_000}
        return status, json.dumps(json.loads(body) | {"admission_window": window}).encode()

    driver = await start_behind_http_proxy(name, add_advice)
    await driver.send_operation("open", token=counter_token)
    await driver.call_method("add", 1)
    error = await get_error(driver.call_method("add", 1))
    assert (error.outcome, error.code) == ("rejected", "Overloaded")
    assert await driver.send_operation("get_next_sequence") == 2


async def test_overload_admits_no_call_behind_a_full_window(name, counter_token, start_behind_http_proxy):
    is_forwarding = asyncio.Event()

    async def add_advice(exchange):
        await is_forwarding.wait()
        status, body = await exchange.forward()
        window = {"open_us": 50_000, "period_us": 50_000, "lifetime_ms": 600_000}
        return status, json.dumps(json.loads(body) | {"admission_window": window}).encode()

    is_forwarding.set()
    driver = await start_behind_http_proxy(name, add_advice)
    await driver.send_operation("open", token=counter_token)
    await driver.call_method("add", 1)
    is_forwarding.clear()
    calls = [driver.call_method("add", 1) for _ in range(1024)]
    late_call = driver.call_method("add", 1)
    assert await driver.send_operation("get_next_sequence") == 1026
    assert (await get_error(late_call)).code == "Overloaded"
    is_forwarding.set()
    assert (await asyncio.gather(*calls))[-1] == 1025


async def test_poll_is_repeated_after_a_413(name, counter_token, start_behind_http_proxy):
    poll_numbers = itertools.count()
    rule = refuse_matches(lambda exchange: b'"commands":[]' in exchange.body and next(poll_numbers) == 0, (413, b""))
    driver = await start_behind_http_proxy(name, rule)
    await driver.send_operation("open", token=counter_token)
    assert await driver.call_method("add_later", 7, 3000) == 7
    assert next(poll_numbers) > 1


async def test_backlog_behind_a_retained_reply_still_causes_requests(name, home, token, start_behind_http_proxy):
    has_request = asyncio.Event()

    async def report_request(exchange):
        if exchange.method == "GET":
            has_request.set()
        return await exchange.forward()

    driver = await start_behind_http_proxy(name, report_request)
    await driver.send_operation("open", token=token, retains_replies=True)
    await driver.call_method("set_reference", "listener", {"$own": 1})
    listener = await home.get_reference("listener")
    for index in range(3):
        await listener.call("notify", index)
    await driver.call_method("get_account")
    for _ in range(2):
        await driver.send_operation("receive_event")
    await has_request.wait()


async def test_pages_of_a_list_are_not_retained(name, home, token, start_driver):
    driver = await start_driver(name)
    secret = await driver.send_operation("open", token=token, retains_replies=True)
    assert await driver.send_operation("count_references") == 0
    await driver.send_operation("detach")
    [entry] = [entry async for entry in home.list_sessions() if entry["session"] == int(secret.split("_")[1])]
    assert entry["event_bytes"] == 0


async def test_offer_stays_open_after_a_detachment_that_ignores_its_receipt(name, home, token, start_driver):
    purse = await (await home.create_ledger("coin", units=10)).get_treasury()
    await home.set_reference("purse", purse)
    driver = await start_driver(name)
    await driver.send_operation("open", token=token)
    await driver.send_operation("abandon_offer", target=(await driver.call_method("get_reference", "purse"))["$ref"])
    while await purse.get_balance() != 9:  # noqa: ASYNC110
        await asyncio.sleep(0.1)


@pytest.mark.parametrize("outage_request_count", [0, 4, None])
async def test_feed_iterator_stops_at_the_end_that_a_busy_feed_had_at_its_start(
    name, outage_request_count, cluster, start_behind_http_proxy
):
    """Shard 1 ends at number 3, and has another settlement for each request. Shard 2 has one, and may be unavailable."""
    request_numbers = itertools.count()

    async def serve_feed(exchange):
        query = json.loads(exchange.body)
        is_available = outage_request_count is not None and next(request_numbers) >= outage_request_count
        numbers = [int(part.split(".")[1]) for part in (query.get("cursor") or "_1.1_2.0").split("_")[1:3]]
        ids = [f"1-{numbers[0]}", *(["2-1"] if is_available and numbers[1] < 2 else [])]
        if query.get("recent_count") == 0:
            ids, numbers = [], [3, 0]
        batch = {
            "settlements": [{"id": settlement_id} for settlement_id in ids],
            "cursor": f"kvc1_1.{numbers[0] + 1}.7_2.{'2.7' if is_available else '0.0'}_end",
            "unavailable_shards": [] if is_available else [2],
        }
        return 200, json.dumps(batch | {"gaps": [], "is_caught_up": False}).encode()

    driver = await start_behind_http_proxy(
        name, serve_feed, timeout_ms=2000 if outage_request_count is None else 60_000
    )
    ids = driver.send_operation("read_feed", token=cluster.admin_token)
    if outage_request_count is None:
        assert "shards" in str(await get_error(ids))
    else:
        assert {"1-1", "1-2", "1-3", "2-1"} <= set(await ids) <= {"2-1", *(f"1-{number}" for number in range(1, 6))}


@pytest.mark.parametrize("does_shard_return", [True, False])
async def test_end_of_a_journal_needs_the_entries_of_every_shard(
    name, does_shard_return, home, start_behind_http_proxy
):
    mint = await home.create_ledger("coin", units=10)
    await mint.enable_journal(10)
    attempt_numbers, refusal = itertools.count(), b"`cursor` 9223372036854775807 exceeds the next entry number "

    async def report_outage(exchange):
        status, body = await exchange.forward()
        if refusal in body and not (does_shard_return and next(attempt_numbers) > 0):
            body = body.replace(refusal, b"shards [2] are unavailable; " + refusal + b"7")
        return status, body

    driver = await start_behind_http_proxy(name, report_outage, timeout_ms=60_000 if does_shard_return else 3000)
    await driver.send_operation("open", token=await home.export_token(await mint.get_auditor()))
    end = driver.send_operation("get_journal_end", target=0)
    if does_shard_return:
        assert await end == await (await mint.get_auditor()).get_journal_end(0)
    else:
        assert "shards [2] are unavailable, so" in str(await get_error(end))


async def test_session_makes_requests_during_the_raised_timeout_of_a_silent_node(
    name, counter_token, start_behind_http_proxy
):
    is_silent, poll_time_s, has_late_request = False, math.inf, asyncio.Event()

    async def hold_requests(exchange):
        nonlocal poll_time_s
        if not is_silent:
            return await exchange.forward()
        if exchange.method == "POST":
            poll_time_s = time.monotonic()
        elif time.monotonic() > (last_time_s := poll_time_s) + 5:
            # The check that follows a failure does not count. The next poll accompanies it.
            await asyncio.sleep(0.7)
            if poll_time_s == last_time_s:
                has_late_request.set()
        return await asyncio.Future()

    driver = await start_behind_http_proxy(name, hold_requests)
    await driver.send_operation("open", token=counter_token)
    is_silent = True
    driver.send_operation("receive_event")
    await has_late_request.wait()
