"""Sends a session's commands in batches until they are admitted, and polls for its events. It runs on the client's thread."""

import asyncio
import contextlib
import math
import time
from dataclasses import dataclass, field
from typing import Protocol

from .answers import Answer, is_event_page, is_position
from .confirmations import MIN_REPLY_COUNT, Confirmations
from .errors import KenvatError
from .futures import IoThread
from .nodes import MIN_UPLOAD_BYTES, AttemptError, Failure, Request, SessionRequester

#: No command is sent further than this beyond the last admitted one.
WINDOW_COMMAND_COUNT = 1024
MAX_WINDOW_BYTES = 8 << 20
#: Commands share a batch up to this size.
MAX_BATCH_BYTES = 1 << 20
#: Failures shrink batches down to this size, because some proxies answer a large body by closing the connection.
MIN_BATCH_BYTES = 4 << 10
BATCH_GROWTH_FACTOR = 1.25
#: A request that takes longer may have shared a slow link with too many others.
SLOW_REQUEST_S = 1.5
#: The window grows by these fractions of the size of each fast and each slow batch that succeeds.
FAST_WINDOW_GROWTH = 1 / 2
SLOW_WINDOW_GROWTH = 1 / 16
#: A short wait finds a silent node soon while commands are unadmitted.
SUBMIT_WAIT_S = 1
POLL_WAIT_S = 10
#: A request that is silent for this long is accompanied by keepalives. No session expires for 30 s after a failover.
KEEPALIVE_DELAY_S = 15
KEEPALIVE_INTERVAL_S = 4
#: While the requests younger than `BATCH_DELAY_S` carry this many commands, new ones share the next. A poll counts as one.
MAX_RECENT_COMMAND_COUNT = 2
BATCH_DELAY_S = 0.01
MAX_REQUEST_COUNT = 32
#: A node can answer before it has passed a command on, and then lose it or be cut off from the cluster.
ADMISSION_TIMEOUT_S = 3
#: Advice lasts this much longer while commands await their admission.
MAX_STALL_TIME_S = 3
#: A command counts as refused once its request has failed this often while empty batches succeeded.
MAX_REFUSAL_COUNT = 8
POSITION_CHECK_INTERVAL_S = 5
MAX_EVENT_INDEX = 2**53 - 1


class PipelineOwner(Protocol):
    #: A command that uses up a sequence number and is rejected.
    _placeholder_command: bytes

    def _expects_events(self) -> bool: ...

    def _handle_event(self, event: Answer) -> None: ...

    def _handle_refused_command(self, sequence: int, error: KenvatError) -> None:
        """Reports that `_placeholder_command` replaces a command that cannot be sent."""

    def _handle_end(self, error: KenvatError) -> None: ...


@dataclass(eq=False, slots=True)
class Batch:
    first_sequence: int
    #: Each command as it was sent. The refusal of another batch may have replaced one since.
    commands: list[bytes]
    #: Its `confirm_replies`.
    reply_indexes: list[int] = field(default_factory=list)
    wait_s: int = 0
    size_bytes: int = 0
    is_recent: bool = True
    #: Whether its answer has begun to arrive.
    is_receiving: bool = False
    #: Ends `is_recent`, and later sends the next keepalive.
    timer: asyncio.TimerHandle | None = None

    def contains(self, sequence: int) -> bool:
        return 0 <= sequence - self.first_sequence < len(self.commands)

    def create_request(self, path: str) -> Request:
        body = b'{"first_sequence":%d,"commands":[%b]}' % (self.first_sequence, b",".join(self.commands))
        self.size_bytes = len(body)
        return Request("POST", path, is_event_page, body, self.wait_s, on_progress=self._record_progress)

    def _record_progress(self) -> None:
        self.is_receiving = True


