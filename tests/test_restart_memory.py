"""Committed entries never make a node exceed its memory, now or at its next start."""

import contextlib
import json
import random
import re
import signal
import string
import time

import pytest

from support.cluster import Cluster
from support.disks import MemoryVolume, attach_strace
from support.patches import LARGE_NOTE, PATCH_COUNT, stop_with_large_state_file
from support.requests import encode_lines
from support.shard_operations import purge_collection
from support.system import poll_until, wait_until


def test_start_does_not_load_the_log_that_is_kept_for_a_full_follower():
    volume = MemoryVolume(256)
    with Cluster(volumes={3: volume}) as cluster:
        collection = cluster.create_collection()
        with contextlib.suppress(OSError):
            (volume.path / "filler").write_bytes(bytes(256 << 20))
        wait_until(lambda: "disk_full" in json.dumps(cluster.get_health()))
        body = json.dumps({"text": "refund" + " " * (2 << 20)}).encode()
        for _ in range(300):
            wait_until(lambda: cluster.send(1, "PUT", f"{collection}/documents/1", body).status == 200)
        node = cluster.list_shards(collection)[0]["leader"]
        assert cluster.read_metric(node, "raftsearch_wal_size_bytes") > 550 << 20
        cluster.restart_node(node)
        assert cluster.read_memory_mib(node, "VmHWM") < 500


def test_documents_of_distinct_compounds_stay_within_the_memory_limit():
    generator, letters = random.Random(1), (string.ascii_lowercase * 10)[:256].encode()

    def generate_text():
        return b" ".join(generator.randbytes(17).translate(letters) for _ in range(230_000)).decode()

    with Cluster(1, arguments=("--cores", "2", "--memory-limit", "2GiB", "--max-cache-mib", "16")) as cluster:
        collection = cluster.create_collection(shards=12, analyzer="dutch")
        body = encode_lines({"id": str(index), "text": generate_text()} for index in range(5))
        # The entries commit at once, although the last ones are applied after the timeout.
        cluster.send(1, "POST", f"{collection}/bulk?timeout_ms=5000", body)
        wait_until(lambda: cluster.read_metric(1, "raftsearch_index_built_rows_total") > 0, 600)
        assert cluster.read_metric(1, 'raftsearch_memory_reserved_bytes{use="memtables"}') < 512 << 20
        assert cluster.read_memory_mib(1, "VmHWM") < 1600


def test_start_does_not_load_the_entries_of_a_replica_whose_checkpoints_failed():
    with Cluster(2) as cluster:
        path = f"{cluster.create_collection()}/documents/1"
        body = json.dumps({"text": "refund" + " " * (2 << 20)}).encode()
        # A checkpoint ends by opening this directory for a sync.
        directory = cluster.get_data_directory(1) / "data/groups"
        options = ["-e", "trace=openat", "-e", "inject=openat:error=EIO", f"-P{directory}"]
        with attach_strace(cluster, 1, *options):
            for _ in range(300):
                wait_until(lambda: cluster.send(2, "PUT", path, body).status == 200)
            version = cluster.send_checked(2, "GET", path)["version"]
            assert cluster.read_metric(1, "raftsearch_wal_size_bytes") > 550 << 20
            cluster.signal_node(1, signal.SIGSTOP)
        cluster.restart_node(1, signal.SIGKILL)
        assert cluster.read_memory_mib(1, "VmHWM") < 500
        assert wait_until(lambda: cluster.read_json(path))["version"] == version


def test_one_large_document_does_not_postpone_the_rewrite_of_its_segment():
    with Cluster(1, environment={"RAFTSEARCH_MEMORY_LIMIT": "1GiB"}) as cluster:
        collection = cluster.create_collection()
        lines = [
            {"id": f"{id:06}", "metadata": {"watchers": list(range(10_000 if id == 1 else 1))}} for id in range(100_000)
        ]
        for start in range(0, len(lines), 2000):
            cluster.write_bulk(collection, lines[start : start + 2000])
        for id in (50, 0, 2):
            cluster.send_checked(1, "DELETE", f"{collection}/documents/{id:06}")
            cluster.send_checked(1, "POST", f"{collection}/purge?timeout_ms=50000")


