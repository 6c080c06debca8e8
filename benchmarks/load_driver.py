"""Drives a peer from several processes that take requests from one shared schedule."""

import asyncio
import multiprocessing
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path

import numpy as np
import psutil
import uvloop

from peers.base import Client, Peer
from workload import Workload

CONNECTIONS_PER_WORKER = 16
START_DELAY_SECONDS = 0.2
RECALL_SEARCH_COUNT = 300


@dataclass(frozen=True)
class Run:
    """One measurement. Without a `search_rate` it is a closed loop; with one, arrivals are Poisson."""

    search_rate: float | None
    write_ratio: float
    seconds: float
    first_index: int
    start: float


@dataclass
class Outcomes:
    """Latencies in seconds, from the scheduled send time."""

    searches: list[float] = field(default_factory=list)
    writes: list[float] = field(default_factory=list)
    errors: list[str] = field(default_factory=list)


class Worker:
    """The requests of one process."""

    def __init__(self, client: Client, workload: Workload, counter: "Synchronized[int]", concurrency: int) -> None:
        self._client, self._workload, self._counter, self._concurrency = client, workload, counter, concurrency

    async def execute_run(self, run: Run) -> Outcomes:
        schedule = None
        if run.search_rate is not None:
            rate = run.search_rate * (1 + run.write_ratio)
            gaps = np.random.default_rng(run.first_index).exponential(1 / rate, round(rate * run.seconds))
            schedule = (run.start + gaps.cumsum()).tolist()
        outcomes = Outcomes()
        await asyncio.sleep(run.start - time.monotonic())
        await asyncio.gather(*(self._send_requests(run, schedule, outcomes) for _ in range(self._concurrency)))
        return outcomes

    async def _send_requests(self, run: Run, schedule: list[float] | None, outcomes: Outcomes) -> None:
        write_fraction = run.write_ratio / (1 + run.write_ratio)
        while True:
            with self._counter.get_lock():
                number = self._counter.value
                self._counter.value += 1
            if number >= len(schedule) if schedule is not None else time.monotonic() > run.start + run.seconds:
                return
            scheduled = time.monotonic() if schedule is None else schedule[number]
            if (delay := scheduled - time.monotonic()) > 0:
                await asyncio.sleep(delay)
            # The event loop's timers may fire up to 1 ms early.
            scheduled = min(scheduled, time.monotonic())
            index = run.first_index + number
            write_index = int(index * write_fraction)
            try:
                if int((index + 1) * write_fraction) > write_index:
                    await self._client.write(self._workload.get_write(write_index))
                    outcomes.writes.append(time.monotonic() - scheduled)
                else:
                    await self._client.search(self._workload.get_search(index))
                    outcomes.searches.append(time.monotonic() - scheduled)
            except Exception as error:
                outcomes.errors.append(repr(error))

    async def measure_recall(self) -> float:
        recalls = []
        for search in map(self._workload.get_search, range(RECALL_SEARCH_COUNT)):
            if expected := self._workload.find_nearest_ids(search):
                recalls.append(len(expected.intersection(await self._client.find_nearest_ids(search))) / len(expected))
        return float(np.mean(recalls))


def serve_requests(peer: Peer, directory: Path, counter: "Synchronized[int]", connection: Connection) -> None:
    """The main function of a worker process. It answers a `Run` with `Outcomes`, and `None` with the recall."""
    workload = Workload(directory)
    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
        client = runner.run(peer.connect(workload))
        worker = Worker(client, workload, counter, 1 if peer.is_embedded else CONNECTIONS_PER_WORKER)
        connection.send((workload.get_search(0), workload.get_write(0)))
        while True:
            run = connection.recv()
            connection.send(runner.run(worker.execute_run(run) if run else worker.measure_recall()))


@dataclass(frozen=True)
class Point:
    """The result of one measurement."""

    offered_rate: float | None
    searches_per_second: float
    search_p50_ms: float
    search_p99_ms: float
    cpu_us_per_search: float
    error_count: int


class Driver:
    def __init__(self, connections: list[Connection], counter: "Synchronized[int]", process_ids: list[int]) -> None:
        self._connections, self._counter = connections, counter
        self._processes = [psutil.Process(process_id) for process_id in process_ids]
        self._next_index = 0

    def _get_cpu_seconds(self) -> float:
        return sum(times.user + times.system for times in map(psutil.Process.cpu_times, self._processes))

    def measure_recall(self) -> float:
        self._connections[0].send(None)
        return float(self._connections[0].recv())

    def measure_point(self, search_rate: float | None, write_ratio: float, seconds: float) -> Point:
        self._counter.value = 0
        run = Run(search_rate, write_ratio, seconds, self._next_index, time.monotonic() + START_DELAY_SECONDS)
        cpu_before = self._get_cpu_seconds()
        for connection in self._connections:
            connection.send(run)
        outcomes: list[Outcomes] = [connection.recv() for connection in self._connections]
        elapsed, cpu_seconds = time.monotonic() - run.start, self._get_cpu_seconds() - cpu_before
        self._next_index += self._counter.value
        searches = [latency for outcome in outcomes for latency in outcome.searches]
        errors = [error for outcome in outcomes for error in outcome.errors]
        if not searches:
            raise RuntimeError(f"no search succeeded: {errors[:1]}")
        p50, p99 = (np.percentile(searches, [50, 99]) * 1000).tolist()
        point = Point(search_rate, len(searches) / elapsed, p50, p99, cpu_seconds * 1e6 / len(searches), len(errors))
        print(point, *errors[:1], flush=True)
        return point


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
def start_driver(peer: Peer, workload: Workload, cpus: list[int], server_ids: list[int]) -> Iterator[Driver]:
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
        yield Driver(connections, counter, worker_ids if peer.is_embedded else server_ids)
    finally:
        for process in processes:
            process.kill()
