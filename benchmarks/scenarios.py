"""Runs failures, membership changes and overload under load, plots each, and compares it with its targets.

Further arguments, such as `--cpus 0-7`, go to `raftsearch bench`. The exit status is 1 if a target is missed.
"""

import argparse
import json
import subprocess
import sys
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from statistics import mean, median

from plot import (
    FRAME_METRIC,
    LEADER_METRIC,
    NODE_METRICS,
    SYNC_METRIC,
    TRANSFER_METRIC,
    WAL_METRIC,
    Json,
    get_last_phase,
    list_seconds,
    list_values,
    plot_timeline,
)

LOAD_FRACTION = 0.7
EVENT_SECOND = 5
JOINED_NODE_COUNT = 9
REPAIR_SECOND = 11
OVERLOAD_END_SECOND = 15
LARGEST_TENANT_SHARE = 0.1
WRITES_PER_SEARCH = 6 / 25
SNAPSHOT_METRIC = "raftsearch_raft_snapshots_installed_total"


@dataclass(frozen=True)
class Target:
    """A figure of the phase with the events, and its upper limit."""

    name: str
    limit: float
    measure: Callable[[Json], float]


@dataclass(frozen=True)
class Scenario:
    node_count: int
    seconds: int
    events: str
    targets: list[Target]
    options: dict[str, object] = field(default_factory=dict)
    """Options of `raftsearch bench` that differ from the usual ones."""


def count_failures(phase: Json, kind: str) -> float:
    return sum(list_values(phase, kind, "failed", "count"))


def compute_p99_ratio(phase: Json) -> float:
    """Returns the median one-second search p99 while the disturbance lasts, divided by the one before it."""
    p99s = list_values(phase, "search", "succeeded", "p99_ms")
    end_second = min(len(p99s), int(phase["events"][-1]["end_seconds"]) + 1)
    return median(p99s[EVENT_SECOND:end_second]) / median(p99s[:EVENT_SECOND])


def compute_goodput_loss(phase: Json) -> float:
    goodput = mean(list_values(phase, "search", "succeeded", "count")[EVENT_SECOND:OVERLOAD_END_SECOND])
    return max(0.0, 100 - 100 * goodput * LOAD_FRACTION / float(phase["offered_rate"]))


def count_other_errors(phase: Json) -> float:
    errors = (outcomes["errors"] for outcomes in phase["summary"]["requests"].values())
    return float(sum(count for counts in errors for name, count in counts.items() if name != "overloaded"))


def get_recovered_p99(phase: Json) -> float:
    return max(list_values(phase, "search", "succeeded", "p99_ms")[OVERLOAD_END_SECOND + 1 :])


def list_node_values(phase: Json, metric: str) -> list[list[float]]:
    """Returns, for each second, the values of the nodes that answered."""
    return [[values.get(metric, 0) for values in second["nodes"].values()] for second in list_seconds(phase)]


def limit_growth(metric: str, limit: float) -> Target:
    """Compares the busiest node in the 3 seconds after the first event with the busiest one before it."""

    def measure(phase: Json) -> float:
        peaks = [max(values) for values in list_node_values(phase, metric)]
        return max(peaks[EVENT_SECOND : EVENT_SECOND + 3]) / mean(peaks[:EVENT_SECOND])

    return Target(f"{NODE_METRICS[metric]}, times the usual", limit, measure)


def compute_leader_spread(phase: Json) -> float:
    counts = list_node_values(phase, LEADER_METRIC)[-1]
    return max(counts) - min(counts)


def count_slow_node_leaders(phase: Json) -> float:
    """Covers the time from 4 seconds after the disk becomes slow until it is fast again."""
    return max(map(min, list_node_values(phase, LEADER_METRIC)[EVENT_SECOND + 3 : REPAIR_SECOND]))


def limit_write_stall(limit_ms: float) -> Target:
    """Covers the 3 seconds around the first event."""
    window = slice(EVENT_SECOND - 1, EVENT_SECOND + 2)
    return Target("longest write, ms", limit_ms, lambda p: max(list_values(p, "write", "succeeded", "max_ms")[window]))


def limit_search_p99(limit_ms: float) -> Target:
    return Target("worst 1 s search p99, ms", limit_ms, lambda p: p["summary"]["worst_second_p99_ms"]["search"])


