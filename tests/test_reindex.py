"""Reindexes and changes of the replica count stay within the memory limit."""

from support.cluster import Cluster
from support.system import wait_until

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
