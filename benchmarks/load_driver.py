"""Drives a peer from several processes that take requests from one shared schedule."""

import asyncio
import multiprocessing
import os
import time
from collections.abc import Awaitable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path

import numpy as np
import uvloop

from peers.base import Client, Peer, sum_cpu_seconds
from workload import Workload

CONNECTIONS_PER_WORKER = 24
START_DELAY_SECONDS = 0.2
SAMPLE_SEARCH_COUNT = 300


@dataclass(frozen=True)
class Mix:
    """Searches of `kinds` in turn, with `write_ratio` writes per search."""

    kinds: tuple[str, ...]
    write_ratio: float = 0.0
    max_concurrency: int = CONNECTIONS_PER_WORKER
    """The most requests that one worker has in flight."""


@dataclass(frozen=True)
class Run:
    """One measurement. Without a `search_rate` it is a closed loop; with one, arrivals are Poisson."""

    mix: Mix
    search_rate: float | None
    seconds: float
    first_index: int
    start: float


@dataclass
class Outcomes:
    """Latencies in seconds, from the scheduled send time."""

    searches: list[float] = field(default_factory=list)
    writes: list[float] = field(default_factory=list)
    errors: list[str] = field(default_factory=list)
    end: float = 0.0
    driver_seconds: float = 0.0
    """For an embedded peer, the time from the end of each request to the start of the next, apart from sleeping."""


class Worker:
    """The requests of one process."""

    def __init__(self, client: Client, workload: Workload, counter: "Synchronized[int]", concurrency: int) -> None:
        self._client, self._workload, self._counter, self._concurrency = client, workload, counter, concurrency

    async def execute_run(self, run: Run) -> Outcomes:
        schedule = None
        if run.search_rate is not None:
            rate = run.search_rate * (1 + run.mix.write_ratio)
            gaps = np.random.default_rng(run.first_index).exponential(1 / rate, round(rate * run.seconds))
            schedule = (run.start + gaps.cumsum()).tolist()
        outcomes = Outcomes()
        await asyncio.sleep(run.start - time.monotonic())
        concurrency = min(self._concurrency, run.mix.max_concurrency)
        await asyncio.gather(*(self._send_requests(run, schedule, outcomes) for _ in range(concurrency)))
        outcomes.end = time.monotonic()
        return outcomes

    async def _send_requests(self, run: Run, schedule: list[float] | None, outcomes: Outcomes) -> None:
        write_fraction = run.mix.write_ratio / (1 + run.mix.write_ratio)
        while True:
            start = time.monotonic()
            with self._counter.get_lock():
                number = self._counter.value
                self._counter.value += 1
            if number >= len(schedule) if schedule is not None else start > run.start + run.seconds:
                return
            index = run.first_index + number
            write_index = int(index * write_fraction)
            request: Awaitable[object]
            if int((index + 1) * write_fraction) > write_index:
                request, latencies = self._client.write(self._workload.get_write(write_index)), outcomes.writes
            else:
                search = self._workload.get_search(index, run.mix.kinds[index % len(run.mix.kinds)])
                request, latencies = self._client.search(search), outcomes.searches
            now = time.monotonic()
            outcomes.driver_seconds += now - start
            scheduled = now if schedule is None else schedule[number]
            if scheduled > now:
                await asyncio.sleep(scheduled - now)
                # The event loop's timers may fire up to 1 ms early.
                scheduled = min(scheduled, time.monotonic())
            try:
                await request
                latencies.append(time.monotonic() - scheduled)
            except Exception as error:
                outcomes.errors.append(repr(error))

    async def measure_hit_count(self, kind: str) -> float:
        searches = (self._workload.get_search(index, kind) for index in range(SAMPLE_SEARCH_COUNT))
        return float(np.mean([await self._client.count_hits(search) for search in searches]))

    async def measure_recall(self) -> float:
        recalls = []
        for search in map(self._workload.get_search, range(SAMPLE_SEARCH_COUNT)):
            if expected := self._workload.find_nearest_ids(search):
                recalls.append(len(expected.intersection(await self._client.find_nearest_ids(search))) / len(expected))
        return float(np.mean(recalls))


