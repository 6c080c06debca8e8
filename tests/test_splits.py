"""A shard splits online, and no answer, position or record changes."""

import itertools
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from raftsearch import Client

from support.backups import back_up, restore_backup
from support.cluster import Cluster
from support.disks import find_files_containing
from support.proxy import Proxy
from support.requests import encode_lines
from support.system import run_checked_command, wait_until
from support.tenants import ROUTED, SIZES, list_span, load_tenants, read_answers, reindex, send_line


def split_tenant(cluster, collection, tenant="large", node=1):
    """Split the first shard that can hold `tenant`, and return its children."""
    shard = cluster.send_checked(node, "GET", f"{collection}/shards?tenant={tenant}")["shards"][0]["shard"]
    return cluster.send_checked(node, "POST", f"{collection}/shards/{shard}/split")["shards"]


def sum_digests(cluster, collection):
    shards = cluster.send_checked(1, "GET", f"{collection}/shards?digest=true")["shards"]
    newest = [max(shard["replicas"], key=lambda replica: replica["applied_index"]) for shard in shards]
    return sum(int(replica["digest"], 16) for replica in newest) % 2**128


def read_feed(cluster, collection, page):
    """Return the changes after `page`, and the last page."""
    changes = []
    while True:
        page = cluster.send_checked(3, "GET", f"{collection}/changes?cursor={page['cursor']}")
        changes += page["changes"]
        if not page["has_more"]:
            return changes, page


@pytest.mark.parametrize("routing", ["hash", "tenant"])
def test_answers_tokens_and_records_survive_splits_backups_and_a_reindex(tmp_path, routing):
    with Cluster() as cluster:
        collection = cluster.create_collection(shards=2, multi_tenant=True, routing=routing)
        tokens = load_tenants(cluster, collection)
        records = [{"tenant": "large", "id": f"gone{number}", "external_version": 10} for number in range(16)]
        cluster.write_bulk(collection, [{"op": "delete", **record} for record in records])
        lines = encode_lines([{"tenant": "large", "id": f"keyed{number}", "text": "keyed"} for number in range(100)])
        keyed_bulk = (1, "POST", f"{collection}/bulk", lines)
        first_result = cluster.send_checked(*keyed_bulk, headers={"Idempotency-Key": "1"})
        expected, digest = read_answers(cluster, collection), sum_digests(cluster, collection)
        back_up(cluster, tmp_path)
        for first_child in (2, 4, 6):
            assert split_tenant(cluster, collection) == [first_child, first_child + 1]
            assert read_answers(cluster, collection) == expected
            assert read_answers(cluster, collection, tokens) == expected
            assert cluster.send_checked(*keyed_bulk, headers={"Idempotency-Key": "1"}) == first_result
            assert sum_digests(cluster, collection) == digest
        assert len(cluster.send_checked(1, "POST", f"{collection}/export_deleted_versions", {})["versions"]) == 16
        cluster.create_collection(shards=2, multi_tenant=True, routing=routing)
        assert cluster.read_json(collection)["shards"] == 5
        back_up(cluster, tmp_path)
        reindex(cluster, "--shards=2")
        split_tenant(cluster, collection)
        assert read_answers(cluster, collection) == expected
        assert read_answers(cluster, collection, tokens) == expected
        cluster.send_checked(1, "DELETE", collection)
        restore_backup(cluster, tmp_path)
        assert read_answers(cluster, collection) == expected
        for record in records:
            assert send_line(cluster, collection, record | {"external_version": 5}) == "version_conflict"


def test_feed_returns_each_change_once_across_splits():
    with Cluster() as cluster:
        collection = cluster.create_collection(shards=1, **ROUTED)
        load_tenants(cluster, collection)
        first_page = cluster.send_checked(1, "GET", f"{collection}/changes?limit=100")
        split_tenant(cluster, collection)
        changes, page = read_feed(cluster, collection, first_page)
        keys = [(change["tenant"], change["id"]) for change in first_page["changes"] + changes]
        assert len(keys) == len(set(keys)) == sum(SIZES.values())
        for ids in (range(20), range(20, 40)):
            cluster.write_bulk(collection, [{"op": "delete", "tenant": "large", "id": str(number)} for number in ids])
            split_tenant(cluster, collection)
        assert sorted(int(change["id"]) for change in read_feed(cluster, collection, page)[0]) == list(range(40))


