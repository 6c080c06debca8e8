"""A split leaves no parent that holds space or memory, or that counts as a shard."""

import glob
import itertools
import os
import re
import shutil

import pytest

from support.attachments import delete_groups, fill_with_attachments, load_attachments, put_attachments
from support.clocks import FAKETIME_PATTERN, advance_log_time
from support.cluster import Cluster
from support.disks import MemoryVolume, copy_directory, read_file_statuses
from support.missed_splits import can_read_documents, run_cluster_after_missed_split
from support.requests import encode_lines
from support.shard_operations import (
    create_filled_collection,
    get_replica_states,
    purge_collection,
    send_split,
    split_shards,
)
from support.system import poll_until, wait_until


def test_deletions_free_a_full_follower_after_a_split():
    with Cluster(volumes={1: MemoryVolume(1024), 2: MemoryVolume(1024), 3: MemoryVolume(256)}) as cluster:
        collection = cluster.create_collection()
        fill_with_attachments(cluster, collection)
        put_attachments(cluster, collection, range(100_000, 100_300), 250_000)  # Node 3 falls behind.
        send_split(cluster, collection)  # A refusal is correct too.
        delete_groups(cluster, collection, 9)
        assert poll_until(lambda: cluster.get_health().get("status") == "green", 20), cluster.get_health()


def test_unreleased_parent_leaves_memory_for_other_collections():
    with Cluster(arguments=("--cores", "2", "--memory-limit", "256MiB")) as cluster:
        tickets, articles = cluster.create_collection(), cluster.create_collection("articles", shards=16)
        for start in range(0, 120_000, 5000):
            cluster.write_bulk(tickets, [{"id": id, "text": "refund"} for id in range(start, start + 5000)])
        purge_collection(cluster, tickets)
        patch, ids = {"op": "patch", "metadata": {"labels": list(range(150))}}, itertools.count(0, 7)

        def has_small_memtables():
            """Their share is 32 MiB, and a node reclaims memory from 24 MiB."""
            return cluster.read_metric(1, 'raftsearch_memory_reserved_bytes{use="memtables"') < 21 << 20

        def patch_documents():
            cluster.write_bulk(tickets, [{**patch, "id": next(ids) % 120_000} for _ in range(200)])
            return not has_small_memtables() and not poll_until(has_small_memtables, 5)  # A build may be running.

        wait_until(patch_documents, 180)
        cluster.stop_node(3)
        wait_until(lambda: cluster.read_json(f"{tickets}/documents/0") and cluster.read_json("/v1/collections"))
        split_shards(cluster, tickets)
        for start in range(0, 2000, 50):
            body = encode_lines({"id": id, "text": "refund " * 3000} for id in range(start, start + 50))

            def write_articles(body=body):
                response = cluster.send(1, "POST", f"{articles}/bulk?timeout_ms=2000", body)
                return response.status == 200 and not response.body["errors"]

            assert poll_until(write_articles, 10), cluster.send(1, "POST", f"{articles}/bulk?timeout_ms=2000", body)


@pytest.mark.skipif(not glob.glob(FAKETIME_PATTERN), reason="needs libfaketime")
def test_idempotency_keys_of_a_parent_expire():
    with Cluster(1) as cluster:
        collection = cluster.create_collection()

        def read_key_bytes():
            return cluster.read_metric(1, 'raftsearch_memory_reserved_bytes{use="idempotency_keys"')

        for id in range(500):
            headers = {"Idempotency-Key": f"key-{id}"}
            cluster.send_checked(1, "PUT", f"{collection}/documents/{id}", {"text": "refund"}, headers=headers)
        initial_bytes = wait_until(read_key_bytes)
        split_shards(cluster, collection)
        purge_collection(cluster, collection)
        advance_log_time(cluster, collection, 35, ids=range(10))  # These ids cover both children.
        assert poll_until(lambda: read_key_bytes() < initial_bytes / 2, 5), (read_key_bytes(), initial_bytes)


