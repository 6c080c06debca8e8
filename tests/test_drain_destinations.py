"""The nodes to which a drain moves replicas."""

from support.attachments import drain_beside_full_node, load_attachments
from support.cluster import Cluster
from support.disks import MemoryVolume
from support.shard_operations import drain_node, get_replica_states, has_left_cluster, purge_collection
from support.system import poll_until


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
