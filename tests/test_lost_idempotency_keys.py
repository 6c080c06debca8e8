"""Forced recoveries soon after a reindex or the move of an alias."""

import re

from support.cluster import Cluster
from support.system import run_checked_command, wait_until


def require_wait(cluster, lost_node):
    """Erase `lost_node`, and check that its recovery waits for the expiry of idempotency keys."""
    cluster.stop_node(lost_node)
    cluster.erase_directory(lost_node)
    request = {"lost_nodes": [lost_node]}
    wait_until(lambda: cluster.send(1, "POST", "/v1/cluster/recovery", request).status == 200)
    assert 0 < cluster.send_checked(1, "POST", "/v1/cluster/recovery", request).get("wait_seconds", 0) <= 600
    response = cluster.send(1, "POST", "/v1/cluster/recovery", request | {"accept_data_loss": True})
    assert response.status == 400
    assert "accept_repeated_writes" in response.body["error"]["message"]


def test_keyed_writes_succeed_after_the_recovery_of_an_old_shard():
    def put_document(id):
        return cluster.send(1, "PUT", f"{collection}/documents/{id}", {}, headers={"Idempotency-Key": f"key{id}"})

    with Cluster() as cluster:
        collection = cluster.create_collection(shards=3, replicas=1)
        for id in range(40):
            wait_until(lambda id=id: put_document(id).status == 200)
        cluster.send_checked(1, "POST", f"{collection}/reindex", {"shards": 1})
        wait_until(lambda: cluster.read_json(collection).get("shards") == 1)
        versions = [wait_until(lambda id=id: put_document(id).body.get("version")) for id in range(40, 80)]
        lost_node = 2 if wait_until(lambda: cluster.list_shards(collection)[0]["leader"]) == 3 else 3
        require_wait(cluster, lost_node)
        command = ["recover", "--url", cluster.get_url(), "--lost-nodes", str(lost_node)]
        assert re.search(r"The recovery waits \d+ s", run_checked_command(*command).stdout)
        run_checked_command(*command, "--accept-data-loss", "--accept-repeated-writes")
        cluster.start_node(lost_node)
        cluster.wait_until_green()
        assert [put_document(id).body.get("version") for id in range(40, 80)] == versions
        assert [put_document(id).status for id in range(80, 120)] == [200] * 40


def test_retry_through_a_moved_alias_applies_once_although_an_old_shard_was_lost():
    def append_comment(id):
        path = f"/v1/collections/live/documents/{id}?timeout_ms=300"
        return cluster.send(1, "PATCH", path, {"append": "comment"}, headers={"Idempotency-Key": f"key{id}"})

    with Cluster() as cluster:
        old, new = cluster.create_collection("old", shards=3, replicas=1), cluster.create_collection("new")
        cluster.send_checked(1, "PUT", "/v1/aliases/live", {"collection": "old"})
        cluster.write_bulk(old, [{"id": id, "text": "refund"} for id in range(40)])
        for id in range(40):
            wait_until(lambda id=id: append_comment(id).status == 200)
        cluster.write_bulk(new, [{"id": id, "text": "refund\ncomment"} for id in range(40)])
        cluster.send_checked(1, "PUT", "/v1/aliases/live", {"collection": "new"})
        require_wait(cluster, 3)
        for id in range(40):
            append_comment(id)
        assert {document["text"] for document in cluster.scroll_documents(new).values()} == {"refund\ncomment"}
