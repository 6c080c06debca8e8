"""A cloned or moved cluster, and a process that would take the place of a stopped node."""

import signal

from support.cluster import Cluster
from support.disks import copy_directory
from support.system import poll_until, run_command, wait_until


def replace_node(cluster, old_node, new_node, seed):
    cluster.join_node(new_node, seed)
    cluster.wait_until_ready()
    wait_until(lambda: cluster.send(new_node, "DELETE", f"/v1/cluster/nodes/{old_node}").status == 200)
    cluster.processes.pop(old_node).wait(60)
    cluster.nodes.remove(old_node)
    cluster.wait_until_green(new_node)


def test_clone_that_replaces_a_founder_leaves_its_original_intact():
    with Cluster() as original, Cluster() as clone:
        collection = original.create_collection()
        original.stop_all_nodes()
        clone.stop_all_nodes()
        for node in original.nodes:
            copy_directory(original.get_data_directory(node), clone.get_data_directory(node))
        original.start_all_nodes()
        clone.start_all_nodes()
        original.write_bulk(collection, [{"id": "1"}])
        replace_node(clone, 3, 4, seed=1)
        clone.restart_node(4)

        assert not poll_until(lambda: list(original.directory.glob("*/quarantine-*")), 2)
        assert original.get_peer_address(3) not in clone.read_log(4)
        assert (list(original.scroll_documents(collection, 3)), clone.scroll_documents(collection, 4)) == (["1"], {})


def test_moved_cluster_with_an_empty_node_does_not_wait_for_a_drained_founder():
    with Cluster() as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1"}])
        replace_node(cluster, 3, 4, seed=1)
        for node in cluster.nodes:
            cluster.stop_node(node, signal.SIGTERM)
        cluster.erase_directory(4)
        cluster.get_peer_port = lambda node: cluster.get_port(node) + 21
        cluster.join_node(1, seed=2)
        cluster.join_node(4, seed=1)
        wait_until(lambda: cluster.read_log(4).count("the data directory is in use") == 2)
        cluster.join_node(2, seed=4)

        assert poll_until(lambda: cluster.get_health().get("status") == "green", 30)
        assert list(cluster.scroll_documents(collection)) == ["1"]


def move_cluster(cluster, peer_ports):
    """Start the stopped nodes with `peer_ports`, and return whether all of them become ready."""
    cluster.get_peer_port = peer_ports.get
    founders = ",".join(f"{node}={cluster.get_peer_address(node)}" for node in cluster.nodes)
    for node in cluster.nodes:
        cluster.membership_arguments[node] = ["--initial-cluster", founders]
        cluster.start_node(node)
    return poll_until(lambda: all(cluster.send(node, "GET", "/ready").status == 200 for node in cluster.nodes), 30)


def test_moved_cluster_rebuilds_a_node_whose_copy_is_older_than_the_others(tmp_path):
    with Cluster() as cluster:
        collection = cluster.create_collection()
        cluster.stop_node(3, signal.SIGTERM)
        copy_directory(cluster.get_data_directory(3), tmp_path / "copy")
        cluster.start_node(3)
        cluster.wait_until_ready()
        cluster.write_bulk(collection, [{"id": "1"}])
        cluster.wait_until_green()
        cluster.stop_all_nodes()
        copy_directory(tmp_path / "copy", cluster.get_data_directory(3))

        assert move_cluster(cluster, {node: cluster.get_port(node) + 21 for node in cluster.nodes})
        assert "a peer has seen later state of this disk" in cluster.read_log(3)
        cluster.wait_until_green()
        assert list(cluster.scroll_documents(collection, 3)) == ["1"]


def test_moved_cluster_registers_an_empty_node_whose_former_address_another_node_has():
    with Cluster() as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1"}])
        cluster.wait_until_green()
        cluster.stop_all_nodes()
        cluster.erase_directory(3)

        assert move_cluster(cluster, {node: cluster.get_peer_port(node + 1) for node in cluster.nodes})
        cluster.wait_until_green()
        assert list(cluster.scroll_documents(collection, 3)) == ["1"]


def test_empty_directory_at_another_address_does_not_replace_a_stopped_node(tmp_path):
    with Cluster() as cluster:
        cluster.wait_until_green()
        cluster.stop_node(3)
        cluster.get_data_directory = lambda node: tmp_path
        cluster.get_peer_port = lambda node: cluster.get_port(node) + (21 if node == 3 else 1)
        cluster.join_node(3)
        assert not poll_until(lambda: cluster.send(3, "GET", "/ready").status == 200, 20)
        assert f"raftsearch adopt --data-dir DIR --address {cluster.get_peer_address(3)}" in cluster.read_log(3)


def test_adopted_empty_directory_replaces_a_stopped_node_for_good(tmp_path):
    with Cluster() as cluster:
        cluster.wait_until_green()
        cluster.stop_node(3)
        cluster.get_data_directory = lambda node: tmp_path
        cluster.get_peer_port = lambda node: cluster.get_port(node) + (21 if node == 3 else 1)
        assert "needs --address" in run_command("adopt", "--data-dir", tmp_path).stderr
        cluster.adopt_directory(3)
        cluster.join_node(3)
        cluster.wait_until_green()
        assert poll_until(lambda: not (tmp_path / "adopted-address").exists(), 20)
        cluster.restart_node(3)
        cluster.wait_until_green()
