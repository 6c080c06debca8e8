"""Open bugs of clusters below version 3, and of data and API keys from such clusters."""

import signal

import pytest

from support.cluster import Cluster
from support.network import PartitionableCluster, list_cut_links
from support.proxy import Proxy, ProxyResponse
from support.requests import encode_lines
from support.system import BINARY, get_release_binary, poll_until, run_checked_command, run_command, wait_until

HELD_AT_VERSION_2 = {"RAFTSEARCH_HOLD_CLUSTER_VERSION": "2"}
IDEMPOTENCY_HEADERS = {"Idempotency-Key": "key"}


def upgrade_cluster(cluster, version=3, binary=BINARY):
    cluster.replace_binary(1, binary)
    wait_until(lambda: cluster.read_json("/v1/cluster/upgrade").get("cluster_version") == version)


def restore_collection(cluster, collection, location):
    cluster.send_checked(1, "DELETE", collection)
    run_checked_command("restore", location, "--url", cluster.get_url())


@pytest.mark.xfail(raises=AssertionError, reason="the shards of a reindex do not begin at version 1")
def test_keyed_retry_of_a_line_that_only_one_release_accepts_returns_the_first_result_after_a_reindex():
    with Cluster(1, binary=get_release_binary(1)) as cluster:
        request = (1, "POST", f"{cluster.create_collection()}/bulk", encode_lines([{"id": "1"}, {"id": "a/../b"}]))
        expected = cluster.send_checked(*request, headers=IDEMPOTENCY_HEADERS)
        upgrade_cluster(cluster)
        run_checked_command("reindex", "tickets", "--shards=2", "--url", cluster.get_url())
        assert cluster.send(*request, headers=IDEMPOTENCY_HEADERS).body == expected


@pytest.mark.xfail(raises=AssertionError, reason="the second release did not record the version of a key's filter")
def test_api_key_gains_no_document_through_two_upgrades():
    with Cluster(1, binary=get_release_binary(1), use_tls=True) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "visible", "metadata": {"owner": None}}, {"id": "hidden"}])
        key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search"], "filter": {"owner": None}})
        request = (1, "POST", f"{collection}/count", {})
        expected = cluster.send_checked(*request, api_key=key["secret"])["count"]
        upgrade_cluster(cluster, 2, get_release_binary(2))
        upgrade_cluster(cluster)
        assert cluster.send_checked(*request, api_key=key["secret"])["count"] == expected


@pytest.mark.xfail(raises=AssertionError, reason="the metadata of version 2 records no request ids")
def test_delayed_attempt_of_a_tenant_deletion_spares_later_writes_at_version_2():
    with Cluster(1, environment=HELD_AT_VERSION_2) as cluster:
        collection = cluster.create_collection(multi_tenant=True)
        cluster.send_checked(1, "DELETE", f"{collection}/tenants/acme", headers=IDEMPOTENCY_HEADERS)
        cluster.write_bulk(collection, [{"id": "1", "tenant": "acme"}])
        cluster.send_checked(1, "DELETE", f"{collection}/tenants/acme", headers=IDEMPOTENCY_HEADERS)
        assert list(cluster.scroll_documents(collection, tenant="acme")) == ["1"]


@pytest.mark.xfail(raises=AssertionError, reason="the metadata of version 2 records no request ids")
def test_delayed_attempt_of_a_drop_spares_a_later_collection_at_version_2():
    with Cluster(1, environment=HELD_AT_VERSION_2) as cluster:
        for _ in range(2):
            collection = cluster.create_collection()
            cluster.send_checked(1, "DELETE", collection, headers=IDEMPOTENCY_HEADERS)
        assert cluster.send(1, "GET", collection).status != 404


@pytest.mark.xfail(raises=AssertionError, reason="an entry of version 2 counts each copy of a patched document")
def test_32_appends_to_less_than_8_mib_apply_at_once_at_version_2():
    with Cluster(1, environment=HELD_AT_VERSION_2) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": id, "text": " " * 200_000} for id in range(32)])
        items = cluster.write_bulk(collection, [{"op": "patch", "id": id, "append": "sent"} for id in range(32)])
        assert len({item["version"] for item in items}) == 1


