"""Tenant routing gives the answers of hash routing, and needs only the shards that can hold the tenant."""

import random
import signal

import pytest
from raftsearch import ApiError, Client

from support.backups import back_up, restore_backup
from support.cluster import Cluster
from support.disks import copy_stopped_directory, find_files_containing
from support.system import run_checked_command, run_command, wait_until
from support.tenants import ROUTED, SIZES, list_span, load_tenants, read_answers, reindex, send_line


def test_answers_tokens_and_records_survive_conversions_and_restores(tmp_path):
    with Cluster() as cluster:
        collection = cluster.create_collection(shards=3, multi_tenant=True)
        tokens = load_tenants(cluster, collection)
        records = [
            {"tenant": tenant, "id": f"{field}{number}", field: 10}
            for tenant in ("large", "small3")
            for field in ("external_version", "source_version")
            for number in range(4)
        ]
        cluster.write_bulk(collection, [{"op": "delete", **record} for record in records])
        keyed_put = (1, "PUT", f"{collection}/documents/keyed?tenant=large", {"text": "keyed"})
        first_result = cluster.send_checked(*keyed_put, headers={"Idempotency-Key": "1"})
        expected = read_answers(cluster, collection)
        back_up(cluster, tmp_path / "hash")
        for options, span_sizes in [
            (("--routing=tenant", "--shards=8"), [range(4, 7), [1]]),
            (("--shards=5",), [range(3, 5), [1]]),
            (("--routing=hash",), [[5], [5]]),
            (("--routing=tenant",), [range(3, 5), [1]]),
        ]:
            reindex(cluster, *options)
            for tenant, sizes in zip(("large", "small3"), span_sizes, strict=True):
                assert len(list_span(cluster, collection, tenant)) in sizes
            assert read_answers(cluster, collection, tokens) == expected
            assert cluster.send_checked(*keyed_put, headers={"Idempotency-Key": "1"}) == first_result
            for record in records:
                late_put = {name: 5 if value == 10 else value for name, value in record.items()}
                assert send_line(cluster, collection, late_put) == "version_conflict", (options, record)
        back_up(cluster, tmp_path / "tenant")
        # Release 0.3.0 would restore a manifest of format 3 with hash routing.
        assert find_files_containing(tmp_path / "tenant", '"format_version":4')
        for source, routing, large_sizes in [
            ("hash", ["--routing=tenant"], range(4, 7)),
            ("tenant", [], range(4, 7)),
            ("tenant", ["--routing=hash"], [8]),
        ]:
            cluster.send_checked(1, "DELETE", collection)
            restore_backup(cluster, tmp_path / source, "--shards=8", *routing)
            assert len(list_span(cluster, collection, "large")) in large_sizes
            assert read_answers(cluster, collection) == expected
            for record in filter(lambda record: "external_version" in record, records):
                assert send_line(cluster, collection, record | {"external_version": 5}) == "version_conflict"


def test_reindex_cuts_new_ranges_only_if_the_current_ones_are_uneven():
    with Cluster(1) as cluster:
        collection = cluster.create_collection(shards=8, **ROUTED)
        load_tenants(cluster, collection)
        assert len(list_span(cluster, collection, "large")) == 1
        reindex(cluster, "--routing=tenant")
        assert len(list_span(cluster, collection, "large")) >= 4
        assert "reindex" not in cluster.send_checked(1, "POST", f"{collection}/reindex", {"routing": "tenant"})


