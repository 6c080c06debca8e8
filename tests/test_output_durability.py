"""The files that a command has written when it exits with 0 survive a power loss."""

import re

import pytest

from support.cluster import Cluster
from support.system import require_programs, run_checked_command, run_command


@pytest.mark.parametrize("command", ["export", "create-credentials"])
def test_directory_is_synced_after_the_last_rename(command, tmp_path):
    require_programs("strace")
    trace_path = tmp_path / "trace"
    with Cluster(1) as cluster:
        cluster.write_bulk(cluster.create_collection(), [{"id": "1", "text": "refund"}])
        arguments = {
            "export": ["tickets", tmp_path / "tickets.jsonl", "--url", cluster.get_url()],
            "create-credentials": [tmp_path, "--host", "127.0.0.1"],
        }
        prefix = ["strace", "-fy", "-o", trace_path, "-e", "trace=/^rename,fsync"]
        run_checked_command(command, *arguments[command], prefix=prefix)
    *_, rename, sync = re.findall(r"\w+\(.*", trace_path.read_text())
    assert sync.startswith("fsync")
    assert re.findall(r'"([^"]*)/[^/"]*"', rename)[-1] == re.findall("<(.*?)>", sync)[0]


@pytest.mark.parametrize("rejected_count", [0, 1])
def test_import_syncs_each_checkpoint(rejected_count, tmp_path):
    require_programs("strace")
    (tmp_path / "rows.jsonl").write_text('{"id": "1", "text": "refund"}' + "\nmalformed" * rejected_count)
    with Cluster(1) as cluster:
        cluster.create_collection()
        prefix = ["strace", "-f", "-o", "trace", "-e", "trace=/^rename,fsync"]
        options = ["--checkpoint=checkpoint", "--url", cluster.get_url()]
        result = run_command("import", "tickets", "rows.jsonl", *options, prefix=prefix, cwd=tmp_path)
        assert result.returncode == rejected_count
    calls = re.findall(r"(rename|fsync)\w*\(", (tmp_path / "trace").read_text())
    checkpoint_calls = ["fsync", "rename", "fsync"]
    assert calls == checkpoint_calls * 2 + ["fsync", "fsync"] * rejected_count + checkpoint_calls
