"""The brief's promises under a partition and a power loss."""

import pytest

from support.cluster import Cluster
from support.disks import Ext4Volume, cut_power
from support.network import PartitionableCluster
from support.system import wait_until


@pytest.mark.parametrize("kind", ["drop", "reject"])
def test_isolated_node_refuses_writes_and_catches_up(kind):
    with PartitionableCluster(use_tls=True) as cluster:
        collection = cluster.create_collection()
        cluster.isolate_node(3, kind)
        cluster.write_bulk(collection, [{"id": "1", "text": "refund"}])
        path = f"{collection}/documents/2?timeout_ms=500"
        wait_until(lambda: cluster.send(3, "PUT", path, {"text": "refused"}).code == "no_quorum")
        cluster.set_link_faults([])
        assert wait_until(lambda: cluster.read_json(f"{collection}/documents/1", 3))["text"] == "refund"


def test_acknowledged_writes_survive_power_loss_of_all_nodes():
    with Cluster(volumes={node: Ext4Volume() for node in (1, 2, 3)}) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": str(index), "text": "refund"} for index in range(100)])
        cut_power(cluster, cluster.nodes)
        for node in cluster.nodes:
            cluster.start_node(node)
        cluster.wait_until_green()
        assert len(cluster.scroll_documents(collection)) == 100
