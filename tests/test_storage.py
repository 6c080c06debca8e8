"""Purges beside membership changes, damaged files and read errors."""

import contextlib
import os
import random
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import Cluster
from support.disks import LARGE_TEXT, damage_marker, find_files_containing, flip_byte, inject_fault, read_file_statuses
from support.requests import encode_lines
from support.shard_operations import count_documents, purge_collection
from support.system import BINARY, get_release_binary, poll_until, require_programs, require_root, wait_until

# strace cannot inject errors in bursts. This library fails the last BURST_LENGTH of every 40 reads.
READ_ERROR_LIBRARY = """
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int descriptor, void *buffer, size_t length, off_t offset) {
    static _Thread_local unsigned read_count;
    if (read_count++ % 40 < 40 - BURST_LENGTH) return syscall(SYS_pread64, descriptor, buffer, length, offset);
    errno = EIO;
    return -1;
}
"""


def test_purge_succeeds_if_replicas_are_removed_during_their_rewrites():
    generator = random.Random(1)
    with ThreadPoolExecutor(1) as pool, Cluster() as cluster:
        collection = cluster.create_collection()
        lines = [{"id": str(index), "text": generator.randbytes(2000).hex(" ", 4)} for index in range(1000)]
        cluster.write_bulk(collection, [{"id": "deleted", "text": "zqsecret"}, *lines])
        version = cluster.send_checked(1, "DELETE", f"{collection}/documents/deleted")["version"]
        purge = pool.submit(cluster.send, 1, "POST", f"{collection}/purge", timeout=70)
        wait_until(
            lambda: all(
                replica["applied_index"] > version for replica in cluster.list_shards(collection)[0]["replicas"]
            )
        )
        cluster.send_checked(1, "PATCH", collection, {"replicas": 1})
        # A removal during the final round fails the purge at once, and the caller repeats it.
        if "was replaced" in purge.result().error.get("message", ""):
            cluster.send_checked(1, "POST", f"{collection}/purge")
        else:
            assert purge.result().status == 200
        assert not any(find_files_containing(cluster.get_data_directory(node), "zqsecret") for node in cluster.nodes)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_only_replica_repairs_the_last_block_of_its_chunk_files(is_restarted):
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        lines = [{"op": "delete", "id": f"document-{index}", "external_version": 2} for index in range(4000)]
        cluster.write_bulk(collection, lines)
        cluster.send_checked(1, "POST", f"{collection}/purge")
        path = next(cluster.get_data_directory(1).glob("data/groups/*/versions-*"))
        content = path.read_bytes()
        flip_byte(path, len(content) - 1)
        if is_restarted:
            cluster.restart_node(1)
        else:
            cluster.send_checked(1, "GET", f"{collection}/shards?digest=true")
        assert path.read_bytes() == content
        assert cluster.read_metric(1, "raftsearch_raft_damaged_replicas_total") == 0
        cluster.write_bulk(collection, [{"id": "1", "text": "refund"}])


NO_COPY_MARK = pytest.mark.xfail(raises=AssertionError, reason="a file of version 4 has no copy of its directory")


