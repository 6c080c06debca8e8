"""Open bugs of damaged and full disks."""

import random
import shutil

import pytest

from support.cluster import Cluster
from support.disks import LARGE_TEXT, MemoryVolume, damage_marker, write_large_documents
from support.requests import encode_lines
from support.system import BINARY, get_release_binary, poll_until, wait_until


@pytest.mark.xfail(raises=AssertionError, reason="the earlier releases cannot read a log with two copies")
def test_only_replica_survives_a_damaged_log_record_at_version_2():
    with Cluster(1, arguments=("--cores", "2", "--hold-cluster-version", "2")) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1", "text": "acknowledged"}])
        cluster.stop_node(1)
        damage_marker(cluster, 1, "acknowledged")
        cluster.start_node(1)
        assert poll_until(lambda: cluster.read_json(f"{collection}/documents/1"), 8)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="an entry that no majority can store is not withdrawn")
def test_delete_succeeds_behind_a_large_write_after_the_disks_of_the_followers_filled():
    with Cluster(volumes={node: MemoryVolume(128) for node in (1, 2, 3)}) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "old"}])
        leader = wait_until(lambda: cluster.list_shards(collection)[0]["leader"])
        for node in set(cluster.nodes) - {leader}:
            cluster.volumes[node].resize(shutil.disk_usage(cluster.volumes[node].path).used)
        cluster.send(leader, "PUT", f"{collection}/documents/new?timeout_ms=1000", {"text": "refund".ljust(4_000_000)})
        assert cluster.send(leader, "DELETE", f"{collection}/documents/old").status == 200


@pytest.mark.xfail(raises=AssertionError, reason="0.1.0 keeps no space for the checkpoint that would shorten its log")
def test_deletions_free_a_disk_that_the_first_release_has_filled():
    volume, generator = MemoryVolume(1024), random.Random(1)
    with Cluster(1, binary=get_release_binary(1), volumes={1: volume}) as cluster:
        collection = cluster.create_collection()
        lines = [{"id": str(id), "metadata": {"value": generator.randbytes(10_000).hex()}} for id in range(800)]
        cluster.write_bulk(collection, lines)
        cluster.stop_node(1)
        volume.resize(shutil.disk_usage(volume.path).used + (1 << 20))
        cluster.binaries[1] = BINARY
        cluster.start_node(1)
        cluster.wait_until_ready()
        cluster.write_bulk(collection, [{"op": "delete", "id": str(id)} for id in range(600)])
        assert poll_until(lambda: shutil.disk_usage(volume.path).free > 4 << 20, 10), cluster.get_health()


@pytest.mark.xfail(raises=AssertionError, reason="the emptied replica's entries do not fit into the WAL a second time")
def test_purge_succeeds_beside_an_emptied_replica_with_a_long_log():
    with Cluster(volumes={3: MemoryVolume(64)}) as cluster:
        collection, other_collection = cluster.create_collection(), cluster.create_collection("articles")
        write_large_documents(cluster, collection, range(300))
        cluster.send_checked(1, "POST", f"{collection}/purge?timeout_ms=50000")
        write_large_documents(cluster, collection, range(300, 440))
        wait_until(lambda: cluster.read_metric(3, "raftsearch_wal_size_bytes") > 32 << 20)
        assert cluster.send(1, "POST", f"{other_collection}/purge?timeout_ms=6000").status == 200


@pytest.mark.xfail(raises=AssertionError, reason="an unsealed memtable counts as 7/4 of its size")
def test_small_shards_can_use_two_thirds_of_a_disk():
    with Cluster(1, volumes={1: MemoryVolume(1024)}, arguments=("--cores", "2", "--memory-limit", "16GiB")) as cluster:
        collection = cluster.create_collection(shards=64)
        for start in range(0, 7000, 50):
            body = encode_lines({"id": id, "text": LARGE_TEXT[id : id + 100_000]} for id in range(start, start + 50))
            assert "disk_full" not in str(cluster.send(1, "POST", f"{collection}/bulk", body).body)
