"""Samples one node and its CPUs until it is interrupted, as JSON lines for time_table.py.

python3 benchmarks/monitor.py NODE_ID PID_FILE http://127.0.0.1:7701/metrics >monitor-0.jsonl

It needs only Python's standard library. The node may be restarted meanwhile.
"""

import argparse
import json
import os
import re
import time
import urllib.request
from collections import Counter
from contextlib import suppress
from pathlib import Path

CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
# The counters of a node that the table uses. Only `stage` is kept of their labels.
METRIC_PATTERN = re.compile(
    r"raftsearch_(shard_applied_operations_total|index_built_bytes_total|transport_sent_(?:frames|bytes)_total"
    r"|search_hedges_total|admission_refusals_total|search_stage_seconds_sum)(?:{(?:stage=\"(\w+)\")?.*})? (\S+)"
)


def read_cpu_seconds(cpus: set[int]) -> dict[str, float]:
    """Returns the seconds that `cpus` have spent in each state."""
    names = {f"cpu{cpu}" for cpu in cpus}
    rows = [row for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in names]
    return {
        name: sum(int(row[index]) for row in rows) / TICKS_PER_SECOND for index, name in enumerate(CPU_FIELDS, start=1)
    }


def read_process_counters(pid: int) -> dict[str, float]:
    directory = Path(f"/proc/{pid}")
    status = (directory / "stat").read_text().rpartition(")")[2].split()
    io_counters = dict(line.split(": ") for line in (directory / "io").read_text().splitlines())
    names, values = (line.split() for line in (directory / "net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    return {
        "process_user": int(status[11]) / TICKS_PER_SECOND,
        "process_system": int(status[12]) / TICKS_PER_SECOND,
        "written_bytes": int(io_counters["write_bytes"]),
        "retransmissions": int(values[names.index("RetransSegs")]),
    }


def fetch_metrics(url: str) -> Counter[str]:
    metrics: Counter[str] = Counter()
    with urllib.request.urlopen(url, timeout=1) as response:
        for match in filter(None, map(METRIC_PATTERN.fullmatch, response.read().decode().splitlines())):
            metrics.update({f"stage:{match[2]}" if match[2] else match[1]: float(match[3])})
    return metrics


def take_sample(node: int, pid_file: Path, url: str) -> dict[str, object]:
    pid = int(pid_file.read_text())
    cpus, metrics = os.sched_getaffinity(pid), fetch_metrics(url)
    counters = read_cpu_seconds(cpus) | read_process_counters(pid) | metrics
    return {"time": round(time.time(), 2), "node": node, "pid": pid, "cpu_count": len(cpus), "counters": counters}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("node", type=int, help="the node's id")
    parser.add_argument("pid_file", type=Path, help="a file with the id of the node's process")
    parser.add_argument("url", help="the node's /metrics")
    parser.add_argument("--interval", type=float, default=2, help="the seconds between two samples")
    arguments = parser.parse_args()
    while True:
        # A node that is down or does not answer leaves a gap.
        with suppress(OSError, ValueError):
            sample = take_sample(arguments.node, arguments.pid_file, arguments.url)
            print(json.dumps(sample, separators=(",", ":")), flush=True)
        time.sleep(arguments.interval - time.time() % arguments.interval)


if __name__ == "__main__":
    main()
