"""What is particular to the Python client. `protocol` has the tests that all clients share."""

import asyncio
import contextlib
import gc
import itertools
import json
import math
import os
import pickle
import ssl
import sys
import threading
import time
import weakref
from concurrent.futures import ThreadPoolExecutor

import aiohttp
import pytest
from cluster import read_module
from proxies import TcpProxy

from kenvat_client import (
    Client,
    Future,
    KenvatError,
    Ledger,
    MapEntries,
    OwnObject,
    Stream,
    Tagged,
    retry_while_overloaded,
)
from kenvat_client.reference import RemoteObject
from kenvat_client.values import decode_value, encode_command


def nest_lists(depth):
    return [nest_lists(depth - 1)] if depth else 0


def test_every_kind_of_value_survives_json():
    values = [None, True, -(2**64), 2**64 - 1, 1.0, -math.inf, "€\0", b"\xff", {"a": [1]}, {"$ref": 1}, {1: 2, b"": 3}]
    values += [Tagged(2**64 - 1, b"x"), MapEntries([([1], 2)]), MapEntries([(1, 2), (True, 3)]), nest_lists(99)]
    decoded = decode_value(json.loads(encode_command({"arguments": values}, None)), None)["arguments"]
    assert repr(decoded) == repr(values)


def test_repeated_request_has_the_age_of_its_first_command(counter, monkeypatch):
    send_request, get_time_s, ages_ms = aiohttp.ClientSession.request, time.time, []

    def lose_first_request(http, method, url, *, headers, data, **options):
        if data and "add" in data.decode():
            ages_ms.append(int(headers.get("kenvat-age-ms", 0)))
            if len(ages_ms) == 1:
                monkeypatch.setattr(time, "time", lambda: get_time_s() + 80)
                raise aiohttp.ClientConnectionError("the connection is lost")
        return send_request(http, method, url, headers=headers, data=data, **options)

    monkeypatch.setattr(aiohttp.ClientSession, "request", lose_first_request)
    counter.call("add", 1).result()
    assert ages_ms[1] >= 80_000


def test_request_has_the_cluster_time_of_its_first_command_whatever_the_own_clock_says(counter, monkeypatch):
    send_request, get_time_s, times_ms = aiohttp.ClientSession.request, time.time, []

    def record_time(http, method, url, *, headers, data, **options):
        if data and "add" in data.decode():
            times_ms.append(int(headers.get("kenvat-time-ms", 0)))
        return send_request(http, method, url, headers=headers, data=data, **options)

    monkeypatch.setattr(time, "time", lambda: get_time_s() - 3600)
    monkeypatch.setattr(aiohttp.ClientSession, "request", record_time)
    # The next answer that has the time corrects the client's offset. A slow one has none.
    for _ in range(50):
        counter.call("add", 1).result()
    assert abs(times_ms[-1] / 1000 - get_time_s()) < 600


def test_invalid_call_fails_alone_and_names_its_cause(client, token, counter):
    cycle = []
    cycle.append(cycle)
    for method, argument, expected_message in [
        ("add", {1}, "type set"),
        ("add", "\ud800", "not valid Unicode"),
        ("add", cycle, "nesting"),
        ("add", -(2**64) - 1, "65 bits"),
        ("add", bytes(13 << 20), "command size"),
        ("add", client.open_session(token).result().root, "belongs to session"),
        # Only the node refuses these.
        ("add", Tagged(39, 0), "tag other than 39"),
        ("add", bytes(10 << 20), "payload size"),
        ("a" * 1000, 1, "method name length"),
    ]:
        replies = [counter.call("add", 0), counter.call(method, argument), counter.call("add", 0)]
        with pytest.raises(KenvatError, match=expected_message) as caught:
            replies[1].result()
        assert (caught.value.outcome, replies[0].result(), replies[2].result()) == ("not_submitted", 0, 0)


def test_call_that_is_refused_locally_uses_up_its_recorded_number(client, counter_token):
    session = client.open_session(counter_token, retains_replies=True).result()
    assert session.root.call("add", {1}).exception().outcome == "not_submitted"
    assert session.root.call("add", 5).sequence == 2
    session.detach().result()
    resumed = client.resume_session(session.expose_secret(), sequences=[1, 2]).result()
    assert (resumed.get_reply(1).exception().code, resumed.get_reply(2).result()) == ("NeverArrived", 5)


