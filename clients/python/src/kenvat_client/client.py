"""The entry point: opens and resumes sessions, and requests backups."""

import asyncio
import json
import re
import secrets
import weakref
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from typing import Any, Literal, Self, cast
from urllib.parse import quote, urlencode

from .answers import Answer, is_backup_state, is_opened_session, is_page
from .errors import KenvatError, refuse_argument
from .futures import Future, Stream, get_io_thread
from .nodes import NodePool, Request, Requester
from .records import AdministrativeEvent, BackupSummary, SettlementBatch, UsageRow
from .session import Session
from .settlements import read_batches

TOKEN_PATTERN = re.compile(r"kv1_\d+_[0-9a-f]{64}", re.IGNORECASE | re.ASCII)
BACKUP_POLL_INTERVAL_S = 0.2
#: Only one node knows a running backup, and a load balancer chooses any. After this many misses in a row, it starts again.
MAX_BACKUP_MISS_COUNT = 50


class Client:
    """The nodes of one cluster. It connects only when a session has something to send or to wait for.

    Args:
        urls: The base URLs of some nodes, or of a load balancer.
        ca_certificate: The text of the cluster's `ca.pem`. It replaces the system's certificate authorities.
        timeout_s: How long opening, resuming, detaching and closing a session try to reach its shard.
    """

    def __init__(self, urls: Sequence[str], *, ca_certificate: str | None = None, timeout_s: float = 30) -> None:
        self._nodes = NodePool(urls, ca_certificate)
        self._timeout_s = timeout_s
        self._thread = get_io_thread()
        #: A session with work in progress is held by its tasks.
        self._sessions: weakref.WeakSet[Session] = weakref.WeakSet()

    def open_session(
        self, token: str, *, retains_replies: bool = False, idle_timeout_ms: int | None = None
    ) -> Future[Session]:
        """Opens a session whose root is the token's target.

        With `retains_replies`, the cluster keeps each reply until `Session.confirm_reply`, so that a crash cannot lose
        one that was being handled. The session ends after `idle_timeout_ms` without a request: from a minute to the default
        of 100 days. It makes requests while it awaits a reply or an event.
        """

        async def open_session() -> Session:
            body = b"" if idle_timeout_ms is None else json.dumps({"idle_timeout_ms": idle_timeout_ms}).encode()
            request = Request("POST", "/v1/sessions", is_opened_session, body, idempotency_key=secrets.token_hex(24))
            answer = await self._create_requester(token).send_with_retries(request)
            return self._create_session(answer["secret"], retains_replies)

        return self._thread.start_operation(open_session)

    def resume_session(
        self, secret: str, *, sequences: Iterable[int] = (), retains_replies: bool = False
    ) -> Future[Session]:
        """Takes over the session of `Session.expose_secret`. No further call of an earlier process is admitted.

        `Session.get_reply` returns the outcomes of the calls with the numbers `sequences`. Other replies arrive as events.
        """
        listed_sequences = list(sequences)

        async def resume_session() -> Session:
            session = self._create_session(secret.strip(), retains_replies)
            await session._take_over(listed_sequences)
            return session

        return self._thread.start_operation(resume_session)

    def read_settlements(
        self,
        admin_token: str,
        cursor: str | None = None,
        *,
        follow: bool = False,
        recent_count: int | None = None,
        accept_gaps: bool = False,
        max_count: int | None = None,
    ) -> Stream[SettlementBatch]:
        """Iterates over the settlements of all shards, in batches. It needs no session.

        Args:
            cursor: That of the last batch that was handled. Without it, the feed starts at its oldest settlements.
            follow: Waits for new settlements, and through any outage, instead of ending.
            recent_count: Without a `cursor`, starts this many settlements before the end of each shard's feed.
            accept_gaps: Reports a gap in a batch, instead of raising an error with the code `FeedGap`.
            max_count: The most settlements in a batch, up to 10,000. The default is 1,000.
        """
        options = {"recent_count": recent_count, "accept_gaps": accept_gaps, "max_count": max_count}
        return Stream(read_batches(self._create_requester(admin_token), cursor, follow, options))

    def read_usage(
        self,
        admin_token: str,
        *,
        account: int | None = None,
        by_vat: bool = False,
        since_us: int | None = None,
        until_us: int | None = None,
        period: Literal["hour", "day", "total"] = "total",
    ) -> Stream[UsageRow]:
        """Reports what accounts have used, ordered by account, vat and time. It fails while a shard is unavailable.

        Both ends are Unix times, and are rounded down to the hour.
        """
        parameters = {"account": account, "by_vat": json.dumps(by_vat), "since_us": since_us, "until_us": until_us}
        return Stream(_read_pages(self._create_requester(admin_token), "/v1/usage", **parameters, period=period))

    def list_cluster_events(self, admin_token: str, *, since_us: int | None = None) -> Stream[AdministrativeEvent]:
        """Lists the administrative actions from the Unix time `since_us` on, oldest first."""
        return Stream(_read_pages(self._create_requester(admin_token), "/v1/cluster/events", since_us=since_us))

    def create_backup(
        self, admin_token: str, name: str, on_progress: Callable[[int, int], None] | None = None
    ) -> Future[BackupSummary]:
        """Makes a node write the backup `name` under its `http.backup_location`, unless it is there, and waits for it.

        `on_progress` gets the copied and the total bytes, on the client's thread.
        """
        return self._thread.start_operation(lambda: _run_backup(self._create_requester(admin_token), name, on_progress))

    def close(self) -> Future[None]:
        """Detaches the sessions that are still in use, and closes the connections."""

        async def close_client() -> None:
            detachments = [session.detach() for session in self._sessions if not session._end_error]
            results = await asyncio.gather(*detachments, return_exceptions=True)
            # The callers that have started these get their errors.
            endings = [ending for session in self._sessions for ending in session._endings]
            await asyncio.gather(*endings, return_exceptions=True)
            await self._nodes.close()
            for result in results:
                if result is not None:
                    raise result

        return self._thread.start_operation(close_client)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close().result()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def _create_requester(self, token: str) -> Requester:
        self._thread.check_process()
        if not TOKEN_PATTERN.fullmatch(token.strip()):
            refuse_argument("a token has the form kv1_<shard>_<64 hexadecimal digits>")
        return Requester(self._nodes, token.strip(), self._timeout_s)

    def _create_session(self, secret: str, retains_replies: bool) -> Session:
        session = Session(secret, self._nodes, self._thread, self._timeout_s, retains_replies)
        self._sessions.add(session)
        return session