@pytest.mark.parametrize("version", [6, 5, pytest.param(4, marks=NO_COPY_MARK)])
def test_only_replica_repairs_the_last_block_of_each_file_after_a_stop(version):
    with Cluster(1, binary=get_release_binary(version) if version < 6 else BINARY) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": str(id), "text": "refund"} for id in range(20_000)])
        # The memtable of a bulk load becomes a segment once its shard is idle, but that of a single write stays.
        notes = cluster.create_collection("notes")
        cluster.send_checked(1, "PUT", f"{notes}/documents/1", {"text": LARGE_TEXT})

        def checkpoint_segments():
            purge_collection(cluster, collection)
            return read_file_statuses(cluster.get_data_directory(1), "data/groups/*/*.segment")

        wait_until(checkpoint_segments)
        cluster.stop_node(1, signal.SIGTERM)
        paths = [
            path
            for path in cluster.get_data_directory(1).glob("data/groups/*/*")
            if path.suffix in (".segment", ".state")
        ]
        assert {path.suffix for path in paths} == {".segment", ".state"}
        for path in paths:
            content = path.read_bytes()
            path.write_bytes(content[: (len(content) - 1) // 4096 * 4096].ljust(len(content), b"\xff"))
        cluster.binaries[1] = BINARY
        cluster.start_node(1)

        def count_damaged_replicas():
            response = cluster.send(1, "GET", "/metrics")
            return response.status == 200 and cluster.read_metric(1, "raftsearch_raft_damaged_replicas_total")

        wait_until(lambda: count_damaged_replicas() or all(count_documents(cluster, it) for it in (collection, notes)))
        assert not count_damaged_replicas()
        assert cluster.send_checked(1, "POST", f"{collection}/count", {"text": "refund"})["count"] == 20_000
        assert cluster.send_checked(1, "GET", f"{notes}/documents/1")["text"] == LARGE_TEXT
        cluster.send_checked(1, "GET", f"{collection}/shards?digest=true")
        assert cluster.read_metric(1, "raftsearch_parity_repairs_total") > 0
        assert cluster.read_metric(1, "raftsearch_raft_damaged_replicas_total") == 0


def test_lower_replica_count_gives_upgraded_segments_a_directory_copy():
    with Cluster(2, binary=get_release_binary(4)) as cluster:
        collection = cluster.create_collection(replicas=2)
        cluster.write_bulk(collection, [{"id": str(id), "text": "refund"} for id in range(5000)])
        cluster.send_checked(1, "POST", f"{collection}/purge")
        cluster.upgrade_all_nodes()
        cluster.wait_until_upgraded()
        cluster.write_bulk(collection, [{"id": "new", "text": "refund"}])
        cluster.send_checked(1, "PATCH", collection, {"replicas": 1})

        def has_only_directory_copies():
            paths = read_file_statuses(cluster.directory, "**/*.segment")
            with contextlib.suppress(FileNotFoundError):
                return paths and all(b"directory_copy" in path.read_bytes()[-4096:] for path in paths)

        assert poll_until(has_only_directory_copies, 30)


@pytest.mark.parametrize("failing_reads", ["5..7", "5+"])
def test_read_errors_that_begin_during_the_replay_quarantine_nothing(failing_reads):
    require_root()
    require_programs("strace")
    with Cluster() as cluster:
        cluster.stop_node(1, signal.SIGTERM)
        directory, trace = cluster.get_data_directory(1), cluster.directory / "trace"
        # The first two reads are those of the identity files.
        options = ["-e", "trace=pread64", "-e", f"inject=pread64:error=EIO:when={failing_reads}"]
        options += [f"-P{path}" for path in (*directory.glob("identity*"), *directory.glob("data/wal/*.wal"))]
        cluster.prefixes[1] = ["strace", "-D", "-f", "-y", "-o", trace, *options]
        cluster.start_node(1)
        wait_until(lambda: cluster.get_exit_codes() or cluster.send(1, "GET", "/ready", timeout=5).status == 200)
        wait_until(lambda: any(".wal" in line and "INJECTED" in line for line in trace.read_text().splitlines()))
        cluster.prefixes[1] = []
        cluster.restart_node(1, signal.SIGKILL)
        assert not list(directory.glob("quarantine-*"))


def test_cluster_resumes_after_the_logs_of_a_majority_were_unreadable_for_one_start():
    require_root()
    require_programs("strace")
    with Cluster() as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1", "text": "refund"}])
        for node in (1, 2):
            cluster.stop_node(node, signal.SIGTERM)
        for node in (1, 2):
            directory = cluster.get_data_directory(node)
            options = ["-e", "inject=pread64:error=EIO", *(f"-P{path}" for path in directory.glob("data/wal/*.wal"))]
            cluster.prefixes[node] = ["strace", "-D", "-f", "-o", "/dev/null", *options]
            cluster.start_node(node)
            wait_until(lambda directory=directory: cluster.get_exit_codes() or list(directory.glob("quarantine-*")))
            cluster.stop_node(node)
        cluster.prefixes.clear()
        for node in (1, 2):
            cluster.start_node(node)
        assert poll_until(lambda: cluster.send(3, "GET", f"{collection}/documents/1").status == 200, 15)


def test_sporadic_read_errors_do_not_quarantine_a_mirrored_log():
    require_root()
    require_programs("strace")
    with Cluster(2) as cluster:
        collection = cluster.create_collection(shards=2, replicas=1)
        cluster.write_bulk(collection, [{"id": id, "text": LARGE_TEXT} for id in range(8)])
        cluster.stop_node(2)
        directory = cluster.get_data_directory(2)
        options = ["-e", "inject=pread64:error=EIO:when=1+20", *(f"-P{path}" for path in directory.glob("data/wal/*"))]
        cluster.prefixes[2] = ["strace", "-D", "-f", "-o", "/dev/null", *options]
        cluster.start_node(2)
        wait_until(lambda: list(directory.glob("quarantine-*")) or cluster.send(2, "GET", "/ready").status == 200)
        assert not list(directory.glob("quarantine-*"))


# The longer bursts outlast the retries of a record, so the log opens, but its shards do not become ready.
@pytest.mark.parametrize(("burst_length", "path"), [(2, "/ready"), (7, "/v1/collections")])
def test_bursts_of_read_errors_do_not_quarantine_a_mirrored_log(tmp_path, burst_length, path):
    require_programs("cc")
    library = tmp_path / "read_errors.so"
    command = ["cc", "-shared", "-fPIC", f"-DBURST_LENGTH={burst_length}", "-o", library, "-xc", "-"]
    subprocess.run(command, input=READ_ERROR_LIBRARY.encode(), check=True)
    with Cluster(2) as cluster:
        collection = cluster.create_collection(shards=2, replicas=1)
        cluster.write_bulk(collection, [{"id": id, "text": LARGE_TEXT} for id in range(40)])
        cluster.stop_node(2)
        cluster.environments[2] = {"LD_PRELOAD": str(library)}
        cluster.start_node(2)
        directory = cluster.get_data_directory(2)
        wait_until(
            lambda: (
                list(directory.glob("quarantine-*"))
                or cluster.get_exit_codes()
                or cluster.send(2, "GET", path).status == 200
            )
        )
        assert not list(directory.glob("quarantine-*"))


@pytest.mark.parametrize("system_call", ["openat", "rename", "pwrite64", "statx"])
def test_node_survives_errors_while_the_wal_opens_a_segment(system_call):
    with Cluster(1) as cluster:
        path = f"{cluster.create_collection()}/documents/1?timeout_ms=2000"
        with inject_fault(cluster, [1], system_call):
            for _ in range(100):
                if cluster.send(1, "PUT", path, {"text": "refund".ljust(1_000_000)}).status != 200:
                    break
        assert not poll_until(cluster.get_exit_codes, 2), cluster.read_log(1)[-300:]
        wait_until(lambda: cluster.send(1, "PUT", path, {"text": "resumed"}).status == 200)
        cluster.restart_node(1, signal.SIGKILL)
        assert cluster.send_checked(1, "GET", path)["text"] == "resumed"


@pytest.mark.parametrize("has_crash", [False, True])
def test_files_from_before_a_change_to_one_replica_are_repaired(has_crash):
    with Cluster() as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1", "text": "Stored Text"}, {"id": "2"}])
        lines = [{"op": "delete", "id": str(id), "external_version": 2} for id in range(2, 4000)]
        cluster.write_bulk(collection, lines)
        cluster.send_checked(1, "POST", f"{collection}/purge?timeout_ms=60000")
        cluster.send_checked(1, "PATCH", collection, {"replicas": 1})

        def list_storing_nodes():
            return [node for node in cluster.nodes if find_files_containing(cluster.get_data_directory(node), "Stored")]

        (node,) = wait_until(lambda: len(nodes := list_storing_nodes()) == 1 and nodes)
        directory = cluster.get_data_directory(node)
        chunk = next(directory.glob("data/groups/*/versions-" + "?" * 32))
        # The node rewrites the files in the background, which a crash must not end.
        if has_crash:
            cluster.restart_node(node, signal.SIGKILL)
        wait_until(lambda: set(os.listdir(chunk.parent)) == set(find_files_containing(chunk.parent, "parity")))
        cluster.stop_node(node, signal.SIGTERM)
        damage_marker(cluster, node, "Stored Text")
        flip_byte(chunk, 10)
        cluster.start_node(node)
        document = poll_until(lambda: cluster.read_json(f"{collection}/documents/1", node), 10)
        assert document and document["text"] == "Stored Text", cluster.get_health()
        body = encode_lines({"id": line["id"], "external_version": 1} for line in lines)
        items = cluster.send_checked(node, "POST", f"{collection}/bulk?timeout_ms=60000", body)["items"]
        assert {item.get("error", {}).get("code") for item in items} == {"version_conflict"}


@pytest.mark.parametrize(("node_count", "later_write_count"), [(1, 0), (1, 3), (3, 3)])
def test_only_replica_survives_a_damaged_log_record(node_count, later_write_count):
    with Cluster(node_count) as cluster:
        collection = cluster.create_collection(replicas=1)
        node = wait_until(lambda: cluster.list_shards(collection)[0]["leader"])
        cluster.write_bulk(collection, [{"id": "1", "text": "acknowledged"}])
        for _ in range(later_write_count):
            cluster.write_bulk(collection, [{"id": "2"}])
        cluster.stop_node(node)
        damage_marker(cluster, node, "acknowledged")
        cluster.start_node(node)
        assert wait_until(lambda: cluster.read_json(f"{collection}/documents/1"))["text"] == "acknowledged"
