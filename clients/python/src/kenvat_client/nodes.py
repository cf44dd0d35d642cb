"""Sends requests to one node at a time, and moves to the next when it fails."""

import asyncio
import contextlib
import ctypes
import enum
import json
import logging
import os
import random
import re
import ssl
import time
import weakref
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from urllib.parse import urlsplit

import aiohttp

from .answers import Answer, AnswerCheck, is_error
from .errors import KenvatError, decode_error

logger = logging.getLogger("kenvat_client")

LOOPBACK_HOST_PATTERN = re.compile(r"localhost|127(\.\d+){3}|::1")
#: How long a node may be silent, after `wait_s` or within its answer. It doubles whenever every node has timed out.
MIN_RESPONSE_TIMEOUT_S = 3.0
MAX_TIMEOUT_DOUBLING_COUNT = 5
#: Socket buffers hide the progress of an upload, so a body from this size gets time in proportion to all uploads.
MIN_UPLOAD_BYTES = 16 << 10
MIN_REPORTED_AGE_S = 1
MIN_UPLOAD_S_PER_BYTE = 2e-7
MAX_UPLOAD_S_PER_BYTE = 1e-3
UPLOAD_BACKOFF_FACTOR = 4
MIN_RETRY_DELAY_S = 0.02
MAX_RETRY_DOUBLING_COUNT = 6
#: Is below the node's timeout for an idle connection, so that no request is sent into a closing one.
IDLE_TIMEOUT_S = 30
#: These report load or an outage, and never a verdict on the content of a request.
TRANSIENT_STATUSES = {408, 429, 502, 503, 504}


class Failure(enum.Enum):
    TIMEOUT = enum.auto()
    #: The attempt ended early without an HTTP status.
    CONNECTION = enum.auto()
    TRANSIENT_STATUS = enum.auto()
    #: Any other answer that is not the API's.
    PROXY_REFUSAL = enum.auto()


class AttemptError(KenvatError):
    """An attempt without an answer of the API. The request should be sent again at once."""

    failure = Failure.TRANSIENT_STATUS

    @property
    def is_possible_refusal(self) -> bool:
        """Whether a proxy's limit or rule may explain it."""
        return self.failure in (Failure.CONNECTION, Failure.PROXY_REFUSAL)


def _create_attempt_error(failure: Failure, message: str) -> AttemptError:
    error = AttemptError("unknown", "Unavailable", message)
    error.failure = failure
    return error


@dataclass(slots=True)
class Request:
    method: str
    path: str
    is_answer: AnswerCheck
    body: bytes = b""
    #: How long the node may hold the request.
    wait_s: float = 0
    idempotency_key: str | None = None
    #: When its first command was made. A ledger needs that to know whether the command's key may have expired.
    creation_time_s: float | None = None
    #: Is called whenever bytes of the answer arrive.
    on_progress: Callable[[], None] | None = None
    #: Whether the parser converts `$int`, for an answer without other encoded values.
    decodes_integers: bool = False
    #: Whether the caller can make the body smaller after a proxy's 413. Any other request is repeated.
    is_reducible: bool = False


_http_sessions: weakref.WeakSet[aiohttp.ClientSession] = weakref.WeakSet()


def _leak_inherited_connections() -> None:
    """A child that finalized them, even at its exit, would remove their sockets from the epoll instance of its parent."""
    for http in _http_sessions:
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(http))


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_leak_inherited_connections)


