import pytest
from proxies import TcpProxy

from .drivers import Driver


@pytest.fixture
def start_driver(cluster, cleanups):
    async def start(name, **overrides):
        options = {"urls": cluster.urls, "addresses": cluster.addresses, "ca_certificate": cluster.ca_certificate}
        driver = await Driver.start(name, options | {"timeout_ms": 60_000} | overrides)
        cleanups.push_async_callback(driver.kill)
        return driver

    return start


@pytest.fixture
def start_behind_tcp_proxy(cluster, cleanups, start_driver):
    async def start(name, **overrides):
        addresses = cluster.addresses if name == "rust" else [url.removeprefix("https://") for url in cluster.urls]
        proxy = await TcpProxy().start(addresses)
        cleanups.push_async_callback(proxy.close)
        urls = [f"https://{address}" for address in proxy.addresses]
        return await start_driver(name, urls=urls, addresses=proxy.addresses, **overrides), proxy

    return start


@pytest.fixture
def start_behind_http_proxy(start_http_proxy, start_driver):
    async def start(name, rule, **overrides):
        return await start_driver(name, urls=[(await start_http_proxy(rule)).url], **overrides)

    return start
