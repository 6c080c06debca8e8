"""An import that exits with 0 has stored every row, or says how many have replaced another."""

import json

import pytest

from support.cluster import Cluster
from support.disks import MemoryVolume
from support.proxy import Proxy, ProxyResponse
from support.system import run_checked_command, run_command


@pytest.mark.parametrize("is_wrapped", [True, False])
def test_piped_import_fails_if_its_temporary_copy_does_not_fit(is_wrapped):
    text_length, row_count = (2000, 2000) if is_wrapped else (1_500_000, 3)
    rows = [{"id": index, "text": "a" * (text_length + index % 700)} for index in range(row_count)]
    content = json.dumps({"tickets": rows}) if is_wrapped else "\n".join(map(json.dumps, rows))
    with MemoryVolume(2) as volume:
        result = run_command("import", "tickets", "-", "--dry-run", input=content, environment={"TMPDIR": volume.path})
    assert result.returncode == 1 and "$TMPDIR" in result.stderr, result.stderr
    assert not result.stdout


def test_import_counts_replaced_rows_and_stores_many_chunk_vectors():
    chunks = [{"id": str(index), "vector": [1] * 1536} for index in range(600)]
    rows = [{"id": "large", "chunks": chunks}, *({"id": index % 2, "text": "a"} for index in range(5))]
    content = "\n".join(map(json.dumps, [*rows, {"op": "patch", "id": 0, "metadata": {"a": 1}}]))
    with Cluster(1) as cluster:
        collection = cluster.create_collection(dimensions=1536)
        output = run_checked_command("import", "tickets", "-", "--url", cluster.get_url(), input=content).stdout
        assert "7 rows imported" in output and "3 rows replaced an earlier row" in output
        assert len(cluster.send_checked(1, "GET", f"{collection}/documents/large")["chunks"]) == 600
    assert len(run_checked_command("import", "tickets", "-", "--dry-run", input=content).stdout.splitlines()) == 7


def test_import_resumes_after_a_second_interruption_although_its_appends_have_expired(tmp_path):
    def refuse_rows(request, forward):
        return ProxyResponse(502) if is_down and b"ticket" in request.body else forward(request)

    rows = [*({"id": index, "text": "ticket"} for index in range(5)), {"op": "patch", "id": 4, "append": "comment"}]
    (tmp_path / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    checkpoint_path, is_down = tmp_path / "checkpoint", True
    with Cluster(1) as cluster, Proxy(cluster.get_port(1), refuse_rows) as proxy:
        collection = cluster.create_collection()
        arguments = ("import", "tickets", "rows.jsonl", "--checkpoint=checkpoint", "--url", proxy.url)
        assert run_command(*arguments, "--retry-timeout=1", cwd=tmp_path).returncode == 1
        checkpoint = json.loads(checkpoint_path.read_text())
        checkpoint["append_times"]["0"]["secs_since_epoch"] -= 3600
        checkpoint_path.write_text(json.dumps(checkpoint))
        assert run_command(*arguments, "--retry-timeout=1", cwd=tmp_path).returncode == 1
        is_down = False
        assert "5 rows imported, 0 skipped, 1 rejected" in run_command(*arguments, cwd=tmp_path).stdout
        assert len(cluster.scroll_documents(collection)) == 5


def test_commands_finish_although_their_standard_error_is_full():
    with Cluster(1) as cluster, open("/dev/full", "w") as full_file:
        cluster.create_collection()
        url_option = f"--url={cluster.get_url()}"
        run_checked_command(
            "import", "tickets", "-", url_option, input="Tickets\ntext,status\na,open\n", stderr=full_file
        )
        assert '"text":"a"' in run_checked_command("export", "tickets", url_option, stderr=full_file).stdout