def test_lost_shards_affect_only_their_own_tenants():
    with Cluster() as cluster:
        collection = cluster.create_collection(shards=12, replicas=1, tenant_sizes=SIZES, **ROUTED)
        tokens = load_tenants(cluster, collection)
        spans = {tenant: set(list_span(cluster, collection, tenant)) for tenant in SIZES}
        leaders = [shard["leader"] for shard in cluster.list_shards(collection)]
        victim = leaders[min(spans["large"])]
        lost = {shard for shard, leader in enumerate(leaders) if leader == victim}
        tenant = next(tenant for tenant, span in spans.items() if not span & lost)
        node = min(set(cluster.nodes) - {victim})
        cluster.stop_node(victim)
        wait_until(lambda: cluster.read_json("/v1/collections", node))

        def search(**request):
            return cluster.send(node, "POST", f"{collection}/search", {"text": "refund", **request})

        response = search(tenant=tenant, tokens=tokens, consistency="linearizable").require_success()
        assert (response["total_shards"], response["unreachable_shards"], len(response["hits"])) == (1, [], 10)
        expected = sorted(spans["large"] & lost)
        assert search(tenant=tenant, shared_tenant="large").error["unreachable_shards"] == expected
        assert search(tenant="large", allow_partial=True).require_success()["unreachable_shards"] == expected

        cluster.send_checked(node, "DELETE", f"{collection}/documents/absent?tenant={tenant}&external_version=7")
        page = cluster.send_checked(node, "POST", f"{collection}/export_deleted_versions", {"tenant": tenant})
        assert [version["external_version"] for version in page["versions"]] == [7]
        page = cluster.send_checked(node, "GET", f"{collection}/changes?tenant={tenant}")
        assert (len(page["changes"]), page["has_more"]) == (SIZES[tenant], False)
        cluster.send_checked(node, "POST", f"{collection}/delete_by_query", {"tenant": tenant, "text": "card"})
        remaining = cluster.scroll_documents(collection, node, tenant=tenant, consistency="linearizable")
        assert sorted(map(int, remaining)) == list(range(0, SIZES[tenant], 11))
        cluster.send_checked(node, "DELETE", f"{collection}/tenants/{tenant}")
        page = cluster.send_checked(node, "GET", f"{collection}/changes?tenant={tenant}&cursor={page['cursor']}")
        assert len(page["changes"]) == SIZES[tenant]


def test_forced_recovery_rebuilds_the_ranges_of_a_reindex_that_its_metadata_missed():
    with Cluster(5) as cluster:
        collection = cluster.create_collection(replicas=5, multi_tenant=True)
        load_tenants(cluster, collection)
        cluster.wait_until_green()
        expected = read_answers(cluster, collection)
        cluster.stop_node(1, signal.SIGTERM)
        run_checked_command("reindex", "tickets", "--routing=tenant", "--shards=6", "--url", cluster.get_url(2))
        ranges = [shard["range"] for shard in cluster.list_shards(collection, 2)]
        wait_until(
            lambda: all(
                len({replica["applied_index"] for replica in shard["replicas"] if replica["node"] != 1}) == 1
                for shard in cluster.list_shards(collection, 2)
            )
        )
        for node in (3, 4, 5):
            cluster.stop_node(node)
        cluster.start_node(1)
        request = {"lost_nodes": [3, 4, 5], "source_node": 1, "accept_data_loss": True, "accept_repeated_writes": True}
        wait_until(lambda: cluster.send(2, "POST", "/v1/cluster/recovery", request).status == 200)
        wait_until(lambda: all(cluster.read_json(collection, node) for node in (1, 2)))
        assert [shard["range"] for shard in cluster.list_shards(collection)] == ranges
        assert read_answers(cluster, collection) == expected


def test_session_keeps_a_lost_token_through_a_search_of_another_tenant():
    with Cluster(1) as cluster, Client([cluster.get_url()]) as client:
        collection = cluster.create_collection(shards=8, **ROUTED)
        assert list_span(cluster, collection, "large") != list_span(cluster, collection, "shared")
        session = client.open_collection("tickets").start_session()
        copy_stopped_directory(cluster, cluster.get_data_directory(1), cluster.directory / "copy")
        session.put("lost", tenant="large", text="refund")
        copy_stopped_directory(cluster, cluster.directory / "copy", cluster.get_data_directory(1))
        for number in range(5):
            session.put(number, tenant="large", text="refund")
        for option in ("--shards=8", "--shards=2"):
            reindex(cluster, option)
            assert session.search("refund", tenant="shared").hits == []
            assert session.count("refund", tenant="shared") == 0
            with pytest.raises(ApiError, match="rollback"):
                session.search("refund", tenant="large")


def test_purge_erases_a_tenant_from_both_generations():
    with Cluster(1) as cluster:
        collection = cluster.create_collection(shards=3, multi_tenant=True)
        load_tenants(cluster, collection)
        cluster.write_bulk(collection, [{"tenant": "large", "id": f"erasedmarker{number}"} for number in range(50)])
        reindex(cluster, "--routing=tenant")
        cluster.send_checked(1, "DELETE", f"{collection}/tenants/large")
        assert find_files_containing(cluster.get_data_directory(1), "erasedmarker")
        cluster.send_checked(1, "POST", f"{collection}/purge?timeout_ms=60000")
        assert not find_files_containing(cluster.get_data_directory(1), "erasedmarker")


