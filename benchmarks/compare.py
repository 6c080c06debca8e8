"""Runs one workload against raftsearch and other systems, one after another, on the same CPUs.

Each result is saved as it ends. The tables and plots cover all results in the directory, so a call without systems
only writes them again.
"""

import argparse
import json
import multiprocessing
import shutil
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict, replace
from pathlib import Path

from comparison_report import P99_LIMIT_MS, is_sustained, write_report
from load_driver import Driver, Mix, Point, confine_process, start_driver
from peers.base import Peer, Settings
from peers.lance import LanceDb
from peers.libraries import Libraries
from peers.opensearch import OpenSearch, RoutedOpenSearch
from peers.qdrant import Qdrant
from peers.raftsearch import Raftsearch
from workload import OPTION_KINDS, Json, Workload, export_workload

SYSTEMS: dict[str, tuple[type[Peer], str | None]] = {
    "raftsearch": (Raftsearch, "binary"),
    "opensearch": (OpenSearch, "opensearch_prefix"),
    "opensearch-routed": (RoutedOpenSearch, "opensearch_prefix"),
    "qdrant": (Qdrant, "qdrant_binary"),
    "lancedb": (LanceDb, None),
    "tantivy-faiss": (Libraries, None),
}
"""Each system's adapter, and the argument that names its installation."""
HYBRID_MIXES = {"read_only": Mix(("hybrid",)), "mixed": Mix(("hybrid",), 6 / 25)}
WARMUP_STEP_SECONDS = 4
LIGHT_LOAD = 0.15
RATE_RESOLUTION = 0.07


def parse_cpus(text: str) -> list[int]:
    ranges = [item.split("-") for item in text.split(",")]
    return [cpu for bounds in ranges for cpu in range(int(bounds[0]), int(bounds[-1]) + 1)]


def parse_path(text: str) -> Path:
    return Path(text).resolve()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("systems", nargs="*", help=f"any of {', '.join(SYSTEMS)}")
    parser.add_argument("--directory", type=parse_path, required=True, help="for data and results")
    parser.add_argument("--options", action="store_true", help=f"measure {', '.join(OPTION_KINDS)} instead of hybrid")
    parser.add_argument("--binary", type=parse_path, default=Path(__file__).parents[1] / "target/release/raftsearch")
    parser.add_argument("--opensearch-prefix", type=parse_path, help="a conda environment with `opensearch`")
    parser.add_argument("--qdrant-binary", type=parse_path)
    parser.add_argument("--workload", default="helpdesk")
    parser.add_argument("--documents", type=int, default=1_000_000)
    parser.add_argument("--shards", type=int, default=12)
    parser.add_argument("--server-cpus", type=parse_cpus, default="0-7")
    parser.add_argument("--driver-cpus", type=parse_cpus, default="8-11")
    parser.add_argument("--first-port", type=int, default=9400, help="the first of 9 loopback ports")
    parser.add_argument("--warmup", type=float, help="seconds of warm-up before each mix; the default is by system")
    parser.add_argument("--duration", type=float, default=4, help="seconds per measured rate")
    arguments = parser.parse_args()
    for name in arguments.systems:
        if name not in SYSTEMS:
            parser.error(f"{name} is not one of {', '.join(SYSTEMS)}")
        peer_type, installation = SYSTEMS[name]
        if installation and getattr(arguments, installation) is None:
            parser.error(f"{name} needs --{installation.replace('_', '-')}")
        if arguments.options and not peer_type.has_options:
            parser.error(f"{name} has no adapter for --options")
    return arguments


def load_peer(peer: Peer, workload_directory: Path) -> float:
    workload = Workload(workload_directory)
    return len(workload.documents) / peer.load(workload)


