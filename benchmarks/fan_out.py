#!/usr/bin/env python3
"""Compares the CPU time that builds of raftsearch spend outside the index on a search of 30 nodes.

Each run starts zones of 30, 30 and 1 nodes with 512 shards of 3 replicas, and sends all searches to the first zone. One
machine cannot serve the 8,000 searches/s that fill a zone's time slots, so the driver is paused for most of each
period, and its searches arrive in bursts. The latencies are the entry nodes' own, which those pauses do not affect.

It needs 16 cores, 8 GB of memory, 10 GB in --directory, and `perf`. A sample counts as the index's if its innermost
function is in a crate of the index, so the index's allocations and copies count as outside it.
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import re
import signal
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

NODE_COUNT, ZONE_SIZE = 61, 30
WARMUP_SECONDS = 6
BURST_SECONDS = 0.0025
INDEX_SYMBOL = re.compile(r"raftsearch_(index|vector|columns|blockfile)::|bitpacking::|fst::")
CODEC_SYMBOL = re.compile(r"serde|postcard|drop_in_place")
COUNTERS = {
    "searches": r'raftsearch_http_requests_total\{[^}]*search[^}]*"200"',
    "seconds": r"raftsearch_http_request_duration_seconds_sum\{[^}]*search",
    "forwarded": r"raftsearch_search_forwarded_total",
    "late": r"raftsearch_search_late_total",
    "hedges": r"raftsearch_search_(?:forward_)?hedges_total",
    "repeated": r"raftsearch_search_repeated_requests_total",
    "frames": r'raftsearch_transport_sent_frames_total\{lane="request"',
    "bytes": r'raftsearch_transport_sent_bytes_total\{lane="request"',
}
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Cluster:
    """The node processes of one run."""

    def __init__(
        self, binary: str, directory: Path, arguments: argparse.Namespace, stack: contextlib.ExitStack
    ) -> None:
        self.directory, self.arguments, self.stack = directory, arguments, stack
        self.addresses = [f"127.0.0.1:{arguments.first_port + index}" for index in range(NODE_COUNT)]
        peers = [f"127.0.0.1:{arguments.first_port + 500 + index}" for index in range(NODE_COUNT)]
        founders = ",".join(f"{index + 1}={peer}" for index, peer in enumerate(peers))
        self.nodes = []
        for index, (address, peer) in enumerate(zip(self.addresses, peers, strict=True)):
            command = [binary, "node", "--id", str(index + 1), "--data-dir", str(directory / str(index + 1))]
            command += ["--http-addr", address, "--peer-addr", peer, "--initial-cluster", founders]
            command += ["--zone", "abc"[index // ZONE_SIZE], "--cores", "8", "--memory-limit", "2GiB"]
            self.nodes.append(self.start_process(command, arguments.node_cpus, f"{index + 1}.log"))

    def start_process(self, command: list[str], cpus: str, log_name: str) -> subprocess.Popen[bytes]:
        """Starts `command` on `cpus`, until the run ends."""
        with (self.directory / log_name).open("ab") as log:
            process = subprocess.Popen(["taskset", "-c", cpus, *command], stdout=log, stderr=log)
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def start_driver(self, *options: str) -> subprocess.Popen[bytes]:
        """Starts `raftsearch bench` of the first binary, so that every build gets the same requests."""
        command = [self.arguments.binaries[0], "bench", "--urls", ",".join(self.addresses[:ZONE_SIZE])]
        command += ["--shards", "512", "--replicas", "3", "--documents", str(self.arguments.documents)]
        command += ["--tenants", "40", "--history", str(self.directory / "history"), *options]
        return self.start_process(command, self.arguments.driver_cpus, "driver.log")

    def wait_for_driver(self, driver: subprocess.Popen[bytes]) -> None:
        """Fails unless `driver` ends without a wrong answer."""
        if driver.wait() != 0:
            raise RuntimeError(f"the driver has failed: {(self.directory / 'driver.log').read_text()[-2000:]}")

    def wait_until_ready(self) -> None:
        deadline = time.monotonic() + 120
        for address in self.addresses:
            while True:
                try:
                    OPENER.open(f"http://{address}/ready", timeout=2).read()
                    break
                except OSError:
                    if time.monotonic() > deadline:
                        raise
                    time.sleep(0.2)

    def read_counters(self) -> Counter[str]:
        """Returns the sums of `COUNTERS`, with `seconds` in milliseconds."""
        totals: Counter[str] = Counter()
        for address in self.addresses:
            text = OPENER.open(f"http://{address}/metrics").read().decode()
            for name, pattern in COUNTERS.items():
                total = sum(map(float, re.findall(rf"^{pattern}.* (\S+)$", text, re.M)))
                totals[name] += round(total * (1000 if name == "seconds" else 1))
        return totals

    def measure_worker_cores(self, seconds: float) -> float:
        """Returns the cores that the workers use. Searches run on those, but heartbeats and builds do not."""

        def read_cpu_seconds() -> float:
            total_ns = 0
            for task in (task for node in self.nodes for task in Path(f"/proc/{node.pid}/task").iterdir()):
                with contextlib.suppress(OSError):
                    if (task / "comm").read_text() == "worker\n":
                        total_ns += int((task / "schedstat").read_text().split()[0])
            return total_ns / 1e9

        start_time, start_cpu_seconds = time.monotonic(), read_cpu_seconds()
        time.sleep(seconds)
        elapsed = time.monotonic() - start_time
        return (read_cpu_seconds() - start_cpu_seconds) / elapsed

    def measure_index_share(self, profile_path: Path) -> float:
        """Returns the index's share of the workers' CPU time."""
        record = ["perf", "record", "-q", "-g", "-F", "499", "-C", self.arguments.node_cpus, "-o", str(profile_path)]
        subprocess.run([*record, "sleep", "3"], check=True)
        script = ["perf", "script", "-i", str(profile_path), "-G", "--no-inline", "-F", "comm,pid,ip,sym"]
        lines = subprocess.run(script, check=True, capture_output=True, text=True).stdout.splitlines()
        process_ids = {str(node.pid) for node in self.nodes}
        samples = [line for line in lines if line.split()[0] == "worker" and line.split()[1] in process_ids]
        return sum(bool(INDEX_SYMBOL.search(line)) and not CODEC_SYMBOL.search(line) for line in samples) / len(samples)


def pause_periodically(process_id: int, period: float) -> None:
    """Lets a process run only at the start of each `period`."""
    while True:
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(period - time.monotonic() % period)
        os.kill(process_id, signal.SIGCONT)
        time.sleep(BURST_SECONDS)


@contextlib.contextmanager
def send_in_bursts(driver: subprocess.Popen[bytes], period_ms: float) -> Iterator[None]:
    """Paces `driver` from a process of its own, whose timing no other thread disturbs."""
    pacer = multiprocessing.Process(target=pause_periodically, args=(driver.pid, period_ms / 1000))
    pacer.start()
    try:
        yield
    finally:
        pacer.kill()
        pacer.join()
        driver.send_signal(signal.SIGCONT)


def measure_binary(binary: str, arguments: argparse.Namespace, profile_path: Path | None) -> dict[str, float]:
    """Returns the figures of one run. Those of CPU time and the counts are per search."""
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory, contextlib.ExitStack() as stack:
        cluster = Cluster(binary, Path(directory), arguments, stack)
        cluster.wait_until_ready()
        cluster.wait_for_driver(cluster.start_driver("--phases", "load", "--settle-timeout", "20"))
        time.sleep(3)
        idle_cores = cluster.measure_worker_cores(2)
        driver = cluster.start_driver(
            *("--phases", "mixed", "--rate", str(arguments.rate), "--write-ratio", str(arguments.write_ratio)),
            *("--warmup", "0", "--duration", str(WARMUP_SECONDS + arguments.seconds + 8)),
        )
        with send_in_bursts(driver, arguments.period_ms) if arguments.period_ms else contextlib.nullcontext():
            time.sleep(WARMUP_SECONDS)
            start_time, earlier_counts = time.monotonic(), cluster.read_counters()
            cores = cluster.measure_worker_cores(arguments.seconds)
            elapsed, counts = time.monotonic() - start_time, cluster.read_counters() - earlier_counts
            index_share = cluster.measure_index_share(profile_path or Path(directory) / "profile.data")
        cluster.wait_for_driver(driver)
        print(*(Path(directory) / "driver.log").read_text().splitlines()[-3:], sep="; ")
    search_count = counts.pop("searches")
    rate = search_count / elapsed
    return {
        "served_per_s": rate,
        "cpu_us": (cores - idle_cores) / rate * 1e6,
        "outside_index_us": (cores * (1 - index_share) - idle_cores) / rate * 1e6,
        "index_share": index_share,
        "latency_ms": counts.pop("seconds") / search_count,
    } | {name: count / search_count for name, count in counts.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binaries", nargs="+", help="release builds, of which the first is the reference")
    parser.add_argument("--runs", type=int, default=3, help="the runs of each binary, which alternate")
    parser.add_argument("--directory", default="/dev/shm", help="where the nodes keep their data")
    parser.add_argument("--first-port", type=int, default=24000)
    parser.add_argument("--node-cpus", default="0-13")
    parser.add_argument("--driver-cpus", default="14-15")
    parser.add_argument("--documents", type=int, default=400_000)
    parser.add_argument("--rate", type=int, default=2200, help="searches per second")
    parser.add_argument("--write-ratio", type=float, default=0, help="writes per search")
    parser.add_argument("--period-ms", type=float, default=16, help="the time between bursts, or 0 for a steady rate")
    parser.add_argument("--seconds", type=int, default=6, help="the length of each measurement")
    parser.add_argument("--profile", type=Path, help="keep the last run's `perf` profile in this file")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    results: dict[str, list[float]] = {binary: [] for binary in arguments.binaries}
    for _ in range(arguments.runs):
        for binary in arguments.binaries:
            figures = measure_binary(binary, arguments, arguments.profile)
            print(binary, json.dumps({name: round(value, 2) for name, value in figures.items()}), flush=True)
            results[binary].append(figures["outside_index_us"])
    reference_us = statistics.median(results[arguments.binaries[0]])
    for binary, values in results.items():
        median_us = statistics.median(values)
        print(f"{binary}: {median_us:.0f} us outside the index, {median_us / reference_us:.2f} times the reference")


if __name__ == "__main__":
    main()
