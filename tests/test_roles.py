"""Roles of collections and tenants."""

import json
import signal

import pytest
import raftsearch

from support.assertions import (
    expect_error,
    expect_invalid,
    expect_success,
    format_url_option,
    load_lines,
    read_output,
    search_ids,
    send_bulk,
    send_search,
)
from support.cluster import Cluster
from support.requests import encode_lines
from support.system import wait_until

LINES = [{"id": "1", "tenant": tenant, "text": "refund"} for tenant in ("acme", "globex")]


@pytest.fixture
def cluster():
    with Cluster(1) as cluster:
        yield cluster


@pytest.fixture
def collection(cluster):
    collection = cluster.create_collection(shards=2, multi_tenant=True)
    load_lines(cluster, collection, LINES)
    return collection


def set_role(cluster, collection, role, query="", **fields):
    return cluster.send(1, "PUT", f"{collection}/role{query}", {"role": role, **fields})


def list_codes(body):
    return [item.get("error", {}).get("code") for item in body["items"]]


def test_standby_refuses_clients_through_a_split_a_reindex_and_a_restart(cluster, collection):
    cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "tickets"})
    assert "is a standby" in read_output("demote", "current", format_url_option(cluster))
    selection = {"tenant": "acme", "text": "refund"}

    def check_standby():
        for method, route, body in [
            ("PUT", "documents/2?tenant=acme", {"text": "late"}),
            ("GET", "documents/1?tenant=acme", None),
            ("POST", "mget", {"tenant": "acme", "ids": ["1"]}),
            ("POST", "search", selection),
            ("POST", "count", selection),
            ("POST", "delete_by_query", selection),
            ("DELETE", "tenants/acme", None),
            ("POST", "begin_copy", {}),
            ("POST", "import_deleted_versions", {"versions": []}),
        ]:
            for path in (collection, "/v1/collections/current"):
                expect_error(cluster.send(1, method, f"{path}/{route}", body), 409, "not_primary")
        assert list_codes(send_bulk(cluster, collection, LINES)) == ["not_primary"] * 2
        wait_until(lambda: search_ids(cluster, collection, {**selection, "consistency": "local"}) == ["1"])
        assert cluster.read_json(collection)["role"]["role"] == "standby"

    check_standby()
    cluster.send_checked(1, "POST", f"{collection}/shards/0/split")
    check_standby()
    read_output("reindex", "tickets", "--shards=5", format_url_option(cluster))
    cluster.send_checked(1, "POST", f"{collection}/purge")
    cluster.restart_node(1, signal.SIGKILL)
    cluster.wait_until_green()
    check_standby()
    expect_success(set_role(cluster, collection, "primary"))
    load_lines(cluster, collection, LINES)
    assert search_ids(cluster, collection, selection) == ["1"]


def test_standby_tenant_leaves_the_others_open_and_no_name_after_its_erasure(cluster, collection):
    tenant = "erasedcompany"
    load_lines(cluster, collection, [{"id": "1", "tenant": tenant}])
    expect_success(set_role(cluster, collection, "standby", f"?tenant={tenant}", follower="f1"))
    lines = [*LINES, {"id": "2", "tenant": tenant}]
    assert list_codes(send_bulk(cluster, collection, lines)) == [None, None, "not_primary"]
    assert list_codes(send_bulk(cluster, f"{collection}@f1", lines)) == ["not_primary", "not_primary", None]
    search = {"tenant": "acme", "shared_tenant": tenant, "text": "refund"}
    expect_error(send_search(cluster, collection, search), 409, "not_primary")
    expect_error(cluster.send(1, "DELETE", f"{collection}/tenants/{tenant}"), 409, "not_primary")
    read_output("demote", "tickets", f"--tenant={tenant}", format_url_option(cluster))
    assert cluster.send_checked(1, "DELETE", f"{collection}/tenants/{tenant}")["deleted"] == 2
    cluster.send_checked(1, "POST", f"{collection}/purge")
    files = [path for path in cluster.get_data_directory(1).rglob("*") if path.is_file()]
    assert [path for path in files if tenant.encode() in path.read_bytes()] == []
    for role in ("standby", "primary"):
        expect_success(set_role(cluster, collection, role))
    assert list_codes(send_bulk(cluster, collection, lines)) == [None, None, "not_primary"]


@pytest.mark.parametrize("query", ["", "?tenant=acme"])
def test_standby_answers_the_retry_of_an_applied_write(cluster, collection, query):
    def send_writes(key):
        headers = {"Idempotency-Key": key}
        single = cluster.send(1, "PATCH", f"{collection}/documents/1?tenant=acme", {"append": "x"}, headers=headers)
        lines = encode_lines({"op": "patch", "id": "1", "tenant": it["tenant"], "append": "y"} for it in LINES)
        return single, cluster.send_checked(1, "POST", f"{collection}/bulk", lines, headers=headers)

    first_single, first_bulk = send_writes("first")
    expect_success(set_role(cluster, collection, "standby", query))
    single, bulk = send_writes("first")
    assert (expect_success(single), bulk) == (first_single.body, first_bulk)
    single, bulk = send_writes("second")
    expect_error(single, 409, "not_primary")
    assert list_codes(bulk) == ["not_primary", None if query else "not_primary"]