@pytest.mark.xfail(raises=AssertionError, reason="segments of version 2 take the offset's sign from its hours")
def test_range_matches_a_time_with_a_small_negative_offset_at_version_2():
    with Cluster(1, environment=HELD_AT_VERSION_2) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(
            collection, [{"id": id, "metadata": {"date": "1 Jan 2024 10:00 -0030"}} for id in range(2000)]
        )
        cluster.write_bulk(collection, [{"op": "delete", "id": "0"}])
        cluster.send_checked(1, "POST", f"{collection}/purge?timeout_ms=60000")
        assert len(cluster.scroll_documents(collection, filter={"date": {"$gt": "2024-01-01T10:00:00Z"}})) == 1999


@pytest.mark.xfail(raises=AssertionError, reason="version 2 cannot export the external versions of deletions")
def test_restore_keeps_the_external_version_of_a_deletion_at_version_2(tmp_path):
    with Cluster(1, environment=HELD_AT_VERSION_2) as cluster:
        collection = cluster.create_collection()
        cluster.send_checked(1, "DELETE", f"{collection}/documents/1?external_version=20")
        run_checked_command("backup", tmp_path, "--url", cluster.get_url())
        restore_collection(cluster, collection, tmp_path)
        assert cluster.send(1, "PUT", f"{collection}/documents/1?external_version=19", {}).code == "version_conflict"


@pytest.mark.xfail(raises=AssertionError, reason="at version 2, each restore begins at the first index of one epoch")
def test_two_restores_share_no_version_at_version_2(tmp_path):
    with Cluster(1, environment=HELD_AT_VERSION_2) as cluster:
        collection, versions = cluster.create_collection(), []
        run_checked_command("backup", tmp_path, "--url", cluster.get_url())
        for _ in range(2):
            restore_collection(cluster, collection, tmp_path)
            versions.append({cluster.write_bulk(collection, [{"id": "1"}])[0]["version"] for _ in range(20)})
        assert not versions[0] & versions[1]


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="version 2 keeps no earlier member lists")
def test_majority_that_missed_two_joins_refuses_a_revoked_key_at_version_2():
    with PartitionableCluster(use_tls=True, environment=HELD_AT_VERSION_2) as cluster:
        key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["monitor"]})
        for node in (4, 5, 6, 7):
            cluster.join_node(node)
            cluster.wait_until_ready([node])

        def get_status(node):
            return cluster.send(node, "GET", "/metrics", api_key=key["secret"]).status

        wait_until(lambda: all(get_status(node) == 200 for node in cluster.nodes))
        cluster.set_link_faults(list_cut_links([4, 5, 6, 7], [1, 2, 3, 8, 9]))
        for node in (8, 9):
            cluster.join_node(node)
        wait_until(lambda: get_status(8) == get_status(9) == 200)
        wait_until(lambda: cluster.send(1, "DELETE", f"/v1/keys/{key['id']}").status in (200, 404))
        assert poll_until(lambda: get_status(7) != 200, 8)


@pytest.mark.xfail(raises=AssertionError, reason="release 0.1.0 stored the integer as a float")
def test_filter_matches_a_wide_integer_of_the_first_release():
    metadata = {"iccid": 89014103211118510720}
    with Cluster(1, binary=get_release_binary(1)) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1", "metadata": metadata}])
        upgrade_cluster(cluster)
        assert cluster.send_checked(1, "POST", f"{collection}/count", {"filter": metadata})["count"] == 1


@pytest.mark.xfail(raises=AssertionError, reason="the metadata of version 2 records no restore")
def test_retention_spares_a_dropped_collection_whose_successor_has_a_first_epoch_at_version_2(tmp_path):
    with Cluster(1, environment=HELD_AT_VERSION_2) as cluster:
        collection, arguments = cluster.create_collection(), (tmp_path, "--url", cluster.get_url())
        run_checked_command("backup", *arguments)
        cluster.send_checked(1, "DELETE", collection)
        cluster.create_collection(first_epoch=1)
        run_checked_command("backup", *arguments, "--keep=1")
        assert run_command("check-backup", tmp_path, "--backup=1").returncode == 0


