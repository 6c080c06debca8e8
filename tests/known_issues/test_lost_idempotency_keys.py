"""An open bug of forced recoveries soon after a reindex."""

import shutil

import pytest

from support.cluster import Cluster
from support.system import wait_until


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
        lost_node = 2 if wait_until(lambda: cluster.list_shards(collection)[0]["leader"]) == 3 else 3
        cluster.stop_node(lost_node)
        shutil.rmtree(cluster.get_data_directory(lost_node))
        cluster.force_recovery(1, [lost_node])
        cluster.start_node(lost_node)
        cluster.wait_until_green()
        assert [put_document(id).status for id in range(40)] == [200] * 40
