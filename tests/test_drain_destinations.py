"""The nodes to which a drain moves replicas."""

from support.attachments import drain_beside_full_node
from support.cluster import Cluster
from support.disks import MemoryVolume
from support.shard_operations import has_left_cluster
from support.system import poll_until


def test_drain_avoids_a_node_with_a_full_disk():
    with Cluster(5, volumes={3: MemoryVolume(512)}) as cluster:
        collection = drain_beside_full_node(cluster)
        assert poll_until(lambda: has_left_cluster(cluster, 5), 15), cluster.list_shards(collection)
