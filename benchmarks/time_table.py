"""Prints where the time of a run on separate machines has gone, as a Markdown table with one column per phase.

python3 benchmarks/time_table.py DIRECTORY --search-limit-us 1600 --document-limit-us 45

DIRECTORY has, at any depth, the files that distributed.sh writes: monitor-*.jsonl of each node, and load-*.json and
drive-*.json of each driver. The machines' clocks must agree to about a second.
"""

import argparse
import itertools
import json
import math
import re
import subprocess
import tempfile
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

Json = dict[str, Any]
Counters = defaultdict[str, float]

# The counter whose end is the end of a node's part in a phase.
PROGRESS_COUNTERS = {"load": "shard_applied_operations_total", "settle": "index_built_bytes_total"}
# A node has finished once it has done this fraction of its work.
FINISHED_FRACTION = 0.999
FRACTIONS = (0.5, 0.9, 1.0)
LISTED_NODE_COUNT = 3


def sum_counters(all_counters: Iterable[dict[str, float]]) -> Counters:
    sums: Counters = defaultdict(float)
    for name, value in itertools.chain.from_iterable(counters.items() for counters in all_counters):
        sums[name] += value
    return sums


def iter_increases(samples: list[Json], start: float, end: float) -> Iterator[tuple[float, dict[str, float]]]:
    """Yields the end time and the increase of all counters of each interval between `start` and `end`.

    An interval that is partly outside counts in proportion. One with a restart is left out.
    """
    for first, last in itertools.pairwise(samples):
        overlap = min(end, last["time"]) - max(start, first["time"])
        if overlap > 0 and first["pid"] == last["pid"]:
            weight, earlier = overlap / (last["time"] - first["time"]), first["counters"]
            increases = {name: weight * (value - earlier.get(name, 0)) for name, value in last["counters"].items()}
            yield min(end, last["time"]), increases | {"seconds": overlap, "cpu_seconds": overlap * last["cpu_count"]}


def select_quantiles(values: Iterable[float]) -> list[float]:
    """Returns the values by which each of `FRACTIONS` of them have been reached."""
    ordered = sorted(values)
    return [ordered[math.ceil(len(ordered) * fraction) - 1] for fraction in FRACTIONS] if ordered else []


def join_numbers(numbers: Iterable[float], precision: int) -> str:
    return " / ".join(f"{number:.{precision}f}" for number in numbers)


@dataclass
class Phase:
    """One phase of all drivers. `limit_us` is the least CPU time that one of its operations could take."""

    report: Json
    driver_end_times: list[float]
    samples_by_node: dict[int, list[Json]]
    limit_us: float | None

    @property
    def start(self) -> float:
        return float(self.report["start_time"])

    @property
    def duration(self) -> float:
        return float(self.report["duration_seconds"])

    @property
    def operation_count(self) -> float:
        return float(self.report["summary"]["operations_per_second"]) * self.duration

    @property
    def profiles(self) -> Json | None:
        profiles: Json | None = self.report.get("profiles")
        return profiles if profiles and profiles["total"]["count"] else None

    def measure_node(self, node: int, end: float) -> Counters:
        return sum_counters(increases for _, increases in iter_increases(self.samples_by_node[node], self.start, end))

    @cached_property
    def totals_by_node(self) -> dict[int, Counters]:
        return {node: self.measure_node(node, self.start + self.duration) for node in self.samples_by_node}

    @cached_property
    def totals(self) -> Counters:
        return sum_counters(self.totals_by_node.values())

    @cached_property
    def finish_seconds(self) -> dict[int, float]:
        """The second at which each node had finished its part of a load or of the builds after it."""
        finish_seconds: dict[int, float] = {}
        counter = PROGRESS_COUNTERS.get(self.report["name"], "")
        for node, samples in self.samples_by_node.items():
            remaining = self.totals_by_node[node][counter] * FINISHED_FRACTION
            for end, increases in iter_increases(samples, self.start, self.start + self.duration):
                if remaining > 0:
                    remaining -= increases.get(counter, 0)
                    finish_seconds[node] = end - self.start
        return finish_seconds

    @cached_property
    def head_totals(self) -> Counters:
        """The counters of all nodes until 90% of them had finished."""
        duration = select_quantiles(self.finish_seconds.values())[1] if self.finish_seconds else self.duration
        return sum_counters(self.measure_node(node, self.start + duration) for node in self.samples_by_node)