@pytest.mark.parametrize(
    "urls", [[], "https://node", ["http://node:8400"], ["node:8400"], ["https://a:b@node"]], ids=str
)
def test_url_that_is_malformed_or_would_expose_the_token_is_refused(urls):
    with pytest.raises(ValueError, match=r"URL"):
        Client(urls)


def test_errors_of_opening_name_their_cause_and_no_secret(cluster, client, token):
    assert client.open_session(f" {token}\r\n").result().root.slot == 0
    assert "kv1_<shard>" in client.open_session("token").exception().message
    assert "kvs1_<session>" in client.resume_session(token).exception().message
    assert client.open_session("kv1_1_" + "0" * 64).exception().code == "Unauthorized"
    with Client(cluster.urls, timeout_s=0) as untrusting_client:
        error = untrusting_client.open_session(token).exception()
    assert "CERTIFICATE_VERIFY_FAILED" in error.message
    assert token not in str(error)
    assert vars(pickle.loads(pickle.dumps(error))) == vars(error)


def test_cluster_is_trusted_with_the_tls_defaults_of_later_python_versions(cluster, token, monkeypatch):
    create_context = ssl.create_default_context

    def create_strict_context(**options):
        context = create_context(**options)
        context.verify_flags |= ssl.VERIFY_X509_STRICT
        return context

    monkeypatch.setattr(ssl, "create_default_context", create_strict_context)
    with Client(cluster.urls, ca_certificate=cluster.ca_certificate) as client:
        assert client.open_session(token).result().root.slot == 0


def test_threads_and_event_loops_share_one_session(counter):
    async def add_in_loop():
        return [await counter.call("add", 1) for _ in range(25)]

    def add_in_thread(index):
        if index % 2:
            return asyncio.run(add_in_loop()) + asyncio.run(add_in_loop())
        return [reply.result() for reply in [counter.call("add", 1) for _ in range(50)]]

    with ThreadPoolExecutor(8) as executor:
        counts = list(executor.map(add_in_thread, range(8)))
    assert all(own_counts == sorted(own_counts) for own_counts in counts)
    assert sorted(itertools.chain(*counts)) == list(range(1, 401))


async def test_timeout_ends_only_the_wait(open_offer):
    purse, offer_key = open_offer
    reply = purse.wait_for_receipt("bid")
    with pytest.raises(TimeoutError):
        reply.result(0)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(reply, 0.01)
    assert not reply.cancel()
    await purse.cancel_offer(offer_key)
    assert (await reply)["outcome"] == "refunded"


def test_blocking_in_a_callback_fails_instead_of_hanging(counter):
    outcome = Future()

    def block_on_call(_):
        try:
            Future().result()
        except RuntimeError as error:
            outcome.set_result(str(error))

    counter.call("add_later", 1, 600_000).add_done_callback(block_on_call)
    counter.session.detach().result()
    assert "would block" in outcome.result()


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_forked_process_needs_a_new_client(cluster, counter, counter_token):
    if (process_id := os.fork()) == 0:
        try:
            with pytest.raises(RuntimeError, match="after a fork"):
                counter.call("add", 100)
            with Client(cluster.plain_urls) as client:
                client.open_session(counter_token).result().root.call("add", 1).result()
            os._exit(0)
        finally:
            os._exit(1)
    assert os.waitpid(process_id, 0)[1] == 0
    assert counter.call("get_count").result() == 1


def test_end_of_a_client_delivers_the_calls_that_nobody_awaits(cluster, client, counter_token):
    with Client(cluster.plain_urls) as other_client:
        session = other_client.open_session(counter_token).result()
        for _ in range(3000):
            session.root.call("add", 1)
    assert session.root.call("add", 1).exception().outcome == "not_submitted"
    assert other_client.open_session(counter_token).exception().code == "SessionStopped"
    assert client.resume_session(session.expose_secret()).result().root.call("get_count").result() == 3000


