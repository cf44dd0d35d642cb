"""The thread that runs all clients of a process, and its results, which serve both blocking and asyncio callers."""

import asyncio
import concurrent.futures
import contextlib
import functools
import os
import random
import threading
import time
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Generator, Sequence
from typing import Any, Generic, Self, TypeVar

from .errors import KenvatError

T = TypeVar("T")

MIN_RETRY_DELAY_S = 0.01
MAX_RETRY_DELAY_S = 1.0


class CallbackQueue:
    """Runs callbacks from any thread on `loop`, in order. A burst of them costs one system call."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.loop = loop
        self._callbacks: deque[Callable[[], object]] = deque()
        self._is_scheduled = False

    def enqueue_callback(self, callback: Callable[[], object]) -> None:
        self._callbacks.append(callback)
        if not self._is_scheduled:
            self._is_scheduled = True
            # Nothing waits on a loop that has been closed.
            with contextlib.suppress(RuntimeError):
                self.loop.call_soon_threadsafe(self._run_callbacks)

    def _run_callbacks(self) -> None:
        self._is_scheduled = False
        for _ in range(len(self._callbacks)):
            self._callbacks.popleft()()


class _ThreadState(threading.local):
    queue: CallbackQueue | None = None
    is_io_thread = False


_thread_state = _ThreadState()


class Future(concurrent.futures.Future[T]):
    """The result of an operation that has started. Await it, or block on `result(timeout)`.

    Neither a timeout nor the cancellation of an awaiting task cancels the operation, and the future can be awaited again.
    """

    #: The number of the call in its session, or 0 if this is no single call or the call was not submitted.
    sequence = 0

    def cancel(self) -> bool:
        return False

    def result(self, timeout: float | None = None) -> T:
        if _thread_state.is_io_thread and not self.done():
            raise RuntimeError("result() would block the client's own thread; call it outside the client's callbacks")
        return super().result(timeout)

    def __await__(self) -> Generator[Any, None, T]:
        if not self.done():
            loop, queue = asyncio.get_running_loop(), _thread_state.queue
            if queue is None or queue.loop is not loop:
                queue = _thread_state.queue = CallbackQueue(loop)
            waiter = loop.create_future()
            self.add_done_callback(
                lambda _: queue.enqueue_callback(lambda: None if waiter.done() else waiter.set_result(None))
            )
            yield from waiter.__await__()
        return self.result()


class IoThread:
    """Runs an event loop, so that sessions make progress whatever their callers do."""

    def __init__(self) -> None:
        self.queue = CallbackQueue(asyncio.new_event_loop())
        self._process_id = os.getpid()
        # A loop holds only weak references to its tasks.
        self._tasks: set[asyncio.Task[Any]] = set()
        threading.Thread(target=self._run_loop, name="kenvat-client", daemon=True).start()

    def _run_loop(self) -> None:
        _thread_state.is_io_thread = True
        self.queue.loop.run_forever()

    def check_process(self) -> None:
        if os.getpid() != self._process_id:
            raise RuntimeError(f"this client belongs to process {self._process_id}; create a new Client after a fork")

    def create_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """Must be called on this thread."""
        task = self.queue.loop.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    def start_operation(self, operation: Callable[[], Awaitable[T]]) -> Future[T]:
        """Runs `operation` on this thread. Any thread may call it."""
        self.check_process()
        future: Future[T] = Future()

        async def run_operation() -> None:
            try:
                result = await operation()
            except Exception as error:  # noqa: BLE001 (the caller gets it)
                future.set_exception(error)
            else:
                future.set_result(result)

        self.queue.enqueue_callback(lambda: self.create_task(run_operation()))
        return future


@functools.cache
def _start_io_thread(process_id: int) -> IoThread:
    return IoThread()


def get_io_thread() -> IoThread:
    return _start_io_thread(os.getpid())


class Stream(Generic[T]):
    """An iterator for `for` and `async for`. It requests a page only when the previous one is used up."""

    def __init__(self, pages: AsyncIterator[Sequence[T]]) -> None:
        self._pages = pages
        self._items: deque[T] = deque()
        # It outlasts a cancelled `__anext__`, so that no page is lost.
        self._next_page: Future[Sequence[T] | None] | None = None

    def _request_page(self) -> Future[Sequence[T] | None]:
        self._next_page = self._next_page or get_io_thread().start_operation(lambda: anext(self._pages, None))
        return self._next_page

    def _accept_page(self, page: Sequence[T] | None) -> bool:
        self._next_page = None
        self._items.extend(page or ())
        return page is not None

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> T:
        while not self._items:
            if not self._accept_page(self._request_page().result()):
                raise StopIteration
        return self._items.popleft()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> T:
        while not self._items:
            if not self._accept_page(await self._request_page()):
                raise StopAsyncIteration
        return self._items.popleft()


def retry_while_overloaded(call: Callable[[], Future[T]], timeout_s: float = 30) -> Future[T]:
    """Calls `call` now, and repeats it with backoff while it is rejected with `Overloaded`, for up to `timeout_s`.

    The repeats run on the client's thread, so `call` must not block.
    """
    deadline_s, first_attempt = time.monotonic() + timeout_s, call()

    async def repeat_call() -> T:
        attempt, delay_s = first_attempt, MIN_RETRY_DELAY_S
        while True:
            try:
                return await attempt
            except KenvatError as error:
                if error.code != "Overloaded" or time.monotonic() > deadline_s:
                    raise
            await asyncio.sleep(delay_s * random.uniform(0.5, 1.5))
            attempt, delay_s = call(), min(2 * delay_s, MAX_RETRY_DELAY_S)

    return get_io_thread().start_operation(repeat_call)