async def _read_pages(requester: Requester, route: str, **parameters: object) -> AsyncIterator[list[Any]]:
    while True:
        query = urlencode({name: value for name, value in parameters.items() if value is not None})
        page = await requester.send_with_retries(Request("GET", f"{route}?{query}", is_page, decodes_integers=True))
        yield page["entries"]
        if page["next"] is None:
            return
        parameters["cursor"] = page["next"]


async def _run_backup(requester: Requester, name: str, on_progress: Callable[[int, int], None] | None) -> BackupSummary:
    async def send_request(method: str, ignored_code: str | None = None) -> Answer:
        """Returns an empty answer for an error with `ignored_code`."""
        try:
            return await requester.send_with_retries(Request(method, f"/v1/backups/{quote(name, '')}", is_backup_state))
        except KenvatError as error:
            if error.code != ignored_code:
                raise
            return {}

    state, miss_count = await send_request("PUT"), 0
    job_id = state.get("job_id")
    while state["state"] == "running":
        if on_progress:
            on_progress(state["copied_bytes"], state["total_bytes"])
        await asyncio.sleep(BACKUP_POLL_INTERVAL_S)
        next_state = await send_request("GET", "NotFound")
        # Another node may remember the failure of an earlier job with this name.
        if next_state.get("state") == "failed" and next_state.get("job_id") != job_id:
            next_state = {}
        miss_count += 1
        # The backup's node has restarted or failed. Another may still be making another backup.
        if not next_state and miss_count >= MAX_BACKUP_MISS_COUNT:
            next_state = await send_request("PUT", "Conflict")
            job_id = next_state.get("job_id", job_id)
        if next_state:
            state, miss_count = next_state, 0
    if state["state"] == "failed":
        raise KenvatError("failed", "BackupFailed", state["message"])
    return cast(BackupSummary, state["backup"])
