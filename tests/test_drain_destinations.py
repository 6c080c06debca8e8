"""The nodes to which a drain, a higher replica count and a new collection send replicas."""

import time

from support.attachments import drain_beside_full_node, load_attachments
from support.cluster import Cluster
from support.disks import MemoryVolume, fill_volume
from support.shard_operations import drain_node, get_replica_states, has_left_cluster, purge_collection
from support.system import poll_until, wait_until


def test_drain_avoids_a_node_with_a_full_disk():
    with Cluster(5, volumes={3: MemoryVolume(512)}) as cluster:
        collection = drain_beside_full_node(cluster)
        assert poll_until(lambda: has_left_cluster(cluster, 5), 15), cluster.list_shards(collection)


def test_drain_leaves_destinations_without_space_for_the_snapshot():
    with Cluster(4, volumes={node: MemoryVolume(512) for node in range(1, 5)}) as cluster:
        collection = cluster.create_collection(replicas=1)
        load_attachments(cluster, collection, 1000)  # The shard takes about 80 MiB.
        purge_collection(cluster, collection)
        cluster.wait_until_green()
        [source] = get_replica_states(cluster, collection)
        # Among nodes of equal load, a move chooses the lowest id.
        *small_nodes, large_node = (node for node in cluster.nodes if node != source)
        for node in small_nodes:
            cluster.volumes[node].resize(64 << 20)
        drain_node(cluster, source, large_node)
        assert poll_until(lambda: has_left_cluster(cluster, source, large_node), 40), cluster.get_health(large_node)
        assert list(get_replica_states(cluster, collection, large_node)) == [large_node]


def test_added_replica_waits_for_a_full_node_only_while_no_other_can_take_it():
    with Cluster(3, volumes={node: MemoryVolume(512) for node in range(1, 4)}) as cluster:
        collection = cluster.create_collection(replicas=1)
        load_attachments(cluster, collection, 100)
        purge_collection(cluster, collection)
        cluster.wait_until_green()
        [source] = get_replica_states(cluster, collection)
        full_node, spare_node = (node for node in cluster.nodes if node != source)
        fill_volume(cluster.volumes[full_node])
        wait_until(lambda: "disk_full" in str(cluster.get_health(source)))
        time.sleep(1)  # The health asks each node, but the placement relies on heartbeats.
        new_collection = cluster.create_collection("notes", node=source, shards=3, replicas=1)
        shards = cluster.list_shards(new_collection, source)
        assert {replica["node"] for shard in shards for replica in shard["replicas"]} == {source, spare_node}

        cluster.stop_node(spare_node)
        wait_until(lambda: "node_down" in str(cluster.get_health(source)))
        wait_until(lambda: cluster.send(source, "PATCH", collection, {"replicas": 2}).status == 200)
        cause = f"the move of a replica waits for node {full_node}, whose disk is full"
        assert poll_until(lambda: cause in str(cluster.get_health(source)), 15), cluster.get_health(source)
        cluster.start_node(spare_node)
        expected = {source: "ready", spare_node: "ready"}
        assert poll_until(lambda: get_replica_states(cluster, collection, source) == expected, 30)
