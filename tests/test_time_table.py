"""The scripts of a run on separate machines, rehearsed on loopback addresses."""

import contextlib
import json
import os
import subprocess
import sys

from support.cluster import reserve_port_block
from support.requests import send_request
from support.system import BINARY, REPOSITORY, wait_until

BENCH_OPTIONS = ["--documents=3000", "--shards=2", "--replicas=1", "--threads=2", "--settle-timeout=0", "--samples=5"]


def test_table_is_made_from_the_files_of_a_run(tmp_path):
    with contextlib.ExitStack() as stack:
        port = stack.enter_context(reserve_port_block()).getsockname()[1] + 1
        environment = os.environ | {"RAFTSEARCH": str(BINARY), "HTTP_PORT": str(port), "PEER_PORT": str(port + 1)}

        def start_role(role, index, directory, *options, host="127.0.0.1"):
            command = [
                REPOSITORY / "benchmarks/distributed.sh",
                role,
                index,
                "127.0.0.1,127.0.0.2",
                directory,
                *options,
            ]
            process = stack.enter_context(subprocess.Popen(command, env=environment | {"LISTEN_HOST": host}))
            stack.callback(process.kill)
            return process

        def count_samples():
            return [len(path.read_text().splitlines()) for path in tmp_path.glob("output/monitor-*.jsonl")]

        def wait_for_samples():
            """Wait until each node has a sample from after this call."""
            expected_count = max(count_samples(), default=0) + 2
            wait_until(lambda: len(counts := count_samples()) == 2 and min(counts) >= expected_count)

        for index in range(2):
            start_role("node", str(index), tmp_path / f"node{index}", "--cores=2", host=f"127.0.0.{index + 1}")
            start_role("monitor", str(index), tmp_path / f"node{index}", tmp_path / "output")
        wait_until(lambda: send_request(port, "GET", "/ready", None, {}, 5, None).status == 200)
        wait_for_samples()
        drive_options = ["--rate=100", "--duration=2", "--warmup=0", "--profile-interval=2", "--skip-digests"]
        for role, options in (("load", []), ("drive", drive_options)):
            drivers = [start_role(role, f"{it}/2", tmp_path / "output", *BENCH_OPTIONS, *options) for it in range(2)]
            assert [driver.wait(300) for driver in drivers] == [0, 0]
        wait_for_samples()

    report = json.loads((tmp_path / "output/drive-0.json").read_text())
    assert "digests" not in report["checks"]["counts"]
    assert report["phases"][0]["profiles"]["stages"]["gather"]["count"] > 0
    command = [sys.executable, REPOSITORY / "benchmarks/time_table.py", tmp_path, "--binary", BINARY]
    table = subprocess.check_output([*command, "--search-limit-us=10", "--columns=mixed"], text=True)
    cells = dict(line.strip("| ").split(" | ")[:2] for line in table.splitlines()[2:] if line.count(" | ") == 1)
    assert "µs of CPU each" in cells["Taken"] and cells["Limit; taken ÷ limit"].startswith("10 µs")
    assert cells["Half / 90% / the last had finished"].startswith("A search's nodes")
    assert "gather" in cells["Median / p99 of a search's stages, ms"]
    assert "gather" in cells["Searches wait for, with the failed ones"]
    assert cells["Which nodes were last"].startswith("node ") and cells["Idle otherwise"].endswith("%")
