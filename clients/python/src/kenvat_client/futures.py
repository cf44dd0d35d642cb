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
from typing import Any, Generic, Self, TypeVar, cast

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
        try:
            self._callbacks.append(callback)
            if not self._is_scheduled:
                self._is_scheduled = True
                self._wake_loop()
        except BaseException:
            # A signal's handler has raised it, perhaps after `_is_scheduled` has made all later callers rely on this one.
            self._wake_loop()
            raise

    def _wake_loop(self) -> None:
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


def _get_callback_queue() -> CallbackQueue:
    """Returns the queue of this thread's running loop."""
    loop, queue = asyncio.get_running_loop(), _thread_state.queue
    if queue is None or queue.loop is not loop:
        queue = _thread_state.queue = CallbackQueue(loop)
    return queue


class Future(concurrent.futures.Future[T]):
    """The result of an operation that has started. Await it, or block on `result(timeout)`.

    Neither a timeout nor the cancellation of an awaiting task cancels the operation, and the future can be awaited again.
    """

    #: The number of the call in its session, or 0 if this is no single call or the call was not submitted.
    sequence = 0
    #: Confirms the call's reply, if its session retains that.
    _confirm_reply: Callable[[int], None] | None = None

    def __init__(self) -> None:
        super().__init__()
        # A wait does not use the lock of the base class. An exception of a signal's handler can leave that locked, which would
        # block the client's thread.
        self._outcome: tuple[Any, BaseException | None] | None = None
        self._wakers: dict[object, Callable[[], object]] = {}

    def cancel(self) -> bool:
        return False

    def cancelled(self) -> bool:
        return False

    def done(self) -> bool:
        return self._outcome is not None

    def set_result(self, result: T) -> None:
        self._set_outcome(result, None)
        super().set_result(result)

    def set_exception(self, exception: BaseException | None) -> None:
        self._set_outcome(None, exception)
        super().set_exception(exception)

    def result(self, timeout: float | None = None) -> T:
        result, error = self._wait_for_outcome(timeout)
        if error is not None:
            raise error
        return cast(T, result)

    def exception(self, timeout: float | None = None) -> BaseException | None:
        return self._wait_for_outcome(timeout)[1]

    def add_done_callback(self, fn: Callable[[concurrent.futures.Future[T]], object]) -> None:
        # `asyncio.wait` does not wrap its arguments, and its callback must run on its own loop.
        if getattr(fn, "__module__", None) == asyncio.wait.__module__:
            self._add_waker(fn, functools.partial(_get_callback_queue().enqueue_callback, lambda: fn(self)))
        else:
            super().add_done_callback(fn)

    def remove_done_callback(self, fn: object) -> int:
        """Serves only `asyncio.wait`."""
        return int(self._wakers.pop(fn, None) is not None)

    def __await__(self) -> Generator[Any, None, T]:
        if not self.done():
            queue = _get_callback_queue()
            waiter = queue.loop.create_future()
            try:
                self._add_waker(
                    waiter, lambda: queue.enqueue_callback(lambda: None if waiter.done() else waiter.set_result(None))
                )
                yield from waiter.__await__()
            finally:
                self._wakers.pop(waiter, None)
        return self.result()

    def _set_outcome(self, result: T | None, error: BaseException | None) -> None:
        self._outcome = self._outcome or (result, error)
        for key in self._wakers.copy():
            self._run_waker(key)

    def _add_waker(self, key: object, waker: Callable[[], object]) -> None:
        self._wakers[key] = waker
        if self.done():
            self._run_waker(key)

    def _run_waker(self, key: object) -> None:
        if waker := self._wakers.pop(key, None):
            waker()

    def _wait_for_outcome(self, timeout_s: float | None) -> tuple[Any, BaseException | None]:
        if not self.done():
            if _thread_state.is_io_thread:
                raise RuntimeError(
                    "result() would block the client's own thread; call it outside the client's callbacks"
                )
            lock = threading.Lock()
            lock.acquire()
            try:
                self._add_waker(lock, lock.release)
                lock.acquire(timeout=-1 if timeout_s is None else max(timeout_s, 0))
            finally:
                self._wakers.pop(lock, None)
        if self._outcome is None:
            raise TimeoutError
        return self._outcome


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

    def start_operation(self, operation: Callable[[], Awaitable[T]], result: Future[T] | None = None) -> Future[T]:
        """Runs `operation` on this thread, and passes its outcome to `result` or a new future. Any thread may call it."""
        self.check_process()
        future: Future[T] = result or Future()

        async def run_operation() -> None:
            try:
                value = await operation()
            except Exception as error:  # noqa: BLE001 (the caller gets it)
                future.set_exception(error)
            else:
                future.set_result(value)

        self.queue.enqueue_callback(lambda: self.create_task(run_operation()))
        return future


@functools.cache
def _start_io_thread(process_id: int) -> IoThread:
    return IoThread()


def get_io_thread() -> IoThread:
    return _start_io_thread(os.getpid())


class Stream(Generic[T]):
    """An iterator for `for` and `async for`. It requests a page only when the previous one is used up.

    Threads and tasks may share it, and each item goes to one of them.
    """

    def __init__(self, pages: AsyncIterator[Sequence[T]]) -> None:
        self._pages = pages
        # `_lock` guards the other fields.
        self._lock = threading.Lock()
        self._items: deque[T] = deque()
        # It outlasts a cancelled `__anext__`, so that no page is lost.
        self._next_page: Future[Sequence[T] | None] | None = None

    def _request_page(self) -> Future[Sequence[T] | None]:
        self._next_page = self._next_page or get_io_thread().start_operation(lambda: anext(self._pages, None))
        return self._next_page

    def _accept_page(self, request: Future[Sequence[T] | None], page: Sequence[T] | None) -> bool:
        with self._lock:
            if self._next_page is request:
                self._next_page = None
                self._items.extend(page or ())
        return page is not None

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> T:
        while True:
            with self._lock:
                if self._items:
                    return self._items.popleft()
                request = self._request_page()
            if not self._accept_page(request, request.result()):
                raise StopIteration

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> T:
        while True:
            with self._lock:
                if self._items:
                    return self._items.popleft()
                request = self._request_page()
            if not self._accept_page(request, await request):
                raise StopAsyncIteration


def retry_while_overloaded(call: Callable[[], Future[T]], timeout_s: float = 30) -> Future[T]:
    """Calls `call` now, and repeats it with backoff while it is rejected with `Overloaded`, for up to `timeout_s`.

    The repeats run on the client's thread, so `call` must not block. With `retains_replies`, each confirms the rejection before
    it, and the result has the `sequence` of the last attempt.
    """
    deadline_s, first_attempt = time.monotonic() + timeout_s, call()
    result: Future[T] = Future()

    async def repeat_call() -> T:
        attempt, delay_s = first_attempt, MIN_RETRY_DELAY_S
        while True:
            result.sequence = attempt.sequence
            try:
                return await attempt
            except KenvatError as error:
                if error.code != "Overloaded" or time.monotonic() > deadline_s:
                    raise
            await asyncio.sleep(delay_s * random.uniform(0.5, 1.5))
            rejected_attempt, attempt, delay_s = attempt, call(), min(2 * delay_s, MAX_RETRY_DELAY_S)
            if rejected_attempt._confirm_reply:
                rejected_attempt._confirm_reply(rejected_attempt.sequence)

    return get_io_thread().start_operation(repeat_call, result)