def create_snapshot_scenario() -> Scenario:
    """One shard of 3 GB. A follower is dead while the WAL grows past its retention, and later loses its disk."""
    targets = [
        Target("largest WAL, MiB", 384, lambda phase: max(map(max, list_node_values(phase, WAL_METRIC))) / 2**20),
        # The return needs one for the shard, and the empty disk one for the shard and one for the metadata.
        Target("installed snapshots", 3, lambda phase: sum(map(sum, list_node_values(phase, SNAPSHOT_METRIC)))),
        Target("failed searches", 0, lambda phase: count_failures(phase, "search")),
        limit_search_p99(100),
    ]
    metrics = ",".join([WAL_METRIC, TRANSFER_METRIC, SNAPSHOT_METRIC])
    options = {"shards": 1, "dimensions": 768, "documents": 700_000, "rate": 500, "metrics": metrics}
    events = "0:writes:3000,5:kill:3,60:writes:1000,60:start:3,60:wait,80:replace:3,80:wait"
    return Scenario(3, 120, events, targets, options)


def create_scenarios(capacity: float, node_count: int, document_count: int) -> dict[str, Scenario]:
    start, end = EVENT_SECOND, OVERLOAD_END_SECOND
    no_failures = [
        Target("failed searches", 0, lambda phase: count_failures(phase, "search")),
        Target("failed writes", 0, lambda phase: count_failures(phase, "write")),
    ]
    invisible = [*no_failures, limit_search_p99(100)]
    isolated = [*no_failures, Target("other tenants' p99, times the usual", 2, compute_p99_ratio)]
    restarts = ",".join(f"{start}:restart:{node},{start}:wait" for node in range(1, node_count + 1))
    overload_targets = [
        Target("goodput below capacity, %", 10, compute_goodput_loss),
        Target("errors other than 429", 0, count_other_errors),
        Target("worst 1 s search p99 from 1 s afterward, ms", 25, get_recovered_p99),
    ]
    no_failovers = Target("failovers", 0, lambda phase: phase["summary"]["failover_count"])
    rebalanced = Target("final spread of the leader counts", 3, compute_leader_spread)
    failover = [*invisible, limit_growth(SYNC_METRIC, 1.5), limit_growth(FRAME_METRIC, 1.5), rebalanced]
    silent_failover = [*failover, limit_write_stall(500)]
    slow_disk = [*silent_failover, Target("leaders on the slow disk", 0, count_slow_node_leaders)]
    # At its usual rate the tenant is reported apart too, so every second describes the same other tenants.
    usual_flood = f"flood:{LARGEST_TENANT_SHARE * LOAD_FRACTION * capacity}"
    write_rate = WRITES_PER_SEARCH * LOAD_FRACTION * capacity

    def list_events(fault: str, repair: str, nodes: range = range(1, 2)) -> str:
        steps = [f"{start}:{fault}:{node}" for node in nodes] + [f"{REPAIR_SECOND}:{repair}:{node}" for node in nodes]
        return ",".join([*steps, f"{REPAIR_SECOND}:wait"])

    zone_events = list_events("kill", "start", range(1, node_count + 1, 3))
    return {
        "kill": Scenario(node_count, 17, list_events("kill", "start"), [*failover, limit_write_stall(100)]),
        "pause": Scenario(node_count, 17, list_events("pause", "resume"), silent_failover),
        "partition": Scenario(node_count, 17, list_events("isolate", "heal"), silent_failover),
        "starve": Scenario(node_count, 17, list_events("starve", "heal"), [*invisible, limit_write_stall(500)]),
        "slow-disk": Scenario(node_count, 26, list_events("slow-disk", "heal"), slow_disk),
        "zone": Scenario(node_count, 17, zone_events, [*invisible, rebalanced], {"zones": "a,b,c"}),
        "replace": Scenario(node_count, 17, f"{start}:replace:1,{start}:wait", [*invisible, rebalanced]),
        "dead": Scenario(
            node_count, 25, f"{start}:kill:1,{start}:wait", invisible, {"node-argument": "--replacement-delay=3"}
        ),
        "rolling-restart": Scenario(node_count, 17, restarts, [*invisible, no_failovers, rebalanced]),
        "drain": Scenario(node_count, 20, f"{start}:drain:{node_count}", [*invisible, no_failovers]),
        "join": Scenario(3, 35, f"{start}:join:{JOINED_NODE_COUNT - 3},34:wait", [*invisible, no_failovers]),
        "snapshot": create_snapshot_scenario(),
        "write-burst": Scenario(
            node_count,
            20,
            f"{start}:writes:{9 * write_rate:.0f},{REPAIR_SECOND}:writes:{29 * write_rate:.0f},{end}:writes:0",
            [
                Target("errors other than 429", 0, count_other_errors),
                Target("worst 1 s write p99, ms", 1000, lambda phase: phase["summary"]["worst_second_p99_ms"]["write"]),
                no_failovers,
            ],
        ),
        "overload": Scenario(
            node_count, 22, f"{start}:rate:{3 * capacity},{end}:rate:{LOAD_FRACTION * capacity}", overload_targets
        ),
        "flood": Scenario(
            node_count, 20, f"0:{usual_flood},{start}:flood:{2 * capacity},{end}:{usual_flood}", isolated
        ),
        "import": Scenario(node_count, 20, f"{start}:import:{document_count // 10}", isolated),
    }


