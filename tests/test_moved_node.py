"""A node whose data directory is copied to a machine with another address."""

import signal
import subprocess
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.disks import Ext4Volume, copy_directory
from support.system import poll_until, wait_until

SEED_NODE, MOVED_NODE = 4, 5
HELD_AT_VERSION_2 = {"environment": {"RAFTSEARCH_HOLD_CLUSTER_VERSION": "2"}}
WITHOUT_SYSFS = {"prefix": ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs /sys && exec "$@"', "sh"]}
VERSION_2_MARK = pytest.mark.xfail(raises=AssertionError, reason="version 2 does not store the previous settings")
# This is not strict, because another process can take the loop device between two mounts.
SYSFS_MARK = pytest.mark.xfail(strict=False, raises=AssertionError, reason="only sysfs tells the two disks apart")


@pytest.mark.parametrize(
    ("configured_seed", "options"),
    [(1, {}), (SEED_NODE, {}), pytest.param(SEED_NODE, HELD_AT_VERSION_2, marks=VERSION_2_MARK)],
)
def test_current_copy_starts_at_another_address(configured_seed, options):
    with Cluster(**options) as cluster:
        cluster.join_node(SEED_NODE)
        cluster.wait_until_ready()
        cluster.join_node(MOVED_NODE, SEED_NODE)
        cluster.wait_until_ready()
        wait_until(lambda: cluster.send(1, "DELETE", f"/v1/cluster/nodes/{SEED_NODE}").status == 200)
        cluster.processes[SEED_NODE].wait(60)
        wait_until(lambda: len(cluster.read_json("/v1/cluster", MOVED_NODE).get("nodes", [])) == 4)
        directory, seed_address = cluster.get_data_directory(MOVED_NODE), cluster.get_peer_address(SEED_NODE).encode()
        if options == HELD_AT_VERSION_2:
            # The moved node removes the address from its identity files in the background.
            wait_until(lambda: any(seed_address not in path.read_bytes() for path in directory.glob("identity*")))
        cluster.stop_node(MOVED_NODE, signal.SIGTERM)

        copy_directory(directory, cluster.directory / "copy")
        cluster.erase_directory(MOVED_NODE)
        (cluster.directory / "copy").rename(directory)
        cluster.get_peer_port = lambda node: cluster.get_port(node) + (3 if node == MOVED_NODE else 1)
        cluster.join_node(MOVED_NODE, configured_seed)

        assert poll_until(lambda: cluster.send(MOVED_NODE, "GET", "/ready").status == 200, 20)


def test_only_node_starts_with_its_new_address_as_the_seed():
    with Cluster(1) as cluster:
        cluster.stop_node(1, signal.SIGTERM)
        cluster.get_peer_port = lambda node: cluster.get_port(node) + 3
        cluster.join_node(1, seed=1)
        assert poll_until(lambda: cluster.send(1, "GET", "/ready").status == 200, 20)


def test_founders_that_move_together_reach_a_member_that_has_not_moved():
    with Cluster() as cluster:
        founders = list(cluster.nodes)
        cluster.join_node(4)
        cluster.wait_until_ready()
        for index in range(2):
            cluster.wait_until_green()
            for node in founders:
                cluster.stop_node(node, signal.SIGTERM)
            cluster.move_founders(founders)
            cluster.wait_until_ready(founders)
            assert poll_until(lambda: cluster.get_health(4).get("status") == "green", 30)
            cluster.create_collection(f"tickets{index}", node=4)


@pytest.mark.skipif(not any(Path("/sys/block").glob("*/diskseq")), reason="needs sysfs of Linux 5.15 or later")
@pytest.mark.parametrize(
    ("options", "timeout"),
    [
        ({}, 3),
        pytest.param(HELD_AT_VERSION_2, 60, marks=VERSION_2_MARK),
        pytest.param(WITHOUT_SYSFS, 15, marks=SYSFS_MARK),
    ],
)
def test_clones_under_the_device_number_of_their_originals_do_not_replace_them(tmp_path, options, timeout):
    cluster, founders = Cluster(**options), [1, 2, 3]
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
        cluster.wait_until_ready(founders)
        assert not poll_until(lambda: cluster.get_health(4).get("status") == "green", timeout)
        stop_founders_and_copy_image(tmp_path / "original", volume.pool.path / "image")
        cluster.get_peer_port = get_original_port
        for node in founders:
            del cluster.membership_arguments[node]
            cluster.start_node(node)
        cluster.wait_until_green(4)
        assert not list(volume.path.glob("*/quarantine-*"))