async def test_only_the_event_whose_handler_did_not_finish_is_repeated(client, home):
    treasury = await (await home.create_ledger("coin", units=100)).get_treasury()
    wallet, session = await treasury.withdraw(0), home.reference.session
    await wallet.set_listener(OwnObject(2**63))
    events = session.receive_events()
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(anext(events), 0.01)
    for memo in ["first", "second", "third"]:
        await treasury.transfer(wallet, 1, memo)
    memos = [(await anext(events)).arguments[0]["memo"] for _ in range(2)]
    await session.detach()
    assert list(events) == []

    resumed = await client.resume_session(session.expose_secret())
    for event in itertools.islice(resumed.receive_events(), 2):
        assert (event.object_id, event.method) == (2**63, "handle_deposit")
        memos.append(event.arguments[0]["memo"])
    assert memos == ["first", "second", "second", "third"]
    assert await resumed.restore_reference(json.loads(json.dumps(wallet.reference.save()))).call("get_balance") == 3


async def test_replies_behind_an_unhandled_event_do_not_fill_the_session(home, administration, account_name):
    registry = (await home.spawn(read_module("registry"))).root
    await registry.call("put", "large", bytes(100_000), [])
    treasury = await (await home.create_ledger("coin", units=100)).get_treasury()
    wallet = await treasury.withdraw(0)
    await wallet.set_listener(OwnObject(1))
    await treasury.transfer(wallet, 1)
    await anext(home.reference.session.receive_events())
    await administration.set_quotas(account_name, {"max_session_event_bytes": 1 << 20})
    for _ in range(50):
        assert await registry.call("get", "large") == [bytes(100_000), []]


async def test_large_call_and_reply_cross_a_slow_link(cluster, cleanups, home):
    token = await home.export_token((await home.spawn(read_module("registry"))).root)
    proxy = await TcpProxy().start([url.removeprefix("http://") for url in cluster.plain_urls[:1]])
    cleanups.push_async_callback(proxy.close)
    proxy.bytes_per_s, data = 250_000, os.urandom(900_000)
    async with Client([f"http://{proxy.addresses[0]}"]) as client:
        registry = (await client.open_session(token)).root
        registry.call("put", "large", data, [])
        assert await registry.call("get", "large") == [data, []]


def test_wrapper_reports_a_value_that_is_no_reference(home):
    assert home._call_method("get_account", convert=Ledger).exception().code == "UnexpectedReply"
    with pytest.raises(TypeError, match="needs a Reference, not Future"):
        Ledger(home.get_reference("unawaited"))


def test_only_a_call_that_is_overloaded_is_retried():
    codes = ["Overloaded", "Overloaded", "Conflict", "Overloaded"]

    def fail_call():
        future = Future()
        future.set_exception(KenvatError("rejected", codes.pop(0), ""))
        return future

    assert retry_while_overloaded(fail_call).exception().code == "Conflict"
    assert retry_while_overloaded(fail_call, -1).exception().code == "Overloaded"


async def test_backup_completes_behind_a_load_balancer(cluster, start_http_proxy, account_name):
    proxy = await start_http_proxy(lambda exchange: exchange.forward())
    async with Client([proxy.url]) as client:
        assert (await client.create_backup(cluster.admin_token, account_name))["size_bytes"] > 0
        with pytest.raises(KenvatError, match="Unauthorized"):
            await client.create_backup(cluster.token, account_name)


async def test_backup_reports_only_the_failure_of_its_own_job(cluster, start_http_proxy):
    states = [
        {"state": "running", "job_id": "new", "copied_bytes": 1, "total_bytes": 2},
        {"state": "failed", "job_id": "old", "message": "an earlier failure"},
        {"state": "failed", "job_id": "new", "message": "the disk is full"},
    ]

    async def report_state(_):
        return 200, json.dumps(states.pop(0)).encode()

    progress = set()
    async with Client([(await start_http_proxy(report_state)).url]) as client:
        with pytest.raises(KenvatError, match=r"BackupFailed.*the disk is full"):
            await client.create_backup(cluster.admin_token, "name", lambda *sizes: progress.add(sizes))
    assert progress == {(1, 2)}