def run_bench(command: list[str], report_path: Path, **options: object) -> tuple[Json, bool]:
    """Returns the report, and whether every answer was right."""
    report_path.unlink(missing_ok=True)
    arguments = [f"--{name}={value}" for name, value in options.items()]
    process = subprocess.run([*command, *arguments, "--json", report_path], check=False)
    if not report_path.exists():
        sys.exit(f"`raftsearch bench` exited with status {process.returncode} and wrote no report")
    return json.loads(report_path.read_text()), process.returncode == 0


def main() -> None:
    names = list(create_scenarios(1, 1, 1))
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--scenario", action="append", choices=names, help="repeatable; by default all")
    parser.add_argument("--directory", type=Path, required=True, help="for reports and plots")
    parser.add_argument("--binary", type=Path, default=Path(__file__).parents[1] / "target/release/raftsearch")
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--shards", type=int, default=512)
    parser.add_argument("--documents", type=int, default=300_000)
    parser.add_argument("--capacity", type=float, help="searches/s; by default measured without the failed node")
    arguments, bench_arguments = parser.parse_known_args()
    directory: Path = arguments.directory
    directory.mkdir(parents=True, exist_ok=True)
    command = [str(arguments.binary), "bench", *bench_arguments]
    metrics = ",".join([SYNC_METRIC, FRAME_METRIC, LEADER_METRIC])
    usual_options = {"shards": arguments.shards, "documents": arguments.documents, "metrics": metrics}

    @cache
    def measure_capacity(node_count: int) -> float:
        path = directory / f"capacity-{node_count}.json"
        options = {"nodes": node_count, "phases": "load,max-rate", "step-duration": 3, "duration": 8}
        return float(
            run_bench(command, path, **usual_options, **options)[0]["max_rate"] or sys.exit("no rate was sustained")
        )

    rows = ["| Scenario | Figure | Measured | Limit | |", "|---|---|---:|---:|---|"]
    for name in arguments.scenario or names:
        # The nodes share their cores, so more of them sustain less.
        capacity = arguments.capacity or measure_capacity(JOINED_NODE_COUNT if name == "join" else arguments.nodes - 1)
        scenario = create_scenarios(capacity, arguments.nodes, arguments.documents)[name]
        rate, path = round(LOAD_FRACTION * capacity), directory / f"{name}.json"
        options = {"nodes": scenario.node_count, "rate": rate, "duration": scenario.seconds, "events": scenario.events}
        options = usual_options | options | scenario.options
        report, is_right = run_bench(command, path, **options)
        title = f"{name}: {scenario.node_count} nodes, {options['shards']} shards, {options['rate']:,} searches/s"
        plot_timeline(report, title, path.with_suffix(".png"))
        figures = [(target.name, target.measure(get_last_phase(report)), target.limit) for target in scenario.targets]
        for figure, value, limit in [("failed checks", float(not is_right), 0), *figures]:
            rows.append(f"| {name} | {figure} | {round(value, 1):g} | {limit} | {'missed' if value > limit else ''} |")
    print("\n".join(rows))
    sys.exit(any("missed" in row for row in rows))


if __name__ == "__main__":
    main()
