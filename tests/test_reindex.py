"""Reindexes and changes of the replica count."""

import os

from support.cluster import Cluster
from support.system import poll_until, wait_until

LIMIT_MIB = 256
ARGUMENTS = ("--cores", "2", "--memory-limit", f"{LIMIT_MIB}MiB")


def test_replica_count_without_memory_is_refused():
    with Cluster(arguments=ARGUMENTS) as cluster:
        collection = cluster.create_collection(dimensions=4096, shards=30, replicas=1)
        assert cluster.send(1, "PATCH", collection, {"replicas": 3}).code == "too_large"
        cluster.send_checked(1, "PATCH", collection, {"replicas": 2})


def test_reindex_of_many_shards_holds_few_pages():
    with Cluster(1, arguments=ARGUMENTS) as cluster:
        collection = cluster.create_collection(shards=64)
        for first in range(0, 2000, 20):
            cluster.write_bulk(collection, [{"id": str(first + index), "text": " " * 131072} for index in range(20)])
        cluster.restart_node(1)
        cluster.wait_until_green()
        cluster.send_checked(1, "POST", f"{collection}/reindex", {"shards": 8})

        def has_finished():
            assert cluster.read_memory_mib(1) < LIMIT_MIB
            return cluster.read_json(collection).get("shards") == 8

        wait_until(has_finished, 240)


def test_first_elections_of_new_shards_are_no_failovers():
    with Cluster(1) as cluster:
        collection = cluster.create_collection(shards=1)
        cluster.send_checked(1, "POST", f"{collection}/reindex", {"shards": 4})
        wait_until(lambda: cluster.read_json(collection).get("shards") == 4)
        assert cluster.read_metric(1, "raftsearch_raft_failovers_total") == 0


def test_reindex_does_not_switch_to_a_damaged_shard():
    with Cluster(1) as cluster:
        collection, other = cluster.create_collection(shards=2), cluster.create_collection("other", shards=1)
        lines = [{"id": str(index), "text": f"ticket {index} " * 300} for index in range(600)]
        shards = [item["shard"] for item in cluster.write_bulk(collection, lines)]
        # Shard 0 keeps few documents, so its copy ends first.
        deletions = [{"id": str(index), "op": "delete"} for index, shard in enumerate(shards) if shard == 0][15:]
        cluster.write_bulk(collection, deletions)
        cluster.send_checked(1, "POST", f"{collection}/reindex", {"shards": 4, "max_documents_per_second": 40})
        directory = cluster.get_data_directory(1) / "data/groups/4"  # The new shard 0.
        # A purge checkpoints every group.
        wait_until(lambda: cluster.send_checked(1, "POST", f"{other}/purge") and any(directory.glob("*")))
        cluster.stop_node(1)
        file = max(directory.iterdir(), key=lambda file: file.stat().st_size)
        # An only replica repairs a single damaged block.
        os.truncate(file, file.stat().st_size // 2)
        cluster.start_node(1)
        assert not poll_until(lambda: cluster.read_json(collection).get("shards") == 4, 22)
        assert len(cluster.scroll_documents(collection)) == len(lines) - len(deletions)
