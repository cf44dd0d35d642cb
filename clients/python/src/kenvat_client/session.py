"""A session: numbers the calls of any thread, and passes replies and events back from the client's thread."""

import asyncio
import contextlib
import json
import re
import threading
import time
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from .answers import Answer, is_position
from .confirmations import Confirmations
from .errors import KenvatError, change_outcome, decode_error, refuse_argument
from .futures import Future, IoThread, Stream
from .nodes import NodePool, Request, SessionRequester
from .pipeline import Pipeline
from .reference import Conversion, Reference, SavedReference
from .takeover import claim_session, create_never_arrived_error, reject_lost_calls
from .values import decode_value, encode_command

SECRET_PATTERN = re.compile(r"kvs1_(\d{1,20})_(\d{1,20})_([0-9a-f]{8})[0-9a-f]{24}", re.IGNORECASE | re.ASCII)
#: No session reaches the slots from here on.
FIRST_UNUSED_SLOT = 2**52
CLOSE_RETRY_DELAY_S = 0.1


@dataclass(frozen=True, slots=True)
class MessageEvent:
    """A call to an `OwnObject`. It has an `error` and no `arguments` if those are not valid CBOR."""

    index: int
    object_id: int
    method: str
    arguments: list[Any]
    error: KenvatError | None


@dataclass(frozen=True, slots=True)
class ReplyEvent:
    """The reply to a call that an earlier process made."""

    index: int
    sequence: int
    result: Any
    error: KenvatError | None


Event = MessageEvent | ReplyEvent


@dataclass(slots=True)
class _PendingReply:
    future: Future[Any]
    convert: Conversion | None = None
    #: Why a placeholder has replaced the command.
    refusal: KenvatError | None = None
    #: Whether the caller never learns the call's number, and so cannot confirm its reply.
    is_internal: bool = False


