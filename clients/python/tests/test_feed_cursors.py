"""A reader's cursor has a position for every shard from its start, and passes only what its output has kept."""

import asyncio
import contextlib
import itertools
import json
import os
import resource
import signal
import socket
import subprocess

import pytest
from aiohttp import web
from cluster import BINARY, Cluster, read_module
from protocol.faults import pause_node

from kenvat_client import Administration, Client, Home

FAILING_SYNC_SOURCE = """
#include <errno.h>
int fdatasync(int descriptor) { static int call_count; errno = EIO; return call_count++ ? 0 : -1; }
"""


class Market:
    """A cluster with a swap agent on each shard."""

    def __init__(self, directory, node_count):
        self.directory, self.cluster = directory, Cluster(directory, "--nodes", str(node_count))
        self.client = Client(self.cluster.plain_urls, timeout_s=120)
        home = Home(self.client.open_session(self.cluster.token).result().root)
        self.purse = home.create_ledger("coin", units=10**6).result().get_treasury().result()
        shards = range(1, home.get_account().result()["shard_count"] + 1)
        self.agents = [home.spawn(read_module("swap-agent"), shard=shard).result().root for shard in shards]
        self.swap_ids = itertools.count()

    def settle_swaps(self, count):
        """Returns the ids of `count` new settlements of each shard."""
        offers = [
            self.purse.make_offer(agent, self.purse, give=1, want=1, data=swap_id, timeout_us=10**9)
            for agent in self.agents
            for swap_id in itertools.islice(self.swap_ids, count)
            for _ in range(2)
        ]
        return {"{}-{}".format(*offer.receipt.result()["settlement"]) for offer in offers}

    def start_export(self, *arguments, **options):
        command = [BINARY, "settlements", "--cursor", "cursor", "--profile", self.cluster.admin_profile_path]
        return subprocess.Popen([*command, *arguments], cwd=self.directory, **options)

    def export_ids(self, *arguments):
        with self.start_export("--format", "jsonl", *arguments, stdout=subprocess.PIPE) as process:
            ids = {json.loads(line)["id"] for line in process.stdout}
        assert process.returncode == 0
        return ids

    def append_export(self, *arguments, **options):
        with open(self.directory / "output", "a") as output:
            return self.start_export(*arguments, stdout=output, **options).wait()

    def read_ids(self, cursor):
        batches = self.client.read_settlements(self.cluster.admin_token, cursor)
        return {settlement["id"] for batch in batches for settlement in batch["settlements"]}


@pytest.fixture
def market(tmp_path, request):
    market = Market(tmp_path, getattr(request, "param", 3))
    yield market
    market.client.close().result()
    market.cluster.stop()


@pytest.mark.parametrize("market", [5], indirect=True)
async def test_readers_that_start_during_an_outage_get_exactly_the_settlements_from_their_start(market):
    cluster = market.cluster
    administration = Administration((await market.client.open_session(cluster.admin_token)).root)
    await administration.reference.call("set_settlement_retention", 64 << 10)
    for _ in range(10):
        market.settle_swaps(250)
    last_ids = market.settle_swaps(2)
    for indexes in itertools.combinations(range(1, 5), 2):
        async with (
            pause_node(cluster, indexes[0]),
            pause_node(cluster, indexes[1]),
            Client(cluster.plain_urls[:1]) as client,
        ):
            batches = [
                await anext(client.read_settlements(cluster.admin_token, follow=True, recent_count=count))
                for count in [0, 2, None]
            ]
            if batches[0]["unavailable_shards"]:
                process = market.start_export("--tail", "0", "--follow", "--format", "jsonl", stdout=subprocess.PIPE)
                while not (market.directory / "cursor").exists():  # noqa: ASYNC110
                    await asyncio.sleep(0.1)
                process.send_signal(signal.SIGSTOP)
                start_cursor = (market.directory / "cursor").read_text()
                break
        cluster.wait_until_replicated()
    try:
        new_ids = market.settle_swaps(3)
        process.send_signal(signal.SIGCONT)
        assert market.read_ids(batches[0]["cursor"]) == market.read_ids(start_cursor) == new_ids
        first_ids = {settlement["id"] for settlement in batches[1]["settlements"]}
        assert first_ids | market.read_ids(batches[1]["cursor"]) == last_ids | new_ids
        assert not any(settlement_id.endswith("-1") for settlement_id in market.read_ids(None))
        assert market.read_ids(batches[2]["cursor"]) >= new_ids
        assert {json.loads(process.stdout.readline())["id"] for _ in new_ids} == new_ids
    finally:
        process.kill()
        process.communicate()


