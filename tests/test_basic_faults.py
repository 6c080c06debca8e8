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


@pytest.mark.parametrize(
    ("method", "route", "body", "text"),
    [
        ("PUT", "/synonyms", {"rules": [{"terms": ["refund", "repayment"]}]}, "repayment"),
        ("PATCH", "", {"field_weights": {"notes": 1}}, "parcel"),
    ],
)
def test_node_keeps_the_search_settings_that_it_acknowledged_before_a_crash(method, route, body, text):
    with Cluster() as cluster:
        collection = cluster.create_collection(shards=1, replicas=1, field_weights={"notes": 0})
        cluster.write_bulk(collection, [{"id": "1", "text": {"body": "refund", "notes": "parcel"}}])
        node = cluster.list_shards(collection)[0]["leader"]
        cluster.send_checked(node, method, collection + route, body)
        for stopped_node in sorted(cluster.nodes, key=lambda other: other != node):
            cluster.stop_node(stopped_node)
        cluster.start_node(node)
        search = (node, "POST", f"{collection}/search", {"text": text, "consistency": "linearizable"})
        wait_until(lambda: cluster.send(*search).status == 200, 20)
        assert len(cluster.send_checked(*search)["hits"]) == 1