def test_restarted_node_becomes_ready_beside_a_parent_without_a_majority():
    with Cluster(5) as cluster:
        collection = cluster.create_collection(multi_tenant=True, routing="tenant")
        cluster.write_bulk(collection, [{"tenant": "acme", "id": id} for id in range(100)])
        cluster.wait_until_green()
        restarted_node, *stopped_nodes = get_replica_states(cluster, collection)
        split_shards(cluster, collection)
        purge_collection(cluster, collection)
        for node in (*stopped_nodes, restarted_node):
            cluster.stop_node(node)
        cluster.start_node(restarted_node)
        wait_until(lambda: cluster.read_json("/v1/collections", restarted_node))
        # Readiness waits 20 s for a shard without a leader.
        assert poll_until(lambda: cluster.send(restarted_node, "GET", "/ready").status == 200, 30)


def test_node_without_space_deletes_the_quarantined_files_of_a_parent():
    with Cluster(volumes={3: MemoryVolume(512)}) as cluster:
        collection = cluster.create_collection()
        load_attachments(cluster, collection, 1000)
        purge_collection(cluster, collection)
        directory, disk_snapshot = cluster.get_data_directory(3), cluster.directory / "disk-snapshot"
        cluster.stop_node(3)
        copy_directory(directory, disk_snapshot)
        cluster.start_node(3)
        cluster.wait_until_green()
        split_shards(cluster, collection)
        purge_collection(cluster, collection)
        cluster.stop_node(3)
        cluster.erase_directory(3)
        copy_directory(disk_snapshot, directory)
        cluster.volumes[3].resize(shutil.disk_usage(directory).used + (32 << 20))
        cluster.start_node(3)
        wait_until(lambda: "quarantin" in cluster.read_log(3))
        pattern = "quarantine-*/**/*.segment"
        assert poll_until(lambda: not read_file_statuses(directory, pattern), 20), cluster.get_health()


def test_joined_node_receives_a_live_shard_after_splits():
    with Cluster() as cluster:
        collection = create_filled_collection(cluster, shards=3, replicas=1)
        split_shards(cluster, collection, range(3))
        purge_collection(cluster, collection)
        cluster.join_node(4)
        cluster.wait_until_ready()

        def list_replica_nodes():
            return [replica["node"] for shard in cluster.list_shards(collection) for replica in shard["replicas"]]

        assert poll_until(lambda: 4 in list_replica_nodes(), 10), list_replica_nodes()


def test_health_names_only_listed_shards_after_a_split():
    with Cluster() as cluster:
        collection = create_filled_collection(cluster)
        split_shards(cluster, collection)
        purge_collection(cluster, collection)
        cluster.stop_node(3)
        match = wait_until(lambda: re.search(r"starting with \[([\d, ]+)\]", str(cluster.get_health())))
        assert set(map(int, match[1].split(","))) <= {1, 2}


def test_node_that_missed_a_split_completes_the_majorities_on_a_small_disk():
    with run_cluster_after_missed_split(disk_mib=115, awaits_rewrites=True) as (cluster, collection):
        assert poll_until(lambda: can_read_documents(cluster, collection), 40), cluster.get_health(2)


def test_drop_finishes_with_a_node_that_missed_a_split_and_has_a_small_disk():
    with run_cluster_after_missed_split(disk_mib=130, awaits_rewrites=False) as (cluster, collection):
        assert cluster.send(2, "DELETE", collection).status == 200


def test_node_that_missed_a_split_has_room_for_children_that_are_not_rewritten():
    with run_cluster_after_missed_split(disk_mib=115, awaits_rewrites=False) as (cluster, collection):
        assert poll_until(lambda: can_read_documents(cluster, collection), 10), cluster.get_health(2)


def test_node_that_missed_many_splits_stores_each_shared_segment_once():
    with Cluster() as cluster:
        collection = cluster.create_collection(routing="tenant", multi_tenant=True)
        for start in range(0, 2000, 250):
            documents = [(id, {"padding": os.urandom(2500).hex()}) for id in range(start, start + 250)]
            lines = [{"tenant": f"t{id % 5}", "id": f"d{id}", "metadata": metadata} for id, metadata in documents]
            cluster.write_bulk(collection, lines)
        purge_collection(cluster, collection)
        cluster.stop_node(3)
        for shard in range(31):
            wait_until(lambda shard=shard: send_split(cluster, collection, shard).status == 200)
        cluster.start_node(3)
        cluster.wait_until_green()
        statuses = read_file_statuses(cluster.get_data_directory(3), "data/groups/*/*.segment")
        files = {status.st_ino: path.name for path, status in statuses.items()}
        # A fetch that begins just as another one ends may miss its file.
        assert len(files) <= 1.4 * len(set(files.values())), files
