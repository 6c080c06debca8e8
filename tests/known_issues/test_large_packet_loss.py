"""An open bug of failovers on links that drop large packets."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.network import PartitionableCluster


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the election waits 3 s for the disconnected leader")
def test_reads_succeed_while_the_large_packets_of_their_leader_are_lost():
    with PartitionableCluster() as cluster, ThreadPoolExecutor(2) as pool:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1", "text": " ".join(map(str, range(1000)))}])
        cluster.wait_until_green()
        leader = cluster.list_shards(collection)[0]["leader"]
        followers = set(cluster.nodes) - {leader}
        cluster.set_link_faults([(leader, node, "mtu") for node in followers])
        assert set(pool.map(lambda node: cluster.send(node, "GET", f"{collection}/documents/1").status, followers)) == {
            200
        }
