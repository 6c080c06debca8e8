"""Times a standby between two local clusters: the first copy, the lag under writes, both promotions and a comparison.

It also checks that each promotion has kept the writes that it promises.
"""

import argparse
import contextlib
import itertools
import os
import random
import re
import signal
import statistics
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

import raftsearch

NAME = "bench"
NODE_COUNT = 3
DIMENSIONS = 64
REQUESTS_PER_SECOND = 50


class Cluster:
    """The addresses of a local cluster, and its commands."""

    def __init__(self, binary: Path, port: int, process_ids: list[int]) -> None:
        self.binary, self.process_ids = binary, process_ids
        self.urls = ",".join(f"http://127.0.0.1:{port + offset}" for offset in range(NODE_COUNT))
        self.client = raftsearch.Client(self.urls, retry_timeout=0, max_concurrency=256)

    def run_command(self, *arguments: str) -> tuple[float, str]:
        """Return the seconds and the output of a command."""
        start = time.monotonic()
        output = subprocess.check_output([self.binary, *arguments, f"--url={self.urls}"], text=True)
        return time.monotonic() - start, output

    def get_replicated_until(self) -> float:
        """Return that time in seconds, or 0 during the first copy."""
        with contextlib.suppress(raftsearch.ApiError):
            return float((self.client.get_role(NAME).progress or {}).get("replicated_until", 0)) / 1000
        return 0

    @contextlib.contextmanager
    def follow(self, source: "Cluster", checkpoint: Path) -> Iterator[float]:
        """Yield the seconds until the standby is complete."""
        options = [f"--url={self.urls}", f"--from={source.urls}", f"--checkpoint={checkpoint}"]
        with subprocess.Popen([self.binary, "follow", *options]) as process:
            try:
                start = time.time()
                while self.get_replicated_until() < start and process.poll() is None:
                    time.sleep(0.05)
                yield time.time() - start
            finally:
                process.kill()

    def list_ids(self, tenant: str) -> set[str]:
        collection, ids, cursor = self.client.open_collection(NAME), set[str](), None
        while True:
            page = collection.read_changes(cursor, tenant=tenant, limit=10_000)
            ids, cursor = ids | {change.id for change in page.changes}, page.cursor
            if not page.has_more:
                return ids


@contextlib.contextmanager
def start_cluster(binary: Path, directory: Path, port: int) -> Iterator[Cluster]:
    options = [f"--data-dir={directory}", f"--http-port={port}", f"--peer-port={port + NODE_COUNT}"]
    command: list[str | Path] = [binary, "local-cluster", *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            _header, *rows, last_line = [process.stdout.readline().split() for _ in range(NODE_COUNT + 2)]
            assert "ready." in last_line
            yield Cluster(binary, port, [int(row[2]) for row in rows])
        finally:
            process.kill()


@contextlib.contextmanager
def write_documents(cluster: Cluster, tenant: str, rate: int) -> Iterator[dict[str, float]]:
    """Put `rate` new documents per second. Yield the time of each acknowledgment, by id."""
    collection, is_stopped, times = cluster.client.open_collection(NAME), threading.Event(), dict[str, float]()
    vector = [round(random.gauss(), 4) for _ in range(DIMENSIONS)]

    def send_request(number: int) -> None:
        ids = [f"{number}-{line}" for line in range(rate // REQUESTS_PER_SECOND)]
        lines: list[raftsearch.BulkLine] = [
            {"id": id, "tenant": tenant, "text": f"ticket {id} asks for a refund " * 10, "vector": vector} for id in ids
        ]
        with contextlib.suppress(raftsearch.RaftsearchError):
            try:
                collection.write_bulk(lines)
            except raftsearch.BulkError as error:
                ids = [id for index, id in enumerate(ids) if index not in error.result.errors]
            times.update(dict.fromkeys(ids, time.time()))

    def send_requests() -> None:
        start = time.monotonic()
        for number in itertools.count():
            if is_stopped.wait(start + number / REQUESTS_PER_SECOND - time.monotonic()):
                return
            pool.submit(send_request, number)

    with ThreadPoolExecutor(257) as pool:
        pool.submit(send_requests)
        try:
            yield times
        finally:
            is_stopped.set()


def measure_lag(standby: Cluster, seconds: float, times: dict[str, float]) -> None:
    lags, end, first_count = [], time.monotonic() + seconds, len(times)
    while time.monotonic() < end:
        replicated_until = standby.get_replicated_until()
        lags.append(time.time() - replicated_until)
        time.sleep(0.05)
    percentiles = statistics.quantiles(lags, n=100, method="inclusive")
    rate = (len(times) - first_count) / seconds
    print(
        f"lag at {rate:.0f} writes/s: p50 {percentiles[49]:.2f} s, p99 {percentiles[98]:.2f} s, max {max(lags):.2f} s"
    )


def measure_promotions(east: Cluster, west: Cluster, arguments: argparse.Namespace) -> None:
    with west.follow(east, arguments.directory / "west.json") as seconds:
        print(f"first copy: {seconds:.1f} s, {arguments.documents / seconds:.0f} documents/s")
        with write_documents(east, "planned", arguments.rate) as times:
            measure_lag(west, arguments.duration, times)
            seconds, _ = west.run_command("promote", f"--from={east.urls}")
    lost_ids = times.keys() - west.list_ids("planned")
    print(f"planned promotion: {seconds:.2f} s, {len(lost_ids)} of {len(times)} writes lost")
    assert not lost_ids

    with east.follow(west, arguments.directory / "east.json") as seconds:
        print(f"comparison of {arguments.documents + len(times)} documents: {seconds:.1f} s")
        with write_documents(west, "forced", arguments.rate) as times:
            measure_lag(east, arguments.duration, times)
            for process_id in west.process_ids:
                os.kill(process_id, signal.SIGKILL)
            loss_time = time.time()
            seconds, output = east.run_command("promote", "--accept-data-loss")
    printed_time = datetime.fromisoformat(re.findall(r"replicated_until (\S+),", output)[0]).timestamp()
    lost_ids = times.keys() - east.list_ids("forced")
    window = loss_time - printed_time
    print(f"forced promotion: {seconds:.2f} s, {len(lost_ids)} writes lost, within the last {window:.2f} s")
    assert all(times[id] >= printed_time for id in lost_ids)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/raftsearch"))
    parser.add_argument("--directory", type=Path, required=True, help="a new directory for the data")
    parser.add_argument("--port", type=int, default=7701, help="the first of 12 ports")
    parser.add_argument("--shards", type=int, default=512)
    parser.add_argument("--documents", type=int, default=1_000_000)
    parser.add_argument("--rate", type=int, default=6000, help="writes per second")
    parser.add_argument("--duration", type=float, default=60, help="the seconds of each measurement of the lag")
    arguments = parser.parse_args()
    arguments.directory.mkdir()
    with (
        start_cluster(arguments.binary, arguments.directory / "east", arguments.port) as east,
        start_cluster(arguments.binary, arguments.directory / "west", arguments.port + 2 * NODE_COUNT) as west,
    ):
        options = [f"--urls={east.urls}", f"--shards={arguments.shards}", f"--documents={arguments.documents}"]
        options += ["--phases=load", "--settle-timeout=10", f"--history={arguments.directory / 'history'}"]
        subprocess.run([arguments.binary, "bench", *options], check=True, stdout=subprocess.DEVNULL)
        measure_promotions(east, west, arguments)


if __name__ == "__main__":
    main()
