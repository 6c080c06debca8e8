"""Deletions, elections, repairs and purges on full disks."""

import functools
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import Cluster
from support.disks import (
    LARGE_TEXT,
    MemoryVolume,
    damage_marker,
    fill_volume,
    find_files_containing,
    flip_byte,
    write_large_documents,
)
from support.requests import encode_lines
from support.system import poll_until, run_command, wait_until


def test_purge_succeeds_beside_a_full_follower_of_its_collection():
    volume = MemoryVolume(64)
    with Cluster(volumes={3: volume}) as cluster:
        collection = cluster.create_collection(shards=4)
        cluster.write_bulk(collection, [{"id": "deleted", "text": "zqsecret"}])
        write_large_documents(cluster, collection, range(280))
        cluster.write_bulk(collection, [{"op": "delete", "id": "deleted"}])
        assert cluster.send(1, "POST", f"{collection}/purge?timeout_ms=20000").status == 200
        assert not any(find_files_containing(cluster.get_data_directory(node), "zqsecret") for node in cluster.nodes)
        assert cluster.send(1, "POST", f"{collection}/purge?timeout_ms=20000").status == 200
        volume.resize(1 << 30)
        wait_until(lambda: cluster.get_health().get("status") == "green")


def test_purges_leave_the_files_of_a_majority():
    volumes = {2: MemoryVolume(600), 3: MemoryVolume(64)}
    with Cluster(volumes=volumes) as cluster:
        collection = cluster.create_collection()
        write_large_documents(cluster, collection, range(300))
        cluster.send_checked(1, "POST", f"{collection}/purge?timeout_ms=50000")
        fill_volume(volumes[2])
        wait_until(lambda: "[2] have full disks" in str(cluster.get_health()))
        write_large_documents(cluster, collection, range(300, 360))
        cluster.send(1, "POST", f"{collection}/purge?timeout_ms=6000")
        cluster.stop_node(1)
        for volume in volumes.values():
            volume.resize(2 << 30)
        assert poll_until(lambda: cluster.read_json(collection, 2).get("document_count") == 360, 30)


def test_lagging_follower_keeps_its_files_while_another_replica_is_emptied():
    volumes = {2: MemoryVolume(600), 3: MemoryVolume(64)}
    with Cluster(volumes=volumes) as cluster:
        collection = cluster.create_collection()
        write_large_documents(cluster, collection, range(500))
        cluster.send_checked(1, "POST", f"{collection}/purge?timeout_ms=50000")
        fill_volume(volumes[2])
        wait_until(lambda: "[2] have full disks" in str(cluster.get_health()))
        write_large_documents(cluster, collection, range(500, 560))
        cluster.write_bulk(collection, [{"op": "delete", "id": str(id)} for id in range(0, 560, 2)])
        cluster.send(1, "POST", f"{collection}/purge?timeout_ms=2000")

        def count_replicas_with_files():
            return sum(any(cluster.get_data_directory(node).glob("data/groups/1/*.segment")) for node in cluster.nodes)

        assert not poll_until(lambda: count_replicas_with_files() < 2, 15)


def test_purge_succeeds_beside_an_emptied_replica_of_another_collection():
    with Cluster(volumes={3: MemoryVolume(64)}) as cluster:
        collection, other_collection = cluster.create_collection(), cluster.create_collection("articles")
        write_large_documents(cluster, collection, range(300))
        cluster.send_checked(1, "POST", f"{collection}/purge?timeout_ms=50000")
        write_large_documents(cluster, collection, range(300, 340))
        cluster.write_bulk(other_collection, [{"id": "1", "text": "zqsecret"}, {"op": "delete", "id": "1"}])
        assert cluster.send(1, "POST", f"{other_collection}/purge?timeout_ms=20000").status == 200
        assert not find_files_containing(cluster.get_data_directory(3), "zqsecret")


def test_emptied_replica_is_rebuilt_before_the_timeout_of_an_interrupted_purge():
    volume = MemoryVolume(64)
    with Cluster(volumes={3: volume}) as cluster:
        collection = cluster.create_collection()
        write_large_documents(cluster, collection, range(300))
        cluster.send_checked(1, "POST", f"{collection}/purge?timeout_ms=50000")
        log_length = len(cluster.read_log(3))
        # Node 3 needs more than a second for the first round, so the final one never begins.
        cluster.send(1, "POST", f"{collection}/purge?timeout_ms=600000", timeout=0.5)
        cluster.restart_node(1, signal.SIGKILL)
        poll_until(lambda: "no space to apply a purge" in cluster.read_log(3)[log_length:], 8)
        volume.resize(1 << 30)
        assert poll_until(lambda: cluster.get_health().get("status") == "green", 45), cluster.get_health()


