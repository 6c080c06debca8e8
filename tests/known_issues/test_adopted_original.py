"""An open bug of adoptions."""

import shutil

import pytest

from support.cluster import Cluster
from support.system import poll_until, wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the original and node 2 see an ordinary restart")
def test_original_of_an_adopted_directory_does_not_displace_its_successor(tmp_path):
    with Cluster() as cluster:
        collection = cluster.create_collection(shards=1, replicas=3)
        cluster.wait_until_green()
        get_original_directory, get_original_port = cluster.get_data_directory, cluster.get_peer_port
        original_arguments, successor_directory = cluster.membership_arguments[3], tmp_path / "successor"

        def select_successor():
            cluster.get_data_directory = lambda node: successor_directory if node == 3 else get_original_directory(node)
            cluster.get_peer_port = lambda node: get_original_port(node) + (20 if node == 3 else 0)

        def put_document(id):
            return cluster.send(3, "PUT", f"{collection}/documents/{id}", {"text": id}).status in (200, 201)

        cluster.stop_node(2)
        cluster.stop_node(3)
        shutil.copytree(get_original_directory(3), successor_directory)
        select_successor()
        cluster.adopt_directory(3)
        cluster.join_node(3)
        wait_until(lambda: put_document("successor"))
        cluster.stop_node(1)
        cluster.stop_node(3)

        cluster.get_data_directory, cluster.get_peer_port = get_original_directory, get_original_port
        cluster.membership_arguments[3] = original_arguments
        cluster.start_node(2)
        cluster.start_node(3)
        expected_ids = ["successor", "original"] if poll_until(lambda: put_document("original"), 60) else ["successor"]
        cluster.stop_node(3)

        select_successor()
        cluster.start_node(1)
        cluster.join_node(3)
        assert not poll_until(lambda: list(successor_directory.glob("quarantine-*")), 60)
        paths = [f"{collection}/documents/{id}" for id in expected_ids]
        assert poll_until(lambda: all(cluster.send(1, "GET", path).status == 200 for path in paths), 20)
