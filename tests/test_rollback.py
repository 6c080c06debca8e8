"""A disk that returns to an old state in place, which no stored watermark exposes."""

import shutil
import time

import pytest

from support.disks import roll_back_in_place
from support.network import PartitionableCluster, list_cut_links
from support.system import poll_until

LARGE_PACKET_LOSS_SECONDS = 6


@pytest.mark.parametrize(
    ("use_tls", "link_faults"),
    [
        pytest.param(False, list_cut_links([1], [2, 3], "mtu"), id="large_packets"),
        pytest.param(True, list_cut_links([1], [2, 3], "mtu"), id="large_packets_with_tls"),
        pytest.param(True, list_cut_links([1], [2, 3], "small_mtu"), id="tls_handshakes"),
        pytest.param(False, [(2, 1, "dial"), (3, 1, "dial")], id="incoming_connections"),
        pytest.param(False, list_cut_links([1], [2]) + list_cut_links([1], [3], "mtu"), id="cut_from_node_2"),
        pytest.param(False, list_cut_links([1], [3]) + list_cut_links([1], [2], "mtu"), id="cut_from_node_3"),
    ],
)
def test_election_waits_for_the_running_voter_behind_faulty_links(tmp_path, use_tls, link_faults):
    with PartitionableCluster(use_tls=use_tls) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "first"}])
        cluster.wait_until_green()
        cluster.stop_node(3)
        time.sleep(1)
        shutil.copytree(cluster.get_data_directory(2), tmp_path / "copy")
        cluster.write_bulk(collection, [{"id": str(index)} for index in range(20)])
        cluster.stop_all_nodes()
        roll_back_in_place(tmp_path / "copy", cluster.get_data_directory(2))
        cluster.set_link_faults(link_faults)
        for node in cluster.nodes:
            cluster.start_node(node)
        time.sleep(LARGE_PACKET_LOSS_SECONDS)
        health = cluster.get_health(3)
        cluster.set_link_faults([])

        assert poll_until(lambda: cluster.get_health(3).get("status") == "green", 30)
        assert len(cluster.scroll_documents(collection, 3)) == 21
        # If node 1 stored its last watermark before the kill, that exposes node 2, which then cannot vote.
        is_exposed = any(cluster.get_data_directory(2).glob("quarantine-*"))
        assert is_exposed or "waits for node 1" in str(health), health