def test_quarantine_leaves_space_to_rebuild_one_of_two_replicas():
    volume = MemoryVolume(1024)
    with Cluster(2, volumes={2: volume}) as cluster:
        collection = cluster.create_collection(shards=12)
        for start in range(0, 1000, 50):
            cluster.write_bulk(
                collection, [{"id": id, "text": LARGE_TEXT[:100_000]} for id in range(start, start + 50)]
            )
        # The purge then builds the segments, so that the budget of the disk has room for one copy of the data.
        cluster.write_bulk(collection, [{"op": "delete", "id": id} for id in range(900, 1000)])
        cluster.send_checked(1, "POST", f"{collection}/purge?timeout_ms=60000")
        cluster.stop_node(2, signal.SIGTERM)
        volume.resize(shutil.disk_usage(volume.path).used + (10 << 20))
        for path in cluster.get_data_directory(2).glob("data/wal/*.wal"):
            flip_byte(path, 530)
        cluster.start_node(2)
        wait_until(lambda: list(cluster.get_data_directory(2).glob("quarantine-*")))
        assert poll_until(lambda: cluster.send(2, "GET", "/ready").status == 200, 15), cluster.get_health()


def test_full_disk_keeps_the_quarantined_files_of_a_shard_whose_other_replicas_are_damaged():
    with Cluster(volumes={1: MemoryVolume(256)}) as cluster:
        collection, other_collection = cluster.create_collection(), cluster.create_collection("articles")
        for path in (collection, other_collection):
            cluster.write_bulk(path, [{"id": id, "text": "refund " * 50} for id in range(200)])
        cluster.wait_until_green()
        cluster.send_checked(1, "POST", f"{collection}/purge?timeout_ms=50000")  # It checkpoints every group.
        for id in ("marker", "2"):
            cluster.write_bulk(other_collection, [{"id": id, "text": f"article {id}"}])
            wait_until(functools.partial(find_files_containing, cluster.get_data_directory(1), f"article {id}"))
        cluster.stop_node(1, signal.SIGTERM)
        cluster.stop_all_nodes()
        damage_marker(cluster, 1, "article marker")
        for node in (2, 3):
            for file in cluster.get_data_directory(node).glob("data/groups/1/*"):
                flip_byte(file, file.stat().st_size - 10)
        for node in cluster.nodes:
            cluster.start_node(node)
        directory = wait_until(lambda: list(cluster.get_data_directory(1).glob("quarantine-*")))[0]
        wait_until(lambda: cluster.read_json(f"{other_collection}/documents/2"))
        assert any(directory.glob("groups/2/*"))
        fill_volume(cluster.volumes[1])
        wait_until(lambda: not any(directory.glob("groups/2/*")))
        assert not poll_until(lambda: not any(directory.glob("groups/1/*")), 3)


def test_delete_succeeds_behind_a_large_write_on_a_disk_that_just_filled():
    volume = MemoryVolume(256)
    with Cluster(1, volumes={1: volume}) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "old"}])
        body = encode_lines({"id": id, "text": "refund".ljust(500_000)} for id in range(16))
        fill_volume(volume)
        cluster.send(1, "POST", f"{collection}/bulk?timeout_ms=1000", body)
        assert cluster.send(1, "DELETE", f"{collection}/documents/old").status == 200


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="in about 1% of runs, the filler takes all of a reserve")
def test_shard_elects_a_leader_while_every_disk_is_full():
    with Cluster(volumes={node: MemoryVolume(256) for node in (1, 2, 3)}) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1"}])
        leader = wait_until(lambda: cluster.list_shards(collection)[0]["leader"])

        def is_deletion_blocked(line_count):
            for volume in cluster.volumes.values():
                fill_volume(volume)
            body = encode_lines({"op": "delete", "id": f"{index:0200}"} for index in range(line_count))
            response = cluster.send(leader, "POST", f"{collection}/bulk?timeout_ms=1000", body)
            return response.status != 200 or response.body["errors"]

        request = (1, "GET", f"{collection}/documents/1?timeout_ms=1000")
        for line_count in (2000, 100, 1):
            poll_until(functools.partial(is_deletion_blocked, line_count), 8)
            cluster.stop_all_nodes()
            for node, volume in cluster.volumes.items():
                fill_volume(volume)
                cluster.start_node(node)
            assert poll_until(lambda: cluster.send(*request).status == 200, 10), cluster.send(*request)
        cluster.send_checked(1, "DELETE", collection)


def test_reindex_that_a_full_disk_cancels_names_the_cause():
    volume = MemoryVolume(256)
    with ThreadPoolExecutor() as pool, Cluster(1, volumes={1: volume}) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": id, "text": "refund"} for id in range(3000)])
        arguments = ("tickets", "--shards=2", "--max-documents-per-second=100", "--url", cluster.get_url())
        future = pool.submit(run_command, "reindex", *arguments)
        wait_until(lambda: cluster.read_json(collection).get("reindex"))
        fill_volume(volume)
        assert "disk" in future.result().stderr


