"""Tracks which events the cluster may discard, and tells it. It runs on the client's thread."""

import asyncio
import contextlib
import itertools
import time
from collections import OrderedDict
from collections.abc import Iterable

from .answers import is_position
from .errors import KenvatError
from .futures import IoThread
from .nodes import AttemptError, Request, SessionRequester

#: What no batch has confirmed within this time gets a request of its own.
CONFIRMATION_DELAY_S = 0.1
#: The node's limit for `confirm_replies`.
MAX_REPLY_COUNT = 256
#: A failure that a proxy's URL limit may explain halves that list, down to this count. Each success adds one index.
MIN_REPLY_COUNT = 16


class Confirmations:
    def __init__(self, requester: SessionRequester, thread: IoThread) -> None:
        self._requester = requester
        self._thread = thread
        self.received_index = 0
        #: The events that the application has not handled, in ascending order.
        self._retained_indexes: OrderedDict[int, None] = OrderedDict()
        #: The handled replies that a retained event keeps from being confirmed with all earlier ones, unless an
        #: unanswered batch carries them.
        self._reply_indexes: dict[int, None] = {}
        self._max_reply_count = MAX_REPLY_COUNT
        #: The highest `confirm` of any request, and of a request that has made it durable.
        self._sent_index = 0
        self._saved_index = 0
        #: Whether an event was handled after the last request. A retained reply can keep it from being confirmed, but the
        #: session must not count as idle.
        self._has_unreported_use = False
        self._task: asyncio.Task[None] | None = None
        self._is_stopped = False

    def retain_event(self, index: int) -> None:
        """`index` must follow `received_index`."""
        self.received_index = index
        self._retained_indexes[index] = None

    def release_event(self, index: int, *, is_reply: bool) -> None:
        self._retained_indexes.pop(index, None)
        if is_reply and index > self._get_confirmable_index():
            self._reply_indexes[index] = None
        self._has_unreported_use |= not is_reply
        self._start_background_task()

    def take_confirmable_index(self) -> int:
        """Returns the `confirm` of a request."""
        self._sent_index, self._has_unreported_use = self._get_confirmable_index(), False
        return self._sent_index

    def take_reply_indexes(self) -> list[int]:
        """Returns the `confirm_replies` of a batch with commands, which a session full of handled replies would refuse.

        It includes those of an unanswered request of their own, which the batch may overtake. `finish_batch` must follow.
        """
        indexes = self._list_reply_indexes()
        self._remove_reply_indexes(indexes)
        return indexes

    def finish_batch(self, indexes: list[int], *, is_answered: bool) -> None:
        if indexes and is_answered:
            self._lengthen_lists()
        elif indexes:
            self._reply_indexes = dict.fromkeys(indexes) | self._reply_indexes
            self._start_background_task()

    def shorten_lists(self, refused_count: int) -> None:
        self._max_reply_count = max(min(self._max_reply_count, refused_count // 2), MIN_REPLY_COUNT)

    def stop(self) -> None:
        self._is_stopped = True
        if self._task:
            self._task.cancel()

    async def save_confirmations(self) -> None:
        """Stops, and returns once all confirmations are durable. It fails after the timeout without progress."""
        self.stop()
        deadline_s = time.monotonic() + self._requester.timeout_s
        while self._reply_indexes or self._saved_index < self._get_confirmable_index():
            try:
                await self._send_confirmation()
                deadline_s = time.monotonic() + self._requester.timeout_s
            except AttemptError:
                if time.monotonic() >= deadline_s:
                    raise

    def _get_confirmable_index(self) -> int:
        return next(iter(self._retained_indexes), self.received_index + 1) - 1

    def _lengthen_lists(self) -> None:
        self._max_reply_count = min(self._max_reply_count + 1, MAX_REPLY_COUNT)

    def _list_reply_indexes(self) -> list[int]:
        self._discard_covered_replies()
        return list(itertools.islice(self._reply_indexes, self._max_reply_count))

    def _remove_reply_indexes(self, indexes: Iterable[int]) -> None:
        for index in indexes:
            self._reply_indexes.pop(index, None)

    def _start_background_task(self) -> None:
        if not (self._task or self._is_stopped):
            self._task = self._thread.create_task(self._confirm_in_background())

    async def _confirm_in_background(self) -> None:
        """Without this, a session that is full would wait for its next batch, which it cannot admit."""
        # The session's own requests report its end.
        with contextlib.suppress(KenvatError):
            while self._reply_indexes or self._has_unreported_use or self._sent_index < self._get_confirmable_index():
                due_index = self._get_confirmable_index()
                if len(self._reply_indexes) < self._max_reply_count:
                    await asyncio.sleep(CONFIRMATION_DELAY_S)
                self._discard_covered_replies()
                if self._reply_indexes or self._has_unreported_use or self._sent_index < due_index:
                    self._has_unreported_use = False
                    with contextlib.suppress(AttemptError):
                        await self._send_confirmation()
            self._task = None

    def _discard_covered_replies(self) -> None:
        confirmable_index = self._get_confirmable_index()
        self._remove_reply_indexes([index for index in self._reply_indexes if index <= confirmable_index])

    async def _send_confirmation(self) -> None:
        confirmed_index, indexes = self._get_confirmable_index(), self._list_reply_indexes()
        path = self._requester.get_path(confirm=confirmed_index, confirm_replies=",".join(map(str, indexes)))
        try:
            await self._requester.send_request(Request("GET", path, is_position))
        except AttemptError as error:
            if error.is_possible_refusal:
                self.shorten_lists(len(indexes))
            raise
        self._lengthen_lists()
        self._remove_reply_indexes(indexes)
        self._saved_index, self._sent_index = confirmed_index, max(self._sent_index, confirmed_index)