def count_busy_seconds(counters: Counters) -> float:
    return counters["cpu_seconds"] - counters["idle"] - counters["iowait"] - counters["steal"]


def count_process_seconds(counters: Counters) -> float:
    return counters["process_user"] + counters["process_system"]


def format_share(seconds: float, counters: Counters) -> str:
    return f"{max(0.0, seconds) / counters['cpu_seconds']:.1%}" if counters["cpu_seconds"] else ""


def measure_cost_us(phase: Phase) -> float:
    """Returns the CPU time of all nodes per operation. The report alone may cover only some nodes."""
    return count_process_seconds(phase.totals) * 1e6 / phase.operation_count


def format_taken(phase: Phase) -> str:
    parts = [f"{phase.duration:.0f} s"]
    if phase.operation_count:
        parts += [f"{phase.operation_count / phase.duration:,.0f}/s", f"{measure_cost_us(phase):,.0f} µs of CPU each"]
    for kind, outcomes in phase.report["summary"]["requests"].items():
        if failed_count := outcomes["failed"]["count"]:
            parts.append(f"{failed_count:,} of {failed_count + outcomes['succeeded']['count']:,} failed ({kind})")
    return "; ".join(parts)


def format_limit(phase: Phase) -> str:
    if not (phase.limit_us and phase.operation_count and phase.totals["cpu_seconds"]):
        return ""
    if phase.report["name"] != "load":
        return f"{phase.limit_us:,.0f} µs; {measure_cost_us(phase) / phase.limit_us:.1f} times"
    seconds = phase.operation_count * phase.limit_us / 1e6 / (phase.totals["cpu_seconds"] / phase.duration)
    return f"{seconds:.1f} s; {phase.duration / seconds:.1f} times"


def format_finish_times(phase: Phase) -> str:
    if phase.profiles and phase.profiles["gather_points"]:
        points = [phase.profiles["gather_points"][name] for name in ("half", "90%", "last")]
        medians, tails = (join_numbers((point[name] for point in points), 1) for name in ("p50_ms", "p99_ms"))
        return f"A search's nodes: {medians} ms; p99 {tails}"
    if not phase.finish_seconds:
        return ""
    drivers = join_numbers(select_quantiles(end - phase.start for end in phase.driver_end_times), 0)
    return f"Nodes: {join_numbers(select_quantiles(phase.finish_seconds.values()), 0)} s; drivers: {drivers} s"


def format_latency(phase: Phase) -> str:
    latencies = ((kind, outcomes["succeeded"]) for kind, outcomes in phase.report["summary"]["requests"].items())
    return "; ".join(f"{kind} {latency['p50_ms']:.1f} / {latency['p99_ms']:.1f}" for kind, latency in latencies)


def format_stages(phase: Phase) -> str:
    stages = phase.profiles["stages"].items() if phase.profiles else []
    return ", ".join(f"{name} {it['p50_ms']:.2f} / {it['p99_ms']:.2f}" for name, it in stages if it["p99_ms"])


def format_waits(phase: Phase) -> str:
    stages = {name.removeprefix("stage:"): value for name, value in phase.totals.items() if name.startswith("stage:")}
    total_seconds = sum(stages.values())
    names = sorted((name for name in stages if stages[name] > total_seconds / 100), key=lambda name: -stages[name])
    return ", ".join(f"{name} {stages[name] / total_seconds:.0%}" for name in names)