class NodePool:
    """The connections of a client. Only the constructor may run outside the client's thread."""

    def __init__(self, urls: Sequence[str], ca_certificate: str | None) -> None:
        if isinstance(urls, str) or not urls:
            raise ValueError(f"urls must be a list with at least one URL, not {urls!r}")
        self.urls = [_normalize_url(url) for url in urls]
        self._tls_context = ssl.create_default_context(cadata=ca_certificate) if ca_certificate else None
        self._http: aiohttp.ClientSession | None = None
        self._is_closed = False
        #: Selects the node. Requests that fail together advance it once.
        self.rotation_count = random.randrange(len(urls))
        self._failure_count = 0
        #: The size of the large bodies in progress.
        self._upload_bytes = 0
        #: Grows when an upload times out. Only a faster upload lowers it.
        self._upload_s_per_byte = MIN_UPLOAD_S_PER_BYTE
        #: By at least this much, the cluster's time is ahead of `time.time()`.
        self._clock_offset_s: float | None = None

    async def close(self) -> None:
        self._is_closed = True
        if self._http:
            await self._http.close()

    def leave_node(self, rotation_count: int, reason: str) -> None:
        """Moves on from the node of `rotation_count`, unless the pool has left it already."""
        if rotation_count == self.rotation_count:
            logger.warning("%s: %s", self.urls[rotation_count % len(self.urls)], reason)
            self.rotation_count += 1
            self._failure_count += 1

    async def send_request(self, request: Request, secret: str, grace_s: float) -> Answer:
        """Makes one attempt, in which the node may be silent for `grace_s`.

        Any error but an `AttemptError` is an answer that a repeat cannot change: an error of the API, or a proxy's 413.
        """
        rotation_count = self.rotation_count
        url = self.urls[rotation_count % len(self.urls)]
        try:
            status, answer = await self._exchange(url, request, secret, grace_s)
        except TimeoutError:
            failure, reason = Failure.TIMEOUT, f"no answer for {grace_s:g} s"
        except (aiohttp.ClientError, OSError) as error:
            failure, reason = Failure.CONNECTION, f"{type(error).__name__}: {error}"
        else:
            if 200 <= status < 300 and request.is_answer(answer):
                self._failure_count = 0
                return answer
            if 400 <= status < 500 and is_error(answer):
                raise decode_error(answer["error"])
            if status == 413 and request.is_reducible:
                message = f"{url} refused a body of {len(request.body)} bytes with HTTP status 413"
                raise KenvatError("not_submitted", "LimitExceeded", message)
            failure = Failure.TRANSIENT_STATUS if status in TRANSIENT_STATUSES else Failure.PROXY_REFUSAL
            reason = answer["error"]["message"] if is_error(answer) else f"HTTP status {status} without an API answer"
        self.leave_node(rotation_count, reason)
        # The delay is zero until every node has failed.
        round_count = min(self._failure_count // len(self.urls), MAX_RETRY_DOUBLING_COUNT)
        await asyncio.sleep(MIN_RETRY_DELAY_S * (2**round_count - 1) * random.uniform(0.5, 1))
        raise _create_attempt_error(failure, f"{url}: {reason}")

    async def send_keepalive(self, request: Request, secret: str, node_offset: int) -> None:
        """Makes one attempt through the node `node_offset` places after the current one, and ignores its outcome."""
        url = self.urls[(self.rotation_count + node_offset) % len(self.urls)]
        with contextlib.suppress(aiohttp.ClientError, OSError, KenvatError):
            await self._exchange(url, request, secret, MIN_RESPONSE_TIMEOUT_S)

    async def _exchange(self, url: str, request: Request, secret: str, grace_s: float) -> tuple[int, Answer]:
        headers = {"authorization": f"Bearer {secret}", "content-type": "application/json"}
        if request.idempotency_key:
            headers["idempotency-key"] = request.idempotency_key
        if request.creation_time_s is not None:
            if (age_s := time.time() - request.creation_time_s) >= MIN_REPORTED_AGE_S:
                headers["kenvat-age-ms"] = str(round(1000 * age_s))
            if self._clock_offset_s is not None:
                headers["kenvat-time-ms"] = str(max(round(1000 * (request.creation_time_s + self._clock_offset_s)), 0))
        upload_bytes = len(request.body) if len(request.body) >= MIN_UPLOAD_BYTES else 0
        self._upload_bytes += upload_bytes
        shared_bytes, s_per_byte = upload_bytes and self._upload_bytes, self._upload_s_per_byte
        loop, chunks = asyncio.get_running_loop(), []
        start_s = loop.time()
        try:
            async with (
                asyncio.timeout(request.wait_s + grace_s + shared_bytes * s_per_byte) as timer,
                self._get_http().request(
                    request.method,
                    url + request.path,
                    headers=headers,
                    data=aiohttp.BytesPayload(request.body) if request.body else None,
                    allow_redirects=False,
                ) as response,
            ):
                with contextlib.suppress(KeyError, ValueError):
                    self._clock_offset_s = int(response.headers["kenvat-time-ms"]) / 1000 - time.time()
                if shared_bytes:
                    sufficient_s_per_byte = max(2 * (loop.time() - start_s) / shared_bytes, MIN_UPLOAD_S_PER_BYTE)
                    self._upload_s_per_byte = min(self._upload_s_per_byte, sufficient_s_per_byte)
                async for chunk in response.content.iter_any():
                    chunks.append(chunk)
                    if not timer.expired():
                        timer.reschedule(loop.time() + grace_s)
                    if request.on_progress:
                        request.on_progress()
        except TimeoutError:
            if upload_bytes and not chunks:
                self._upload_s_per_byte = min(UPLOAD_BACKOFF_FACTOR * s_per_byte, MAX_UPLOAD_S_PER_BYTE)
            raise
        finally:
            self._upload_bytes -= upload_bytes
        text = b"".join(chunks)
        object_hook = _decode_integer if request.decodes_integers and b'"$int"' in text else None
        with contextlib.suppress(ValueError, RecursionError, TypeError):
            if isinstance(answer := json.loads(text, object_hook=object_hook), dict):
                return response.status, answer
        return response.status, {}

    def _get_http(self) -> aiohttp.ClientSession:
        if self._is_closed:
            raise KenvatError("unknown", "SessionStopped", "Client.close() was called")
        if self._http is None:
            connector = aiohttp.TCPConnector(ssl=self._tls_context or True, limit=0, keepalive_timeout=IDLE_TIMEOUT_S)
            self._http = aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout())
            _http_sessions.add(self._http)
        return self._http