class Pipeline:
    def __init__(
        self,
        owner: PipelineOwner,
        requester: SessionRequester,
        confirmations: Confirmations,
        thread: IoThread,
        admitted_sequence: int,
    ) -> None:
        self._owner = owner
        self._requester = requester
        self._confirmations = confirmations
        self._thread = thread
        #: The commands after `admitted_sequence`.
        self.commands: dict[int, bytes] = {}
        #: When each was made, by the wall clock, which also counts a suspension of the machine.
        self._creation_times_s: dict[int, float] = {}
        self._tasks: dict[Batch, asyncio.Task[None]] = {}
        self.admitted_sequence = admitted_sequence
        #: Falls back to `admitted_sequence` after a failure.
        self._sent_sequence = admitted_sequence
        #: The size of the commands from `admitted_sequence` to `_sent_sequence`.
        self._sent_bytes = 0
        #: Limits `_sent_bytes`. It starts again from `MIN_BATCH_BYTES` when a slow request fails.
        self._window_bytes: float = MAX_WINDOW_BYTES
        #: Is below the size of every batch that was refused as too large.
        self._max_batch_bytes: float = MAX_BATCH_BYTES
        #: Halves after a failure, and grows back to `_max_batch_bytes` as requests succeed.
        self._batch_bytes: float = MAX_BATCH_BYTES
        #: When the first unadmitted command goes to another node, if no request carries it, and the node that it then leaves.
        self._resend_time_s = math.inf
        self._timed_rotation_count = 0
        #: By sequence number, the consecutive failures that only the command's size or content explains.
        self._refusal_counts: dict[int, int] = {}
        self._position_check_time_s = -math.inf
        #: The cluster's `admission_window`, and when it expires.
        self._advice: tuple[Answer, float] | None = None
        self._is_stopped = False
        #: Exists during a flush, and is set by each admission and by the stop.
        self._flush_progress: asyncio.Event | None = None

    def add_command(self, sequence: int, command: bytes) -> None:
        self.commands[sequence], self._creation_times_s[sequence] = command, time.time()

    def is_admission_open(self, sequence: int) -> bool:
        """Returns whether the cluster's advice lets the ordinary call `sequence` pass now. Any thread may call it."""
        advice, unadmitted_count = self._advice, sequence - 1 - self.admitted_sequence
        # The next page renews or ends it. Until then, a stall in a burst must not admit all of that.
        if advice is None or time.monotonic() >= advice[1] + (MAX_STALL_TIME_S if unadmitted_count > 0 else 0):
            return True
        # The cluster does not see the commands that wait here, so an overload admits none behind those.
        if unadmitted_count >= WINDOW_COMMAND_COUNT:
            return False
        return bool(time.time_ns() // 1000 % advice[0]["period_us"] < advice[0]["open_us"])

    def stop(self) -> None:
        self._is_stopped = True
        self._abort_batches(list(self._tasks))
        if self._flush_progress:
            self._flush_progress.set()

    async def flush_commands(self) -> None:
        """Takes no more events, and stops once the commands are admitted, or none has been for the timeout."""
        progress = self._flush_progress = asyncio.Event()
        # The requests in progress may be waiting for events.
        self._abort_batches(list(self._tasks))
        self._rewind_commands()
        self.send_requests()
        with contextlib.suppress(TimeoutError):
            while self.commands and not self._is_stopped:
                await asyncio.wait_for(progress.wait(), self._requester.timeout_s)
                progress.clear()
        self.stop()

    def send_requests(self) -> None:
        while self._needs_request():
            batch = self._take_batch()
            after_index = MAX_EVENT_INDEX
            # On a slow link, a second download of the same events would delay both.
            if not self._flush_progress and not any(other.is_receiving for other in self._tasks):
                batch.wait_s, after_index = self._choose_wait_s(), self._confirmations.received_index
            confirmed_index = self._confirmations.take_confirmable_index()
            path = self._requester.get_path(
                "/calls", pipelined="true", after=after_index, confirm=confirmed_index, wait_ms=1000 * batch.wait_s
            )
            if batch.commands and (indexes := self._confirmations.take_reply_indexes()):
                batch.reply_indexes = indexes
                path += f"&confirm_replies={','.join(map(str, indexes))}"
            request = batch.create_request(path)
            if batch.commands:
                request.creation_time_s = self._creation_times_s[batch.first_sequence]
            request.is_reducible = batch.commands not in ([], [self._owner._placeholder_command])
            self._tasks[batch] = self._thread.create_task(self._send_batch(batch, request))

    def _is_window_full(self) -> bool:
        sent_count = self._sent_sequence - self.admitted_sequence
        return sent_count >= WINDOW_COMMAND_COUNT or self._sent_bytes >= self._window_bytes

    def _needs_request(self) -> bool:
        if self._is_stopped or len(self._tasks) >= MAX_REQUEST_COUNT:
            return False
        if not self._tasks:
            return bool(self.commands) or self._owner._expects_events()
        if self._is_window_full():
            return all(batch.wait_s > 0 for batch in self._tasks)
        recent_count = sum(max(len(batch.commands), 1) for batch in self._tasks if batch.is_recent)
        return self._sent_sequence + 1 in self.commands and recent_count < MAX_RECENT_COMMAND_COUNT

    def _take_batch(self) -> Batch:
        batch, size_bytes = Batch(self._sent_sequence + 1, []), 0
        while not self._is_window_full() and (command := self.commands.get(self._sent_sequence + 1)):
            size_bytes += len(command) + len(",")
            if batch.commands and size_bytes > self._batch_bytes:
                break
            batch.commands.append(command)
            self._sent_bytes += len(command)
            self._sent_sequence += 1
        return batch

    def _choose_wait_s(self) -> int:
        """With a wait of zero, the node answers as soon as the commands are admitted."""
        if self._is_window_full() or not self._owner._expects_events():
            return 0
        return SUBMIT_WAIT_S if self.commands else POLL_WAIT_S

    def _end_batch_delay(self, batch: Batch) -> None:
        batch.is_recent = False
        batch.timer = asyncio.get_running_loop().call_later(KEEPALIVE_DELAY_S, self._send_keepalive, batch, 1)
        self.send_requests()

    def _send_keepalive(self, batch: Batch, count: int) -> None:
        """An outage raises the timeout of a request, and the session must not expire while that waits for a silent node."""
        batch.timer = asyncio.get_running_loop().call_later(
            KEEPALIVE_INTERVAL_S, self._send_keepalive, batch, count + 1
        )
        if not batch.is_receiving:
            request = Request("GET", self._requester.get_path(), is_position)
            self._thread.create_task(self._requester.nodes.send_keepalive(request, self._requester.secret, count))

    async def _send_batch(self, batch: Batch, request: Request) -> None:
        known_sequence, start_s = self.admitted_sequence, time.monotonic()
        # The time of a large upload does not count.
        if batch.contains(known_sequence + 1) and batch.size_bytes <= MIN_BATCH_BYTES:
            self._start_admission_timer()
        batch.timer = asyncio.get_running_loop().call_later(BATCH_DELAY_S, self._end_batch_delay, batch)
        try:
            page = await self._requester.send_request(request)
        except KenvatError as error:
            is_slow = time.monotonic() - start_s > SLOW_REQUEST_S
            # Otherwise the repeats would starve each other like the requests before them.
            if is_slow and self._sent_bytes > MIN_BATCH_BYTES:
                self._window_bytes = MIN_BATCH_BYTES
            # A small request that fails slowly may only have waited for an earlier command.
            is_large_and_first = batch.size_bytes > MIN_BATCH_BYTES and batch.contains(self.admitted_sequence + 1)
            refusal: KenvatError | None = None
            is_refused = error.is_possible_refusal if isinstance(error, AttemptError) else _is_too_large(error)
            if is_refused and len(batch.reply_indexes) > MIN_REPLY_COUNT:
                # A proxy may have refused only the URL's length. The repeat with a shorter list decides.
                self._confirmations.shorten_lists(len(batch.reply_indexes))
                refusal = AttemptError("unknown", "Unavailable", error.message)
            elif is_refused and isinstance(error, AttemptError) and (is_large_and_first or not is_slow):
                refusal = await self._diagnose_failure(error, batch)
            if self._tasks.pop(batch, None):
                self._confirmations.finish_batch(batch.reply_indexes, is_answered=False)
                self._handle_failure(refusal or error, batch)
        else:
            if batch.commands:
                growth = SLOW_WINDOW_GROWTH if time.monotonic() - start_s > SLOW_REQUEST_S else FAST_WINDOW_GROWTH
                self._window_bytes = min(self._window_bytes + growth * batch.size_bytes, MAX_WINDOW_BYTES)
            if self._tasks.pop(batch, None):
                self._confirmations.finish_batch(batch.reply_indexes, is_answered=True)
                self._handle_page(page)
            if page["admitted_sequence"] < known_sequence:
                self._start_position_check()
        finally:
            batch.timer.cancel()
        self.send_requests()

    def _handle_page(self, page: Answer) -> None:
        window = page.get("admission_window")
        self._advice = (window, time.monotonic() + window["lifetime_ms"] / 1000) if window else None
        if page["admitted_sequence"] > self.admitted_sequence:
            self._record_admission(page["admitted_sequence"])
        for event in page["events"]:
            if event["index"] > self._confirmations.received_index and not (self._flush_progress or self._is_stopped):
                self._owner._handle_event(event)
        self._resend_lost_commands()

    def _record_admission(self, admitted_sequence: int) -> None:
        for sequence in range(self.admitted_sequence + 1, min(admitted_sequence, self._sent_sequence) + 1):
            self._sent_bytes -= len(self.commands[sequence])
        # An attempt that has failed may have delivered commands after `_sent_sequence`.
        while self.admitted_sequence < admitted_sequence and self.admitted_sequence + 1 in self.commands:
            self.admitted_sequence += 1
            del self.commands[self.admitted_sequence], self._creation_times_s[self.admitted_sequence]
            self._refusal_counts.pop(self.admitted_sequence, None)
        self._sent_sequence = max(self._sent_sequence, self.admitted_sequence)
        self._batch_bytes = min(BATCH_GROWTH_FACTOR * self._batch_bytes, self._max_batch_bytes)
        self._resend_time_s = math.inf
        if self._flush_progress:
            self._flush_progress.set()

    def _resend_lost_commands(self) -> None:
        """While events or newer batches end each wait, no request fails, and only the lack of an admission reveals a loss."""
        sequence = self.admitted_sequence + 1
        if sequence > self._sent_sequence or any(batch.contains(sequence) for batch in self._tasks):
            return
        self._start_admission_timer()
        if time.monotonic() >= self._resend_time_s:
            reason = f"command {sequence} was not admitted within {ADMISSION_TIMEOUT_S} s"
            self._requester.nodes.leave_node(self._timed_rotation_count, reason)
            self._rewind_commands()

    def _start_admission_timer(self) -> None:
        if self._resend_time_s == math.inf:
            self._resend_time_s = time.monotonic() + ADMISSION_TIMEOUT_S
            self._timed_rotation_count = self._requester.nodes.rotation_count

    def _rewind_commands(self, sequence: int = 0) -> None:
        """Makes the unadmitted commands after `sequence` unsent."""
        while self._sent_sequence > max(sequence, self.admitted_sequence):
            self._sent_bytes -= len(self.commands[self._sent_sequence])
            self._sent_sequence -= 1
        self._resend_time_s = math.inf

    async def _diagnose_failure(self, error: AttemptError, batch: Batch) -> KenvatError | None:
        """Finds a command that a proxy refuses for its size or content, by halving each batch that fails while empty ones pass.

        Each further failure needs one more empty batch, so a load balancer's rotation through a failed node cannot imitate a
        refusal.
        """
        if not batch.commands:
            return None
        sequence = batch.first_sequence
        refusal_count = self._refusal_counts.get(sequence, 0) + 1 if len(batch.commands) == 1 else 1
        request = Batch(1, []).create_request(self._requester.get_path("/calls", after=MAX_EVENT_INDEX, wait_ms=0))
        try:
            for _ in range(refusal_count):
                self._handle_page(await self._requester.send_request(request))
        except KenvatError:
            self._refusal_counts.clear()
            return None
        if len(batch.commands) > 1:
            self._batch_bytes = min(self._batch_bytes, batch.size_bytes / 2)
        elif sequence in self.commands and batch.commands[0] != self._owner._placeholder_command:
            self._refusal_counts[sequence] = refusal_count
            if refusal_count >= MAX_REFUSAL_COUNT:
                is_too_large = error.failure is Failure.CONNECTION and batch.size_bytes > MIN_BATCH_BYTES
                message = f"a body of {batch.size_bytes} bytes keeps failing while others succeed; {error.message}"
                code = "LimitExceeded" if is_too_large else "ProxyRefused"
                return KenvatError("not_submitted", code, message, sequence=sequence)
        return None

    def _start_position_check(self) -> None:
        if time.monotonic() >= self._position_check_time_s:
            self._position_check_time_s = time.monotonic() + POSITION_CHECK_INTERVAL_S
            self._thread.create_task(self._check_position(self.admitted_sequence, self._confirmations.received_index))

    async def _check_position(self, known_sequence: int, known_index: int) -> None:
        """Ends the session if its shard has lost what it once reported, since no repeat could then succeed."""
        with contextlib.suppress(KenvatError):
            position = await self._requester.send_request(Request("GET", self._requester.get_path(), is_position))
            if position["admitted_sequence"] < known_sequence or position["last_event"] < known_index:
                message = f"the cluster has lost commands through {known_sequence} or events through {known_index}"
                self._owner._handle_end(KenvatError("unknown", "SessionEnded", message))

    def _handle_failure(self, error: KenvatError, batch: Batch) -> None:
        command_count, placeholder = len(batch.commands), self._owner._placeholder_command
        is_too_large = _is_too_large(error)
        sequence = batch.first_sequence if is_too_large and command_count == 1 else error.sequence
        if sequence is not None and batch.contains(sequence):
            if batch.commands[sequence - batch.first_sequence] == placeholder:
                return self._owner._handle_end(error)
            # An earlier attempt may have taken another route, so only the reply tells whether the command has run.
            if self.commands.get(sequence, placeholder) != placeholder:
                self._rewind_commands()
                self.commands[sequence] = placeholder
                self._owner._handle_refused_command(sequence, error)
        elif is_too_large and command_count > 1:
            self._batch_bytes = self._max_batch_bytes = min(self._max_batch_bytes, batch.size_bytes / 2)
        elif isinstance(error, AttemptError):
            if command_count > 1:
                self._batch_bytes = min(self._batch_bytes, max(batch.size_bytes / 2, MIN_BATCH_BYTES))
            self._start_position_check()
        else:
            return self._owner._handle_end(error)
        # A download has its own timeout, and so has an upload that the failed request has merely waited for.
        earlier_batches = [other for other in self._tasks if other.first_sequence < batch.first_sequence]
        awaits_upload = isinstance(error, AttemptError) and any(
            other.size_bytes >= MIN_UPLOAD_BYTES for other in earlier_batches
        )
        kept_batches = earlier_batches if awaits_upload else []
        self._abort_batches([other for other in self._tasks if not other.is_receiving and other not in kept_batches])
        self._rewind_commands(batch.first_sequence - 1 if awaits_upload else 0)

    def _abort_batches(self, batches: list[Batch]) -> None:
        for batch in batches:
            self._tasks.pop(batch).cancel()
            self._confirmations.finish_batch(batch.reply_indexes, is_answered=False)


def _is_too_large(error: KenvatError) -> bool:
    """Returns whether a request was refused for its size, and not for that of one command."""
    return error.code == "LimitExceeded" and error.sequence is None
