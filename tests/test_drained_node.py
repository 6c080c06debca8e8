"""A drained node keeps no documents, because no later purge reaches it."""

from support.cluster import Cluster
from support.system import wait_until


def test_drained_node_deletes_its_log_before_it_exits():
    with Cluster(4) as cluster:
        collection, directory = cluster.create_collection(shards=8), cluster.get_data_directory(4)
        cluster.write_bulk(collection, [{"id": str(index), "text": "confidential"} for index in range(100)])

        def has_text():
            return any(path.is_file() and b"confidential" in path.read_bytes() for path in directory.rglob("*"))

        wait_until(has_text)
        wait_until(lambda: cluster.send(1, "DELETE", "/v1/cluster/nodes/4").status == 200)
        assert cluster.processes[4].wait(120) == 0
        assert not has_text()

        # This is what a crash during the deletion leaves.
        (directory / "removed-node-4-data").mkdir()
        (directory / "removed-node-4-data" / "1.wal").write_text("confidential")
        cluster.start_node(4)
        assert cluster.processes[4].wait(60) == 0
        assert not has_text()
        assert len(cluster.scroll_documents(collection)) == 100
