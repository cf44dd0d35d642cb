"""Proxies between a client and the test's cluster, which inject faults."""

import asyncio
import contextlib
import itertools
import logging
from dataclasses import dataclass

import aiohttp
from aiohttp import web

CHUNK_BYTES = 1 << 16
logging.getLogger("aiohttp.server").disabled = True


class TcpProxy:
    """Has one port for each of `addresses`."""

    def __init__(self):
        self.addresses, self.servers, self.writers = [], [], set()
        #: The index of the address that last got data.
        self.current_index = 0
        #: While it is clear, the proxy holds what clients send, also beyond their exit.
        self.is_forwarding = asyncio.Event()
        self.is_forwarding.set()
        self.has_held_data = asyncio.Event()
        #: Limits each direction of each connection.
        self.bytes_per_s = None
        #: `lose_requests`, `lose_answers` or `answer_with_notice`. A connection that it has affected never recovers.
        self.fault = None
        self.has_injected_fault = asyncio.Event()

    async def start(self, addresses):
        for index, address in enumerate(addresses):
            server = await asyncio.start_server(self.create_handler(index, *address.split(":")), "127.0.0.1")
            self.servers.append(server)
            self.addresses.append(f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
        return self

    def create_handler(self, index, host, port):
        async def serve_connection(client_reader, client_writer):
            with contextlib.closing(client_writer), contextlib.suppress(OSError, asyncio.CancelledError):
                node_reader, node_writer = await asyncio.open_connection(host, port)
                self.writers |= {client_writer, node_writer}
                await asyncio.gather(
                    self.copy_bytes(client_reader, node_writer, client_writer, index),
                    self.copy_bytes(node_reader, client_writer),
                )

        return serve_connection

    async def copy_bytes(self, reader, writer, reply_writer=None, node_index=None):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while chunk := await reader.read(CHUNK_BYTES):
                if self.fault and (self.fault == "lose_answers") == (reply_writer is None):
                    self.has_injected_fault.set()
                    if self.fault == "answer_with_notice":
                        reply_writer.write(b"HTTP/1.1 200 OK\r\ncontent-length: 11\r\n\r\nMaintenance")
                        return
                    while await reader.read(CHUNK_BYTES):
                        pass
                    return
                if node_index is not None:
                    self.current_index = node_index
                    if not self.is_forwarding.is_set():
                        self.has_held_data.set()
                        await self.is_forwarding.wait()
                        writer.write(chunk)
                        # A node abandons the request of a closed connection.
                        await asyncio.sleep(0.5)
                        continue
                if self.bytes_per_s:
                    await asyncio.sleep(len(chunk) / self.bytes_per_s)
                writer.write(chunk)
                await writer.drain()

    def reset_connections(self):
        while self.writers:
            self.writers.pop().transport.abort()

    async def close(self):
        self.is_forwarding.set()
        for server in self.servers:
            server.close()
        self.reset_connections()


@dataclass
class Exchange:
    method: str
    url: str
    body: bytes
    #: Sends the request to the next node, and returns the status and the body.
    forward: object


class HttpProxy:
    """A load balancer. `await rule(exchange)` returns the status and the body, or `None` to close the connection."""

    def __init__(self, node_urls, rule):
        self.node_urls, self.rule = itertools.cycle(node_urls), rule

    async def start(self):
        self.http = aiohttp.ClientSession()
        application = web.Application(client_max_size=32 << 20)
        application.router.add_route("*", "/{path:.*}", self.serve_request)
        self.runner = web.AppRunner(application, handler_cancellation=True, shutdown_timeout=0.1)
        await self.runner.setup()
        await web.TCPSite(self.runner, "127.0.0.1", 0).start()
        self.url = f"http://127.0.0.1:{self.runner.addresses[0][1]}"
        return self

    async def serve_request(self, request):
        body = await request.read()
        headers = {
            name: request.headers[name] for name in ["authorization", "idempotency-key"] if name in request.headers
        }

        async def forward(url=request.path_qs):
            try:
                async with self.http.request(
                    request.method, next(self.node_urls) + url, headers=headers, data=body
                ) as answer:
                    return answer.status, await answer.read()
            except aiohttp.ClientError:
                return 502, b""

        answer = await self.rule(Exchange(request.method, request.path_qs, body, forward))
        if answer is None:
            request.transport.abort()
        status, body = answer or (500, b"")
        return web.Response(status=status, body=body, headers={"location": "/maintenance"} if status == 307 else {})

    async def close(self):
        await self.runner.cleanup()
        await self.http.close()


def refuse_first_attempts(notice):
    """Returns a rule that answers the first attempt of each request with `notice`."""
    seen_requests = set()

    async def apply_rule(exchange):
        key = (exchange.method, exchange.url.partition("?")[0], exchange.body)
        if key in seen_requests:
            return await exchange.forward()
        seen_requests.add(key)
        return notice

    return apply_rule


def refuse_matches(is_refused, refusal):
    async def apply_rule(exchange):
        return refusal if is_refused(exchange) else await exchange.forward()

    return apply_rule