class Requester:
    """The requests with one secret. They have their own timeout, because a node can take long to load one session."""

    def __init__(self, nodes: NodePool, secret: str, timeout_s: float) -> None:
        self.nodes = nodes
        self.secret = secret
        self.timeout_s = timeout_s
        self._timeout_count = 0
        #: Requests that time out together count once.
        self._counted_rotation = -1

    async def send_request(self, request: Request) -> Answer:
        """As `NodePool.send_request`."""
        rotation_count = self.nodes.rotation_count
        round_count = min(self._timeout_count // len(self.nodes.urls), MAX_TIMEOUT_DOUBLING_COUNT)
        try:
            answer = await self.nodes.send_request(request, self.secret, MIN_RESPONSE_TIMEOUT_S * 2**round_count)
        except AttemptError as error:
            if error.failure is Failure.TIMEOUT and rotation_count > self._counted_rotation:
                self._timeout_count += 1
                self._counted_rotation = rotation_count
            raise
        self._timeout_count = 0
        return answer

    async def send_with_retries(self, request: Request, deadline_s: float | None = None) -> Answer:
        """Starts no further attempt after `deadline_s`, which is `timeout_s` from now by default."""
        deadline_s = deadline_s or time.monotonic() + self.timeout_s
        # A response timeout that an earlier outage has raised could spend all the time on one silent node.
        requester = Requester(self.nodes, self.secret, self.timeout_s)
        while True:
            try:
                return await requester.send_request(request)
            except AttemptError:
                if time.monotonic() >= deadline_s:
                    raise


class SessionRequester(Requester):
    """The requests of a session's owner."""

    def __init__(self, nodes: NodePool, secret: str, timeout_s: float, session_id: int) -> None:
        super().__init__(nodes, secret, timeout_s)
        self.session_path = f"/v1/sessions/{session_id}"
        #: A session that this client has opened has epoch 0.
        self.epoch = 0

    def get_path(self, suffix: str = "", **parameters: object) -> str:
        query = "".join(f"&{name}={value}" for name, value in parameters.items())
        return f"{self.session_path}{suffix}?epoch={self.epoch}{query}"


def _decode_integer(fields: Answer) -> Answer | int:
    return int(fields["$int"]) if "$int" in fields else fields


def _normalize_url(text: str) -> str:
    """Refuses plain text beyond loopback here, before a token has crossed the network."""
    url = urlsplit(text.strip())
    is_loopback = LOOPBACK_HOST_PATTERN.fullmatch(url.hostname or "")
    if not (url.hostname and (url.scheme == "https" or (url.scheme == "http" and is_loopback))):
        raise ValueError(f"URL {text!r} must start with https://, or with http:// for a loopback host")
    if url.username is not None or url.port == 0:
        raise ValueError(f"the URL of host {url.hostname} has a user name or port 0")
    return f"{url.scheme}://{url.netloc}{url.path.rstrip('/')}"
