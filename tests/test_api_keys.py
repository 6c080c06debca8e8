"""API keys across upgrades, retries and revocations."""

import base64
import shutil
import signal
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import Cluster
from support.requests import encode_lines
from support.shard_operations import drain_node
from support.system import BINARY, get_release_binary, run_checked_command, wait_until


@pytest.mark.parametrize("version", [5, 6])
def test_key_keeps_the_month_and_year_bounds_of_version_2(version):
    with Cluster(1, binary=get_release_binary(2), use_tls=True) as cluster:
        collection = cluster.create_collection()
        values = ["1850-01", "2024-10", "2024-25", "9999-12", "21 Main St", "2024-03-15", "2150-01-01"]
        cluster.write_bulk(collection, [{"id": value, "metadata": {"k": value}} for value in values])
        bounds = ["2024-03", "2024", "2100", "9999-12", "2024-25", "2100-02-31"]
        filters = [{"k": {operator: bound}} for operator in ("$gte", "$lt") for bound in bounds]
        keys = [cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search"], "filter": it}) for it in filters]

        def read_pages():
            return [cluster.send(1, "POST", f"{collection}/scroll", {}, api_key=key["secret"]).body for key in keys]

        expected = [page["documents"] for page in read_pages()]
        cluster.environments[1]["RAFTSEARCH_HOLD_CLUSTER_VERSION"] = str(version)
        cluster.replace_binary(1)
        wait_until(lambda: cluster.read_json("/v1/cluster/upgrade").get("cluster_version") == version)
        assert [page.get("documents") for page in read_pages()] == expected


@pytest.mark.parametrize("version", [1, 2, 3, 4, 5])
def test_key_reads_the_same_documents_through_both_releases_of_a_mixed_cluster(version):
    with Cluster(4, binary=get_release_binary(version), use_tls=True) as cluster:
        collection = cluster.create_collection(shards=8)
        cluster.write_bulk(collection, [{"id": it, "metadata": {"k": it}} for it in ("2024-01", "2024-10", "9999-12")])
        key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search"], "filter": {"k": {"$gte": "2024-03"}}})
        cluster.upgrade_all_nodes(get_release_binary(5))
        cluster.wait_until_upgraded()
        cluster.replace_binary(1)
        reads = [("scroll", {}, "documents"), ("changes", {"include_deletions": False}, "changes")]
        for route, body, field in reads:
            request = ("POST", f"{collection}/{route}", {**body, "timeout_ms": 20_000})
            upgraded, earlier = (cluster.send_checked(node, *request, api_key=key["secret"])[field] for node in (1, 2))
            assert sorted(it["id"] for it in upgraded) == sorted(it["id"] for it in earlier) != []


@pytest.mark.parametrize("document_count", [1, 2100])
def test_bulk_retry_with_any_other_api_key_applies_once(document_count):
    with Cluster(1, use_tls=True, binary=get_release_binary(2)) as cluster:

        def create_key(**scope):
            return cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["write"], **scope})["secret"]

        secrets = [create_key(), create_key(tenants=["a"]), create_key(tenants=["a"])]
        cluster.upgrade_all_nodes()
        secrets.append(create_key(tenants=["a"]))
        collection = cluster.create_collection(shards=1, multi_tenant=True)
        # Over 2,048 patches are committed in several parts.
        documents = [{"id": str(index), "tenant": "a"} for index in range(document_count)]
        cluster.write_bulk(collection, [{**it, "text": "subject"} for it in documents])
        for index, first_secret in enumerate(secrets):
            body = encode_lines([{**it, "op": "patch", "append": str(index)} for it in documents])
            for secret in (first_secret, *secrets):
                options = {"api_key": secret, "headers": {"Idempotency-Key": str(index)}}
                assert not cluster.send_checked(1, "POST", f"{collection}/bulk", body, **options)["errors"]
        texts = {it["text"] for it in cluster.scroll_documents(collection, tenant="a").values()}
        assert texts == {"subject\n0\n1\n2\n3"}