def test_start_stays_within_a_lowered_memory_limit():
    with Cluster(1, environment={"RAFTSEARCH_MEMORY_LIMIT": "16GiB"}) as cluster:
        collection = cluster.create_collection(shards=64)
        body = b'{"text": "refund' + b" " * (1 << 20) + b'"}'
        for id in range(540):
            wait_until(lambda id=id: cluster.send(1, "PUT", f"{collection}/documents/{id}", body).status == 200)
        cluster.environments[1] = {"RAFTSEARCH_MEMORY_LIMIT": "512MiB"}
        cluster.restart_node(1, signal.SIGTERM)
        assert cluster.read_memory_mib(1, "VmHWM") < 512
        for id in range(0, 540, 9):
            assert wait_until(lambda id=id: cluster.read_json(f"{collection}/documents/{id}"))["id"] == str(id)
        assert cluster.read_memory_mib(1, "VmHWM") < 512


def split_all_shards(cluster, collection, shard_count):
    for shard in range(shard_count):
        wait_until(lambda it=shard: cluster.send(1, "POST", f"{collection}/shards/{it}/split").status in (200, 404))


def test_replicas_from_snapshots_open_within_the_memory_limit():
    generator = random.Random(1)
    with Cluster(environment={"RAFTSEARCH_MEMORY_LIMIT": "16GiB"}) as cluster:
        collection = cluster.create_collection(shards=24)
        cluster.stop_node(3, signal.SIGTERM)
        for start in range(0, 4000, 200):
            lines = [{"id": id, "text": generator.randbytes(6000).hex(" ", 4)} for id in range(start, start + 200)]
            cluster.write_bulk(collection, lines)
        split_all_shards(cluster, collection, 24)
        cluster.environments[3] = {"RAFTSEARCH_MEMORY_LIMIT": "256MiB"}
        cluster.start_node(3)
        wait_until(lambda: cluster.send(3, "GET", "/ready").status == 200 or cluster.get_exit_codes(), 180)
        cluster.wait_until_green(timeout=180)
        # The kernel can reclaim the pages of the executable, which are about 50 MiB in a debug build.
        executable_mib = cluster.read_memory_mib(3, "RssFile") + cluster.read_memory_mib(3, "RssShmem")
        assert cluster.read_memory_mib(3, "VmHWM") - executable_mib < 256


@pytest.mark.parametrize("is_restarted", [False, True])
def test_node_that_serves_does_not_exit_if_it_loses_its_peers_while_snapshots_wait_for_memory(is_restarted):
    generator, environment = random.Random(1), {"RAFTSEARCH_MEMORY_LIMIT": "16GiB"}
    with Cluster(environment=environment) as cluster:
        cluster.environments[3] = {"RAFTSEARCH_MEMORY_LIMIT": "256MiB"}
        cluster.restart_node(3)
        # A node counts as starting for 30 s.
        end_of_start = time.monotonic() + 31
        collection = cluster.create_collection(shards=24)
        cluster.wait_until_green()
        cluster.signal_node(3, signal.SIGSTOP)
        for start in range(0, 6000, 200):
            ids = range(start, start + 200)
            cluster.write_bulk(collection, [{"id": id, "text": generator.randbytes(6000).hex(" ", 4)} for id in ids])
        split_all_shards(cluster, collection, 24)
        if is_restarted:
            cluster.stop_node(3)
            cluster.start_node(3)
            wait_until(lambda: cluster.send(3, "GET", "/metrics").status == 200)
        else:
            time.sleep(max(0, end_of_start - time.monotonic()))
            cluster.signal_node(3, signal.SIGCONT)
        wait_until(lambda: cluster.read_metric(3, "raftsearch_raft_snapshots_installed_total") >= 20, 120)
        for node in (1, 2):
            cluster.stop_node(node)
        assert not poll_until(cluster.get_exit_codes, 50)


