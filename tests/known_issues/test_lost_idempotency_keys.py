"""Open bugs of forced recoveries soon after a reindex or the move of an alias."""

import shutil

import pytest

from support.cluster import Cluster
from support.system import wait_until


def recover_from_loss(cluster, lost_node):
    cluster.stop_node(lost_node)
    shutil.rmtree(cluster.get_data_directory(lost_node))
    cluster.force_recovery(1, [lost_node])
    cluster.start_node(lost_node)
    cluster.wait_until_green()


@pytest.mark.xfail(raises=AssertionError, reason="an old shard without its keys refuses before the new one is asked")
def test_retry_from_after_a_switch_gets_its_result_although_an_old_shard_was_lost():
    def put_document(id):
        return cluster.send(1, "PUT", f"{collection}/documents/{id}", {}, headers={"Idempotency-Key": f"key{id}"})

    with Cluster() as cluster:
        collection = cluster.create_collection(shards=3, replicas=1)
        cluster.send_checked(1, "POST", f"{collection}/reindex", {"shards": 1})
        wait_until(lambda: cluster.read_json(collection).get("shards") == 1)
        for id in range(40):
            wait_until(lambda id=id: put_document(id).status == 200)
        recover_from_loss(cluster, 2 if wait_until(lambda: cluster.list_shards(collection)[0]["leader"]) == 3 else 3)
        assert [put_document(id).status for id in range(40)] == [200] * 40


@pytest.mark.xfail(raises=AssertionError, reason="only the old shards of a reindex record that they have lost keys")
def test_retry_through_a_moved_alias_applies_once_although_an_old_shard_was_lost():
    def append_comment(id):
        path = f"/v1/collections/live/documents/{id}"
        return cluster.send(1, "PATCH", path, {"append": "comment"}, headers={"Idempotency-Key": f"key{id}"})

    with Cluster() as cluster:
        old, new = cluster.create_collection("old", shards=3, replicas=1), cluster.create_collection("new")
        cluster.send_checked(1, "PUT", "/v1/aliases/live", {"collection": "old"})
        cluster.write_bulk(old, [{"id": id, "text": "refund"} for id in range(40)])
        for id in range(40):
            wait_until(lambda id=id: append_comment(id).status == 200)
        cluster.write_bulk(new, [{"id": id, "text": "refund\ncomment"} for id in range(40)])
        cluster.send_checked(1, "PUT", "/v1/aliases/live", {"collection": "new"})
        recover_from_loss(cluster, 3)
        for id in range(40):
            append_comment(id)
        assert {document["text"] for document in cluster.scroll_documents(new).values()} == {"refund\ncomment"}