@pytest.mark.xfail(raises=AssertionError, reason="the metadata of version 2 records no restore")
def test_retention_spares_the_tenants_that_a_restore_left_out_at_version_2(tmp_path):
    with Cluster(1, environment=HELD_AT_VERSION_2) as cluster:
        collection, arguments = cluster.create_collection(multi_tenant=True), (tmp_path, "--url", cluster.get_url())
        cluster.write_bulk(collection, [{"id": "1", "tenant": tenant} for tenant in ("acme", "globex")])
        run_checked_command("backup", *arguments)
        cluster.send_checked(1, "DELETE", collection)
        run_checked_command("restore", *arguments, "--collection=tickets", "--tenant=acme")
        run_checked_command("backup", *arguments, "--keep=1")
        assert run_command("check-backup", tmp_path, "--backup=1").returncode == 0


@pytest.mark.xfail(raises=AssertionError, reason="the metadata of version 2 records no restore")
def test_retention_spares_a_dropped_collection_whose_name_a_restore_reused_at_version_2(tmp_path):
    with Cluster(1, environment=HELD_AT_VERSION_2) as cluster:
        arguments = (tmp_path, "--url", cluster.get_url())
        cluster.write_bulk(cluster.create_collection("dropped"), [{"id": "1"}])
        run_checked_command("backup", *arguments)
        cluster.send_checked(1, "DELETE", "/v1/collections/dropped")
        cluster.write_bulk(cluster.create_collection("other"), [{"id": "2"}])
        run_checked_command("backup", *arguments)
        run_checked_command("restore", *arguments, "--collection=other", "--as=dropped")
        run_checked_command("backup", *arguments, "--keep=1")
        assert run_command("check-backup", tmp_path, "--backup=1").returncode == 0


@pytest.mark.xfail(raises=AssertionError, reason="the metadata of version 2 records no restore")
def test_backup_to_another_location_reports_an_unfinished_restore_at_version_2(tmp_path):
    def refuse_bulk(request, forward):
        return ProxyResponse(403) if "/bulk" in request.path else forward(request)

    with Cluster(1, environment=HELD_AT_VERSION_2) as cluster, Proxy(cluster.get_port(1), refuse_bulk) as proxy:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1"}])
        run_checked_command("backup", tmp_path / "first", "--url", cluster.get_url())
        cluster.send_checked(1, "DELETE", collection)
        run_command("restore", tmp_path / "first", "--url", proxy.url)
        cluster.send_checked(1, "GET", collection)
        assert run_command("backup", tmp_path / "second", "--url", cluster.get_url()).returncode == 1


@pytest.mark.xfail(raises=AssertionError, reason="the lost shards and the recovered ones begin at the same log index")
def test_recovery_that_loses_a_reindex_reuses_no_version_at_version_2():
    with Cluster(environment=HELD_AT_VERSION_2) as cluster:
        collection = cluster.create_collection()
        wait_until(lambda: cluster.read_json("/v1/cluster/upgrade").get("cluster_version") == 2)
        cluster.write_bulk(collection, [{"id": "1"}])
        cluster.stop_node(1, signal.SIGTERM)
        wait_until(lambda: cluster.send(2, "POST", f"{collection}/reindex", {"shards": 2}).status == 200)
        wait_until(lambda: cluster.read_json(collection, 2).get("shards") == 2)
        lost_versions = {cluster.write_bulk(collection, [{"id": "1"}], 2)[0]["version"] for _ in range(30)}
        for node in (2, 3):
            cluster.stop_node(node)
        cluster.start_node(1)
        cluster.force_recovery(1, [2, 3])
        assert not lost_versions & {cluster.write_bulk(collection, [{"id": "1"}])[0]["version"] for _ in range(30)}
