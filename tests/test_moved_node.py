"""A node whose data directory is copied to a machine with another address."""

import signal
import subprocess
import time

import pytest

from support.cluster import Cluster
from support.disks import Ext4Volume, copy_directory
from support.system import BINARY, poll_until, wait_until

SEED_NODE, MOVED_NODE = 4, 5
WITHOUT_SYSFS = {"prefix": ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs /sys && exec "$@"', "sh"]}


@pytest.mark.parametrize("configured_seed", [1, SEED_NODE])
def test_adopted_copy_starts_at_another_address(configured_seed):
    with Cluster() as cluster:
        cluster.join_node(SEED_NODE)
        cluster.wait_until_ready()
        cluster.join_node(MOVED_NODE, SEED_NODE)
        cluster.wait_until_ready()
        wait_until(lambda: cluster.send(1, "DELETE", f"/v1/cluster/nodes/{SEED_NODE}").status == 200)
        cluster.processes[SEED_NODE].wait(60)
        wait_until(lambda: len(cluster.read_json("/v1/cluster", MOVED_NODE).get("nodes", [])) == 4)
        directory = cluster.get_data_directory(MOVED_NODE)
        cluster.stop_node(MOVED_NODE, signal.SIGTERM)

        copy_directory(directory, cluster.directory / "copy")
        cluster.erase_directory(MOVED_NODE)
        (cluster.directory / "copy").rename(directory)
        cluster.get_peer_port = lambda node: cluster.get_port(node) + (3 if node == MOVED_NODE else 1)
        cluster.adopt_directory(MOVED_NODE)
        cluster.join_node(MOVED_NODE, configured_seed)

        assert poll_until(lambda: cluster.send(MOVED_NODE, "GET", "/ready").status == 200, 20)


def test_only_node_starts_with_its_new_address_as_the_seed():
    with Cluster(1) as cluster:
        cluster.stop_node(1, signal.SIGTERM)
        cluster.get_peer_port = lambda node: cluster.get_port(node) + 3
        cluster.join_node(1, seed=1)
        assert poll_until(lambda: cluster.send(1, "GET", "/ready").status == 200, 20)


def test_adopted_founders_that_move_together_reach_a_member_that_has_not_moved():
    with Cluster() as cluster:
        founders = list(cluster.nodes)
        cluster.join_node(4)
        cluster.wait_until_ready()
        for index in range(2):
            cluster.wait_until_green()
            for node in founders:
                cluster.stop_node(node, signal.SIGTERM)
                if index == 1:
                    copy_directory(cluster.get_data_directory(node), cluster.directory / "copy")
                    copy_directory(cluster.directory / "copy", cluster.get_data_directory(node))
            cluster.move_founders(founders, adopt=True)
            cluster.wait_until_ready(founders)
            assert poll_until(lambda: cluster.get_health(4).get("status") == "green", 30)
            cluster.create_collection(f"tickets{index}", node=4)


def test_adopted_founders_return_to_their_first_addresses():
    with Cluster() as cluster:
        cluster.stop_all_nodes()
        cluster.move_founders(cluster.nodes, adopt=True)
        cluster.wait_until_green()
        cluster.stop_all_nodes()
        del cluster.get_peer_port
        cluster.membership_arguments.clear()
        for node in cluster.nodes:
            cluster.adopt_directory(node)
            cluster.start_node(node)
        assert poll_until(lambda: cluster.get_health().get("status") == "green", 30)


def test_emptied_peer_does_not_confirm_a_clone(tmp_path):
    with Cluster(2) as cluster:
        collection = cluster.create_collection(replicas=2)
        cluster.stop_node(2, signal.SIGTERM)
        copy_directory(cluster.get_data_directory(2), tmp_path / "clone")
        cluster.start_node(2)
        cluster.write_bulk(collection, [{"id": "1"}])
        cluster.wait_until_green()
        address = cluster.get_peer_address(3)
        command = [BINARY, "node", "--id", "2", "--cores", "2", "--data-dir", tmp_path / "clone"]
        command += ["--http-addr", f"127.0.0.1:{cluster.get_port(3)}", "--peer-addr", address]
        with subprocess.Popen([*command, "--initial-cluster", f"1={cluster.get_peer_address(1)},2={address}"]) as clone:
            try:
                cluster.stop_node(1)
                cluster.erase_directory(1)
                cluster.signal_node(2, signal.SIGSTOP)
                cluster.start_node(1)
                time.sleep(4)
                cluster.signal_node(2, signal.SIGCONT)
                poll_until(lambda: cluster.get_health().get("status") == "green", 20)
                assert not list(cluster.get_data_directory(2).glob("quarantine-*"))
                assert list(cluster.scroll_documents(collection)) == ["1"]
            finally:
                clone.kill()


def test_clones_under_the_device_number_of_their_originals_do_not_replace_them(tmp_path):
    cluster, founders = Cluster(**WITHOUT_SYSFS), [1, 2, 3]
    cluster.get_data_directory = lambda node: (volume.path if node in founders else tmp_path) / f"node{node}"

    def stop_founders_and_copy_image(source, target):
        for node in founders:
            cluster.stop_node(node, signal.SIGTERM)
        volume.unmount()
        subprocess.run(["cp", "--sparse=always", source, target], check=True)
        volume.mount()

    with Ext4Volume() as volume, cluster:
        cluster.join_node(4)
        cluster.wait_until_ready()
        cluster.wait_until_green()
        get_original_port = cluster.get_peer_port
        stop_founders_and_copy_image(volume.pool.path / "image", tmp_path / "original")
        cluster.move_founders(founders)
        assert not poll_until(lambda: cluster.get_health(4).get("status") == "green", 15)
        stop_founders_and_copy_image(tmp_path / "original", volume.pool.path / "image")
        cluster.get_peer_port = get_original_port
        for node in founders:
            del cluster.membership_arguments[node]
            cluster.start_node(node)
        cluster.wait_until_green(4)
        assert not list(volume.path.glob("*/quarantine-*"))


def test_running_peers_follow_an_adoption_although_their_settings_have_a_host_name():
    def start_empty_node(node, is_adopted=False):
        founders = ",".join(f"{founder}=localhost:{cluster.get_peer_port(founder)}" for founder in cluster.nodes)
        advertised = cluster.get_peer_address(node)
        cluster.membership_arguments[node] = ["--initial-cluster", founders, "--advertise-addr", advertised]
        cluster.erase_directory(node)
        if is_adopted:
            cluster.get_data_directory(node).mkdir()
            cluster.adopt_directory(node)
        cluster.start_node(node)

    with Cluster() as cluster:
        cluster.stop_all_nodes()
        for node in cluster.nodes:
            start_empty_node(node)
        cluster.wait_until_ready()
        cluster.create_collection(shards=3)
        cluster.wait_until_green()
        cluster.stop_node(3, signal.SIGTERM)
        cluster.get_peer_port = lambda node: cluster.get_port(node) + (3 if node == 3 else 1)
        start_empty_node(3, is_adopted=True)
        assert poll_until(lambda: cluster.send(3, "GET", "/ready").status == 200, 20)
        cluster.wait_until_green()