def read_required_limit_mib(cluster):
    """Start node 1 alone with 256 MiB, check that it exits within them, and return the limit that it names."""
    for node in list(cluster.processes):
        cluster.stop_node(node, signal.SIGTERM)
    cluster.environments[1] = {"RAFTSEARCH_MEMORY_LIMIT": "256MiB"}
    cluster.start_node(1)
    wait_until(lambda: cluster.read_memory_mib(1, "VmHWM") >= 256 or cluster.get_exit_codes(), 180)
    assert cluster.get_exit_codes() == {1: 1}
    return int(re.search(r"--memory-limit of about (\d+)MiB", cluster.read_log(1))[1])


def test_start_fits_the_memory_limit_that_its_refusal_names():
    def list_applied_indexes():
        """Return those of node 1. A replica that has not opened has 0."""
        shards = cluster.read_json(f"{collection}/shards").get("shards", [])
        return [replica["applied_index"] for shard in shards for replica in shard["replicas"] if replica["node"] == 1]

    def has_loaded_memtables():
        # Without a majority, the last entries may not be known as committed.
        indexes = list_applied_indexes()
        return all(indexes) and sum(indexes) > 0.8 * entry_count

    generator = random.Random(1)
    with Cluster(2, environment={"RAFTSEARCH_MEMORY_LIMIT": "16GiB"}) as cluster:
        collection = cluster.create_collection(shards=64)
        for start in range(0, 4000, 200):
            lines = [{"id": id, "text": generator.randbytes(6000).hex(" ", 4)} for id in range(start, start + 200)]
            cluster.write_bulk(collection, lines)
        entry_count = sum(wait_until(list_applied_indexes))
        limit_mib = read_required_limit_mib(cluster)
        cluster.environments[1] = {"RAFTSEARCH_MEMORY_LIMIT": f"{limit_mib}MiB"}
        cluster.start_node(1)
        wait_until(has_loaded_memtables, 180)
        assert not poll_until(cluster.get_exit_codes, 5)
        assert cluster.read_memory_mib(1, "VmHWM") < limit_mib


def test_start_without_a_majority_stays_within_a_lowered_memory_limit():
    with Cluster(2, environment={"RAFTSEARCH_MEMORY_LIMIT": "16GiB"}) as cluster:
        collection = cluster.create_collection(shards=64)
        body = b'{"text": "refund' + b" " * (1 << 20) + b'"}'
        for id in range(300):
            wait_until(lambda id=id: cluster.send(1, "PUT", f"{collection}/documents/{id}", body).status == 200)
        assert read_required_limit_mib(cluster) > 400
        cluster.start_node(1)
        cluster.start_node(2)
        cluster.wait_until_ready(timeout=120)
        assert wait_until(lambda: cluster.read_json(f"{collection}/documents/299"))["id"] == "299"


def test_start_names_the_memory_limit_that_the_patches_of_one_shard_need():
    with Cluster(1, environment={"RAFTSEARCH_MEMORY_LIMIT": "16GiB"}) as cluster:
        collection = cluster.create_collection()
        stop_with_large_state_file(cluster, collection)
        for limit_mib in (read_required_limit_mib(cluster), 256):
            cluster.environments[1] = {"RAFTSEARCH_MEMORY_LIMIT": f"{limit_mib}MiB"}
            cluster.start_node(1)
            document = wait_until(lambda: cluster.read_json(f"{collection}/documents/{PATCH_COUNT - 1}"), 180)
            assert document["metadata"] == {"note": LARGE_NOTE}
            assert cluster.read_memory_mib(1, "VmHWM") < limit_mib
            if limit_mib > 256:
                purge_collection(cluster, collection)
            cluster.stop_node(1, signal.SIGTERM)
