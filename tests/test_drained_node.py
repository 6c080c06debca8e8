"""A drained node keeps no documents, because no later purge reaches it, unless it has the last copy of a shard."""

import socket

import pytest

from support.cluster import Cluster
from support.system import poll_until, wait_until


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


def test_start_deletes_the_data_of_a_drained_node_that_was_killed_during_its_shutdown():
    with Cluster(4) as cluster, socket.create_connection(("127.0.0.1", cluster.get_port(4))) as connection:
        collection, directory = cluster.create_collection(shards=4), cluster.get_data_directory(4)
        # A request without its body delays the shutdown.
        connection.sendall(f"POST {collection}/count HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n".encode())
        cluster.send_checked(1, "DELETE", "/v1/cluster/nodes/4")
        wait_until((directory / "removed-node-4").exists)
        cluster.stop_node(4)
        cluster.start_node(4)
        assert cluster.processes[4].wait(60) == 0
        assert not (directory / "data").exists()


@pytest.mark.parametrize("keeps_copy", [True, False])
def test_removed_node_keeps_the_last_copy_of_a_shard_until_a_recovery_decides(keeps_copy):
    with Cluster(5) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1"}])
        cluster.wait_until_green()

        def list_holders(node):
            return [replica["node"] for replica in cluster.list_shards(collection, node)[0]["replicas"]]

        drained, other, _ = list_holders(1)
        cluster.stop_node(drained)
        wait_until(lambda: cluster.send(other, "DELETE", f"/v1/cluster/nodes/{drained}").status == 200)
        wait_until(lambda: len(cluster.read_json("/v1/cluster", other).get("nodes", [])) == 4)
        lost_nodes = list_holders(other)
        [survivor] = set(cluster.nodes) - {drained, *lost_nodes}
        for node in lost_nodes:
            cluster.stop_node(node)
            cluster.erase_directory(node)
        cluster.start_node(drained)
        path, request = "/v1/cluster/recovery", {"lost_nodes": lost_nodes}
        wait_until(lambda: cluster.send(survivor, "POST", path, request).body.get("skipped"))
        cluster.force_recovery(survivor, lost_nodes)
        assert not poll_until(cluster.get_exit_codes, 3)

        decision = {"source_node": drained} if keeps_copy else {"damaged_nodes": [drained]}
        request = {**request, **decision, "accept_data_loss": True}
        wait_until(lambda: cluster.send(survivor, "POST", path, request).status == 200)
        for node in lost_nodes:
            cluster.join_node(node, survivor)
        assert cluster.processes[drained].wait(60) == 0
        assert not (cluster.get_data_directory(drained) / "data").exists()
        cluster.wait_until_green(survivor)
        assert list(cluster.scroll_documents(collection, survivor)) == (["1"] if keeps_copy else [])
