"""Runs `raftsearch bench` on a local cluster, and measures how each node's CPUs spend each phase.

taskset -c 9 python3 benchmarks/time_shares.py /tmp/run --cpus 0-8 --nodes 9 -- --documents 3000000 --rate 4000

Each node has its own CPUs. /proc/stat gives their idle, I/O wait and steal time, and a `perf` profile divides the
busy time. It needs permission to profile whole CPUs. Arguments after `--` go to `raftsearch bench`.
"""

import argparse
import json
import math
import re
import signal
import subprocess
import sys
import time
import urllib.request
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]

SAMPLE_INTERVAL_SECONDS = 0.5
PROFILE_FREQUENCY = 49
STAT_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
APPLIED_METRIC = "raftsearch_shard_applied_operations_total"
BUILT_METRIC = "raftsearch_index_built_bytes_total"
# The counter whose last increase is the end of a node's part in a phase.
PROGRESS_METRICS = {"load": APPLIED_METRIC, "settle": BUILT_METRIC}
KERNEL_START_ADDRESS = 1 << 63
# A busy sample in the kernel belongs to the first category whose pattern matches one of its frames.
KERNEL_CATEGORIES = {
    "paging": re.compile(r"clear_page|page_fault|madvise|munmap"),
    "network": re.compile(r"tcp_|sock_|net_rx|epoll"),
    "disk": re.compile(r"ext4|jbd2|blk_|virtblk|filemap|writeback|fsync|fadvise"),
}
SHARE_NAMES = ("user", "paging", "kernel", "network", "disk", "iowait", "idle", "steal", "foreign")


@dataclass(frozen=True)
class ProfileSample:
    time: float
    cpu: int
    category: str
    thread: str
    function: str


def read_cpu_ticks() -> Json:
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines() if re.match(r"cpu\d", line))
    return {row[0][3:]: dict(zip(STAT_FIELDS, map(int, row[1:]), strict=False)) for row in rows}


def find_node_processes(driver_pid: int) -> dict[int, int]:
    """Returns the process id of each node that the driver has started."""
    pids = {}
    with suppress(OSError):
        for path in Path(f"/proc/{driver_pid}/task").iterdir():
            for pid in (path / "children").read_text().split():
                if match := re.search(r"/node-(\d+)\0", Path(f"/proc/{pid}/cmdline").read_text()):
                    pids[int(match[1])] = int(pid)
    return pids


def read_node_counters(pid: int, port: int) -> Json:
    """Returns the node's metrics, summed over their labels, and its process's I/O counters."""
    values: dict[str, float] = {"pid": pid}
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=1) as response:
        for line in response.read().decode().splitlines():
            if match := re.match(r"(\w+_(?:total|sum|count))(?:{.*})? (\S+)$", line):
                values[match[1]] = values.get(match[1], 0) + float(match[2])
    for name, value in re.findall(r"(\w+): (\d+)", Path(f"/proc/{pid}/io").read_text()):
        values[name] = int(value)
    return values | {"time": time.time()}


def record_run(arguments: argparse.Namespace) -> int:
    directory: Path = arguments.directory
    directory.mkdir(parents=True, exist_ok=True)
    profile_command = ["perf", "record", "-q", "-g", "-e", "cpu-clock", "-k", "CLOCK_REALTIME"]
    profile_command += [f"-F{PROFILE_FREQUENCY}", f"-C{arguments.cpus}", f"-o{directory}/perf.data"]
    command = [arguments.binary, "bench", f"--cpus={arguments.cpus}", f"--nodes={arguments.nodes}"]
    command += [f"--cpus-per-node={len(list_node_cpus(arguments)[1])}", f"--first-port={arguments.first_port}"]
    command += [f"--json={directory}/report.json", *arguments.bench_arguments]
    with (
        (directory / "samples.jsonl").open("w") as output,
        subprocess.Popen(profile_command) as profiler,
        subprocess.Popen(command) as driver,
    ):
        while driver.poll() is None:
            sample: Json = {"time": time.time(), "cpus": read_cpu_ticks(), "nodes": {}}
            for node, pid in find_node_processes(driver.pid).items():
                with suppress(OSError):
                    sample["nodes"][node] = read_node_counters(pid, arguments.first_port + node - 1)
            print(json.dumps(sample), file=output, flush=True)
            time.sleep(SAMPLE_INTERVAL_SECONDS)
        profiler.send_signal(signal.SIGINT)
    return driver.returncode


def list_node_cpus(arguments: argparse.Namespace) -> dict[int, range]:
    first, last = map(int, arguments.cpus.split("-"))
    count = (last - first + 1) // arguments.nodes
    return {index + 1: range(first + index * count, first + (index + 1) * count) for index in range(arguments.nodes)}


def read_profile(path: Path, node_pids: set[int]) -> Iterator[ProfileSample]:
    """Yields the samples of busy CPUs. A process with user frames that is not in `node_pids` is `foreign`."""
    command = ["perf", "script", f"-i{path}", "--no-inline", "-Fcomm,pid,cpu,time,ip,sym"]
    for text in subprocess.run(command, capture_output=True, text=True, check=True).stdout.split("\n\n"):
        header = re.match(r"\s*(.*?) +(-?\d+) \[(\d+)\] +([\d.]+):", text)
        frames = [(int(address, 16), name) for address, name in re.findall(r"\n\s+([0-9a-f]+) (.*)", text)]
        if not header or not frames:
            continue
        pid, kernel_frames = int(header[2]), [name for address, name in frames if address >= KERNEL_START_ADDRESS]
        matches = (name for name, pattern in KERNEL_CATEGORIES.items() if any(map(pattern.search, kernel_frames)))
        category = next(matches, "kernel" if kernel_frames else "user")
        if pid not in node_pids and len(kernel_frames) < len(frames):
            category = "foreign"
        if pid != 0 or category != "kernel":
            yield ProfileSample(
                float(header[4]), int(header[3]), category, header[1].rstrip("-0123456789"), frames[0][1]
            )


