#!/usr/bin/env python3
"""Measure how evenly a local cluster with tenant routing spreads the CPU time of `helpdesk`, as time passes.

Arguments after `--` go to `raftsearch bench`.
"""

import argparse
import json
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import Any

CPU = "process_cpu_seconds_total"
MOVES = "raftsearch_placement_moves_total"
HEDGES = "raftsearch_search_hedges_total"


def summarize_window(seconds: list[dict[str, Any]]) -> str:
    """Return the busiest node's CPU time relative to the mean, the cores of all nodes, the moves and the hedges."""
    totals: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for second in seconds:
        for node, values in second["nodes"].items():
            for name, value in values.items():
                totals[name][node] += value
    cpu_seconds, move_count, hedge_count = (sum(totals[name].values()) for name in (CPU, MOVES, HEDGES))
    ratio = max(totals[CPU].values()) * len(totals[CPU]) / cpu_seconds
    cores = cpu_seconds / len(seconds)
    return f"busiest/mean {ratio:.2f}, {cores:.2f} cores, {move_count:.0f} moves, {hedge_count:.0f} hedges"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/raftsearch")
    parser.add_argument("--window", type=int, default=20, help="the seconds of each line")
    parser.add_argument("bench_arguments", nargs="*")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        report_path = Path(directory) / "report.json"
        options = ["--routing=tenant", f"--json={report_path}", f"--metrics={MOVES}", f"--metrics={HEDGES}"]
        result = subprocess.run([arguments.binary, "bench", *options, *arguments.bench_arguments], check=False)
        phases = json.loads(report_path.read_text())["phases"] if report_path.exists() else []
    for timeline in (phase["timeline"] for phase in phases if phase["name"] == "mixed"):
        for start in range(0, len(timeline) - arguments.window + 1, arguments.window):
            print(f"from {start:3} s: {summarize_window(timeline[start : start + arguments.window])}")
    raise SystemExit(result.returncode)


if __name__ == "__main__":
    main()
