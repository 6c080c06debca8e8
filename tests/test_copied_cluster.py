"""Versions and tokens of a cluster that starts on copied files."""

import pytest

from support.cluster import Cluster
from support.disks import copy_directory
from support.system import wait_until


@pytest.mark.parametrize("node_count", [1, 3])
def test_version_of_a_lost_write_matches_no_other_write(tmp_path, node_count):
    def restart_nodes(copy_files):
        cluster.stop_all_nodes()
        for node in cluster.nodes:
            copy_files(cluster.get_data_directory(node), tmp_path / f"copy{node}")
        cluster.start_all_nodes()

    def put_document(text):
        return wait_until(lambda: (response := cluster.send(1, "PUT", path, {"text": text})).status == 200 and response)

    with Cluster(node_count) as cluster:
        collection = cluster.create_collection(shards=1)
        path = f"{collection}/documents/1"
        kept_write = cluster.write_bulk(collection, [{"id": "kept"}])[0]
        cursor = cluster.send_checked(1, "GET", f"{collection}/changes")["cursor"]
        restart_nodes(copy_directory)
        lost_writes = [put_document("lost").body for _ in range(20)]
        for _ in range(2):
            restart_nodes(lambda directory, copy: copy_directory(copy, directory))
            later_writes = [put_document("later").body for _ in range(10)]
            for write in lost_writes:
                assert cluster.send(1, "PUT", f"{path}?if_version={write['version']}", {}).status == 409
                assert cluster.send(1, "PUT", f"{path}?if_version={write['token']}", {}).status == 400
            changes = cluster.send_checked(1, "GET", f"{collection}/changes?cursor={cursor}")["changes"]
            assert [change["version"] for change in changes] == [later_writes[-1]["version"]]
            cluster.send_checked(1, "POST", f"{collection}/count", {"tokens": [kept_write["token"]]})
            cluster.send_checked(1, "PUT", f"{collection}/documents/kept?if_version={kept_write['version']}", {})
            cluster.send_checked(1, "PUT", f"{path}?if_version={later_writes[-1]['version']}", {})
            lost_writes += later_writes
