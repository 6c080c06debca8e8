"""Open bugs of a majority that needs a follower with a full disk."""

import contextlib
import signal

import pytest

from support.cluster import Cluster
from support.disks import MemoryVolume, fill_volume
from support.system import poll_until, wait_until


@contextlib.contextmanager
def lose_leader_beside_full_follower():
    """Yield the cluster, the collection, the full node and the only running node with all writes."""
    with Cluster(volumes={node: MemoryVolume(256) for node in (1, 2, 3)}) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "old", "text": "parcel"}])
        cluster.wait_until_green()
        full_node = 2 if wait_until(lambda: cluster.list_shards(collection)[0]["leader"]) == 3 else 3
        fill_volume(cluster.volumes[full_node])
        wait_until(lambda: cluster.read_metric(full_node, "raftsearch_disk_full"))
        for id in range(100):
            path, body = f"{collection}/documents/{id}", {"text": "refund".ljust(200_000)}
            wait_until(lambda path=path, body=body: cluster.send(1, "PUT", path, body).status == 200)
        leader = wait_until(lambda: cluster.list_shards(collection)[0]["leader"])
        [other_node] = set(cluster.nodes) - {leader, full_node}
        cluster.stop_node(leader)
        wait_until(lambda: cluster.list_shards(collection, other_node)[0]["leader"] != leader)
        yield cluster, collection, full_node, other_node


@pytest.mark.xfail(raises=AssertionError, reason="a follower that cannot append never has an entry of a later term")
def test_searches_continue_after_the_restart_of_a_full_follower():
    with lose_leader_beside_full_follower() as (cluster, collection, full_node, other_node):

        def can_search():
            return cluster.send(other_node, "POST", f"{collection}/search", {"text": "parcel"}).status == 200

        wait_until(can_search)
        wait_until(lambda: "no_leader" in str(cluster.get_health(other_node)))
        cluster.stop_node(full_node, signal.SIGTERM)
        cluster.start_node(full_node)
        assert poll_until(can_search, 20)


@pytest.mark.xfail(raises=AssertionError, reason="a leader that cannot commit counts as an awaited voter")
def test_health_blames_no_restart_beside_a_full_follower():
    with lose_leader_beside_full_follower() as (cluster, _, _, other_node):
        assert not poll_until(lambda: "a majority with a restarted node" in str(cluster.get_health(other_node)), 30)
