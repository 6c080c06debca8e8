#!/usr/bin/env python3
"""Runs one node's share of the `growth` traffic, with about a tenth of the data in memory.

Usage: RAFTSEARCH_BINARY=target/release/raftsearch python3 growth.py

It loads the tickets, restarts the node, and prints the report of `raftsearch bench` and the cost of a search. A thread
keeps the node's segments out of the kernel's page cache. The warm-up has each tenant's first searches.

The node gets 4 cores, and the driver any others. It needs Linux, and 8 GB in a TMPDIR that is on a disk.
"""

import argparse
import json
import os
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from beyond_memory import MIB, confine_command, evict_and_sample, list_segments, read_metric, run_node, summarize_phase

# One of 90 nodes, which also applies the writes and imports of the other two replicas of its shards.
SEARCH_RATE, EXTRA_WRITE_RATE, IMPORT_RATE = 278, 133, 111
METRICS = ["block_cache_misses_total", "block_cache_batches_total", "block_cache_loaded_bytes_total"]
METRICS += ["index_built_bytes_total"]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--documents", type=int, default=500_000)
    parser.add_argument("--dimensions", type=int, default=768)
    parser.add_argument("--memory-mib", type=int, default=448, help="the node's limit")
    parser.add_argument("--load-memory-mib", type=int, help="a higher limit for the load, which leaves larger segments")
    parser.add_argument("--traffic", type=float, default=1, help="multiplies all rates")
    parser.add_argument("--duration", type=int, default=600, help="seconds of traffic; with 0, it only loads")
    parser.add_argument("--samples", type=int, default=400, help="the searches that are compared with brute force")
    parser.add_argument("--port", type=int, default=28100, help="the HTTP port; the peer port is 500 higher")
    parser.add_argument("--directory", type=Path, help="keeps the data there, and loads it only if it is missing")
    parser.add_argument("--node-binary", help="another version of the node")
    parser.add_argument("--idle-timeout", type=int, default=60, help="seconds to wait for a started node's work")
    options = parser.parse_args()
    options.bench_binary = os.environ.get("RAFTSEARCH_BINARY") or parser.error("set RAFTSEARCH_BINARY")
    options.binary = options.node_binary or options.bench_binary
    cpus = sorted(os.sched_getaffinity(0))
    options.node_cpus, options.driver_cpus, options.eviction_interval = cpus[:4], cpus[4:] or cpus, 0.1
    return options


def run_bench(options: argparse.Namespace, directory: Path, arguments: list[Any]) -> list[dict[str, Any]]:
    """Prints the report of `raftsearch bench`, which also checks the answers, and returns its phases."""
    report = directory / "report.json"
    command = [options.bench_binary, "bench", "--workload=growth", "--urls", f"127.0.0.1:{options.port}"]
    command += ["--documents", options.documents, "--dimensions", options.dimensions, "--shards=4"]
    command += ["--json", report, "--history", directory / "history"]
    command += [f"--metrics=raftsearch_{name}" for name in METRICS]
    subprocess.run(confine_command(options.driver_cpus, command + arguments), check=True)
    return list(json.loads(report.read_text())["phases"])


def describe_segments(directory: Path) -> str:
    sizes = [path.stat().st_size for path in list_segments(directory)]
    return f"{len(sizes)} segments of {sum(sizes) // MIB} MiB"


def load_tickets(options: argparse.Namespace, directory: Path) -> None:
    memory_mib = options.load_memory_mib or options.memory_mib
    if options.load_memory_mib:
        options = argparse.Namespace(**vars(options) | {"node_cpus": options.node_cpus + options.driver_cpus})
    with run_node(options, directory, memory_mib):
        run_bench(
            options, directory, ["--phases=load", "--batch-size=400", "--load-concurrency=4", "--settle-timeout=600"]
        )
        built_mib = read_metric(options, "raftsearch_index_built_bytes_total") / MIB
    print(f"The load with {memory_mib} MiB built {built_mib:.0f} MiB", flush=True)


def measure_traffic(options: argparse.Namespace, directory: Path) -> None:
    import_rate = IMPORT_RATE * options.traffic
    events = f"0:writes:{EXTRA_WRITE_RATE * options.traffic},0:import:{int(import_rate * options.duration)}"
    arguments = ["--phases=mixed", "--rate", SEARCH_RATE * options.traffic, "--duration", options.duration]
    arguments += ["--events", events, "--import-rate", import_rate, "--samples", options.samples]
    with run_node(options, directory, options.memory_mib) as pid, evict_and_sample(options, directory, pid) as samples:
        summary = summarize_phase(run_bench(options, directory, arguments)[-1], samples)
        index_mib = read_metric(options, "raftsearch_block_cache_index_bytes") / MIB
    print(
        "Per served search:",
        ", ".join(f"{name} {summary[name]:.1f}" for name in ("reads", "batches", "loaded KiB", "disk KiB")),
    )
    print(f"Index blocks: {index_mib:.0f} MiB")


def main() -> None:
    options = parse_options()
    with tempfile.TemporaryDirectory(prefix="growth-") as name:
        directory = options.directory or Path(name) / "data"
        if not directory.exists():
            directory.mkdir()
            load_tickets(options, directory)
        print(f"{describe_segments(directory)}, and a limit of {options.memory_mib} MiB", flush=True)
        if options.duration > 0:
            measure_traffic(options, directory)


if __name__ == "__main__":
    main()
