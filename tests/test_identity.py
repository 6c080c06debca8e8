"""Emptied, copied and cloned nodes, which cannot prove that they are the members of their cluster."""

import signal

from support.cluster import Cluster
from support.disks import copy_directory, copy_stopped_directory
from support.system import get_release_binary, poll_until, run_command, wait_until

# It outlasts every timeout of a start.
START_SECONDS = 6
FOUNDING_MESSAGE = "waiting for all founders, or for any member of an existing cluster"
UNKNOWN_PEER_MESSAGE = "the settings name a peer that the data directory does not know"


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


def is_put_acknowledged(cluster, path, body, refusal):
    """Wait until node 1 has logged `refusal`, and then repeat a put for `START_SECONDS`."""
    wait_until(lambda: refusal in cluster.read_log(1))
    return poll_until(lambda: cluster.send(1, "PUT", path, body, timeout=5).status in (200, 201), START_SECONDS)


def test_node_that_could_found_another_cluster_accepts_no_join():
    with Cluster(1) as cluster:
        cluster.membership_arguments[2] = ["--join", cluster.get_peer_address(1)]
        cluster.start_node(2)
        wait_until(lambda: "a handshake with a peer was refused" in cluster.read_log(2))
        assert poll_until(lambda: "restart node 1 with --join" in cluster.read_log(2), START_SECONDS)
        assert len(cluster.read_json("/v1/cluster")["nodes"]) == 1


def test_member_of_a_grown_cluster_exits_if_its_settings_could_found_another():
    with Cluster(1) as cluster:
        cluster.join_node(2)
        cluster.wait_until_ready()
        cluster.stop_node(1)
        del cluster.membership_arguments[1]
        cluster.start_node(1)
        wait_until(lambda: "the cluster has other members, but the settings name none" in cluster.read_log(1))
        assert poll_until(lambda: cluster.get_exit_codes() == {1: 1}, START_SECONDS)
        assert f"--join {cluster.get_peer_address(2)}" in cluster.read_log(1)


def test_copy_from_before_growth_does_not_serve_while_peers_are_down(tmp_path):
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        copy_stopped_directory(cluster, cluster.get_data_directory(1), tmp_path / "copy")
        grow_cluster(cluster, collection)
        cluster.stop_all_nodes()
        copy_directory(tmp_path / "copy", cluster.get_data_directory(1))
        cluster.start_node(1)
        assert not is_put_acknowledged(cluster, f"{collection}/documents/1", {}, "the data directory is a copy")


def test_emptied_sole_founder_founds_no_cluster_while_members_are_paused():
    with Cluster(1) as cluster:
        grow_cluster(cluster, cluster.create_collection())
        cluster.stop_node(1)
        cluster.erase_directory(1)
        for node in (2, 3):
            cluster.signal_node(node, signal.SIGSTOP)
        cluster.start_node(1)
        assert not is_put_acknowledged(
            cluster, "/v1/collections/other", {"dimensions": 2, "shards": 1}, FOUNDING_MESSAGE
        )


def test_drained_sole_founder_founds_no_cluster_at_another_address():
    with Cluster(1) as cluster:
        cluster.join_node(2)
        cluster.wait_until_ready()
        wait_until(lambda: cluster.send(2, "DELETE", "/v1/cluster/nodes/1").status == 200)
        cluster.processes[1].wait(60)
        cluster.erase_directory(1)
        cluster.get_peer_port = lambda node: cluster.get_port(node) + (21 if node == 1 else 1)
        cluster.start_node(1)
        cluster.wait_until_ready()
        assert len(cluster.read_json("/v1/cluster")["nodes"]) == 2


def test_copy_waits_for_a_lost_member_until_that_starts_empty(tmp_path):
    with Cluster() as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1"}])
        cluster.stop_all_nodes()
        directory = cluster.get_data_directory(1)
        copy_directory(directory, tmp_path / "copy")
        copy_directory(tmp_path / "copy", directory)
        cluster.erase_directory(3)
        for node in (1, 2):
            cluster.start_node(node)
        assert poll_until(lambda: "the data directory is a copy" in cluster.read_log(1), 20)
        assert "is in use" in run_command("adopt", "--data-dir", directory, "--address", "search7:7801").stderr
        cluster.start_node(3)
        cluster.wait_until_ready()
        assert list(cluster.scroll_documents(collection)) == ["1"]


def test_adopt_refuses_a_directory_without_a_node_and_creates_nothing(tmp_path):
    result = run_command("adopt", "--data-dir", tmp_path / "missing", "--address", "search7:7801")
    assert result.returncode == 1
    assert "is not the data directory of a cluster's member" in result.stderr
    assert not list(tmp_path.iterdir())


def test_version_2_directory_of_another_cluster_does_not_serve_while_peers_are_down():
    with Cluster() as cluster, Cluster(1, binary=get_release_binary(2)) as other_cluster:
        collection = other_cluster.create_collection()
        cluster.stop_all_nodes()
        other_cluster.stop_node(1, signal.SIGTERM)
        cluster.erase_directory(1)
        other_cluster.get_data_directory(1).rename(cluster.get_data_directory(1))
        cluster.start_node(1)
        assert not is_put_acknowledged(cluster, f"{collection}/documents/1", {}, UNKNOWN_PEER_MESSAGE)
