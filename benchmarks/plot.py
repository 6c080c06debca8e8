"""Plots the timeline of a `raftsearch bench` report, or throughput against p99 of several results."""

import argparse
import json
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure

Json = dict[str, Any]

DOTS_PER_INCH = 80
SYNC_METRIC = "raftsearch_wal_sync_seconds_count"
FRAME_METRIC = "raftsearch_raft_frames_sent_total"
LEADER_METRIC = "raftsearch_raft_leaders"
WAL_METRIC = "raftsearch_wal_size_bytes"
TRANSFER_METRIC = "raftsearch_raft_snapshot_received_bytes_total"
COLD_METRIC = "raftsearch_cold_replicas"
NODE_METRICS = {
    SYNC_METRIC: "fsyncs/s",
    FRAME_METRIC: "Raft frames/s",
    LEADER_METRIC: "leaders",
    WAL_METRIC: "WAL bytes",
    TRANSFER_METRIC: "snapshot bytes/s",
    COLD_METRIC: "cold replicas",
}
"""The metrics that a timeline shows for each node, if the report has them."""


def get_last_phase(report: Json) -> Json:
    """Returns the phase with events, or else the last one."""
    return dict(next((phase for phase in report["phases"] if phase["events"]), report["phases"][-1]))


def list_seconds(phase: Json) -> list[Json]:
    """Returns the whole seconds of the timeline."""
    return list(phase["timeline"][: int(phase["duration_seconds"])])


def join_phases(report: Json) -> Json:
    """Returns the `mixed` phases as one, for a run whose faults came from outside the driver."""
    phases = [phase for phase in report["phases"] if phase["name"] == "mixed"]
    timeline = [second for phase in phases for second in list_seconds(phase)]
    return {**phases[0], "timeline": timeline, "duration_seconds": len(timeline)}


def list_values(phase: Json, kind: str, outcome: str, field: str) -> list[float]:
    """Returns a field of each second's `succeeded` or `failed` histogram, or 0 for a second without requests."""
    requests = (second["requests"].get(kind) for second in list_seconds(phase))
    return [outcomes[outcome][field] if outcomes else 0 for outcomes in requests]


def draw_series(axes: Axes, values: Sequence[float], label: str | None = None) -> None:
    if any(values):
        axes.stairs(values, baseline=None, label=label, linewidth=1.4)


def plot_timeline(report: Json, title: str, path: Path, joins_phases: bool = False) -> None:
    phase = join_phases(report) if joins_phases else get_last_phase(report)
    seconds = list_seconds(phase)
    nodes = sorted({node for second in seconds for node in second["nodes"]})
    recorded = {name for second in seconds for metrics in second["nodes"].values() for name in metrics if metrics[name]}
    metric_names = [name for name in NODE_METRICS if name in recorded]
    figure = Figure((10, 4.5 + 1.2 * len(metric_names)), layout="constrained")
    ratios = [2, 2] + [1] * len(metric_names)
    panels = figure.subplots(len(ratios), sharex=True, height_ratios=ratios, squeeze=False)[:, 0]
    throughput, latency, *node_panels = panels
    for kind in phase["summary"]["requests"]:
        draw_series(throughput, list_values(phase, kind, "succeeded", "count"), kind)
        draw_series(throughput, list_values(phase, kind, "failed", "count"), f"{kind} failed")
        draw_series(latency, list_values(phase, kind, "succeeded", "p99_ms"), f"{kind} p99")
    draw_series(latency, list_values(phase, "write", "succeeded", "max_ms"), "write maximum")
    throughput.set(title=title, ylabel="requests/s", ylim=(0, None))
    latency.set(ylabel="ms", yscale="log")
    latency.set_ylim(1, max(1000, latency.get_ylim()[1]))
    latency.yaxis.set_major_formatter("{x:g}")
    for axes, name in zip(node_panels, metric_names, strict=True):
        for node in nodes:
            draw_series(axes, [second["nodes"].get(node, {}).get(name, 0) for second in seconds])
        axes.set_ylabel(f"{NODE_METRICS[name]}\nper node")
    for event in phase["events"]:
        for axes in panels:
            axes.axvspan(event["start_seconds"], event["end_seconds"], color="gray", alpha=0.15)
            axes.axvline(event["start_seconds"], color="gray", linewidth=0.8)
        if event["name"] != "wait":
            position = (event["start_seconds"], 0.03)
            throughput.annotate(event["name"], position, xycoords=("data", "axes fraction"), rotation=90, fontsize=8)
    for axes in (throughput, latency):
        axes.legend(loc="upper left", bbox_to_anchor=(1, 1), fontsize=8)
        axes.grid(alpha=0.3)
    panels[-1].set(xlabel="seconds", xlim=(0, len(seconds)))
    figure.savefig(path, dpi=DOTS_PER_INCH)


def list_curve_points(result: Json) -> list[tuple[float, float]]:
    """Returns the throughput and the p99 of each rate of a `raftsearch bench` report."""
    phases = [phase for phase in result["phases"] if phase["offered_rate"] and phase["name"] != "warmup"]
    summaries = (phase["summary"] for phase in sorted(phases, key=lambda phase: phase["offered_rate"]))
    return [(s["operations_per_second"], s["requests"]["search"]["succeeded"]["p99_ms"]) for s in summaries]


def plot_curves(curves: dict[str, list[tuple[float, float]]], title: str, path: Path) -> None:
    figure = Figure((10, 4.5), layout="constrained")
    axes = figure.subplots()
    for name, points in curves.items():
        axes.plot(*zip(*points, strict=True), marker="o", label=name)
    axes.axhline(25, color="gray", linestyle="--")
    axes.set(title=title, xlabel="searches/s", ylabel="search p99, ms", xscale="log", yscale="log")
    axes.grid(alpha=0.3, which="both")
    axes.legend(loc="upper left", bbox_to_anchor=(1, 1), fontsize=8)
    figure.savefig(path, dpi=DOTS_PER_INCH)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["timeline", "curves"])
    parser.add_argument("inputs", nargs="+", type=Path, help="JSON files; a timeline takes one")
    parser.add_argument("--output", type=Path, required=True, help="the image file")
    parser.add_argument("--title", default="")
    parser.add_argument("--join-phases", action="store_true", help="plot all `mixed` phases in one timeline")
    arguments = parser.parse_args()
    inputs = {path.stem: json.loads(path.read_text()) for path in arguments.inputs}
    if arguments.kind == "curves":
        plot_curves(
            {name: list_curve_points(report) for name, report in inputs.items()}, arguments.title, arguments.output
        )
    elif len(inputs) == 1:
        plot_timeline(inputs.popitem()[1], arguments.title, arguments.output, arguments.join_phases)
    else:
        parser.error(f"a timeline takes one report, not {len(inputs)}")


if __name__ == "__main__":
    main()