def test_retry_of_the_last_bulk_lines_of_several_tenants_does_not_apply_again():
    with Cluster(1, use_tls=True) as cluster:
        key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["write"], "tenants": ["a", "b"]})
        options = {"api_key": key["secret"], "headers": {"Idempotency-Key": "batch"}}
        lines = [{"id": "1", "tenant": tenant, "text": "first"} for tenant in ("a", "b")]
        for shard_count, expected_status in [(8, 200), (1, 409)]:
            collection = cluster.create_collection(f"tickets{shard_count}", shards=shard_count, multi_tenant=True)
            document = f"{collection}/documents/1?tenant=b"
            cluster.send_checked(1, "POST", f"{collection}/bulk", encode_lines(lines), **options)
            cluster.send_checked(1, "PUT", document, {"text": "later"})
            retry = cluster.send(1, "POST", f"{collection}/bulk", encode_lines(lines[1:]), **options)
            assert (retry.status, cluster.read_json(document)["text"]) == (expected_status, "later")


def test_open_reads_return_nothing_after_the_revocation():
    with Cluster(use_tls=True) as cluster, ThreadPoolExecutor(3) as pool:
        collection = cluster.create_collection(multi_tenant=True)
        key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["backup", "monitor"]})
        cluster.wait_until_green()
        leader = wait_until(lambda: cluster.list_shards(collection)[0]["leader"])
        reader, follower = set(cluster.nodes) - {leader}
        cluster.send_checked(reader, "GET", collection, api_key=key["secret"])
        for node in (leader, follower):
            cluster.signal_node(node, signal.SIGSTOP)
        paths = [f"{collection}/shards/0/export", f"{collection}/tenants?timeout_ms=60000", collection]
        reads = [pool.submit(cluster.send, reader, "GET", path, api_key=key["secret"]) for path in paths]
        time.sleep(0.25)  # The reader must have authenticated the reads, but not yet have detected the failures.
        cluster.signal_node(reader, signal.SIGSTOP)
        for node in (leader, follower):
            cluster.signal_node(node, signal.SIGCONT)
        wait_until(lambda: cluster.send(leader, "DELETE", f"/v1/keys/{key['id']}").status in (200, 404))
        cluster.write_bulk(collection, [{"id": "1", "tenant": "later"}], leader)
        cluster.signal_node(reader, signal.SIGCONT)
        for response in (read.result() for read in reads):
            assert not (response.body.get("document_count") or response.body.get("tenants")), response


@pytest.mark.parametrize(("route", "options"), [("search", {}), ("delete_by_query", {"dry_run": True})])
def test_open_search_returns_nothing_after_the_rotation_of_the_admin_key(route, options):
    with Cluster(1, use_tls=True) as cluster, ThreadPoolExecutor(1) as pool:
        collection = cluster.create_collection(shards=1)
        token = cluster.send_checked(1, "PUT", f"{collection}/documents/1", {})["token"]
        # The search waits for a later log index. A small index is the last byte before the token's checksum.
        content = bytearray(base64.urlsafe_b64decode(token + "==")[:-4])
        content[-1] += 10
        token = base64.urlsafe_b64encode(content + zlib.crc32(content).to_bytes(4, "little")).decode().rstrip("=")
        body = {"text": "ticket", "tokens": [token], "timeout_ms": 60_000, **options}
        search = pool.submit(cluster.send, 1, "POST", f"{collection}/{route}", body, api_key=cluster.admin_key)
        run_checked_command("rotate-admin-key", cluster.credentials)
        run_checked_command("rotate-admin-key", cluster.credentials, "--finish")
        wait_until(lambda: cluster.send(1, "GET", collection).status == 401)
        cluster.admin_key = (cluster.credentials / "admin-key").read_text().strip()
        for _ in range(10):
            cluster.send_checked(1, "PUT", f"{collection}/documents/2", {})
        assert search.result().status == 401


