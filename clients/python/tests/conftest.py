import contextlib
import uuid

import pytest
from cluster import Cluster, read_module
from proxies import HttpProxy

from kenvat_client import Administration, Client, Home


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    yield cluster
    cluster.stop()


@pytest.fixture
def cluster(shared_cluster):
    shared_cluster.wait_until_replicated()
    return shared_cluster


@pytest.fixture
def client(cluster):
    with Client(cluster.urls, ca_certificate=cluster.ca_certificate) as client:
        yield client


@pytest.fixture
def administration(cluster, client):
    return Administration(client.open_session(cluster.admin_token).result().root)


@pytest.fixture
def account_name():
    return uuid.uuid4().hex


@pytest.fixture
def token(administration, account_name):
    return administration.create_account(account_name).result()


@pytest.fixture
def home(client, token):
    return Home(client.open_session(token).result().root)


@pytest.fixture
def counter(home):
    return home.spawn(read_module("counter")).result().root


@pytest.fixture
def counter_token(home, counter):
    return home.export_token(counter).result()


@pytest.fixture
def open_offer(home):
    """A purse, and the `offer_key` of its offer "bid". Calls of `wait_for_receipt` have no reply until the test cancels it."""
    purse = home.create_ledger("coin", units=10).result().get_treasury().result()
    agent = home.spawn(read_module("swap-agent")).result().root
    return purse, purse.submit_offer("bid", agent, purse, give=3, want=4, data=1, timeout_us=10**9).result()[
        "offer_key"
    ]


@pytest.fixture
async def cleanups():
    async with contextlib.AsyncExitStack() as stack:
        yield stack


@pytest.fixture
def start_http_proxy(cluster, cleanups):
    async def start(rule):
        proxy = await HttpProxy(cluster.plain_urls, rule).start()
        cleanups.push_async_callback(proxy.close)
        return proxy

    return start