def test_no_request_fails_during_splits():
    with Cluster() as cluster, Client([cluster.get_url()]) as client, ThreadPoolExecutor() as executor:
        collection = cluster.create_collection(shards=1)
        is_finished = threading.Event()

        def write_and_search(node):
            for number in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count()):
                word = f"word{node}x{number}"
                token = cluster.send_checked(node, "PUT", f"{collection}/documents/{word}", {"text": word})["token"]
                request = {"text": word, "tokens": [token]}
                hits = cluster.send_checked(node % 3 + 1, "POST", f"{collection}/search", request)["hits"]
                assert [hit["id"] for hit in hits] == [word]

        futures = [executor.submit(write_and_search, node) for node in (1, 2, 3)]
        try:
            for shard in range(8):
                assert client.split_shard("tickets", shard) == [2 * shard + 1, 2 * shard + 2]
        finally:
            is_finished.set()
        for future in futures:
            future.result()
        assert client.split_shard("tickets", 0) == [1, 2]
        assert cluster.send(1, "POST", f"{collection}/shards/99/split").status == 404
        assert cluster.send(1, "POST", f"{collection}/shards/first/split").status == 400


def test_purge_erases_a_document_from_the_parent_and_the_sibling():
    with Cluster() as cluster:
        collection = cluster.create_collection(shards=1, **ROUTED)
        path = f"{collection}/documents/secret?tenant=large"
        cluster.send_checked(1, "PUT", path, {"text": "zebracrossing"})
        load_tenants(cluster, collection)
        split_tenant(cluster, collection)
        cluster.send_checked(1, "DELETE", path)
        assert find_files_containing(cluster.get_data_directory(1), "zebracrossing")
        cluster.send_checked(1, "POST", f"{collection}/purge")
        for node in cluster.nodes:
            assert not find_files_containing(cluster.get_data_directory(node), "zebracrossing")


def test_shards_split_until_none_exceeds_max_shard_documents():
    with Cluster() as cluster, Client([cluster.get_url()]) as client:
        collection = cluster.create_collection(shards=1, max_shard_documents=1000, **ROUTED)
        load_tenants(cluster, collection)

        def list_sizes():
            return [shard.get("documents", 9999) for shard in cluster.list_shards(collection)]

        wait_until(lambda: max(list_sizes()) <= 1000)
        client.update_settings("tickets", max_shard_documents=400)
        wait_until(lambda: max(list_sizes()) <= 400)
        assert sum(list_sizes()) == sum(SIZES.values())
        assert len(list_span(cluster, collection, "large")) >= 3
        assert all(len(list_span(cluster, collection, tenant)) == 1 for tenant in SIZES if tenant != "large")
        assert cluster.send(1, "PATCH", collection, {"max_shard_documents": 0}).status == 400


def test_forced_recovery_keeps_the_splits_that_its_metadata_missed():
    with Cluster(5) as cluster:
        collection = cluster.create_collection(shards=1, replicas=5, **ROUTED)
        load_tenants(cluster, collection)
        cluster.wait_until_green()
        expected = read_answers(cluster, collection)
        cluster.stop_node(1, signal.SIGTERM)
        children = split_tenant(cluster, collection, node=2)
        wait_until(lambda: all(it["replicas"][1]["state"] == "ready" for it in cluster.list_shards(collection, 2)))
        for node in (3, 4, 5):
            cluster.stop_node(node)
        cluster.start_node(1)
        request = {"lost_nodes": [3, 4, 5], "source_node": 1, "accept_data_loss": True}
        wait_until(lambda: cluster.send(2, "POST", "/v1/cluster/recovery", request).status == 200)
        wait_until(lambda: all(cluster.read_json(collection, node) for node in (1, 2)))
        assert [shard["shard"] for shard in cluster.list_shards(collection)] == children
        run_checked_command("export", "tickets", "--url", cluster.get_url())
        assert read_answers(cluster, collection) == expected


