"""The readers of the settlement feed, and the PostgreSQL example, through kills and a restore."""

import asyncio
import base64
import contextlib
import csv
import glob
import itertools
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psycopg
import pytest
from aiohttp import web
from cluster import BINARY, REPOSITORY, Cluster, read_module
from protocol.faults import kill_node, pause_node
from standardwebhooks import Webhook

from kenvat_client import Client, Home, KenvatError, OwnObject

SECRET = "whsec_" + base64.b64encode(bytes(range(32))).decode()
SUPPLY = 2**64 - 1
#: A double cannot hold it.
LARGE_PRICE = 2**53 + 1
TIMEOUT_US = 3600 * 10**6


@pytest.fixture
def database_url():
    """A server with only a Unix socket. It refuses to run as root, and cannot enter root's temporary directories."""
    program_directory = (
        Path(shutil.which("initdb") or max(glob.glob("/usr/lib/postgresql/*/bin/initdb"))).resolve().parent
    )
    with tempfile.TemporaryDirectory() as directory:
        options = {"cwd": directory, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        if os.geteuid() == 0:
            shutil.chown(directory, "nobody")
            options["user"] = "nobody"
        subprocess.run([program_directory / "initdb", "--no-sync", "--username=test", "data"], check=True, **options)
        arguments = ["-D", "data", "-k", directory, "-c", "listen_addresses="]
        with subprocess.Popen([program_directory / "postgres", *arguments], **options) as server:
            url = f"host={directory} user=test dbname=postgres"
            while server.poll() is None:
                with contextlib.suppress(psycopg.OperationalError), psycopg.connect(url):
                    break
                time.sleep(0.1)
            yield url
            server.send_signal(signal.SIGINT)


class Market:
    """Swaps gold for silver at agents on three shards, and records the settlement of each receipt."""

    @classmethod
    async def create(cls, home):
        market = cls()
        market.home, market.swap_ids, market.settlement_ids = home, itertools.count(), []
        market.mints = [await home.create_ledger(name, units=SUPPLY) for name in ["gold", "silver"]]
        market.treasuries = [await mint.get_treasury() for mint in market.mints]
        market.payees = [await treasury.withdraw(0) for treasury in market.treasuries]
        market.agents = [(await home.spawn(read_module("swap-agent"), shard=shard)).root for shard in [1, 2, 3]]
        for index, mint in enumerate(market.mints):
            await home.set_reference(f"mint-{index}", mint)
        return market

    def make_offers(self, agent, prices):
        swap_id = next(self.swap_ids)
        return [
            self.treasuries[side]
            .make_offer(
                agent,
                self.payees[1 - side],
                give=prices[side],
                want=prices[1 - side],
                data=swap_id,
                timeout_us=TIMEOUT_US,
            )
            .receipt
            for side in [0, 1]
        ]

    async def record_receipts(self, receipts):
        [settlement_id] = {"{}-{}".format(*(await receipt)["settlement"]) for receipt in receipts}
        self.settlement_ids.append(settlement_id)

    async def settle_round(self):
        swaps = [self.make_offers(agent, [random.randint(1, 99), random.randint(1, 99)]) for agent in 10 * self.agents]
        await asyncio.gather(*map(self.record_receipts, swaps))

    async def settle_with_fee(self):
        """The session is the agent. The buyer gets 5 as change, and pays a fee of 3."""
        fee_purse, receipts = await self.treasuries[0].withdraw(0), []
        for side, give, want in [(0, LARGE_PRICE + 8, 1), (1, 1, LARGE_PRICE)]:
            terms = {"give": give, "want": want, "timeout_us": TIMEOUT_US}
            receipts.append(self.treasuries[side].make_offer(OwnObject(1), self.payees[1 - side], **terms).receipt)
        allocations = []
        async for event in self.home.reference.session.receive_events():
            escrow, (offer_id, _, _, give, _, want, *_), _ = event.arguments
            allocations.append({"offer_id": offer_id, "payout": want, "change": 5 if give > 1 else None})
            if len(allocations) == 2:
                break
        await escrow.call("settle", allocations, [{"destination": fee_purse, "amount": 3}])
        await self.record_receipts(receipts)


class Receiver:
    """A webhook that verifies each signature. It fails every fifth request, and refuses large ones."""

    async def start(self, cleanups):
        self.settlement_ids, self.gaps, self.request_count = [], [], 0
        application = web.Application(client_max_size=8 << 10)
        application.router.add_post("/hook", self.receive_batch)
        runner = web.AppRunner(application)
        await runner.setup()
        cleanups.push_async_callback(runner.cleanup)
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        self.url = f"http://127.0.0.1:{runner.addresses[0][1]}/hook"
        return self

    async def receive_batch(self, request):
        batch = Webhook(SECRET).verify(await request.read(), dict(request.headers))
        self.request_count += 1
        if self.request_count % 5 == 0:
            return web.Response(status=random.choice([302, 400, 500]), headers={"location": "/"})
        self.gaps += batch["gaps"]
        self.settlement_ids += [settlement["id"] for settlement in batch["settlements"]]
        return web.Response(status=204)


class Readers:
    """Starts the loader and the webhook's sender for one cluster."""

    def __init__(self, cluster, directory, database_url, receiver):
        self.cluster, self.directory, self.database_url, self.receiver = cluster, directory, database_url, receiver
        (directory / "secret").write_text(f"{SECRET}\r\n")

    async def start_process(self, *arguments):
        variables = {"PYTHONPATH": str(REPOSITORY / "clients/python/src"), "KENVAT_TOKEN": self.cluster.admin_token}
        variables |= {"KENVAT_HOME": str(self.directory), "no_proxy": "*"}
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        return await asyncio.create_subprocess_exec(*arguments, cwd=self.directory, env=os.environ | variables, **pipes)

    def start_loader(self, *options):
        script = REPOSITORY / "examples/reporting/load.py"
        return self.start_process(sys.executable, script, self.database_url, *self.cluster.plain_urls, *options)

    def start_sender(self, *options):
        webhook_options = ["--webhook", self.receiver.url, "--webhook-secret-file", "secret"]
        return self.start_process(BINARY, "settlements", "--cursor", "cursor", *webhook_options, *options)

    def query_database(self, query):
        with psycopg.connect(self.database_url) as database:
            return database.execute(query).fetchall()

    async def assert_database_matches(self, home, expected_ids):
        stored_ids = self.query_database("SELECT shard || '-' || number FROM settlements")
        assert sorted(settlement_id for (settlement_id,) in stored_ids) == sorted(expected_ids)
        changes = {(ledger, purse): amount for ledger, purse, amount in self.query_database("TABLE purse_changes")}
        for name in ["mint-0", "mint-1"]:
            mint = await home.get_reference(name)
            auditor = await mint.call("get_auditor")
            for purse in (await auditor.call("list_purses", 0))["entries"]:
                opening_balance = SUPPLY if purse["purse"] == 0 else 0
                assert purse["balance"] == opening_balance + changes.pop((mint.vat, purse["purse"]))
        assert changes == {}
        assert self.query_database("SELECT sum(amount) FROM daily_fees") == [(3,)]


async def read_output(process_start, expected_status=0):
    process = await process_start
    output = (await process.communicate())[0].decode()
    assert process.returncode == expected_status, output
    return output


async def repeat_until(event, operation):
    while not event.is_set():
        await operation()


async def run_under_faults(cluster, market, readers):
    """Kills each node and pauses one, while swaps settle and both readers are killed about once a second."""
    has_ended = asyncio.Event()

    async def run_briefly(start_reader):
        process = await start_reader("--follow")
        try:
            await asyncio.sleep(random.uniform(0.5, 2))
            assert process.returncode is None, await process.stdout.read()
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(repeat_until(has_ended, lambda: asyncio.gather(market.settle_round(), asyncio.sleep(0.2))))
        tasks.create_task(repeat_until(has_ended, lambda: run_briefly(readers.start_loader)))
        tasks.create_task(repeat_until(has_ended, lambda: run_briefly(readers.start_sender)))
        for inject_fault, index in [(kill_node, 0), (kill_node, 1), (pause_node, 0), (kill_node, 2)]:
            async with inject_fault(cluster, index):
                await asyncio.sleep(1.5)
            await market.settle_round()
        # A reader that was killed must have made progress first.
        while not (readers.receiver.settlement_ids and readers.query_database("TABLE settlements LIMIT 1")):  # noqa: ASYNC110
            await asyncio.sleep(0.5)
        has_ended.set()


async def test_readers_get_every_settlement_through_kills_and_a_restore(tmp_path, database_url, cleanups):
    cluster, receiver = Cluster(tmp_path), await Receiver().start(cleanups)
    cleanups.callback(cluster.stop)
    readers = Readers(cluster, tmp_path, database_url, receiver)
    assert await read_output(readers.start_loader()) == ""
    async with Client(cluster.plain_urls, timeout_s=120) as client:
        market = await Market.create(Home((await client.open_session(cluster.token)).root))
        await market.settle_with_fee()
        followed_ids = []

        async def follow_feed():
            async for batch in client.read_settlements(cluster.admin_token, follow=True, max_count=50):
                followed_ids.extend(settlement["id"] for settlement in batch["settlements"])

        follower = asyncio.create_task(follow_feed())
        await run_under_faults(cluster, market, readers)
        await read_output(readers.start_process(BINARY, "backup", "create", "backup"))
        saved_ids = list(market.settlement_ids)
        await market.settle_round()
        while len(followed_ids) < len(market.settlement_ids):
            assert not (await asyncio.wait([follower], timeout=0.1))[0], follower.exception()
        follower.cancel()
        assert sorted(followed_ids) == sorted(market.settlement_ids)

        assert (await read_output(readers.start_loader())).count(", balanced") == 2
        await readers.assert_database_matches(market.home, market.settlement_ids)
        await read_output(readers.start_sender())
        # Without the repeats, each shard's settlements have arrived in order.
        get_shard = lambda settlement_id: settlement_id.split("-")[0]
        assert sorted(dict.fromkeys(receiver.settlement_ids), key=get_shard) == sorted(followed_ids, key=get_shard)
        rows = csv.DictReader((await read_output(readers.start_process(BINARY, "settlements"))).splitlines())
        assert {row["settlement"] for row in rows} == set(followed_ids)
        with pytest.raises(KenvatError, match="Unauthorized"):
            await anext(client.read_settlements(cluster.token))

    cluster.stop()
    cluster = readers.cluster = Cluster(tmp_path, "--restore-from", tmp_path / "backup", "--keep-tokens", "--reset")
    cleanups.callback(cluster.stop)
    async with Client(cluster.plain_urls) as client:
        assert "a restore has undone them" in await read_output(readers.start_loader(), expected_status=1)
        assert "a restore has undone them" in await read_output(readers.start_sender(), expected_status=1)
        await read_output(readers.start_loader("--accept-gaps"))
        await readers.assert_database_matches(Home((await client.open_session(cluster.token)).root), saved_ids)
        await read_output(readers.start_sender("--accept-gaps"))
        saved_shards = [int(get_shard(settlement_id)) for settlement_id in saved_ids]
        expected_gaps = [
            {"kind": "undone", "shard": shard, "first_number": saved_shards.count(shard) + 1} for shard in [1, 2, 3]
        ]
        assert sorted(receiver.gaps, key=lambda gap: gap["shard"]) == expected_gaps


def test_reader_that_has_followed_one_restore_skips_no_settlement_of_a_later_backup(tmp_path):
    def settle_swap(cluster):
        with Client(cluster.plain_urls) as client:
            home = Home(client.open_session(cluster.token).result().root)
            purse = home.create_ledger("coin", units=2).result().get_treasury().result()
            agent = home.spawn(read_module("swap-agent"), shard=1).result().root
            offers = [purse.make_offer(agent, purse, give=1, want=1, data=1, timeout_us=10**9) for _ in range(2)]
            return offers[1].receipt.result()["settlement"][1]

    def read_feed(cluster, cursor):
        with Client(cluster.plain_urls) as client:
            batches = list(client.read_settlements(cluster.admin_token, cursor, accept_gaps=True))
        numbers = [settlement["number"] for batch in batches for settlement in batch["settlements"]]
        return (
            [gap for batch in batches for gap in batch["gaps"]],
            numbers,
            batches[-1]["cursor"] if batches else cursor,
        )

    @contextlib.contextmanager
    def start_cluster(*arguments):
        cluster = Cluster(tmp_path, *arguments)
        try:
            yield cluster
        finally:
            cluster.stop()

    with start_cluster() as cluster:
        for name in ["earlier", "later"]:
            settle_swap(cluster)
            subprocess.run(
                [BINARY, "backup", "create", tmp_path / name, "--profile", cluster.admin_profile_path], check=True
            )
    with start_cluster("--restore-from", tmp_path / "earlier", "--keep-tokens", "--reset") as cluster:
        expected_numbers = [1, settle_swap(cluster)]
        gaps, numbers, cursor = read_feed(cluster, None)
        assert (gaps, numbers) == ([], expected_numbers)
    with start_cluster("--restore-from", tmp_path / "later", "--keep-tokens", "--reset") as cluster:
        expected_numbers = [2, settle_swap(cluster)]
        gaps, numbers, cursor = read_feed(cluster, cursor)
        assert (gaps, numbers) == ([{"kind": "undone", "shard": 1, "first_number": 2}], expected_numbers)
        assert read_feed(cluster, cursor)[:2] == ([], [])
