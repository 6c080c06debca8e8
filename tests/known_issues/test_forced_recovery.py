"""Open bugs of `recover`."""

import pytest

from support.cluster import Cluster
from support.network import PartitionableCluster
from support.system import poll_until, wait_until


@pytest.mark.xfail(raises=AssertionError, reason="only its peers tell the lost node of the new epoch")
def test_lost_node_acknowledges_no_write_to_a_recovered_shard_of_one_replica():
    with PartitionableCluster() as cluster:
        collection = cluster.create_collection(replicas=1)
        lost_node = wait_until(lambda: cluster.list_shards(collection)[0]["leader"])
        cluster.write_bulk(collection, [{"id": "1"}], lost_node)
        cluster.isolate_node(lost_node)
        cluster.force_recovery(lost_node % 3 + 1, [lost_node])
        assert not poll_until(lambda: cluster.send(lost_node, "PUT", f"{collection}/documents/2", {}).status == 200, 60)


@pytest.mark.xfail(raises=AssertionError, reason="the lost nodes are a majority of an earlier list of members")
def test_revocation_returns_after_a_recovery_and_joins():
    with Cluster(use_tls=True) as cluster:
        key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search"]})
        for node in (2, 3):
            cluster.stop_node(node)
        cluster.force_recovery(1, [2, 3])
        for node in (4, 5, 6):
            cluster.join_node(node)
        cluster.wait_until_ready()
        assert cluster.send(1, "DELETE", f"/v1/keys/{key['id']}", timeout=10).status == 200