def test_deleted_version_without_a_tenant_digest_holds_and_is_exported_once():
    with Cluster(1) as cluster:
        source = cluster.create_collection("source", multi_tenant=True)
        deletes = [{"op": "delete", "tenant": tenant, "id": "old", "external_version": 10} for tenant in SIZES]
        cluster.write_bulk(source, deletes)
        versions = cluster.send_checked(1, "POST", f"{source}/export_deleted_versions", {})["versions"]
        collection = cluster.create_collection(shards=8, **ROUTED)
        request = {"versions": [version | {"tenant_digest": None} for version in versions]}
        cluster.send_checked(1, "POST", f"{collection}/import_deleted_versions", request)
        for option in ("--shards=3", "--routing=hash", "--routing=tenant"):
            reindex(cluster, option)
            for selection in ({}, {"tenant": "large"}):
                page = cluster.send_checked(1, "POST", f"{collection}/export_deleted_versions", selection)
                assert len(page["versions"]) == len(SIZES)
            codes = {send_line(cluster, collection, line | {"op": "put", "external_version": 5}) for line in deletes}
            assert codes == {"version_conflict"}


def test_repeated_creation_takes_null_as_absent_and_counts_boundaries():
    with Cluster(1) as cluster:
        fields = ["routing", "tenant_sizes", "boundaries", "metric", "multi_tenant", "analyzer", "field_weights"]
        cluster.create_collection("plain", **dict.fromkeys([*fields, "vector_type", "first_epoch"]))
        cluster.create_collection("plain")
        collection = cluster.create_collection(shards=2, **ROUTED)
        for digits, status in [("1", 200), ("123", 409)]:
            request = {"dimensions": 2, "boundaries": [digit * 32 for digit in digits], **ROUTED}
            assert cluster.send(1, "PUT", collection, request).status == status


def test_invalid_routing_settings_are_refused_with_their_cause(tmp_path):
    low, high = "1" * 32, "2" * 32
    with Cluster(1) as cluster:
        for settings, cause in [
            ({"routing": "tenant"}, "`multi_tenant` is false"),
            ({"routing": "range"}, "routing"),
            ({"multi_tenant": True, "tenant_sizes": {"a": 1}}, "need `routing`"),
            ({**ROUTED, "tenant_sizes": {"a": -1}}, "tenant_sizes"),
            ({**ROUTED, "tenant_sizes": {"a": 1}, "boundaries": [low]}, "exclude each other"),
            ({**ROUTED, "boundaries": [high, low]}, "ascending"),
            ({**ROUTED, "boundaries": ["12"]}, "32 hexadecimal digits"),
            ({**ROUTED, "boundaries": [low], "shards": 3}, "make 2 shards"),
        ]:
            response = cluster.send(1, "PUT", "/v1/collections/tickets", {"dimensions": 2, **settings})
            assert response.status == 400 and cause in response.error["message"], response
        collection = cluster.create_collection()
        assert cluster.send(1, "POST", f"{collection}/reindex", {"routing": "tenant"}).status == 400
        assert cluster.send(1, "GET", f"{collection}/shards?tenant=a").status == 400
        back_up(cluster, tmp_path)
        cluster.send_checked(1, "DELETE", collection)
        result = run_command("restore", tmp_path, "--url", cluster.get_url(), "--routing=tenant")
        assert result.returncode == 1 and "`multi_tenant` is false" in result.stderr


def test_tenant_deletion_keeps_the_feed_cursor_of_another_tenant():
    generator = random.Random(1)
    with Cluster(1) as cluster:
        collection = cluster.create_collection(shards=256, **ROUTED)  # Each shard keeps 256 KiB of deletions.
        span, names = list_span(cluster, collection, "leaving"), map("tenant{}".format, range(5000))
        tenant = next(name for name in names if list_span(cluster, collection, name) == span)
        lines = [{"tenant": "leaving", "id": generator.randbytes(16).hex()} for _ in range(20_000)]
        cluster.write_bulk(collection, [{"tenant": tenant, "id": "1"}, *lines])
        path = f"{collection}/changes"
        cursor = cluster.send_checked(1, "POST", path, {"tenant": tenant, "cursor": "now"})["cursor"]
        leaving_cursor = cluster.send_checked(1, "POST", path, {"tenant": "leaving", "cursor": "now"})["cursor"]
        cluster.send_checked(1, "DELETE", f"{collection}/documents/1?tenant={tenant}")
        cluster.send_checked(1, "POST", f"{collection}/delete_tenant?tenant=leaving")
        assert cluster.send(1, "POST", path, {"tenant": "leaving", "cursor": leaving_cursor}).status == 410
        page = cluster.send_checked(1, "POST", path, {"tenant": tenant, "cursor": cursor})
        assert [change["id"] for change in page["changes"]] == ["1"]
