"""Runs one workload against raftsearch and other systems, one after another, on the same CPUs."""

import argparse
import json
import multiprocessing
import shutil
import subprocess
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict
from pathlib import Path

from load_driver import Driver, Point, confine_process, start_driver
from peers.base import Peer, Settings
from peers.lance import LanceDb
from peers.libraries import Libraries
from peers.opensearch import OpenSearch, RoutedOpenSearch
from peers.qdrant import Qdrant
from workload import Json, Workload

PEERS: dict[str, type[Peer]] = {
    "opensearch": OpenSearch,
    "opensearch-routed": RoutedOpenSearch,
    "qdrant": Qdrant,
    "lancedb": LanceDb,
    "tantivy-faiss": Libraries,
}
WRITE_RATIOS = {"read_only": 0.0, "mixed": 6 / 25}
LOAD_FRACTIONS = (0.25, 0.5, 0.7, 0.85)
P99_LIMIT_MS = 25


def parse_cpus(text: str) -> list[int]:
    ranges = [item.split("-") for item in text.split(",")]
    return [cpu for bounds in ranges for cpu in range(int(bounds[0]), int(bounds[-1]) + 1)]


def parse_path(text: str) -> Path:
    return Path(text).resolve()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("systems", nargs="+", choices=["raftsearch", *PEERS])
    parser.add_argument("--directory", type=parse_path, required=True, help="for data and results")
    parser.add_argument("--binary", type=parse_path, default=Path(__file__).parents[1] / "target/release/raftsearch")
    parser.add_argument("--opensearch-prefix", type=parse_path, help="a conda environment with `opensearch`")
    parser.add_argument("--qdrant-binary", type=parse_path)
    parser.add_argument("--workload", default="helpdesk")
    parser.add_argument("--documents", type=int, default=1_000_000)
    parser.add_argument("--shards", type=int, default=12)
    parser.add_argument("--server-cpus", type=parse_cpus, default="0-7")
    parser.add_argument("--driver-cpus", type=parse_cpus, default="8-11")
    parser.add_argument("--first-port", type=int, default=9400, help="the first of 9 loopback ports for a peer")
    parser.add_argument("--warmup", type=float, default=90, help="seconds of full load before each mix of a peer")
    parser.add_argument("--duration", type=float, default=8, help="seconds per measured rate")
    parser.add_argument("--load-only", action="store_true", help="keep the loaded peer for the next run to measure")
    return parser.parse_args()


def list_corpus_arguments(arguments: argparse.Namespace) -> list[str]:
    return ["--workload", arguments.workload, "--documents", str(arguments.documents)]


def load_peer(peer: Peer, workload_directory: Path) -> float:
    workload = Workload(workload_directory)
    return len(workload.documents) / peer.load(workload)


def measure_curve(driver: Driver, write_ratio: float, seconds: float) -> list[Json]:
    """Returns open-loop points at fractions of the closed-loop throughput, then the closed-loop point."""
    saturated = driver.measure_point(None, write_ratio, seconds)
    rates = (fraction * saturated.searches_per_second for fraction in LOAD_FRACTIONS)
    return [
        asdict(point) for point in [*(driver.measure_point(rate, write_ratio, seconds) for rate in rates), saturated]
    ]


def measure_peer(name: str, directory: Path, arguments: argparse.Namespace) -> Json | None:
    workload = Workload(directory.parent / "workload")
    workload.export(arguments.binary, list_corpus_arguments(arguments))
    installation = arguments.qdrant_binary if name == "qdrant" else arguments.opensearch_prefix
    peer = PEERS[name](Settings(directory, arguments.server_cpus, arguments.shards, arguments.first_port, installation))
    worker_cpus = arguments.server_cpus if peer.is_embedded else arguments.driver_cpus
    load_path = directory / "documents-per-second"
    if not load_path.exists():
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir()
    with peer.run_servers() as server_ids:
        if not load_path.exists():
            # A new process keeps the libraries' thread pools on these CPUs.
            with confine_process(worker_cpus), ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
                load_path.write_text(str(pool.submit(load_peer, peer, workload.directory).result()))
        if arguments.load_only:
            return None
        result: Json = {"documents_per_second": float(load_path.read_text())}
        load_path.unlink()
        with start_driver(peer, workload, worker_cpus, server_ids) as driver:
            result["recall"] = driver.measure_recall() if peer.has_vectors else None
            for mix, write_ratio in WRITE_RATIOS.items():
                if peer.has_writes or write_ratio == 0:
                    driver.measure_point(None, write_ratio, arguments.warmup)
                    result[mix] = measure_curve(driver, write_ratio, arguments.duration)
    return result