def count_ticks(samples: list[Json], cpus: Iterable[int | str]) -> Counter[str]:
    ticks: Counter[str] = Counter()
    for cpu in map(str, cpus):
        ticks.update({name: samples[-1]["cpus"][cpu][name] - samples[0]["cpus"][cpu][name] for name in STAT_FIELDS})
    return ticks


def format_shares(samples: list[Json], profile: list[ProfileSample], cpus: list[int]) -> str:
    """Returns the percentages of `SHARE_NAMES` on `cpus` between the first and the last of `samples`."""
    ticks = count_ticks(samples, cpus)
    shares = {name: ticks[name] / ticks.total() for name in ("idle", "iowait", "steal")}
    busy_share = 1 - sum(shares.values())
    start, end = samples[0]["time"], samples[-1]["time"]
    counts = Counter(sample.category for sample in profile if sample.cpu in cpus and start <= sample.time < end)
    shares |= {name: busy_share * count / counts.total() for name, count in counts.items()}
    return " ".join(f"{name} {100 * shares.get(name, 0):4.1f}" for name in SHARE_NAMES)


def list_counter_values(samples: list[Json], node: int, name: str) -> list[tuple[float, float]]:
    counters = (sample["nodes"].get(str(node)) for sample in samples)
    return [(values["time"], values.get(name, 0)) for values in counters if values]


def find_finish_time(samples: list[Json], node: int, name: str) -> float:
    values = list_counter_values(samples, node, name)
    return next(sample_time for sample_time, value in values if value == values[-1][1])


def print_phase(phase: Json, samples: list[Json], profile: list[ProfileSample], node_cpus: dict[int, range]) -> None:
    start, end = phase["start_time"], phase["start_time"] + phase["duration_seconds"]
    times = [sample["time"] for sample in samples]
    samples = samples[max(0, bisect_left(times, start) - 1) : bisect_left(times, end) + 1]
    all_cpus = [cpu for cpus in node_cpus.values() for cpu in cpus]
    other_ticks = count_ticks(samples, set(samples[0]["cpus"]) - set(map(str, all_cpus)))
    print(f"\n{phase['name']}, offered rate {phase['offered_rate']}, {end - start:.1f} s")
    print(f"  other CPUs: {100 - 100 * (other_ticks['idle'] + other_ticks['iowait']) / other_ticks.total():.0f}% busy")
    print(f"  driver: {phase['driver_cpu_seconds'] / (end - start):.2f} cores")
    finish_times = {}
    if metric := PROGRESS_METRICS.get(phase["name"]):
        finish_times = {node: find_finish_time(samples, node, metric) - start for node in node_cpus}
        ordered = sorted(finish_times.values())
        median, tail_start = ordered[math.ceil(len(ordered) / 2) - 1], ordered[round(len(ordered) * 0.9) - 1]
        print(f"  finished: half at {median:.1f} s, 90% at {tail_start:.1f} s, the last at {ordered[-1]:.1f} s")
        end = start + tail_start
    head_samples = samples[: max(2, 1 + sum(sample["time"] <= end for sample in samples))]
    print(f"  all nodes, %: {format_shares(head_samples, profile, all_cpus)}")
    counter_names = [APPLIED_METRIC, BUILT_METRIC, "raftsearch_transport_sent_bytes_total", "read_bytes"]
    counter_names += [
        f"raftsearch_wal_{name}" for name in ("written_bytes_total", "sync_seconds_sum", "sync_seconds_count")
    ]
    print(f"  increases of: {', '.join(counter_names)}")
    for node, cpus in node_cpus.items():
        series = (list_counter_values(samples, node, name) for name in counter_names)
        increases = " ".join(f"{values[-1][1] - values[0][1]:.3g}" for values in series if values)
        finish = f", finished at {finish_times[node]:.1f} s" if finish_times else ""
        print(f"  node {node}, %: {format_shares(samples, profile, list(cpus))}; {increases}{finish}")
    own_samples = [sample for sample in profile if start <= sample.time < end and sample.category != "foreign"]
    for counts in (
        Counter(sample.thread for sample in own_samples),
        Counter(sample.function for sample in own_samples),
    ):
        for name, count in counts.most_common(8):
            print(f"  {100 * count / counts.total():4.1f}% {name[:100]}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="the directory for the report, the samples and the profile")
    parser.add_argument("--binary", default="target/release/raftsearch")
    parser.add_argument("--cpus", required=True, help="the nodes' CPUs as FIRST-LAST, which they divide equally")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--first-port", type=int, default=28000)
    parser.add_argument(
        "--report-only", action="store_true", help="print the results of an earlier run in the directory"
    )
    separator = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    arguments = parser.parse_args(sys.argv[1:separator], argparse.Namespace(bench_arguments=sys.argv[separator + 1 :]))
    exit_status = 0 if arguments.report_only else record_run(arguments)
    samples = [json.loads(line) for line in (arguments.directory / "samples.jsonl").read_text().splitlines()]
    node_pids = {values["pid"] for sample in samples for values in sample["nodes"].values()}
    profile = list(read_profile(arguments.directory / "perf.data", node_pids))
    for phase in json.loads((arguments.directory / "report.json").read_text())["phases"]:
        print_phase(phase, samples, profile, list_node_cpus(arguments))
    sys.exit(exit_status)


if __name__ == "__main__":
    main()
