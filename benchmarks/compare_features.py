"""Times boosts, groups, buckets, a shared tenant, synonyms and languages on raftsearch and OpenSearch in turns.

`load` fills both systems' data directories. `measure` restarts both on them, and may be repeated.
"""

import argparse
from collections import defaultdict
from collections.abc import Iterable
from contextlib import ExitStack
from pathlib import Path

from compare import parse_cpus, parse_path, warm_up
from comparison_report import format_table
from feature_workload import FEATURE_KINDS, HYBRID_KINDS, get_collection
from load_driver import Driver, Mix, Point, start_driver
from peers.base import Settings
from peers.feature_peers import FeatureOpenSearch, FeatureRaftsearch
from workload import Workload, export_workload

Peers = dict[str, FeatureRaftsearch | FeatureOpenSearch]

OPEN_LOOP_LOAD = 0.5
"""The share of a system's highest throughput at which its latency is measured."""
TARGET_RATIO = 2
"""raftsearch's latency is also measured at this multiple of OpenSearch's highest throughput, if it reaches that."""


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("step", choices=["load", "measure"])
    parser.add_argument("--directory", type=parse_path, required=True, help="for the workload and the nodes' data")
    parser.add_argument("--binary", type=parse_path, default=Path(__file__).parents[1] / "target/release/raftsearch")
    parser.add_argument("--opensearch-prefix", type=parse_path, help="without it, only raftsearch runs")
    parser.add_argument("--kinds", nargs="+", choices=FEATURE_KINDS, default=FEATURE_KINDS)
    parser.add_argument("--documents", type=int, default=10_000)
    parser.add_argument("--shards", type=int, default=12)
    parser.add_argument("--server-cpus", type=parse_cpus, default="0-7")
    parser.add_argument("--driver-cpus", type=parse_cpus, default="8-11")
    parser.add_argument("--first-port", type=int, default=9400, help="the first of 12 loopback ports")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--duration", type=float, default=2, help="seconds per measurement")
    return parser.parse_args()


def create_peers(arguments: argparse.Namespace, workload: Workload) -> Peers:
    def create_settings(name: str, port_offset: int, installation: Path) -> Settings:
        directory = workload.directory / f"features-{arguments.shards}-shards" / name
        port = arguments.first_port + port_offset
        return Settings(directory, arguments.server_cpus, arguments.shards, port, installation, has_options=True)

    peers: Peers = {"raftsearch": FeatureRaftsearch(create_settings("raftsearch", 0, arguments.binary))}
    if arguments.opensearch_prefix:
        peers["opensearch"] = FeatureOpenSearch(create_settings("opensearch", 6, arguments.opensearch_prefix))
    return peers


def load_peers(peers: Peers, workload: Workload, kinds: list[str]) -> None:
    for name, peer in peers.items():
        with peer.run_servers():
            for collection in sorted(set(map(get_collection, kinds))):
                print(f"Loading {collection} into {name}", flush=True)
                peer.load_collection(workload, collection)
            if isinstance(peer, FeatureRaftsearch) and "synonyms" in kinds:
                peer.set_synonyms(workload)


def select_kinds(name: str, kinds: list[str]) -> tuple[str, ...]:
    return tuple(kind for kind in kinds if name == "raftsearch" or kind not in HYBRID_KINDS)


def measure_kind(drivers: dict[str, Driver], kind: str, seconds: float) -> dict[str, Point]:
    """Returns each system's closed-loop point under its name, and the open-loop points under longer names."""
    points, mix = {}, Mix((kind,))
    for name, driver in drivers.items():
        if select_kinds(name, [kind]):
            print(f"{kind} on {name}", flush=True)
            points[name] = driver.measure_point(mix, None, seconds)
            points[f"{name} latency"] = driver.measure_point(
                mix, OPEN_LOOP_LOAD * points[name].searches_per_second, seconds
            )
    if "opensearch" in points:
        rate = TARGET_RATIO * points["opensearch"].searches_per_second
        if rate < points["raftsearch"].searches_per_second:
            points["target"] = drivers["raftsearch"].measure_point(mix, rate, seconds)
    return points


def format_range(values: Iterable[float], precision: int) -> str:
    ordered = [f"{value:,.{precision}f}" for value in sorted(values)]
    return " to ".join(dict.fromkeys(ordered[:1] + ordered[-1:]))


def format_kind(kind: str, rounds: list[dict[str, Point]]) -> list[str]:
    def list_points(name: str) -> list[Point]:
        return [points[name] for points in rounds if name in points]

    row = [kind]
    for name in ("raftsearch", "opensearch"):
        row.append(format_range((point.searches_per_second for point in list_points(name)), 0))
        row.append(format_range((point.search_p99_ms for point in list_points(f"{name} latency")), 1))
    pairs = zip(list_points("raftsearch"), list_points("opensearch"), strict=False)
    row.append(format_range((ours.searches_per_second / theirs.searches_per_second for ours, theirs in pairs), 1))
    row.append(format_range((point.search_p99_ms for point in list_points("target")), 1))
    return [*row, str(sum(point.error_count for points in rounds for point in points.values()))]


def measure_peers(peers: Peers, workload: Workload, arguments: argparse.Namespace) -> None:
    results = defaultdict(list)
    with ExitStack() as stack:
        drivers = {}
        for name, peer in peers.items():
            stack.enter_context(peer.run_servers())
            drivers[name] = stack.enter_context(start_driver(peer, workload, arguments.driver_cpus))
            kinds = select_kinds(name, arguments.kinds)
            warm_up(drivers[name], Mix(kinds), peer.warmup_seconds)
            print(f"Mean hits of {name}:", *(f"{kind} {drivers[name].measure_hit_count(kind):.1f}," for kind in kinds))
        for _ in range(arguments.rounds):
            for kind in arguments.kinds:
                results[kind].append(measure_kind(drivers, kind, arguments.duration))
    header = ["Search", "raftsearch, searches/s", "p99 at half", "OpenSearch, searches/s", "p99 at half", "Ratio"]
    rows = [format_kind(kind, rounds) for kind, rounds in results.items()]
    print(format_table([*header, f"raftsearch's p99 at {TARGET_RATIO} times OpenSearch's rate", "Errors"], rows))


def main() -> None:
    arguments = parse_arguments()
    workload = export_workload(arguments.directory, arguments.binary, "helpdesk", arguments.documents)
    peers = create_peers(arguments, workload)
    if arguments.step == "load":
        load_peers(peers, workload, arguments.kinds)
    else:
        measure_peers(peers, workload, arguments)


if __name__ == "__main__":
    main()