def warm_up(driver: Driver, mix: Mix, seconds: float) -> list[float]:
    """Returns the throughput of each step, which shows whether the warm-up was long enough.

    The first steps leave some CPUs idle. Under full load, the threads of a JIT compiler get hardly any time.
    """
    print(f"Warming up with {mix}", flush=True)
    step_count = round(seconds / WARMUP_STEP_SECONDS)
    light_count = step_count * 2 // 3
    steps = [replace(mix, max_concurrency=1)] * light_count + [mix] * (step_count - light_count)
    return [driver.measure_point(step, None, WARMUP_STEP_SECONDS).searches_per_second for step in steps]


def measure_curve(driver: Driver, mix: Mix, seconds: float) -> list[Json]:
    """Returns the closed-loop point, then open-loop points that bisect the highest sustained rate.

    A rate that fails is tried a second time, so that one pause does not decide.
    """
    print(f"Measuring {mix} up to a p99 of {P99_LIMIT_MS} ms", flush=True)
    points: list[Point] = [driver.measure_point(mix, None, seconds)]

    def try_load(fraction: float) -> bool:
        points.append(driver.measure_point(mix, fraction * points[0].searches_per_second, seconds))
        return is_sustained(points[-1])

    low, high = LIGHT_LOAD if try_load(LIGHT_LOAD) else 0.0, 1.0
    while high - low > RATE_RESOLUTION:
        middle = (low + high) / 2
        low, high = (middle, high) if try_load(middle) or try_load(middle) else (low, middle)
    return list(map(asdict, points))


def measure_system(peer: Peer, workload: Workload, arguments: argparse.Namespace) -> Json:
    worker_cpus = arguments.server_cpus if peer.is_embedded else arguments.driver_cpus
    warmup_seconds = peer.warmup_seconds if arguments.warmup is None else arguments.warmup
    result: Json = {"warmups": {}, "curves": {}, "hit_counts": {}}
    with peer.run_servers():
        # A new process keeps the libraries' thread pools on these CPUs.
        with confine_process(worker_cpus), ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
            result["documents_per_second"] = pool.submit(load_peer, peer, workload.directory).result()
        print(f"Loaded {result['documents_per_second']:.0f} documents/s", flush=True)
        with start_driver(peer, workload, worker_cpus) as driver:
            if arguments.options:
                result["warmups"]["options"] = warm_up(driver, Mix(OPTION_KINDS), warmup_seconds)
                for kind in OPTION_KINDS:
                    result["hit_counts"][kind] = driver.measure_hit_count(kind)
                    result["curves"][kind] = measure_curve(driver, Mix((kind,)), arguments.duration)
                return result
            result["recall"] = driver.measure_recall() if peer.has_vectors else None
            for name, mix in HYBRID_MIXES.items():
                if peer.has_writes or mix.write_ratio == 0:
                    result["warmups"][name] = warm_up(driver, mix, warmup_seconds)
                    result["curves"][name] = measure_curve(driver, mix, arguments.duration)
            result["hit_counts"]["hybrid"] = driver.measure_hit_count("hybrid")
    return result


def main() -> None:
    arguments = parse_arguments()
    workload = export_workload(arguments.directory, arguments.binary, arguments.workload, arguments.documents)
    results_directory = workload.directory / f"{'options' if arguments.options else 'hybrid'}-{arguments.shards}-shards"
    results_directory.mkdir(exist_ok=True)
    for name in arguments.systems:
        directory = results_directory / name
        print(f"Running {name} in {directory}", flush=True)
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir()
        peer_type, installation = SYSTEMS[name]
        path = getattr(arguments, installation) if installation else None
        cpus, port = arguments.server_cpus, arguments.first_port
        peer = peer_type(Settings(directory, cpus, arguments.shards, port, path, arguments.options))
        directory.with_suffix(".json").write_text(json.dumps(measure_system(peer, workload, arguments), indent=1))
        shutil.rmtree(directory)
    paths = [path for name in SYSTEMS if (path := results_directory / f"{name}.json").exists()]
    write_report({path.stem: json.loads(path.read_text()) for path in paths}, arguments.options, results_directory)


if __name__ == "__main__":
    main()
