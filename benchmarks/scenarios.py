"""Runs failures, membership changes and overload under load, plots each, and compares it with its targets.

Further arguments, such as `--samples 16`, go to `raftsearch bench`. The exit status is 1 if a target is missed.
"""

import argparse
import json
import subprocess
import sys
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from statistics import mean, median

from plot import (
    COLD_METRIC,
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
RECOVERY_END_SECOND = 17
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
    lost_nodes: tuple[int, ...] = ()
    """The rate is a fraction of the capacity without these nodes."""


def count_failures(phase: Json, kind: str) -> float:
    return sum(list_values(phase, kind, "failed", "count"))


NO_FAILURES = [
    Target("failed searches", 0, lambda phase: count_failures(phase, "search")),
    Target("failed writes", 0, lambda phase: count_failures(phase, "write")),
]


def list_search_p99s(phase: Json) -> list[float]:
    return list_values(phase, "search", "succeeded", "p99_ms")


def compute_p99_ratio(phase: Json) -> float:
    """Returns the median one-second search p99 while the disturbance lasts, divided by the one before it."""
    p99s = list_search_p99s(phase)
    end_second = min(len(p99s), int(phase["events"][-1]["end_seconds"]) + 1)
    return median(p99s[EVENT_SECOND:end_second]) / median(p99s[:EVENT_SECOND])


def compute_goodput_loss(phase: Json) -> float:
    goodput = mean(list_values(phase, "search", "succeeded", "count")[EVENT_SECOND:OVERLOAD_END_SECOND])
    return max(0.0, 100 - 100 * goodput * LOAD_FRACTION / float(phase["offered_rate"]))


def count_other_errors(phase: Json) -> float:
    errors = (outcomes["errors"] for outcomes in phase["summary"]["requests"].values())
    return float(sum(count for counts in errors for name, count in counts.items() if name != "overloaded"))


def get_recovered_p99(phase: Json) -> float:
    return max(list_search_p99s(phase)[OVERLOAD_END_SECOND + 1 :])


def list_node_values(phase: Json, metric: str) -> list[list[float]]:
    """Returns, for each second, the values of the nodes that answered."""
    return [[values.get(metric, 0) for values in second["nodes"].values()] for second in list_seconds(phase)]


def limit_growth(metric: str, limit: float) -> Target:
    """Compares the busiest node in the 3 seconds after the first event with the busiest one before it."""

    def measure(phase: Json) -> float:
        peaks = [max(values) for values in list_node_values(phase, metric)]
        return max(peaks[EVENT_SECOND : EVENT_SECOND + 3]) / mean(peaks[:EVENT_SECOND])

    return Target(f"{NODE_METRICS[metric]}, times the usual", limit, measure)


def limit_leader_spread(first_second: int) -> Target:
    """Covers every second from the one that ends at `first_second`, however long the run continues."""

    def measure(phase: Json) -> float:
        seconds = list_node_values(phase, LEADER_METRIC)[first_second - 1 :]
        return max(max(counts) - min(counts) for counts in seconds)

    return Target(f"spread of the leader counts from second {first_second}", 3, measure)


def limit_recovery_time(end_second: int) -> Target:
    """A recovery ends with the last event and the last installed snapshot. A longer run does not extend the limit."""

    def measure(phase: Json) -> float:
        seconds = (second + 1 for second, counts in enumerate(list_node_values(phase, SNAPSHOT_METRIC)) if any(counts))
        return float(max([*seconds, *(event["end_seconds"] for event in phase["events"])]))

    return Target("second at which the recovery ends", end_second, measure)


def count_slow_node_leaders(phase: Json) -> float:
    """Covers the time from 4 seconds after the disk becomes slow until it is fast again."""
    return max(map(min, list_node_values(phase, LEADER_METRIC)[EVENT_SECOND + 3 : REPAIR_SECOND]))


def limit_write_stall(limit_ms: float) -> Target:
    """Covers the 3 seconds around the first event."""
    window = slice(EVENT_SECOND - 1, EVENT_SECOND + 2)
    return Target("longest write, ms", limit_ms, lambda p: max(list_values(p, "write", "succeeded", "max_ms")[window]))


def limit_search_p99(limit_ms: float) -> Target:
    return Target("worst 1 s search p99, ms", limit_ms, lambda p: p["summary"]["worst_second_p99_ms"]["search"])


def limit_event_time(action: str, limit_seconds: float) -> Target:
    """The events that start a node last until its `/ready` succeeds."""

    def measure(phase: Json) -> float:
        events = (event for event in phase["events"] if event["name"].startswith(action))
        return float(max(event["end_seconds"] - event["start_seconds"] for event in events))

    return Target(f"seconds from `{action}` until ready", limit_seconds, measure)


def create_snapshot_scenario() -> Scenario:
    """One shard of 3 GB. A follower is dead while the WAL grows past its retention, and later loses its disk."""
    targets = [
        Target("largest WAL, MiB", 384, lambda phase: max(map(max, list_node_values(phase, WAL_METRIC))) / 2**20),
        # The return needs one for the shard, and the empty disk one for the shard and one for the metadata.
        Target("installed snapshots", 3, lambda phase: sum(map(sum, list_node_values(phase, SNAPSHOT_METRIC)))),
        NO_FAILURES[0],
        limit_search_p99(100),
    ]
    metrics = ",".join([WAL_METRIC, TRANSFER_METRIC, SNAPSHOT_METRIC])
    options = {"shards": 1, "dimensions": 768, "documents": 700_000, "rate": 500, "metrics": metrics}
    events = "0:writes:3000,5:kill:3,60:writes:1000,60:start:3,60:wait,80:replace:3,80:wait"
    return Scenario(3, 120, events, targets, options)


def create_large_scenario(document_count: int, rate: float) -> Scenario:
    """The shards of one node of the reference deployment. Traffic starts right after the load, without a warm-up."""
    targets = [
        *NO_FAILURES,
        Target("search p99 of the first second, ms", 25, lambda phase: list_search_p99s(phase)[0]),
        limit_event_time("start", 5),
        limit_event_time("replace", 300),
        Target("worst 1 s search p99 after the restart, ms", 25, lambda phase: max(list_search_p99s(phase)[55:85])),
        Target("worst 1 s search p99 of the replacement, ms", 25, lambda phase: max(list_search_p99s(phase)[85:])),
    ]
    metrics = ",".join([LEADER_METRIC, TRANSFER_METRIC, COLD_METRIC])
    options = {"shards": 17, "documents": document_count, "rate": rate, "cpus-per-node": 3, "metrics": metrics}
    # By the kill, the segments have left the kernel's page cache.
    events = "52:kill:1,55:start:1,55:wait,85:replace:1,85:wait"
    return Scenario(3, 100 + document_count // 100_000, events, targets, options | {"warmup": 0, "settle-timeout": 300})


def create_idle_scenario() -> Scenario:
    target = Target("CPU time per node, % of a core", 1, lambda phase: 100 * phase["summary"]["server_cores"] / 3)
    return Scenario(3, 20, "0:wait", [target], {"rate": 1, "write-ratio": 0, "warmup": 15})


def create_scenarios(capacity: float, arguments: argparse.Namespace) -> dict[str, Scenario]:
    start, end, node_count = EVENT_SECOND, OVERLOAD_END_SECOND, arguments.nodes
    invisible = [*NO_FAILURES, limit_search_p99(100)]
    isolated = [*NO_FAILURES, Target("other tenants' p99, times the usual", 2, compute_p99_ratio)]
    restarts = ",".join(f"{start}:restart:{node},{start}:wait" for node in range(1, node_count + 1))
    overload_targets = [
        Target("goodput below capacity, %", 10, compute_goodput_loss),
        Target("errors other than 429", 0, count_other_errors),
        Target("worst 1 s search p99 from 1 s afterward, ms", 25, get_recovered_p99),
    ]
    no_failovers = Target("failovers", 0, lambda phase: phase["summary"]["failover_count"])
    recovered = [limit_recovery_time(RECOVERY_END_SECOND), limit_leader_spread(RECOVERY_END_SECOND)]
    failover = [*invisible, limit_growth(SYNC_METRIC, 1.5), limit_growth(FRAME_METRIC, 1.5)]
    silent_failover = [*failover, limit_write_stall(500)]
    slow_disk = [
        *silent_failover,
        Target("leaders on the slow disk", 0, count_slow_node_leaders),
        limit_leader_spread(26),
    ]
    burst_targets = [
        Target("errors other than 429", 0, count_other_errors),
        Target("worst 1 s write p99, ms", 1000, lambda phase: phase["summary"]["worst_second_p99_ms"]["write"]),
        no_failovers,
    ]
    # At its usual rate the tenant is reported apart too, so every second describes the same other tenants.
    usual_flood = f"flood:{LARGEST_TENANT_SHARE * LOAD_FRACTION * capacity}"
    write_rate = WRITES_PER_SEARCH * LOAD_FRACTION * capacity
    zone_nodes = tuple(range(1, node_count + 1, 3))

    def list_events(fault: str, repair: str, nodes: tuple[int, ...] = (1,)) -> str:
        steps = [f"{start}:{fault}:{node}" for node in nodes] + [f"{REPAIR_SECOND}:{repair}:{node}" for node in nodes]
        return ",".join([*steps, f"{REPAIR_SECOND}:wait"])

    def lose_node(seconds: int, events: str, targets: list[Target], **options: object) -> Scenario:
        return Scenario(node_count, seconds, events, targets, options, lost_nodes=(1,))

    def keep_nodes(seconds: int, events: str, targets: list[Target]) -> Scenario:
        return Scenario(3, seconds, events, targets)

    restarted = [*failover, limit_write_stall(100), limit_event_time("start", 5), *recovered]
    replaced = [*invisible, limit_recovery_time(25)]
    return {
        "kill": lose_node(25, list_events("kill", "start"), restarted),
        "pause": lose_node(17, list_events("pause", "resume"), [*silent_failover, *recovered]),
        "partition": lose_node(17, list_events("isolate", "heal"), [*silent_failover, *recovered]),
        "starve": lose_node(17, list_events("starve", "heal"), [*invisible, limit_write_stall(500)]),
        "slow-disk": lose_node(26, list_events("slow-disk", "heal"), slow_disk),
        "zone": Scenario(
            node_count,
            28,
            list_events("kill", "start", zone_nodes),
            [*invisible, *recovered],
            {"zones": "a,b,c"},
            zone_nodes,
        ),
        "replace": lose_node(25, f"{start}:replace:1,{start}:wait", [*invisible, *recovered]),
        "dead": lose_node(40, f"{start}:kill:1,{start}:wait", replaced, **{"node-argument": "--replacement-delay=3"}),
        "rolling-restart": lose_node(65, restarts, [*invisible, no_failovers, *recovered]),
        "drain": lose_node(40, f"{start}:drain:{node_count}", [*invisible, no_failovers, limit_recovery_time(20)]),
        "join": keep_nodes(
            70, f"{start}:join:{JOINED_NODE_COUNT - 3},34:wait", [*invisible, no_failovers, limit_recovery_time(35)]
        ),
        "write-burst": keep_nodes(
            20,
            f"{start}:writes:{9 * write_rate:.0f},{REPAIR_SECOND}:writes:{29 * write_rate:.0f},{end}:writes:0",
            burst_targets,
        ),
        "overload": keep_nodes(
            22, f"{start}:rate:{3 * capacity},{end}:rate:{LOAD_FRACTION * capacity}", overload_targets
        ),
        "flood": keep_nodes(20, f"0:{usual_flood},{start}:flood:{2 * capacity},{end}:{usual_flood}", isolated),
        "import": keep_nodes(20, f"{start}:import:{arguments.documents // 10}", isolated),
        "snapshot": create_snapshot_scenario(),
        "large": create_large_scenario(arguments.large_documents, arguments.large_rate),
        "idle": create_idle_scenario(),
    }


def run_bench(command: list[str], report_path: Path, options: dict[str, object]) -> Json:
    """Returns the report at `report_path`, after running `command` unless the report exists."""
    if not report_path.exists():
        arguments = [f"--{name}={value}" for name, value in options.items()]
        status = subprocess.run([*command, *arguments, "--json", report_path], check=False).returncode
        if not report_path.exists():
            sys.exit(f"`raftsearch bench` exited with status {status} and wrote no report")
        report_path.write_text(json.dumps(json.loads(report_path.read_text()) | {"exit_status": status}))
    return dict(json.loads(report_path.read_text()))


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--scenario", action="append", help="repeatable; by default all")
    parser.add_argument("--directory", type=Path, required=True, help="for plots and reports; a report there is reused")
    parser.add_argument("--binary", type=Path, default=Path(__file__).parents[1] / "target/release/raftsearch")
    parser.add_argument("--cpus", required=True, help="for the nodes, such as 0-8; confine this script to others")
    parser.add_argument("--cpus-per-node", type=int, default=1)
    parser.add_argument("--runs", type=int, default=1, help="of each scenario; the plot shows the worst")
    parser.add_argument("--nodes", type=int, default=6, help="of the scenarios that lose a node; the others have 3")
    parser.add_argument("--shards", type=int, default=512)
    parser.add_argument("--documents", type=int, default=300_000)
    parser.add_argument("--large-documents", type=int, default=13_300_000, help="of the scenario `large`")
    parser.add_argument("--large-rate", type=float, default=2000, help="searches/s of the scenario `large`")
    parser.add_argument("--capacity", type=float, help="searches/s; by default measured with the lost nodes killed")
    arguments, bench_arguments = parser.parse_known_args()
    names = list(create_scenarios(1, arguments))
    arguments.scenario = arguments.scenario or names
    if not set(arguments.scenario) <= set(names):
        parser.error(f"--scenario must be one of {', '.join(names)}")
    return arguments, bench_arguments


def main() -> None:
    arguments, bench_arguments = parse_arguments()
    directory: Path = arguments.directory
    directory.mkdir(parents=True, exist_ok=True)
    command = [str(arguments.binary), "bench", *bench_arguments]
    usual_options = {name: vars(arguments)[name] for name in ["shards", "documents", "cpus"]}
    usual_options["cpus-per-node"] = arguments.cpus_per_node
    usual_options["metrics"] = ",".join([SYNC_METRIC, FRAME_METRIC, LEADER_METRIC, COLD_METRIC, SNAPSHOT_METRIC])

    def measure_capacity(scenario: Scenario) -> float:
        """The nodes die during the phase `mixed`, because their shards do not fall evenly on the survivors."""
        path = directory / f"capacity-{scenario.node_count}-without-{len(scenario.lost_nodes)}.json"
        options = usual_options | {"nodes": scenario.node_count, "step-duration": 3, "duration": 8}
        options["phases"] = "load,mixed,max-rate" if scenario.lost_nodes else "load,max-rate"
        if scenario.lost_nodes:
            options["events"] = ",".join(f"0:kill:{node}" for node in scenario.lost_nodes)
        return float(run_bench(command, path, options)["max_rate"] or sys.exit("no rate was sustained"))

    rows = ["| Scenario | Searches/s | Figure | Runs | Limit | |", "|---|---:|---|---:|---:|---|"]
    for name in arguments.scenario:
        scenario = create_scenarios(1, arguments)[name]
        capacity = 1 if "rate" in scenario.options else arguments.capacity or measure_capacity(scenario)
        scenario = create_scenarios(capacity, arguments)[name]
        options = usual_options | {"nodes": scenario.node_count, "duration": scenario.seconds}
        options |= {"rate": round(LOAD_FRACTION * capacity), "events": scenario.events} | scenario.options
        reports = [run_bench(command, directory / f"{name}-{run + 1}.json", options) for run in range(arguments.runs)]
        phases = list(map(get_last_phase, reports))
        worst_report = max(reports, key=lambda report: max(list_search_p99s(get_last_phase(report))))
        title = f"{name}: {scenario.node_count} nodes, {options['shards']} shards, {options['rate']:,.0f} searches/s"
        plot_timeline(worst_report, title, directory / f"{name}.png")
        figures = [(target.name, list(map(target.measure, phases)), target.limit) for target in scenario.targets]
        for figure, values, limit in [("failed checks", [report["exit_status"] for report in reports], 0), *figures]:
            runs = ", ".join(f"{round(value, 1):g}" for value in values)
            verdict = "missed" if max(values) > limit else ""
            rows.append(f"| {name} | {options['rate']:,.0f} | {figure} | {runs} | {limit} | {verdict} |")
    print("\n".join(rows))
    sys.exit(any("missed" in row for row in rows))


if __name__ == "__main__":
    main()
