"""Open bugs of copied, emptied and misplaced data directories."""

import signal

import pytest

from support.cluster import Cluster
from support.disks import copy_directory, copy_stopped_directory
from support.system import poll_until, wait_until


def grow_cluster(cluster, collection):
    """Add the nodes 2 and 3, each with a replica of `collection`."""
    for node in (2, 3):
        cluster.join_node(node)
    cluster.wait_until_ready()
    wait_until(lambda: cluster.send(1, "PATCH", collection, {"replicas": 3}).status == 200)

    def list_replica_states():
        shards = cluster.read_json(f"{collection}/shards").get("shards", [])
        return [replica["state"] for shard in shards for replica in shard["replicas"]]

    wait_until(lambda: list_replica_states() == ["ready"] * 3)
    cluster.wait_until_green()


def is_put_acknowledged(cluster, path, body):
    return poll_until(lambda: cluster.send(1, "PUT", path, body, timeout=5).status in (200, 201), 60)


@pytest.mark.xfail(raises=AssertionError, reason="the copy knows no peer to wait for")
def test_copy_from_before_growth_does_not_serve_while_peers_are_down(tmp_path):
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        copy_stopped_directory(cluster, cluster.get_data_directory(1), tmp_path / "copy")
        grow_cluster(cluster, collection)
        cluster.stop_all_nodes()
        copy_directory(tmp_path / "copy", cluster.get_data_directory(1))
        cluster.start_node(1)
        assert not is_put_acknowledged(cluster, f"{collection}/documents/1", {})


@pytest.mark.xfail(raises=AssertionError, reason="1.5 s without a greeting count as a first start")
def test_emptied_sole_founder_founds_no_cluster_while_members_are_paused():
    with Cluster(1) as cluster:
        grow_cluster(cluster, cluster.create_collection())
        cluster.stop_node(1)
        cluster.erase_directory(1)
        for node in (2, 3):
            cluster.signal_node(node, signal.SIGSTOP)
        cluster.start_node(1)
        assert not is_put_acknowledged(cluster, "/v1/collections/other", {"dimensions": 2, "shards": 1})


@pytest.mark.xfail(raises=AssertionError, reason="the members greet only the address in the genesis")
def test_drained_sole_founder_founds_no_cluster_at_another_address():
    with Cluster(1) as cluster:
        cluster.join_node(2)
        cluster.wait_until_ready()
        wait_until(lambda: cluster.send(2, "DELETE", "/v1/cluster/nodes/1").status == 200)
        cluster.processes[1].wait(60)
        cluster.erase_directory(1)
        cluster.move_founders([1])
        assert not is_put_acknowledged(cluster, "/v1/collections/other", {"dimensions": 2, "shards": 1})


@pytest.mark.xfail(raises=AssertionError, reason="identity files of version 2 lack the previous settings")
def test_version_2_directory_of_another_cluster_does_not_serve_while_peers_are_down():
    with Cluster() as cluster, Cluster(1, environment={"RAFTSEARCH_HOLD_CLUSTER_VERSION": "2"}) as other_cluster:
        collection = other_cluster.create_collection()
        cluster.stop_all_nodes()
        other_cluster.stop_node(1, signal.SIGTERM)
        cluster.erase_directory(1)
        other_cluster.get_data_directory(1).rename(cluster.get_data_directory(1))
        cluster.start_node(1)
        assert not is_put_acknowledged(cluster, f"{collection}/documents/1", {})


@pytest.mark.xfail(raises=AssertionError, reason="a cursor of version 2 has no hash of its history")
def test_feed_cursor_expires_after_all_directories_return_to_a_copy_at_version_2(tmp_path):
    with Cluster(1, environment={"RAFTSEARCH_HOLD_CLUSTER_VERSION": "2"}) as cluster:
        collection = cluster.create_collection()
        copy_stopped_directory(cluster, cluster.get_data_directory(1), tmp_path / "copy")
        cluster.write_bulk(collection, [{"id": "lost"}])
        cursor = cluster.send_checked(1, "GET", f"{collection}/changes")["cursor"]
        copy_stopped_directory(cluster, tmp_path / "copy", cluster.get_data_directory(1))
        for index in range(10):
            cluster.write_bulk(collection, [{"id": str(index)}])
        assert cluster.send(1, "POST", f"{collection}/changes", {"cursor": cursor}).code == "cursor_expired"