def convert_phase(phase: Json) -> Point:
    summary = phase["summary"]
    searches = summary["requests"]["search"]["succeeded"]
    error_count = sum(outcomes["failed"]["count"] for outcomes in summary["requests"].values())
    rate, cpu_us = summary["operations_per_second"], summary["server_cpu_us_per_operation"]
    return Point(phase["offered_rate"], rate, searches["p50_ms"], searches["p99_ms"], cpu_us, error_count)


def measure_raftsearch(directory: Path, arguments: argparse.Namespace) -> Json:
    """Uses `raftsearch bench`, because a driver in Python cannot offer the rates that it needs."""
    result: Json = {}
    for mix, write_ratio in WRITE_RATIOS.items():
        shutil.rmtree(directory, ignore_errors=True)
        report_path = directory.with_name(f"{directory.name}-{mix}.report")
        command = [arguments.binary, "bench", *list_corpus_arguments(arguments), "--shards", arguments.shards]
        command += ["--phases", "load,max-rate", "--write-ratio", write_ratio, "--data-dir", directory]
        command += ["--duration", arguments.duration, "--step-duration", arguments.duration / 2]
        command += ["--cpus", ",".join(map(str, arguments.server_cpus)), "--json", report_path]
        with confine_process(arguments.driver_cpus):
            subprocess.run(list(map(str, command)), check=True)
        report = json.loads(report_path.read_text())
        load, _settle, _warmup, *phases = report["phases"]
        recalls = report["checks"]["recall"]["vector"].values()
        result["documents_per_second"] = load["summary"]["operations_per_second"]
        result["recall"] = sum(recall["sum"] for recall in recalls) / sum(recall["count"] for recall in recalls)
        # A trial above the rate that was held for the full duration counts only as a point of the curve.
        result[f"{mix}_sustained"] = report["max_rate"]
        result[mix] = [
            asdict(convert_phase(phase)) for phase in sorted(phases, key=lambda phase: phase["offered_rate"])
        ]
    return result


def format_mix(result: Json, mix: str) -> list[str]:
    """Returns the highest throughput, its CPU time per search, and the highest rate within the latency limit."""
    if mix not in result:
        return ["", "", ""]
    points = [Point(**point) for point in result[mix]]
    fastest = max(points, key=lambda point: point.searches_per_second)
    passed = (p for p in points if p.offered_rate and p.search_p99_ms <= P99_LIMIT_MS and p.error_count == 0)
    sustained = result.get(f"{mix}_sustained", max((point.searches_per_second for point in passed), default=None))
    values = (fastest.searches_per_second, fastest.cpu_us_per_search, sustained)
    return ["none" if value is None else f"{value:,.0f}" for value in values]


def print_table(results: dict[str, Json]) -> None:
    mix_header = ["searches/s", "CPU µs/search", f"at p99 ≤ {P99_LIMIT_MS} ms"]
    rows = [["System", "Load, documents/s", "Recall@10", *mix_header, *(f"with writes: {name}" for name in mix_header)]]
    rows.append(["---"] * len(rows[0]))
    for name, result in results.items():
        recall = "keyword only" if result["recall"] is None else f"{result['recall']:.3f}"
        cells = [cell for mix in WRITE_RATIOS for cell in format_mix(result, mix)]
        rows.append([name, f"{result['documents_per_second']:,.0f}", recall, *cells])
    print("\n".join(f"| {' | '.join(row)} |" for row in rows))


def main() -> None:
    arguments = parse_arguments()
    corpus_directory = arguments.directory / f"{arguments.workload}-{arguments.documents}"
    corpus_directory.mkdir(parents=True, exist_ok=True)
    for name in arguments.systems:
        directory = corpus_directory / f"{name}-{arguments.shards}"
        print(f"Running {name} in {directory}", flush=True)
        is_peer = name in PEERS
        result = measure_peer(name, directory, arguments) if is_peer else measure_raftsearch(directory, arguments)
        if result is not None:
            directory.with_suffix(".json").write_text(json.dumps(result, indent=1))
            shutil.rmtree(directory)
    print_table({path.stem: json.loads(path.read_text()) for path in sorted(corpus_directory.glob("*.json"))})


if __name__ == "__main__":
    main()