def test_only_the_current_follower_writes_and_reports(cluster, collection):
    def report_progress(follower, time=1234):
        progress = {"follower": follower, "sequence": time, "state": "following", "replicated_until": time}
        return cluster.send(1, "PUT", f"{collection}/role/progress", progress)

    first = expect_success(set_role(cluster, collection, "standby", follower="f1", if_role="primary"))
    load_lines(cluster, f"{collection}@f1", LINES)
    expect_success(report_progress("f1"))
    expect_success(report_progress("f1", 1000))
    for fields in ({"follower": "f2"}, {"follower": "f2", "replaces": "f0"}, {"if_role": "primary"}):
        expect_error(set_role(cluster, collection, "standby", **fields), 409, "version_conflict")
    second = expect_success(set_role(cluster, collection, "standby", follower="f2", replaces="f1"))
    expect_error(report_progress("f1"), 409, "version_conflict")
    expect_error(cluster.send(1, "POST", f"{collection}@f1/bulk", encode_lines(LINES)), 404, "collection_not_found")
    expect_error(set_role(cluster, collection, "primary", if_change_id=first["change_id"]), 409, "version_conflict")
    promoted = expect_success(set_role(cluster, collection, "primary", if_change_id=second["change_id"]))
    assert promoted["progress"]["replicated_until"] == 1234
    expect_error(cluster.send(1, "POST", f"{collection}@f2/bulk", encode_lines(LINES)), 404, "collection_not_found")


def test_invalid_requests_change_no_role(cluster, collection):
    expect_invalid(set_role(cluster, collection, "standby", "?tenant="), "`tenant`")
    expect_invalid(set_role(cluster, cluster.create_collection("plain"), "standby", "?tenant=a"), "`tenant`")
    expect_invalid(set_role(cluster, collection, "primary", follower="f1"), "`follower`")
    expect_invalid(set_role(cluster, collection, "standby", follower="a@b"), "`follower`")
    expect_invalid(set_role(cluster, collection, "closed"), "role")
    assert cluster.read_json(f"{collection}/role") == {"role": "primary", "is_fenced": True}


def test_roles_need_cluster_version_6():
    with Cluster(1, environment={"RAFTSEARCH_HOLD_CLUSTER_VERSION": "5"}) as cluster:
        expect_invalid(set_role(cluster, cluster.create_collection(), "standby"), "cluster version 6")


def test_python_client_creates_a_standby_whose_versions_no_primary_has(cluster):
    with raftsearch.Client(cluster.list_urls()) as client:
        client.create_collection("copy", 2, shards=1, role="standby")
        assert client.get_collection("copy").role == client.get_role("copy")
        with pytest.raises(raftsearch.NotPrimaryError):
            client.open_collection("copy").put("1", text="refund")
        client.set_role("copy", "standby", follower="f1")
        client.report_progress("copy", {"follower": "f1", "state": "copying"})
        assert client.set_role("copy", "primary").progress["state"] == "copying"
        assert client.open_collection("copy").put("1", text="refund").version >= 1 << 40
        client.set_role("copy", "standby")
        client.drop_collection("copy")
        client.create_collection("copy", 2, shards=1)
        assert client.get_role("copy").role == "primary"


def test_roles_need_the_action_admin_and_the_log_names_the_key_of_a_mass_deletion():
    with Cluster(1, use_tls=True, arguments=("--cores=2", "--log-format=json")) as cluster:
        collection = cluster.create_collection(multi_tenant=True)
        load_lines(cluster, collection, LINES)
        key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search", "write", "backup"]})
        cluster.send_checked(1, "DELETE", f"{collection}/tenants/acme", api_key=key["secret"])
        line = wait_until(lambda: next((it for it in cluster.read_log(1).splitlines() if "deleted_count" in it), None))
        fields = json.loads(line)
        assert (fields["api_key_id"], fields["tenant"], fields["deleted_count"]) == (key["id"], "acme", 1)
        expect_success(set_role(cluster, collection, "standby", follower="f1"))
        for method, path, body in [
            ("PUT", f"{collection}/role", {"role": "primary"}),
            ("PUT", f"{collection}/role/progress", {"follower": "f1", "state": "following"}),
            ("POST", f"{collection}@f1/bulk", encode_lines(LINES)),
        ]:
            expect_error(cluster.send(1, method, path, body, api_key=key["secret"]), 403, "forbidden")
