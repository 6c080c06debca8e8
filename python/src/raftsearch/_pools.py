"""Connection pools. A connection is used only by the process, and the event loop, that opened it."""

import asyncio
import contextlib
import os
import ssl
import threading
from collections import deque
from collections.abc import Iterator
from typing import Any

import httpx

from ._retries import Attempt, Reply, mark_direct_response

# httpx's asynchronous backend lets `ssl.SSLError` through.
_TRANSPORT_ERRORS = (httpx.RequestError, ssl.SSLError)


class _FairSemaphore:
    """Admits threads in order of arrival. `threading.Semaphore` lets the releasing thread overtake those that wait."""

    def __init__(self, permit_count: int) -> None:
        self._permit_count = permit_count
        self._lock = threading.Lock()
        # The first `permit_count` events belong to the holders.
        self._queue: deque[threading.Event] = deque()

    @contextlib.contextmanager
    def hold_permit(self) -> Iterator[None]:
        event = threading.Event()
        with self._lock:
            self._queue.append(event)
            must_wait = len(self._queue) > self._permit_count
        try:
            if must_wait:
                event.wait()
            yield
        finally:
            with self._lock:
                self._queue.remove(event)
                if len(self._queue) >= self._permit_count:
                    self._queue[self._permit_count - 1].set()


class Pool:
    """Sends up to `max_concurrency` attempts at once. `options` are those of `httpx.Client`."""

    def __init__(self, max_concurrency: int, **options: Any) -> None:
        self._max_concurrency = max_concurrency
        self._options = {**options, "event_hooks": {"response": [mark_direct_response]}}
        self._state = self._create_state()

    def _create_state(self) -> tuple[int, httpx.Client, _FairSemaphore]:
        # Calls wait for a semaphore, because the CPU time of httpx's own queue is quadratic in its length.
        limits = httpx.Limits(max_connections=None, max_keepalive_connections=2 * self._max_concurrency)
        return os.getpid(), httpx.Client(limits=limits, **self._options), _FairSemaphore(self._max_concurrency)

    def _get_state(self) -> tuple[httpx.Client, _FairSemaphore]:
        if self._state[0] != os.getpid():
            self._state = self._create_state()
        return self._state[1:]

    def send_attempt(self, attempt: Attempt) -> Reply:
        http, semaphore = self._get_state()
        with semaphore.hold_permit():
            try:
                return http.send(attempt.build_request(http))
            except _TRANSPORT_ERRORS as error:
                return error

    def close(self) -> None:
        self._get_state()[0].close()


async def _mark_direct_response(response: httpx.Response) -> None:
    mark_direct_response(response)


class AsyncPool:
    """The asynchronous form of `Pool`.

    Each connection has its own `httpx.AsyncClient`, because a shared one keeps the connections of cancelled requests.
    """

    def __init__(self, max_concurrency: int, **options: Any) -> None:
        self._max_concurrency = max_concurrency
        self._options = {**options, "event_hooks": {"response": [_mark_direct_response]}}
        self._thread_state = threading.local()

    def _get_state(self) -> tuple[list[tuple[str, httpx.AsyncClient]], asyncio.Semaphore]:
        """Return the running loop's semaphore, and its idle clients with their URLs, from the oldest."""
        state, owner = self._thread_state, (os.getpid(), asyncio.get_running_loop())
        if getattr(state, "owner", None) != owner:
            state.owner, state.idle_clients, state.semaphore = owner, [], asyncio.Semaphore(self._max_concurrency)
        return state.idle_clients, state.semaphore

    async def send_attempt(self, attempt: Attempt) -> Reply:
        idle_clients, semaphore = self._get_state()
        async with semaphore:
            while len(idle_clients) > 2 * self._max_concurrency:
                await idle_clients.pop(0)[1].aclose()
            indexes = [index for index, (url, _) in enumerate(idle_clients) if url == attempt.get_url()]
            http = idle_clients.pop(indexes[-1])[1] if indexes else httpx.AsyncClient(**self._options)
            try:
                response = await http.send(attempt.build_request(http))
            except BaseException as error:
                await http.aclose()
                if isinstance(error, _TRANSPORT_ERRORS):
                    return error
                raise
            idle_clients.append((attempt.get_url(), http))
            return response

    async def close(self) -> None:
        idle_clients, _ = self._get_state()
        while idle_clients:
            await idle_clients.pop()[1].aclose()