def format_calls(phase: Phase) -> str:
    if not phase.profiles:
        return ""
    queues, runs = phase.profiles["queue_by_tenant_size"], phase.profiles["run_by_tenant_size"]
    times = (f"{int(size):,}+: {runs[size]['mean_ms']:.2f} / {queues[size]['mean_ms']:.2f}" for size in runs)
    return "; ".join(times)


def format_traffic(phase: Phase) -> str:
    if not phase.operation_count:
        return ""
    names = {"frames": "transport_sent_frames_total", "bytes": "transport_sent_bytes_total"}
    names |= {"bytes to disk": "written_bytes", "hedges": "search_hedges_total", "retransmissions": "retransmissions"}
    values = {label: phase.totals[name] / phase.operation_count for label, name in names.items() if phase.totals[name]}
    if phase.profiles:
        values["calls"] = phase.profiles["call_count"] / phase.profiles["total"]["count"]
    return ", ".join(f"{value:,.{0 if value >= 100 else 3}f} {label}" for label, value in values.items())


def describe_node(phase: Phase, node: int) -> str:
    """Returns the figures that tell a slower machine from more work."""
    counters = phase.totals_by_node.get(node)
    if not counters or not count_process_seconds(phase.totals):
        return "no samples"
    work = count_process_seconds(counters) * len(phase.totals_by_node) / count_process_seconds(phase.totals)
    busy, steal = format_share(count_busy_seconds(counters), counters), format_share(counters["steal"], counters)
    gap_seconds = phase.duration - counters["seconds"]
    gap = f", no samples for {gap_seconds:.0f} s" if gap_seconds > phase.duration / 20 else ""
    return f"{work:.2f} times the mean CPU time, {busy} busy, {steal} stolen{gap}"


def format_last_nodes(phase: Phase) -> str:
    if phase.profiles:
        counts = {int(node): count for node, count in phase.profiles["last_counts"].items()}
        ranks = {node: (count, f"in {count / sum(counts.values()):.0%}") for node, count in counts.items()}
    else:
        ranks = {node: (seconds, f"at {seconds:.0f} s") for node, seconds in phase.finish_seconds.items()}
    nodes = sorted(ranks, key=lambda node: -ranks[node][0])[:LISTED_NODE_COUNT]
    return "; ".join(f"node {node} {ranks[node][1]} ({describe_node(phase, node)})" for node in nodes)


def create_share_formatter(count_seconds: Callable[[Counters], float]) -> Callable[[Phase], str]:
    return lambda phase: format_share(count_seconds(phase.head_totals), phase.head_totals)


ROWS: dict[str, Callable[[Phase], str]] = {
    "Taken": format_taken,
    "Limit; taken ÷ limit": format_limit,
    "Half / 90% / the last had finished": format_finish_times,
    "Median / p99 of a request, ms": format_latency,
    "Median / p99 of a search's stages, ms": format_stages,
    "Computing: the process": create_share_formatter(lambda it: it["process_user"]),
    "Its system calls, for the network and the disk": create_share_formatter(lambda it: it["process_system"]),
    "Interrupts and other processes": create_share_formatter(
        lambda it: count_busy_seconds(it) - count_process_seconds(it)
    ),
    "Taken by the host (steal time)": create_share_formatter(lambda it: it["steal"]),
    "Idle with disk I/O pending": create_share_formatter(lambda it: it["iowait"]),
    "Idle otherwise": create_share_formatter(lambda it: it["idle"]),
    "Searches wait for, with the failed ones": format_waits,
    "A call's mean run / wait by tenant size, ms": format_calls,
    "Per operation": format_traffic,
    "Which nodes were last": format_last_nodes,
}