async def test_start_is_saved_before_the_first_delivery(market, cleanups):
    has_request = asyncio.Event()

    async def refuse_batch(_):
        has_request.set()
        return web.Response(status=503)

    runner = web.ServerRunner(web.Server(refuse_batch))
    await runner.setup()
    cleanups.push_async_callback(runner.cleanup)
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    market.settle_swaps(2)
    expected_ids = market.settle_swaps(1)
    (market.directory / "secret").write_text("whsec_" + 32 * "A")
    options = ["--webhook", f"http://127.0.0.1:{runner.addresses[0][1]}", "--webhook-secret-file", "secret"]
    with market.start_export("--tail", "1", *options, env=os.environ | {"no_proxy": "*"}) as process:
        await has_request.wait()
        process.kill()
    expected_ids |= market.settle_swaps(3)
    assert market.export_ids("--tail", "1") == expected_ids


@pytest.mark.parametrize(
    "create_pipe", [os.pipe, lambda: [end.detach() for end in socket.socketpair()]], ids=["pipe", "socket"]
)
def test_cursor_does_not_pass_what_the_reader_of_a_pipe_has_left(market, create_pipe):
    expected_ids, (reader, writer) = market.settle_swaps(2), create_pipe()
    with market.start_export("--format", "jsonl", stdout=writer) as process:
        os.close(writer)
        os.read(reader, 1)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(1)
        os.close(reader)
    assert market.export_ids() == expected_ids


def test_journal_ends_at_its_timeout_although_its_pipe_is_full(market):
    home = Home(market.purse.reference.session.root)
    mint = home.create_ledger("points", units=10**6).result()
    mint.enable_journal(10_000).result()
    home.set_reference("auditor", mint.get_auditor().result()).result()
    treasury = mint.get_treasury().result()
    for purse in [treasury.withdraw(1) for _ in range(2000)]:
        purse.result()
    command = [BINARY, "journal", "auditor", "--json", "--timeout-s", "3", "--token", market.cluster.token]
    with subprocess.Popen(
        [*command, "--profile", market.cluster.admin_profile_path], stdout=subprocess.PIPE
    ) as process:
        assert process.wait(60) == 1


def test_cursor_stays_after_a_failed_sync_although_the_next_one_succeeds(market):
    library_path = market.directory / "failing-sync.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-o", library_path, "-"], input=FAILING_SYNC_SOURCE, text=True, check=True
    )
    expected_ids = market.settle_swaps(2)
    assert market.append_export(env=os.environ | {"LD_PRELOAD": str(library_path)}) == 1
    assert market.export_ids() == expected_ids


@pytest.mark.parametrize("output_format", ["csv", "jsonl"])
def test_export_that_resumes_after_a_full_disk_equals_one_without_it(market, output_format):
    path, options = market.directory / "output", ["--format", output_format]
    market.settle_swaps(10)
    assert market.append_export(*options) == 0
    market.settle_swaps(1)
    max_bytes = path.stat().st_size + 20

    def limit_file_size():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (max_bytes, max_bytes))

    assert market.append_export(*options, preexec_fn=limit_file_size, stderr=subprocess.DEVNULL) == 1
    assert market.append_export(*options) == 0
    lines = path.read_text().splitlines()
    path.unlink()
    (market.directory / "cursor").unlink()
    assert market.append_export(*options) == 0
    assert sorted(lines) == sorted(path.read_text().splitlines())