def test_operator_reads_usage_and_events(cluster, client, administration, account_name, home, counter):
    start_us, account = time.time_ns() // 1000 - 10**6, home.reference.vat
    for _ in range(3):
        counter.call("add", 1).result()
    rows = list(client.read_usage(cluster.admin_token, account=account, by_vat=True, period="day"))
    assert sum(row["turn_count"] for row in rows if row["vat"] == counter.vat) == 4
    assert list(client.read_usage(cluster.admin_token, account=account, until_us=10**15)) == []
    administration.set_quotas(account_name, {"max_names": 2**60}).result()
    [*_, event] = client.list_cluster_events(cluster.admin_token, since_us=start_us)
    expected_arguments = {"account": account_name, "quotas": {"max_names": 2**60}}
    assert (event["action"], event["arguments"], event["token_label"]) == (
        "set_quotas",
        expected_arguments,
        "administrator",
    )
    with pytest.raises(KenvatError, match="7 is not an account id"):
        next(client.read_usage(cluster.admin_token, account=7))


def test_forked_child_never_finalizes_the_connections_of_its_parent(cluster, token):
    client = Client(cluster.plain_urls)
    client.open_session(token).result()
    http = weakref.ref(client._nodes._http)
    if (process_id := os.fork()) == 0:
        client._nodes._http = None
        gc.collect()
        os._exit(http() is None)
    assert os.waitpid(process_id, 0)[1] == 0
    client.close().result()


def test_session_answers_after_an_exception_at_any_step_of_a_blocking_call(counter):
    """Like a signal's handler, the profiler raises at the start of a function, or after a built-in one has returned."""
    for step_index in itertools.count():
        steps = itertools.count()

        def interrupt(frame, event, argument, steps=steps, step_index=step_index):
            if event in ("call", "c_return") and next(steps) == step_index:
                raise KeyboardInterrupt

        with contextlib.suppress(KeyboardInterrupt):
            try:
                sys.setprofile(interrupt)
                counter.call("get_count").result()
            finally:
                sys.setprofile(None)
        assert counter.call("get_count").result(60) == 0
        if next(steps) < step_index:
            break


async def test_asyncio_wait_takes_the_futures_of_calls(counter):
    first, second = counter.call("add_later", 1, 100), counter.call("add_later", 1, 3_600_000)
    assert await asyncio.wait([first, second], return_when=asyncio.FIRST_COMPLETED) == ({first}, {second})
    assert await asyncio.wait([first]) == ({first}, set())


async def test_each_item_of_a_shared_stream_goes_to_one_reader():
    async def read_pages():
        for start in range(0, 100, 10):
            await asyncio.sleep(0.01)
            yield range(start, start + 10)

    async def read_items():
        return [item async for item in stream]

    stream = Stream(read_pages())
    lists = await asyncio.gather(read_items(), read_items(), *(asyncio.to_thread(list, stream) for _ in range(2)))
    assert sorted(itertools.chain(*lists)) == list(range(100))


def test_searches_and_audits_take_their_numbers_at_once(home):
    mint = home.create_ledger("coin", units=10).result()
    mint.enable_journal(10).result()
    purse, ledger, session = mint.get_treasury().result(), mint.get_ledger().result(), home.reference.session
    can_continue = threading.Event()
    session._thread.queue.enqueue_callback(can_continue.wait)
    first_sequence, futures = session.next_sequence, [purse.find_outcome(1), ledger.audit(), purse.get_balance()]
    can_continue.set()
    assert futures[2].sequence == first_sequence + 2
    assert [future.exception() for future in futures] == [None] * 3


def test_any_error_of_a_conversion_answers_its_call(counter):
    with pytest.raises(KenvatError, match="UnexpectedReply"):
        RemoteObject(counter)._call_method("get_count", convert=lambda count: count.items()).result(60)


def test_repeats_after_overload_confirm_the_rejections_and_report_the_last_number():
    confirmed_sequences, sequences = [], itertools.count(1)

    def call():
        future = Future()
        future.sequence, future._confirm_reply = next(sequences), confirmed_sequences.append
        if future.sequence < 3:
            future.set_exception(KenvatError("rejected", "Overloaded", "retry"))
        else:
            future.set_result(7)
        return future

    result = retry_while_overloaded(call)
    assert (result.result(), result.sequence, confirmed_sequences) == (7, 3, [1, 2])