def serve_requests(peer: Peer, directory: Path, counter: "Synchronized[int]", connection: Connection) -> None:
    """The main function of a worker process. It receives methods of `Worker` with their arguments."""
    workload = Workload(directory)
    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
        client = runner.run(peer.connect(workload))
        worker = Worker(client, workload, counter, 1 if peer.is_embedded else CONNECTIONS_PER_WORKER)
        connection.send((workload.get_search(0, "phrase"), workload.get_write(0)))
        while True:
            method, *arguments = connection.recv()
            connection.send(runner.run(method(worker, *arguments)))


@dataclass(frozen=True)
class Point:
    """The result of one measurement."""

    offered_rate: float | None
    searches_per_second: float
    search_p50_ms: float
    search_p99_ms: float
    cpu_us_per_search: float
    error_count: int
    driver_utilization: float
    """The share of the workers' time that went to the driver. Near 1, the driver limits the throughput."""


class Driver:
    """Commands the workers. Without `server_ids`, the peer runs inside them."""

    def __init__(
        self, connections: list[Connection], counter: "Synchronized[int]", worker_ids: list[int], server_ids: list[int]
    ) -> None:
        self._connections, self._counter = connections, counter
        self._worker_ids, self._server_ids = worker_ids, server_ids
        self._next_index = 0

    def measure_recall(self) -> float:
        self._connections[0].send((Worker.measure_recall,))
        return float(self._connections[0].recv())

    def measure_hit_count(self, kind: str) -> float:
        """Returns the mean number of hits, which shows whether two systems got equivalent searches."""
        self._connections[0].send((Worker.measure_hit_count, kind))
        return float(self._connections[0].recv())

    def measure_point(self, mix: Mix, search_rate: float | None, seconds: float) -> Point:
        self._counter.value = 0
        run = Run(mix, search_rate, seconds, self._next_index, time.monotonic() + START_DELAY_SECONDS)
        worker_seconds, server_seconds = -sum_cpu_seconds(self._worker_ids), -sum_cpu_seconds(self._server_ids)
        for connection in self._connections:
            connection.send((Worker.execute_run, run))
        outcomes: list[Outcomes] = [connection.recv() for connection in self._connections]
        elapsed = max(outcome.end for outcome in outcomes) - run.start
        worker_seconds += sum_cpu_seconds(self._worker_ids)
        server_seconds += sum_cpu_seconds(self._server_ids)
        if not self._server_ids:
            driver_seconds = sum(outcome.driver_seconds for outcome in outcomes)
            worker_seconds, server_seconds = driver_seconds, worker_seconds - driver_seconds
        self._next_index += self._counter.value
        searches = [latency for outcome in outcomes for latency in outcome.searches]
        errors = [error for outcome in outcomes for error in outcome.errors]
        if not searches:
            raise RuntimeError(f"no search succeeded: {errors[:1]}")
        p50, p99 = (np.percentile(searches, [50, 99]) * 1000).tolist()
        rate, cpu_us = len(searches) / elapsed, server_seconds * 1e6 / len(searches)
        utilization = worker_seconds / (elapsed * len(outcomes))
        print(
            f"  offered {search_rate or 0:6.0f}/s, served {rate:6.0f}/s, p50 {p50:6.1f} ms, p99 {p99:6.1f} ms,",
            f"CPU {cpu_us:6.0f} µs, driver {utilization:.0%}, {len(errors)} errors",
            *errors[:1],
            flush=True,
        )
        return Point(search_rate, rate, p50, p99, cpu_us, len(errors), utilization)


@contextmanager
def confine_process(cpus: list[int]) -> Iterator[None]:
    """Confines the calling thread, and the threads and processes that it starts, to `cpus`."""
    previous_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cpus)


@contextmanager
def start_driver(peer: Peer, workload: Workload, cpus: list[int]) -> Iterator[Driver]:
    """Runs one worker process for each of `cpus`."""
    context = multiprocessing.get_context("spawn")
    counter = context.Value("q", 0)
    connections, processes = [], []
    try:
        with confine_process(cpus):
            for _ in cpus:
                connection, worker_connection = context.Pipe()
                arguments = (peer, workload.directory, counter, worker_connection)
                processes.append(context.Process(target=serve_requests, args=arguments, daemon=True))
                processes[-1].start()
                worker_connection.close()
                connections.append(connection)
        for connection in connections:
            connection.recv()
        worker_ids = [process.pid for process in processes if process.pid is not None]
        yield Driver(connections, counter, worker_ids, peer.process_ids)
    finally:
        for process in processes:
            process.kill()