def test_keyed_retry_after_a_reindex_splits_no_new_shard():
    with Cluster() as cluster:
        collection = cluster.create_collection(shards=1)
        request, headers = (1, "POST", f"{collection}/shards/0/split"), {"Idempotency-Key": "1"}
        assert cluster.send_checked(*request, headers=headers) == {"shards": [1, 2]}
        reindex(cluster, "--shards=3")
        assert cluster.send_checked(*request, headers=headers) == {"shards": [1, 2]}
        assert [shard["shard"] for shard in cluster.list_shards(collection)] == [0, 1, 2]
        assert cluster.send_checked(*request) == {"shards": [3, 4]}


@pytest.mark.parametrize("routing", ["hash", "tenant"])
def test_backup_finishes_although_every_export_is_followed_by_splits(tmp_path, routing):
    with Cluster() as cluster:
        collection = cluster.create_collection(shards=3, multi_tenant=True, routing=routing)
        load_tenants(cluster, collection)
        expected, unsplit_shards = read_answers(cluster, collection), [2, 0, 3, 1, 5, 4, 9, 6]

        def split_after_export(request, forward):
            response = forward(request)
            if "/shards/" in request.path and unsplit_shards:
                cluster.send_checked(1, "POST", f"{collection}/shards/{unsplit_shards.pop(0)}/split")
            return response

        with Proxy(cluster.get_port(1), split_after_export) as proxy:
            run_checked_command("backup", tmp_path, "--url", proxy.url, "--concurrency=1")
        assert not unsplit_shards
        cluster.send_checked(1, "DELETE", collection)
        restore_backup(cluster, tmp_path)
        assert read_answers(cluster, collection) == expected


def test_deletions_and_conditional_writes_cross_a_split_through_an_alias():
    with Cluster() as cluster, Client([cluster.get_url()]) as client:
        collection = cluster.create_collection(shards=1, **ROUTED)
        load_tenants(cluster, collection)
        client.set_alias("current", "tickets")
        paths = [f"/v1/collections/current/documents/new{number}?tenant=large" for number in range(16)]
        tokens = [cluster.send_checked(1, "PUT", path, {"text": "old"})["token"] for path in paths]
        assert client.split_shard("current", 0) == [1, 2]
        for path, token in zip(paths, tokens, strict=True):
            statuses = [cluster.send(2, "PUT", f"{path}&if_version={token}", {"text": "new"}).status for _ in range(2)]
            assert statuses == [200, 409]
        with ThreadPoolExecutor() as executor:
            splits = [executor.submit(client.split_shard, "current", shard) for shard in (1, 2)]
            deletion = cluster.send_checked(3, "DELETE", "/v1/collections/current/tenants/large")
        assert sorted(child for split in splits for child in split.result()) == [3, 4, 5, 6]
        assert deletion["deleted"] == SIZES["large"] + len(paths)
        assert client.get_collection("tickets").document_count == sum(SIZES.values()) - SIZES["large"]


def test_export_and_merge_follow_a_reindex_and_a_split_of_shard_0(tmp_path):
    with Cluster() as cluster:
        collection = cluster.create_collection(shards=1, multi_tenant=True)
        load_tenants(cluster, collection)
        back_up(cluster, tmp_path / "backups")
        reindex(cluster, "--shards=2")
        cluster.send_checked(1, "POST", f"{collection}/shards/0/split")
        cluster.send_checked(1, "DELETE", f"{collection}/tenants/large")
        restore_backup(cluster, tmp_path / "backups", "--merge")
        run_checked_command("export", "tickets", tmp_path / "tickets.jsonl", "--url", cluster.get_url())
        assert len((tmp_path / "tickets.jsonl").read_text().splitlines()) == sum(SIZES.values())