def test_delete_succeeds_behind_a_large_write_after_the_disks_of_the_followers_filled():
    with Cluster(volumes={node: MemoryVolume(128) for node in (1, 2, 3)}) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "old"}])
        leader = wait_until(lambda: cluster.list_shards(collection)[0]["leader"])
        for node in set(cluster.nodes) - {leader}:
            cluster.volumes[node].resize(shutil.disk_usage(cluster.volumes[node].path).used)
        cluster.send(leader, "PUT", f"{collection}/documents/new?timeout_ms=1000", {"text": "refund".ljust(4_000_000)})
        assert poll_until(lambda: cluster.send(leader, "DELETE", f"{collection}/documents/old").status == 200, 30)


def test_small_shards_can_use_two_thirds_of_a_disk():
    with Cluster(1, volumes={1: MemoryVolume(1024)}, arguments=("--cores", "2", "--memory-limit", "16GiB")) as cluster:
        collection = cluster.create_collection(shards=64)
        for start in range(0, 7000, 50):
            body = encode_lines({"id": id, "text": LARGE_TEXT[id : id + 100_000]} for id in range(start, start + 50))
            assert "disk_full" not in str(cluster.send(1, "POST", f"{collection}/bulk", body).body)


def test_purge_succeeds_beside_an_emptied_replica_with_a_long_log():
    with Cluster(volumes={3: MemoryVolume(64)}) as cluster:
        collection, other_collection = cluster.create_collection(), cluster.create_collection("articles")
        write_large_documents(cluster, collection, range(300))
        cluster.send_checked(1, "POST", f"{collection}/purge?timeout_ms=50000")
        write_large_documents(cluster, collection, range(300, 440))
        # From about 19 MiB, the log leaves no headroom to write it again. The node stores entries for another 2 s.
        wait_until(lambda: cluster.read_metric(3, "raftsearch_disk_full"))
        assert cluster.read_metric(3, "raftsearch_wal_size_bytes") > 16 << 20
        assert cluster.send(1, "POST", f"{other_collection}/purge?timeout_ms=50000").status == 200


def test_concurrent_discards_leave_the_files_of_three_of_five_replicas():
    with Cluster(5, volumes={3: MemoryVolume(600), 4: MemoryVolume(600), 5: MemoryVolume(64)}) as cluster:
        collection = cluster.create_collection(replicas=5)
        write_large_documents(cluster, collection, range(500))
        cluster.send_checked(1, "POST", f"{collection}/purge?timeout_ms=50000")
        for node in (3, 4):
            fill_volume(cluster.volumes[node])
        wait_until(lambda: "[3, 4] have full disks" in str(cluster.get_health()))
        write_large_documents(cluster, collection, range(500, 560))
        cluster.write_bulk(collection, [{"op": "delete", "id": str(id)} for id in range(0, 560, 2)])
        cluster.send(1, "POST", f"{collection}/purge?timeout_ms=2000")
        directories = [cluster.get_data_directory(node) / "data/groups/1" for node in (3, 4)]
        for _ in range(6):
            # Both checks wait for node 5, which they ask last.
            cluster.signal_node(5, signal.SIGSTOP)
            time.sleep(2.4)
            cluster.signal_node(5, signal.SIGCONT)
            assert not poll_until(lambda: not any(any(path.glob("*.segment")) for path in directories), 0.2)


def test_lagging_follower_resumes_after_deletions_without_a_purge():
    with Cluster(volumes={3: MemoryVolume(600)}) as cluster:
        collection = cluster.create_collection()
        write_large_documents(cluster, collection, range(300))
        cluster.send_checked(1, "POST", f"{collection}/purge?timeout_ms=50000")
        fill_volume(cluster.volumes[3])
        wait_until(lambda: "[3] have full disks" in str(cluster.get_health()))
        write_large_documents(cluster, collection, range(300, 360))

        def is_follower_ready():
            return cluster.list_shards(collection)[0]["replicas"][2]["state"] == "ready"

        wait_until(lambda: not is_follower_ready())
        cluster.write_bulk(collection, [{"op": "delete", "id": str(id)} for id in range(360) if id % 10])
        assert poll_until(is_follower_ready, 60)


def test_node_with_an_emptied_replica_becomes_ready_after_a_restart():
    with Cluster(volumes={3: MemoryVolume(64)}) as cluster:
        collection = cluster.create_collection()
        write_large_documents(cluster, collection, range(300))
        cluster.send_checked(1, "POST", f"{collection}/purge?timeout_ms=50000")
        cluster.restart_node(3)
        assert not cluster.send_checked(1, "GET", "/v1/cluster/nodes/2/safe_to_stop")["safe_to_stop"]


def test_large_overwrites_do_not_fill_a_small_disk():
    with Cluster(1, volumes={1: MemoryVolume(128)}) as cluster:
        collection = cluster.create_collection()
        for path in (f"{collection}/documents/{id}" for id in list(range(90)) * 12):
            assert poll_until(lambda path=path: cluster.send(1, "PUT", path, {"text": LARGE_TEXT}).status == 200, 5)