def read_samples(directory: Path) -> dict[int, list[Json]]:
    samples_by_node = defaultdict(list)
    for path in directory.rglob("monitor-*.jsonl"):
        # A monitor that was still running may have left an incomplete last line.
        for sample in map(json.loads, path.read_text().split("\n")[:-1]):
            samples_by_node[sample["node"]].append(sample)
    return {node: sorted(samples, key=lambda it: it["time"]) for node, samples in sorted(samples_by_node.items())}


def get_end_time(phase: Json) -> float:
    return float(phase["start_time"] + phase["duration_seconds"])


def group_reports(directory: Path) -> list[dict[Path, list[Json]]]:
    """Returns the phases of each report, in groups of the drivers that ran at the same time."""
    paths = [*directory.rglob("load-*.json"), *directory.rglob("drive-*.json")]
    reports = {path: phases for path in paths if (phases := json.loads(path.read_text())["phases"])}
    groups: list[dict[Path, list[Json]]] = []
    group_end = 0.0
    for path in sorted(reports, key=lambda path: reports[path][0]["start_time"]):
        if reports[path][0]["start_time"] >= group_end:
            groups.append({})
            group_end = get_end_time(reports[path][-1])
        groups[-1][path] = reports[path]
    return groups


def merge_reports(binary: str, paths: Iterable[Path]) -> list[Json]:
    with tempfile.TemporaryDirectory() as directory:
        output_path = Path(directory) / "merged.json"
        # The exit status is also 1 for a report whose checks have failed or not finished.
        command = [binary, "bench", "merge", *map(str, paths), f"--json={output_path}"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if not output_path.exists():
            raise SystemExit(result.stderr)
        return list(json.loads(output_path.read_text())["phases"])


def iter_phases(arguments: argparse.Namespace, samples_by_node: dict[int, list[Json]]) -> Iterator[Phase]:
    limits = {"load": arguments.document_limit_us, "mixed": arguments.search_limit_us}
    for group in group_reports(arguments.directory):
        for index, report in enumerate(merge_reports(arguments.binary, group)):
            end_times = [get_end_time(phases[index]) for phases in group.values()]
            start_time = min(phases[index]["start_time"] for phases in group.values())
            report |= {"start_time": start_time}
            if report["name"] in PROGRESS_COUNTERS:
                # Its length differs between the drivers.
                duration = max(end_times) - start_time
                report["summary"]["operations_per_second"] *= report["duration_seconds"] / duration
                report["duration_seconds"] = duration
            yield Phase(report, end_times, samples_by_node, limits.get(report["name"]))


def format_title(number: int, phase: Phase) -> str:
    rate = phase.report["offered_rate"]
    return f"{number}. {phase.report['name']}" + (f" {rate:,.0f}/s" if rate else "")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--binary", default="target/release/raftsearch", help="it merges the drivers' reports")
    parser.add_argument("--search-limit-us", type=float, help="the least CPU time that a search could take")
    parser.add_argument("--document-limit-us", type=float, help="the same for a loaded document, with all replicas")
    parser.add_argument("--columns", default="", help="a regular expression that selects columns by their titles")
    arguments = parser.parse_args()
    samples_by_node = read_samples(arguments.directory)
    phases = {format_title(*item): item[1] for item in enumerate(iter_phases(arguments, samples_by_node), start=1)}
    phases = {title: phase for title, phase in phases.items() if re.search(arguments.columns, title)}
    if not (samples_by_node and phases):
        parser.error(f"{arguments.directory} has samples of {len(samples_by_node)} nodes, and {len(phases)} phases")
    rows = [["", *phases], ["---"] * (len(phases) + 1)]
    rows += [[name, *map(format_cell, phases.values())] for name, format_cell in ROWS.items()]
    print(*(f"| {' | '.join(row)} |" for row in rows), sep="\n")
    cpu_count = sum(samples[0]["cpu_count"] for samples in samples_by_node.values())
    print(f"\nShares are of the {cpu_count} CPUs of {len(samples_by_node)} nodes, until 90% of them had finished.")


if __name__ == "__main__":
    main()