@pytest.mark.parametrize("version", [1, 2, 3])
def test_scores_of_a_key_with_a_filter_equal_those_without_the_hidden_documents(version):
    def create_document(index):
        text = "refund " * (index % 5) + ("merger AB-1234" if index % 3 else "mergers")
        return {"id": str(index), "text": text, "vector": [1, index], "metadata": {"public": index < 20}}

    with Cluster(use_tls=True, binary=get_release_binary(version) if version < 3 else BINARY) as cluster:
        collection, reference = cluster.create_collection(replicas=1), cluster.create_collection("reference")
        cluster.write_bulk(collection, [create_document(index) for index in range(200)])
        cluster.write_bulk(reference, [create_document(index) for index in range(20)])
        key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search"], "filter": {"public": True}})
        if version < 3:
            cluster.upgrade_all_nodes()
        for hidden_id in ("1", "2"):
            cluster.send_checked(1, "PATCH", f"{collection}/documents/{hidden_id}", {"metadata": {"public": False}})
            cluster.send_checked(1, "DELETE", f"{reference}/documents/{hidden_id}")
            for options in ({}, {"prefix": True}, {"fuzziness": 1}, {"filter": {"$id": "4"}}, {"vector": [1, 0]}):
                search = {"text": "AB-1234 refund merger", "consistency": "linearizable", **options}
                hits = cluster.send_checked(1, "POST", f"{collection}/search", search, api_key=key["secret"])["hits"]
                expected = cluster.send_checked(1, "POST", f"{reference}/search", search)["hits"]
                assert hits
                assert [hit | {"version": 0} for hit in hits] == [hit | {"version": 0} for hit in expected], options
            # This moves the documents from the memtables into segments.
            cluster.send_checked(1, "POST", f"{collection}/purge")


def test_response_limit_of_mget_counts_nothing_hidden():
    with Cluster(1, use_tls=True) as cluster:
        collection = cluster.create_collection()
        secret = "word " * 100_000
        lines = [
            {"id": "visible", "text": {"body": "hello", "notes": secret}, "metadata": {"public": True}},
            {"id": "private", "text": secret, "metadata": {"public": False}},
        ]
        cluster.write_bulk(collection, lines)
        grant = {"actions": ["search"], "filter": {"public": True}, "hidden_fields": ["text.notes"]}
        api_key = cluster.send_checked(1, "POST", "/v1/keys", grant)["secret"]
        for id, expected in [("private", None), ("visible", {"body": "hello"})]:
            body = {"ids": [id] * 300, "timeout_ms": 50_000}
            documents = cluster.send_checked(1, "POST", f"{collection}/mget", body, api_key=api_key)["documents"]
            assert [document and document["text"] for document in documents] == [expected] * 300


@pytest.mark.parametrize("version", [2, 3, 4])
def test_path_with_the_hash_of_a_hidden_key_reads_nothing(version):
    with Cluster(1, use_tls=True, binary=get_release_binary(version) if version < 4 else BINARY) as cluster:
        collection = cluster.create_collection(shards=1)
        cluster.write_bulk(
            collection, [{"id": "1", "text": "a"}, {"id": "2", "metadata": {"customer_email": "jo@example.com"}}]
        )
        grant = {"actions": ["search"], "hidden_fields": ["metadata.customer_email"]}
        api_key = cluster.send_checked(1, "POST", "/v1/keys", grant)["secret"]
        cluster.upgrade_all_nodes()
        path = "x97877.6eXRBx1r"  # It has the same XXH3 hash as the hidden key.
        for _ in range(2):
            response = cluster.send_checked(
                1,
                "POST",
                f"{collection}/search",
                {"filter": {"$id": "2"}, "facets": [path], "limit": 0, "consistency": "linearizable"},
                api_key=api_key,
            )
            assert response["facets"] == {path: []}
            cluster.send_checked(1, "DELETE", f"{collection}/documents/1")
            cluster.send_checked(1, "POST", f"{collection}/purge")  # It moves the document to a segment.


