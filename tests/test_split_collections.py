"""Requests to a collection whose shards have split."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.backups import back_up, restore_backup
from support.cluster import Cluster
from support.disks import inject_fault
from support.requests import encode_lines
from support.shard_operations import count_documents, create_filled_collection, purge_collection, split_shards
from support.system import BINARY, get_release_binary, poll_until, run_checked_command, wait_until


def test_retry_of_a_keyed_bulk_request_with_an_invalid_line_finishes_after_a_split():
    lines = [{"id": str(id), "metadata": {"padding": "x" * 20_000}} for id in range(700)]  # Two log entries.
    body = encode_lines([*lines, {"op": "patch", "id": "0", "append": "", "vector": [1, 0]}])
    with Cluster(1) as cluster:
        collection = create_filled_collection(cluster, 1)

        def send_bulk(timeout_ms):
            path = f"{collection}/bulk?timeout_ms={timeout_ms}"
            return cluster.send(1, "POST", path, body, headers={"Idempotency-Key": "key"})

        with inject_fault(cluster, [1], "fdatasync", "delay_enter=300s"):
            send_bulk(10_000)  # The deadline passes during the sync of the first entry.
        wait_until(lambda: 1 < (count_documents(cluster, collection) or 0) < 700)
        split_shards(cluster, collection)
        wait_until(lambda: count_documents(cluster, collection))
        items = send_bulk(30_000).require_success()["items"]
        assert Counter(item["error"]["code"] for item in items if "error" in item) == {"invalid_request": 1}
        assert count_documents(cluster, collection, timeout_ms=30_000) == 700


def test_reindex_to_the_current_shard_count_renumbers_split_shards():
    with Cluster(1) as cluster:
        collection = create_filled_collection(cluster)
        split_shards(cluster, collection)
        purge_collection(cluster, collection)
        wait_until(lambda: cluster.send(1, "POST", f"{collection}/reindex", {"shards": 2}).status in (200, 202))
        assert poll_until(lambda: {shard["shard"] for shard in cluster.list_shards(collection)} == {0, 1}, 10)


def test_creation_request_stays_valid_after_the_restore_of_a_split_collection(tmp_path):
    settings = {"multi_tenant": True, "routing": "tenant", "dimensions": 2, "shards": 1}
    with Cluster(1) as cluster:
        collection = cluster.create_collection(**settings)
        cluster.write_bulk(collection, [{"tenant": f"t{id % 10}", "id": id} for id in range(100)])
        split_shards(cluster, collection)
        cluster.create_collection(**settings)
        back_up(cluster, tmp_path)
        cluster.send_checked(1, "DELETE", collection)
        restore_backup(cluster, tmp_path)
        response = cluster.send(1, "PUT", collection, settings)
        assert response.status == 200, response


@pytest.mark.parametrize(("routing", "backup_release"), [("hash", None), ("tenant", None), ("tenant", 4)])
def test_initial_shard_count_outlasts_restores_and_reindexes(tmp_path, routing, backup_release):
    settings = {"multi_tenant": True, "routing": routing, "dimensions": 2, "shards": 2}
    with Cluster(1) as cluster:
        collection = cluster.create_collection(**settings)
        cluster.write_bulk(collection, [{"tenant": f"t{id % 10}", "id": id} for id in range(100)])
        cluster.send_checked(1, "POST", f"{collection}/shards/0/split")
        for index, binary in enumerate([get_release_binary(backup_release) if backup_release else BINARY, BINARY]):
            back_up(cluster, tmp_path / str(index), binary=binary)
            cluster.send_checked(1, "DELETE", collection)
            restore_backup(cluster, tmp_path / str(index))

        def list_statuses():
            requests = ({**settings, "analyzer": "english", "shards": count} for count in (1, 2, 3, 4))
            return [cluster.send(1, "PUT", collection, request).status for request in requests]

        run_checked_command("reindex", "tickets", "--analyzer=english", "--url", cluster.get_url())
        assert list_statuses() == [409, 200, 200, 409]
        run_checked_command("reindex", "tickets", "--shards=3", "--url", cluster.get_url())
        assert list_statuses() == [409, 409, 200, 409]
        run_checked_command("reindex", "tickets", "--shards=4", "--url", cluster.get_url())
        assert list_statuses() == [409, 409, 409, 200]


def test_split_that_meets_the_switch_of_a_reindex_does_not_deny_the_collection():
    with Cluster(3) as cluster, ThreadPoolExecutor(6) as pool:
        collection = cluster.create_collection(shards=2)
        cluster.write_bulk(collection, [{"id": id} for id in range(200)])

        def split_after_reindex(node):
            while (response := cluster.send(node, "POST", f"{collection}/shards/0/split")).status == 409:
                pass
            return response.status

        for count in [4, 7] * 4:
            wait_until(
                lambda count=count: cluster.send(1, "POST", f"{collection}/reindex", {"shards": count}).status == 200
            )
            assert 404 not in list(pool.map(split_after_reindex, cluster.nodes * 2))


def test_initial_shard_count_is_between_one_and_the_shard_count():
    with Cluster(1) as cluster:
        for count, expected_status in [(0, 400), (3, 400), (2, 200)]:
            request = {"dimensions": 2, "shards": 2, "initial_shards": count}
            assert cluster.send(1, "PUT", "/v1/collections/tickets", request).status == expected_status
