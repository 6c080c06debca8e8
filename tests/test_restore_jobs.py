"""A restore is one job in the target's metadata, and retention needs to know nothing of it."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.backups import (
    back_up,
    create_tickets,
    drop_collections,
    read_texts_after_delayed_write,
    restore_backup,
    run_refused_restore,
    write_tickets,
)
from support.cluster import Cluster
from support.network import PartitionableCluster
from support.proxy import Proxy, ProxyResponse
from support.requests import encode_lines
from support.system import get_release_binary, run_checked_command, run_command, wait_until

SYNONYMS = {"rules": [{"terms": ["refund", "money back"], "also_finds": []}]}


@pytest.fixture
def cluster():
    with Cluster(1) as cluster:
        yield cluster


@pytest.fixture
def source():
    with Cluster(1) as cluster:
        yield cluster


def list_jobs(cluster):
    return cluster.send_checked(1, "GET", "/v1/restores")["restores"]


def list_backup_numbers(location):
    return sorted(int(path.name[:6]) for path in location.glob("manifests/*"))


def delete_restore_files(location):
    """Make `location` look as if the restores could not write to it."""
    for name in ("leases", "unfinished-restores"):
        shutil.rmtree(location / name, ignore_errors=True)


def advance_time(location, hours):
    """Move the times that retention reads into the past."""
    for path in [*location.glob("leases/*"), *location.glob("surplus.json")]:
        path.write_text(json.dumps(json.loads(path.read_text(), parse_int=lambda text: int(text) - 3600 * hours)))


def run_restore_without_tickets(cluster, location):
    def refuse_change(request, forward):
        return ProxyResponse(403) if "/tickets" in request.path and request.method != "GET" else forward(request)

    with Proxy(cluster.get_port(1), refuse_change) as proxy:
        assert run_command("restore", location, "--url", proxy.url).returncode == 1


def leave_partial_restore(cluster, location, **keywords):
    collection = create_tickets(cluster, shards=2)
    cluster.send_checked(1, "PUT", f"{collection}/synonyms", SYNONYMS)
    cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "tickets"})
    back_up(cluster, location, **keywords)
    drop_collections(cluster)
    run_refused_restore(cluster, location, accepted_count=1, **keywords)
    return collection


def test_failed_restore_serves_nothing_and_is_reported_until_it_is_repeated(cluster, tmp_path):
    collection = leave_partial_restore(cluster, tmp_path)
    cluster.restart_node(1)
    assert cluster.send(1, "POST", f"{collection}/search", {"text": "refund"}).code == "collection_not_found"
    assert cluster.read_json("/v1/collections")["collections"] == []
    assert "restore_unfinished" in [reason["code"] for reason in cluster.get_health()["reasons"]]
    assert cluster.read_metric(1, "raftsearch_unfinished_restores") == 1
    assert cluster.send(1, "PUT", collection, {"dimensions": 2}).code == "already_exists"
    cluster.create_collection("other")
    assert cluster.send(1, "PUT", "/v1/aliases/tickets", {"collection": "other"}).code == "already_exists"
    restore_backup(cluster, tmp_path)
    search = {"text": "money back", "limit": 50}
    assert len(cluster.send_checked(1, "POST", "/v1/collections/current/search", search)["hits"]) == 20
    cluster.wait_until_green()


@pytest.mark.parametrize("action", ["cancel", "drop"])
def test_abandoned_restore_leaves_nothing_behind(cluster, tmp_path, action):
    collection = leave_partial_restore(cluster, tmp_path)
    if action == "cancel":
        job_id = list_jobs(cluster)[0]["id"]
        assert f"cancel-restore {job_id}" in run_command("status", "--url", cluster.get_url()).stdout
        run_checked_command("cancel-restore", job_id, "--url", cluster.get_url())
    else:
        cluster.send_checked(1, "DELETE", collection)
    assert list_jobs(cluster) == []
    cluster.create_collection()
    assert cluster.read_json(f"{collection}/synonyms") == {"rules": []}
    assert cluster.scroll_documents(collection) == {}
    cluster.wait_until_green()


def test_operator_can_accept_an_incomplete_collection(cluster, tmp_path):
    collection = leave_partial_restore(cluster, tmp_path)
    cluster.send_checked(1, "POST", f"{collection}/finish_restore")
    assert 0 < len(cluster.scroll_documents(collection)) < 20
    back_up(cluster, tmp_path)


def test_repetition_ends_the_writes_of_the_earlier_command(cluster, tmp_path):
    def overtake_first_bulk(request, forward):
        if "/bulk" in request.path:
            restore_backup(cluster, tmp_path, "--merge")
            write_tickets(cluster, collection, "edited")
        return forward(request)

    collection = create_tickets(cluster)
    back_up(cluster, tmp_path)
    drop_collections(cluster)
    with Proxy(cluster.get_port(1), overtake_first_bulk) as proxy:
        result = run_command("restore", tmp_path, "--url", proxy.url)
    assert cluster.scroll_documents(collection)["0"]["text"] == "edited"
    assert result.returncode == 1


def test_delayed_write_of_a_replaced_job_reaches_no_published_collection(tmp_path):
    assert read_texts_after_delayed_write(tmp_path, is_merge=False) == {"edited"}


def test_delayed_write_of_a_replaced_merge_overwrites_no_later_edit(tmp_path):
    assert read_texts_after_delayed_write(tmp_path, is_merge=True) == {"edited"}


def test_restore_into_a_cluster_of_version_3_is_refused_before_any_write(tmp_path):
    with Cluster(1, binary=get_release_binary(3)) as cluster:
        create_tickets(cluster)
        back_up(cluster, tmp_path)
        drop_collections(cluster)
        result = run_command("restore", tmp_path, "--url", cluster.get_url())
        assert result.returncode == 1 and "needs cluster version 4" in result.stderr
        assert cluster.read_json("/v1/collections")["collections"] == []


def test_repetition_publishes_no_tenant_that_was_excluded_meanwhile(cluster, tmp_path):
    collection = cluster.create_collection(multi_tenant=True, shards=2)
    for tenant in ("acme", "erased"):
        write_tickets(cluster, collection, tenant=tenant)
    back_up(cluster, tmp_path)
    drop_collections(cluster)
    run_refused_restore(cluster, tmp_path, accepted_count=1)
    run_checked_command("exclude-tenant", tmp_path, "erased")
    restore_backup(cluster, tmp_path, "--merge")
    assert [len(cluster.scroll_documents(collection, tenant=tenant)) for tenant in ("acme", "erased")] == [20, 0]


def test_repetition_with_another_backup_starts_over(cluster, tmp_path):
    collection = create_tickets(cluster, shards=2)
    back_up(cluster, tmp_path)
    cluster.write_bulk(collection, [{"op": "delete", "id": str(index)} for index in range(1, 20)])
    back_up(cluster, tmp_path)
    drop_collections(cluster)
    run_refused_restore(cluster, tmp_path, "--backup=1", accepted_count=1)
    restore_backup(cluster, tmp_path, "--backup=2", "--merge")
    assert list(cluster.scroll_documents(collection)) == ["0"]


def test_repetition_with_another_backup_leaves_the_published_collections(cluster, tmp_path):
    collections = [create_tickets(cluster, name) for name in ("articles", "tickets")]
    back_up(cluster, tmp_path)
    write_tickets(cluster, collections[1], "newer")
    back_up(cluster, tmp_path)
    drop_collections(cluster)
    run_restore_without_tickets(cluster, tmp_path)
    write_tickets(cluster, collections[0], "edited")
    run_refused_restore(cluster, tmp_path, "--backup=1")
    restore_backup(cluster, tmp_path)
    assert [cluster.scroll_documents(collection)["0"]["text"] for collection in collections] == ["edited", "refund"]


def test_restore_waits_until_no_node_can_write_to_the_dropped_collection_of_its_name(tmp_path):
    def record_response(request, forward):
        response = forward(request)
        if request.method == "PUT" and "/v1/restores/" in request.path:
            responses.append(response)
        return response

    with PartitionableCluster() as cluster, Proxy(cluster.get_port(1), record_response) as proxy:
        collection, responses = create_tickets(cluster, shards=3, replicas=1), []
        back_up(cluster, tmp_path)
        cluster.isolate_node(3)
        wait_until(lambda: "down" in [node["state"] for node in cluster.read_json("/v1/cluster").get("nodes", [])])
        assert "the drop has begun" in cluster.send(1, "DELETE", collection).error["message"]
        with ThreadPoolExecutor() as executor:
            restore = executor.submit(run_checked_command, "restore", tmp_path, "--url", proxy.url)
            first_response = wait_until(lambda: responses)[0]
            cluster.set_link_faults([])
            restore.result()
        assert first_response.status == 503 and b"is being dropped" in first_response.body
        assert len(cluster.scroll_documents(collection, 3)) == 20


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_merge_succeeds_only_in_the_collection_that_its_alias_names(cluster, tmp_path, is_interrupted):
    def move_alias(request, forward):
        if "/bulk" not in request.path:
            return forward(request)
        cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "new"})
        return ProxyResponse(403) if is_interrupted else forward(request)

    create_tickets(cluster)
    back_up(cluster, tmp_path)
    collection = cluster.create_collection("new")
    cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "tickets"})
    options = ("--collection=tickets", "--as=current", "--merge")
    with Proxy(cluster.get_port(1), move_alias) as proxy:
        result = run_command("restore", tmp_path, "--url", proxy.url, *options)
    assert result.returncode == 1 and (is_interrupted or 'alias "current" no longer names' in result.stderr)
    restore_backup(cluster, tmp_path, *options)
    assert len(cluster.scroll_documents(collection)) == 20 and list_jobs(cluster) == []


def test_unfinished_merge_of_one_tenant_stops_no_merge_of_another(cluster, tmp_path):
    collection = cluster.create_collection(multi_tenant=True)
    for tenant in ("acme", "globex"):
        write_tickets(cluster, collection, tenant=tenant)
    back_up(cluster, tmp_path)
    cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "tickets"})
    options = ("--collection=tickets", "--as=current", "--merge")
    run_refused_restore(cluster, tmp_path, *options, "--tenant=acme")
    restore_backup(cluster, tmp_path, *options, "--tenant=globex")
    assert [job["selection"]["tenant"] for job in list_jobs(cluster)] == ["acme"]


def test_merge_succeeds_across_a_reindex(cluster, tmp_path):
    def reindex_after_bulk(request, forward):
        response = forward(request)
        if "/bulk" in request.path:
            bulk_requests.append(request)
            run_checked_command("reindex", "tickets", "--shards=3", "--url", cluster.get_url())
        return response

    collection, bulk_requests = create_tickets(cluster, shards=2), []
    back_up(cluster, tmp_path)
    write_tickets(cluster, collection, "edited")
    with Proxy(cluster.get_port(1), reindex_after_bulk) as proxy:
        run_checked_command("restore", tmp_path, "--merge", "--url", proxy.url, "--concurrency=1")
    assert {document["text"] for document in cluster.scroll_documents(collection).values()} == {"refund"}
    assert len(bulk_requests) == 2


def test_restore_from_a_read_only_location_omits_no_refused_collection(cluster, tmp_path):
    collections = [create_tickets(cluster, name) for name in ("articles", "tickets")]
    back_up(cluster, tmp_path)
    drop_collections(cluster)
    run_restore_without_tickets(cluster, tmp_path)
    delete_restore_files(tmp_path)
    run_command("backup", tmp_path, "--url", cluster.get_url())
    write_tickets(cluster, collections[0], "edited")
    restore_backup(cluster, tmp_path, "--merge")
    assert cluster.read_json("/v1/collections")["collections"] == ["articles", "tickets"]
    assert [cluster.scroll_documents(collection)["0"]["text"] for collection in collections] == ["edited", "refund"]


@pytest.mark.parametrize("command", [("backup", "--keep=1"), ("restore", "--merge", "--collection=tickets")], ids=str)
def test_continued_restore_mixes_no_backups_after_a_command_on_its_source(cluster, source, tmp_path, command):
    collection = source.create_collection("articles")
    create_tickets(source)
    source.write_bulk(collection, [{"id": "old"}])
    back_up(source, tmp_path)
    run_restore_without_tickets(cluster, tmp_path)
    source.write_bulk(collection, [{"op": "delete", "id": "old"}, {"id": "new"}])
    back_up(source, tmp_path)
    run_checked_command(*command, tmp_path, "--url", source.get_url())
    restore_backup(cluster, tmp_path, "--merge")
    assert list(cluster.scroll_documents(collection)) == ["old"]


def test_restore_without_documents_notices_the_loss_of_deleted_versions(source, tmp_path):
    def recover_after_import(request, forward):
        response = forward(request)
        if "/import_deleted_versions" in request.path and 3 in target.processes:
            target.stop_node(3)
            target.force_recovery(1, [3])
        return response

    deletions = [{"op": "delete", "id": str(index), "external_version": 5} for index in range(100)]
    collection = source.create_collection(shards=6)
    source.write_bulk(collection, deletions)
    back_up(source, tmp_path)
    with Cluster() as target, Proxy(target.get_port(1), recover_after_import) as proxy:
        run_checked_command("restore", tmp_path, "--url", proxy.url)
        items = target.send_checked(1, "POST", f"{collection}/bulk?timeout_ms=30000", encode_lines(deletions))["items"]
        assert {item.get("error", {}).get("code") for item in items} == {"version_conflict"}


def test_retention_spares_the_backup_of_a_restore_beside_another_collection_of_its_name(cluster, source, tmp_path):
    create_tickets(source)
    cluster.create_collection()
    back_up(source, tmp_path)
    run_refused_restore(cluster, tmp_path, "--collection=tickets", "--as=old")
    back_up(source, tmp_path, "--keep=1")
    assert run_command("check-backup", tmp_path, "--backup=1").returncode == 0


def test_retention_spares_the_backup_of_a_read_only_restore_under_another_name(cluster, tmp_path):
    create_tickets(cluster)
    back_up(cluster, tmp_path)
    run_refused_restore(cluster, tmp_path, "--collection=tickets", "--as=old")
    delete_restore_files(tmp_path)
    run_command("backup", tmp_path, "--url", cluster.get_url(), "--keep=1")
    assert run_command("check-backup", tmp_path, "--backup=1").returncode == 0


def test_retention_resumes_after_a_restore_to_another_cluster_has_started_over(cluster, source, tmp_path):
    collection = create_tickets(source)
    back_up(source, tmp_path)
    run_refused_restore(cluster, tmp_path)
    cluster.send_checked(1, "DELETE", collection)
    restore_backup(cluster, tmp_path)
    back_up(source, tmp_path, "--keep=1")
    advance_time(tmp_path, 24)
    back_up(source, tmp_path, "--keep=1")
    assert list_backup_numbers(tmp_path) == [2, 3]


def test_surplus_backup_expires_24_hours_after_its_last_restore(cluster, tmp_path):
    create_tickets(cluster)
    for _ in range(3):
        back_up(cluster, tmp_path, "--keep=1")
    advance_time(tmp_path, 23)
    restore_backup(cluster, tmp_path, "--backup=1", "--merge")
    for hours, expected in [(0, [1, 2, 3, 4]), (2, [1, 3, 4, 5]), (23, [4, 5, 6])]:
        advance_time(tmp_path, hours)
        back_up(cluster, tmp_path, "--keep=1")
        assert list_backup_numbers(tmp_path) == expected
        run_checked_command("check-backup", tmp_path, f"--backup={expected[0]}")
    assert not list(tmp_path.glob("leases/*"))


def test_surplus_backups_expire_if_collections_are_backed_up_separately(cluster, tmp_path):
    names = ("articles", "tickets")
    for name in names:
        create_tickets(cluster, name)
    for _ in range(3):
        advance_time(tmp_path, 24)
        for name in names:
            back_up(cluster, tmp_path, f"--collection={name}", "--keep=1")
    assert list_backup_numbers(tmp_path) == [3, 4, 5, 6]


def test_repetition_after_its_backup_has_expired_takes_no_other_backup(cluster, source, tmp_path):
    create_tickets(source)
    back_up(source, tmp_path)
    run_refused_restore(cluster, tmp_path)
    back_up(source, tmp_path, "--keep=1", "--grace-hours=0")
    assert "has no backup 000001" in run_command("restore", tmp_path, "--url", cluster.get_url(), "--merge").stderr
    restore_backup(cluster, tmp_path, "--backup=2")


def test_limited_key_reaches_no_job_of_another_collection(tmp_path):
    with Cluster(1, use_tls=True) as cluster:
        target = {"settings": {"dimensions": 2, "shards": 1}, "source": 1, "content_hash": ""}
        request = {"backup": "1", "selection": {}, "collections": {"tickets": target}}
        cluster.send_checked(1, "PUT", "/v1/restores/first", request)
        grant = {"actions": ["admin", "write"], "collections": ["articles"]}
        key = cluster.send_checked(1, "POST", "/v1/keys", grant)["secret"]
        assert cluster.send_checked(1, "GET", "/v1/restores", api_key=key) == {"restores": []}
        for method, path, body in [
            ("PUT", "/v1/restores/second", request),
            ("PUT", "/v1/restores/second", request | {"collections": {"articles": target}, "replaces": "first"}),
            ("PUT", "/v1/restores/second", request | {"collections": {"articles": target | {"aliases": ["a"]}}}),
            ("POST", "/v1/restores/first/publish", {"collections": ["tickets"]}),
            ("POST", "/v1/restores/first/cancel", None),
            ("PUT", "/v1/collections/tickets@first/documents/1", {}),
        ]:
            assert cluster.send(1, method, path, body, api_key=key).code == "forbidden", (path, body)
        assert cluster.send(1, "PUT", "/v1/collections/articles@first/documents/1", {}, api_key=key).status == 404


@pytest.mark.parametrize("cluster_version", [5, 6])
def test_unfinished_restore_of_version_3_continues_with_its_backup(tmp_path, cluster_version):
    release = get_release_binary(3)
    with Cluster(1, binary=release) as cluster:
        collection = leave_partial_restore(cluster, tmp_path, binary=release)
        cluster.environments[1]["RAFTSEARCH_HOLD_CLUSTER_VERSION"] = str(cluster_version)
        cluster.replace_binary(1)
        wait_until(lambda: cluster.read_json("/v1/cluster/upgrade").get("cluster_version") == cluster_version)
        create_tickets(cluster, "other")
        assert "left out" in run_command("backup", tmp_path, "--url", cluster.get_url(), "--keep=1").stderr
        for options in [("--merge",), ()]:
            restore_backup(cluster, tmp_path, *options)
            assert len(cluster.scroll_documents("/v1/collections/current")) == 20
            assert cluster.read_json(f"{collection}/synonyms") == SYNONYMS
            back_up(cluster, tmp_path)
            drop_collections(cluster)


def test_merge_asks_for_the_backup_if_only_the_location_records_a_restore_of_version_3(cluster, tmp_path):
    create_tickets(cluster)
    back_up(cluster, tmp_path)
    run_refused_restore(cluster, tmp_path, "--merge", binary=get_release_binary(3))
    back_up(cluster, tmp_path)
    assert "restore of backup 000001" in run_command("restore", tmp_path, "--url", cluster.get_url(), "--merge").stderr
    restore_backup(cluster, tmp_path, "--merge", "--backup=1")


def test_interrupted_merge_at_version_3_takes_no_later_backup_after_the_upgrade(source, tmp_path):
    release, collection = get_release_binary(3), create_tickets(source, shards=2)
    back_up(source, tmp_path)
    with Cluster(1, binary=release) as cluster:
        cluster.create_collection()
        run_refused_restore(cluster, tmp_path, "--merge", accepted_count=1, binary=release)
        back_up(source, tmp_path)
        cluster.upgrade_all_nodes()
        result = run_command("restore", tmp_path, "--url", cluster.get_url(), "--merge")
        assert "restore of backup 000001" in result.stderr
        restore_backup(cluster, tmp_path, "--merge", "--backup=1")
        assert len(cluster.scroll_documents(collection)) == 20
        # Only the command of version 3 clears its record.
        result = run_command("restore", tmp_path, "--url", cluster.get_url(), "--merge")
        assert result.returncode == 1 and "delete unfinished-restores/" in result.stderr
        shutil.rmtree(tmp_path / "unfinished-restores")
        restore_backup(cluster, tmp_path, "--merge")


def test_backup_restores_equal_ids_of_tenants_with_similar_names(cluster, tmp_path):
    collection = cluster.create_collection(multi_tenant=True, shards=1)
    for tenant in range(100, 200):
        cluster.send_checked(1, "PUT", f"{collection}/documents/1?tenant={tenant}", {"text": "refund"})
    for expected in [range(100, 200), range(100, 200, 3)]:
        for tenant in set(range(100, 200)) - set(expected):
            cluster.send_checked(1, "DELETE", f"{collection}/documents/1?tenant={tenant}")
        back_up(cluster, tmp_path)
        run_checked_command("check-backup", tmp_path)
    drop_collections(cluster)
    restore_backup(cluster, tmp_path)
    tenants = cluster.read_json(f"{collection}/tenants")["tenants"]
    assert [int(entry["tenant"]) for entry in tenants] == list(expected)