def test_hidden_external_version_is_not_exported_after_a_deletion():
    with Cluster(1, use_tls=True) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1", "external_version": 42}, {"op": "delete", "id": "1"}])
        for field, expected_status in [("metadata._external_version", 403), ("metadata.risk", 200)]:
            key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search"], "hidden_fields": [field]})
            response = cluster.send(1, "POST", f"{collection}/export_deleted_versions", {}, api_key=key["secret"])
            assert response.status == expected_status


@pytest.mark.parametrize(("shard_count", "visible_bytes"), [(1, 0), (3, 400_000)])
def test_feed_pages_do_not_depend_on_the_size_of_hidden_fields(shard_count, visible_bytes):
    with Cluster(1, use_tls=True) as cluster:
        key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search"], "hidden_fields": ["text.notes"]})

        def read_pages(hidden_bytes):
            collection = cluster.create_collection(f"hidden-{hidden_bytes}", shards=shard_count)
            for id in range(20):
                text = {"body": "a" + " " * visible_bytes, "notes": "a" + " " * hidden_bytes}
                cluster.write_bulk(collection, [{"id": str(id), "text": text}])
            pages, page = [], {"has_more": True, "cursor": None}
            while page["has_more"]:
                body = {"cursor": page["cursor"], "timeout_ms": 60_000}
                page = cluster.send_checked(1, "POST", f"{collection}/changes", body, api_key=key["secret"])
                pages.append([int(change["id"]) for change in page["changes"]])
            return pages

        pages = read_pages(600_000)
        assert pages == read_pages(0)
        assert sorted(id for page in pages for id in page) == list(range(20))


def test_end_of_a_filtered_feed_page_does_not_depend_on_the_size_of_hidden_fields():
    with Cluster(1, use_tls=True) as cluster:
        scope = {"actions": ["search"], "hidden_fields": ["text.notes"], "filter": {"is_public": True}}
        key = cluster.send_checked(1, "POST", "/v1/keys", scope)

        def read_pages(hidden_bytes):
            collection = cluster.create_collection(f"hidden-{hidden_bytes}")
            for id in range(4):
                line = {"id": str(id), "text": {"notes": " " * hidden_bytes}, "metadata": {"is_public": id != 1}}
                cluster.write_bulk(collection, [line])
            pages, page = [], {"has_more": True, "cursor": None}
            while page["has_more"]:
                body = {"cursor": page["cursor"], "limit": 3, "include_deletions": False, "timeout_ms": 60_000}
                page = cluster.send_checked(1, "POST", f"{collection}/changes", body, api_key=key["secret"])
                pages.append([int(change["id"]) for change in page["changes"]])
            return pages

        assert read_pages(3_500_000) == read_pages(0) == [[0, 2, 3], []]


def test_recovery_frees_the_id_for_which_a_new_node_waits():
    def list_members():
        return [member["id"] for member in cluster.read_json("/v1/cluster").get("nodes", [])]

    with Cluster(use_tls=True) as cluster:
        key, lost_nodes = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search"]}), [4, 5, 6, 7]
        for node in lost_nodes:
            cluster.join_node(node)
        wait_until(lambda: len(list_members()) == 7)
        cluster.wait_until_ready()
        for node in lost_nodes:
            cluster.stop_node(node)
        for node in lost_nodes:
            drain_node(cluster, node)
        wait_until(lambda: list_members() == [1, 2, 3])
        shutil.rmtree(cluster.get_data_directory(4))
        cluster.join_node(4)
        wait_until(lambda: "a drained node with this id may still run" in cluster.read_log(4))
        cluster.force_recovery(1, lost_nodes)
        wait_until(lambda: 4 in list_members(), 20)
        assert cluster.send(1, "DELETE", f"/v1/keys/{key['id']}", timeout=40).status == 200


def test_revocation_returns_after_a_recovery_and_joins():
    with Cluster(use_tls=True) as cluster:
        key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search"]})
        for node in (2, 3):
            cluster.stop_node(node)
        cluster.force_recovery(1, [2, 3])
        for node in (4, 5, 6):
            cluster.join_node(node)
        cluster.wait_until_ready()
        assert cluster.send(1, "DELETE", f"/v1/keys/{key['id']}", timeout=10).status == 200
