"""The original of an adopted directory starts again, beside a node that was down during the adoption."""

import shutil

from support.cluster import Cluster
from support.system import poll_until, wait_until


def test_original_of_an_adopted_directory_loses_no_acknowledged_write(tmp_path):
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
        wait_until(lambda: "waiting for every member" in cluster.read_log(3) or put_document("successor"))
        expected_ids = ["successor"] if put_document("successor") else []
        cluster.stop_node(1)
        cluster.stop_node(3)

        cluster.get_data_directory, cluster.get_peer_port = get_original_directory, get_original_port
        cluster.membership_arguments[3] = original_arguments
        cluster.start_node(2)
        cluster.start_node(3)
        wait_until(lambda: put_document("original"))
        cluster.stop_node(3)

        select_successor()
        cluster.start_node(1)
        cluster.join_node(3)
        paths = [f"{collection}/documents/{id}" for id in [*expected_ids, "original"]]
        assert poll_until(lambda: all(cluster.send(1, "GET", path).status == 200 for path in paths), 60)
        cluster.wait_until_green()