class Session:
    """An ordered, exactly-once stream of calls, with the references that they returned. Any thread may use it."""

    def __init__(self, secret: str, nodes: NodePool, thread: IoThread, timeout_s: float, retains_replies: bool) -> None:
        match = SECRET_PATTERN.fullmatch(secret)
        if not match:
            refuse_argument("a session's secret has the form kvs1_<session>_<root vat>_<32 hexadecimal digits>")
        self.id = int(match[1])
        #: The target of the token that opened the session.
        self.root = Reference(self, 0, int(match[2]))
        # The slot depends on the secret, so no contract can imitate the error of a call to it.
        self._placeholder_slot = FIRST_UNUSED_SLOT + int(match[3], 16)
        self._placeholder_command = json.dumps({"target": self._placeholder_slot, "method": ""}).encode()
        self._thread = thread
        self._retains_replies = retains_replies
        self._requester = SessionRequester(nodes, secret, timeout_s, self.id)
        self._confirmations = Confirmations(self._requester, thread)
        self._pipeline = Pipeline(self, self._requester, self._confirmations, thread, 0)
        self._recovered_replies: dict[int, Future[Any]] = {}
        #: The results of `detach` and `close`, for which `Client.close` waits.
        self._endings: list[Future[None]] = []

        # `_lock` guards the changes of these fields. A signal's handler or a finalizer can make a call while its thread has it.
        self._lock = threading.RLock()
        self._next_sequence = 1
        self._new_commands: list[tuple[int, bytes, _PendingReply | None]] = []
        self._end_error: KenvatError | None = None

        # Only the client's thread uses these fields.
        self._pending_replies: dict[int, _PendingReply] = {}
        #: The event index of each retained reply, by sequence number.
        self._retained_indexes: dict[int, int] = {}
        self._inbox: deque[Event] = deque()
        self._inbox_changed = asyncio.Event()
        self._reader_count = 0
        #: Why the pipeline has stopped, unless `detach` has stopped it.
        self._pipeline_error: KenvatError | None = None
        self._detachment: asyncio.Task[None] | None = None

    def __repr__(self) -> str:
        return f"Session({self.id})"

    @property
    def next_sequence(self) -> int:
        """The number that the next command gets."""
        return self._next_sequence

    def expose_secret(self) -> str:
        """Returns all that `Client.resume_session` needs. It never changes, and is as secret as a token."""
        return self._requester.secret

    def restore_reference(self, saved: SavedReference) -> Reference:
        return Reference(self, saved["$ref"], int(saved["vat"]))

    def get_reply(self, sequence: int) -> Future[Any]:
        """Returns the reply to one of the `sequences` that `Client.resume_session` was given."""
        if sequence not in self._recovered_replies:
            refuse_argument(f"sequence {sequence} was not passed to resume_session")
        return self._recovered_replies[sequence]

    def confirm_reply(self, sequence: int) -> None:
        """With `retains_replies`, lets the cluster discard a reply that has arrived."""

        def release_reply() -> None:
            if index := self._retained_indexes.pop(sequence, None):
                self._confirmations.release_event(index, is_reply=True)

        self._thread.queue.enqueue_callback(release_reply)

    def receive_events(self) -> Stream[Event]:
        """Yields events in order until `close` or `detach`. Run one such loop at a time.

        An event counts as handled when the loop asks for the next one, so after a crash, an exception or a `break` it is
        delivered again.
        """
        self._thread.check_process()
        return Stream(self._read_events())

    def detach(self) -> Future[None]:
        """Stops using the session, and returns once its calls and releases are admitted and its confirmations are saved.

        The session stays open in the cluster, and keeps the replies that are still to come.
        """
        return self._start_ending("detach", self._start_detachment)

    def close(self) -> Future[None]:
        """Ends the session for good and frees its references. Unanswered calls get the outcome `unknown`."""
        return self._start_ending("close", self._delete_session)

    def _start_ending(self, method: str, operation: Callable[[], Awaitable[None]]) -> Future[None]:
        self._thread.check_process()
        self._refuse_commands(_create_stop_error(method))
        self._endings.append(ending := self._thread.start_operation(operation))
        return ending

    def _submit_call(
        self,
        slot: int,
        method: str,
        arguments: Sequence[object],
        *,
        is_urgent: bool = False,
        convert: Conversion | None = None,
        is_internal: bool = False,
    ) -> Future[Any]:
        command = {"target": slot, "method": method, "arguments": arguments}
        return self._submit_command(
            command | {"urgent": True} if is_urgent else command, convert, not is_urgent, is_internal
        )

    def _submit_command(
        self,
        command: Mapping[str, object],
        convert: Conversion | None = None,
        can_shed: bool = False,
        is_internal: bool = False,
    ) -> Future[Any]:
        pending = _PendingReply(Future(), convert, is_internal=is_internal)
        try:
            # With `retains_replies`, the caller has recorded the call's number, which no other call may take.
            if can_shed and not (
                self._retains_replies or self._end_error or self._pipeline.is_admission_open(self._next_sequence)
            ):
                message = "overloaded (load_shedding): the client follows the cluster's advice; retry later"
                raise KenvatError("rejected", "Overloaded", message, "load_shedding")
            try:
                encoded = encode_command(command, self)
            except KenvatError as error:
                if not self._retains_replies:
                    raise
                encoded, pending.refusal = self._placeholder_command, error
            pending.future.sequence = self._enqueue_command(encoded, pending)
        except KenvatError as error:
            pending.future.set_exception(error)
        return pending.future

    def _drop_slot(self, slot: int) -> None:
        with contextlib.suppress(KenvatError):
            self._enqueue_command(encode_command({"drop": [slot]}, self), None)

    def _enqueue_command(self, encoded: bytes, pending: _PendingReply | None) -> int:
        self._thread.check_process()
        with self._lock:
            if self._end_error:
                raise change_outcome(self._end_error, "not_submitted")
            sequence = self._next_sequence
            self._next_sequence += 1
            self._new_commands.append((sequence, encoded, pending))
        # An earlier caller may have been interrupted before this step.
        self._thread.queue.enqueue_callback(self._send_new_commands)
        return sequence

    def _refuse_commands(self, error: KenvatError) -> None:
        with self._lock:
            self._end_error = self._end_error or error

    # The remaining methods run on the client's thread.

    def _accept_new_commands(self) -> None:
        with self._lock:
            commands, self._new_commands = self._new_commands, []
        for sequence, encoded, pending in commands:
            self._pipeline.add_command(sequence, encoded)
            if pending:
                self._pending_replies[sequence] = pending

    def _send_new_commands(self) -> None:
        if self._new_commands:
            self._accept_new_commands()
            self._pipeline.send_requests()

    async def _take_over(self, listed_sequences: Sequence[int]) -> None:
        """The claim ends the epoch of the earlier process, so each of its calls has then been admitted or never will be."""
        for sequence in listed_sequences:
            if not isinstance(sequence, int) or not 0 <= sequence < 2**53:
                refuse_argument(f"sequence {sequence!r} is not a call's number")
        sequences = sorted(set(listed_sequences))
        grant = await claim_session(self._requester, sequences)
        self._requester.epoch, self._next_sequence = grant["epoch"], grant["admitted_sequence"] + 1
        self._pipeline = Pipeline(self, self._requester, self._confirmations, self._thread, grant["admitted_sequence"])
        for sequence in sequences:
            future = self._recovered_replies[sequence] = Future()
            future.sequence = sequence
            self._pending_replies[sequence] = _PendingReply(future)
        is_pending = self._pending_replies.__contains__
        self._thread.create_task(reject_lost_calls(self._requester, sequences, grant, is_pending, self._reject_call))
        self._thread.queue.enqueue_callback(self._pipeline.send_requests)

    async def _read_events(self) -> AsyncIterator[list[Event]]:
        while not self._end_error:
            if self._inbox:
                event = self._inbox[0]
                yield [event]
                if self._inbox and self._inbox[0] is event:
                    self._confirmations.release_event(self._inbox.popleft().index, is_reply=False)
            else:
                self._reader_count += 1
                self._inbox_changed.clear()
                self._pipeline.send_requests()
                await self._inbox_changed.wait()
                self._reader_count -= 1
        if self._end_error.code != "SessionStopped":
            raise change_outcome(self._end_error, "unknown")

    def _start_detachment(self) -> asyncio.Task[None]:
        self._detachment = self._detachment or self._thread.create_task(self._deliver_commands())
        return self._detachment

    async def _deliver_commands(self) -> None:
        self._reject_waiters(_create_stop_error("detach"))
        await self._pipeline.flush_commands()
        try:
            await self._confirmations.save_confirmations()
        except KenvatError as error:
            # A successor handles the events that remain, and an ended session has none.
            if error.code not in ("SessionTakenOver", "SessionEnded"):
                raise
        if self._pipeline.commands:
            message = (
                f"command {self._pipeline.admitted_sequence + 1} was not admitted within {self._requester.timeout_s} s: "
                "the shard is unavailable, or unconfirmed events fill the session"
            )
            raise change_outcome(self._pipeline_error or KenvatError("unknown", "Unavailable", message), "unknown")

    async def _delete_session(self) -> None:
        self._handle_end(_create_stop_error("close"))
        path, deadline_s = self._requester.get_path(), time.monotonic() + self._requester.timeout_s
        try:
            while True:
                await self._requester.send_with_retries(Request("DELETE", path, lambda _: True), deadline_s)
                # A proxy can make up an empty answer, so only `SessionEnded` proves that the request has reached a node.
                await self._requester.send_with_retries(Request("GET", path, is_position), deadline_s)
                if time.monotonic() >= deadline_s:
                    raise KenvatError("unknown", "Unavailable", f"a proxy answers each DELETE of session {self.id}")
                await asyncio.sleep(CLOSE_RETRY_DELAY_S)
        except KenvatError as error:
            if error.code != "SessionEnded":
                raise

    def _expects_events(self) -> bool:
        return not self._end_error and bool(self._pending_replies or (self._reader_count and not self._inbox))

    def _handle_event(self, body: Answer) -> None:
        index, sequence = body["index"], body.get("sequence")
        self._confirmations.retain_event(index)
        error = decode_error(body["error"]) if "error" in body else None
        if sequence is None:
            object_id, arguments = decode_value([body["object"], body.get("arguments") or []], self)
            return self._deliver_event(MessageEvent(index, object_id, body["method"], arguments, error))
        pending, result = self._pending_replies.pop(sequence, None), decode_value(body.get("result"), self)
        if error and error.code == "InvalidReference" and error.message.endswith(f"slot {self._placeholder_slot}"):
            if not pending:
                return self._confirmations.release_event(index, is_reply=True)
            error = pending.refusal or create_never_arrived_error(sequence)
        if not pending:
            return self._deliver_event(ReplyEvent(index, sequence, result, error))
        if self._retains_replies and not pending.is_internal:
            self._retained_indexes[sequence] = index
            pending.future._confirm_reply = self.confirm_reply
        else:
            self._confirmations.release_event(index, is_reply=True)
        if pending.convert and not error:
            try:
                result = pending.convert(result)
            except Exception as cause:  # noqa: BLE001 (the caller gets it)
                error = KenvatError("failed", "UnexpectedReply", f"call {sequence} returned {result!r:.200}: {cause!r}")
        if error:
            pending.future.set_exception(error)
        else:
            pending.future.set_result(result)

    def _deliver_event(self, event: Event) -> None:
        self._inbox.append(event)
        self._inbox_changed.set()

    def _reject_call(self, sequence: int, error: KenvatError) -> None:
        if pending := self._pending_replies.pop(sequence, None):
            pending.future.set_exception(error)

    def _handle_refused_command(self, sequence: int, error: KenvatError) -> None:
        if pending := self._pending_replies.get(sequence):
            pending.refusal = error

    def _handle_end(self, error: KenvatError) -> None:
        self._pipeline_error = self._pipeline_error or error
        self._pipeline.stop()
        self._confirmations.stop()
        self._reject_waiters(error)

    def _reject_waiters(self, error: KenvatError) -> None:
        self._refuse_commands(error)
        self._accept_new_commands()
        for sequence in list(self._pending_replies):
            self._reject_call(sequence, change_outcome(self._end_error or error, "unknown"))
        self._inbox_changed.set()


def _create_stop_error(method: str) -> KenvatError:
    return KenvatError("unknown", "SessionStopped", f"{method}() was called")
