"""Feed cursors after all data directories have returned to a copy."""

import signal

import pytest

from support.cluster import Cluster
from support.disks import copy_directory


@pytest.mark.parametrize("new_write_count", [10, 30], ids=["equal log length", "longer log"])
def test_only_later_feed_cursors_expire_after_all_directories_return_to_a_copy(tmp_path, new_write_count):
    with Cluster(1) as cluster:

        def read_page(**request):
            return cluster.send(1, "POST", f"{collection}/changes", request)

        def restart_and_write(source, destination, write_count):
            cluster.stop_node(1, signal.SIGTERM)
            copy_directory(source, destination)
            cluster.start_node(1)
            cluster.wait_until_ready()
            for index in range(write_count):
                cluster.write_bulk(collection, [{"id": str(index)}])

        collection, directory = cluster.create_collection(), cluster.get_data_directory(1)
        cluster.write_bulk(collection, [{"id": "first"}, {"id": "second"}])
        # A purge writes a checkpoint.
        cluster.send_checked(1, "POST", f"{collection}/purge")
        earlier_cursor = read_page().body["cursor"]
        restart_and_write(directory, tmp_path / "copy", 10)
        later_cursors = [read_page(**request).body["cursor"] for request in ({}, {"cursor": "now"}, {"limit": 1})]
        restart_and_write(tmp_path / "copy", directory, new_write_count)
        assert [read_page(cursor=cursor).code for cursor in later_cursors] == ["cursor_expired"] * 3
        assert len(read_page(cursor=earlier_cursor).body["changes"]) == new_write_count
