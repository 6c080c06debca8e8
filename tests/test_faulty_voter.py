"""Elections after a restart, beside a third voter that runs but cannot vote."""

from support.cluster import Cluster
from support.disks import Ext4Volume
from support.network import PartitionableCluster
from support.requests import encode_lines
from support.system import poll_until, wait_until

BODY = encode_lines({"id": id, "text": "ticket " * 500} for id in range(60))


def write_all_shards(cluster, collection):
    response = cluster.send(3, "POST", f"{collection}/bulk?timeout_ms=2000", BODY)
    return response.status == 200 and not response.body["errors"]


def check_writes_after_restart(cluster, collection):
    """Node 1 is faulty. Restart the other node that leads the most shards."""
    for _ in range(5):
        wait_until(lambda: write_all_shards(cluster, collection), 120)
    leaders = [shard["leader"] for shard in cluster.list_shards(collection, 3)]
    node = max((2, 3), key=leaders.count)
    cluster.stop_node(node)
    poll_until(lambda: write_all_shards(cluster, collection), 3)  # The remaining leaders resign.
    cluster.start_node(node)
    assert poll_until(lambda: write_all_shards(cluster, collection), 12), cluster.get_health(3)


def test_majority_serves_after_a_restart_beside_a_hung_disk():
    with Cluster(volumes={1: Ext4Volume()}) as cluster:
        collection = cluster.create_collection(shards=6)
        cluster.wait_until_green()
        cluster.volumes[1].set_frozen(True)
        check_writes_after_restart(cluster, collection)


def test_majority_serves_after_a_restart_beside_links_that_drop_large_packets():
    with PartitionableCluster() as cluster:
        collection = cluster.create_collection(shards=6)
        cluster.wait_until_green()
        cluster.isolate_node(1, "mtu")
        check_writes_after_restart(cluster, collection)
