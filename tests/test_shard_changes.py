"""The change feed with one cursor for each shard."""

import shutil

import pytest
import raftsearch

from support.assertions import expect_error, expect_invalid, format_url_option, load_lines, read_output
from support.cluster import Cluster


@pytest.fixture
def cluster():
    with Cluster(1) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with raftsearch.Client(cluster.list_urls()) as client:
        yield client


def generate_lines(count, tenant="acme"):
    return [{"id": str(it), "tenant": tenant, "text": f"ticket {it}", "vector": [1, it]} for it in range(count)]


def start_cursors(collection, start="beginning", **options):
    return [page.cursor for page in collection.read_shard_changes(start=start, **options)]


def read_to_end(collection, cursors, read_options=None, **options):
    """Return all pages, and the last cursor of each live shard."""
    pages, finished = [], []
    while cursors:
        batch = collection.read_shard_changes([{"cursor": it, **(read_options or {})} for it in cursors], **options)
        assert [page.error for page in batch] == [None] * len(cursors)
        cursors = [cursor for page in batch if page.has_more for cursor in page.children or [page.cursor]]
        finished += [page.cursor for page in batch if not page.has_more]
        pages += batch
    return pages, finished


def list_changes(pages):
    return sorted((change.op, change.id) for page in pages for change in page.changes)


def list_hashes(collection, **options):
    options["hashes"] = True
    pages, _ = read_to_end(collection, start_cursors(collection, **options), **options)
    return {(it["tenant"], it["id"]): it["hash"] for page in pages for it in page.hashes}


def list_reasons(collection, reads):
    return [page.error and page.error.reason for page in collection.read_shard_changes(reads)]


@pytest.mark.parametrize("routing", ["hash", "tenant"])
def test_pages_have_current_states_across_a_split(cluster, client, routing):
    path = cluster.create_collection(shards=2, multi_tenant=True, routing=routing)
    load_lines(cluster, path, generate_lines(20) + generate_lines(5, "globex"))
    client.set_alias("current", "tickets")
    collection = client.open_collection("current")
    pages, cursors = read_to_end(collection, start_cursors(collection, tenant="acme"), tenant="acme", limit=3)
    assert list_changes(pages) == sorted(("put", str(number)) for number in range(20))
    assert all(len(page.changes) <= 3 and it.vector == [1, int(it.id)] for page in pages for it in page.changes)
    collection.delete("1", tenant="acme")
    collection.delete("2", tenant="acme", external_version=7)
    client.split_shard("tickets", pages[0].shard)
    collection.put("1", tenant="acme", text="again")
    client.set_role("tickets", "standby")
    pages, last_cursors = read_to_end(collection, cursors, tenant="acme", limit=1)
    assert (list_changes(pages), len(last_cursors)) == ([("delete", "2"), ("put", "1")], len(cursors) + 1)
    pages, _ = read_to_end(collection, last_cursors, {"include_deleted_versions": True}, tenant="acme")
    assert [version["external_version"] for page in pages for version in page.deleted_versions] == [7]


def test_documents_above_the_share_of_their_shard_arrive(cluster, client):
    path = cluster.create_collection(shards=16)
    for number in range(6):
        load_lines(cluster, path, [{"id": str(number), "text": "." * (3 << 20)}])
    collection = client.open_collection("tickets")
    assert len(list_changes(read_to_end(collection, start_cursors(collection))[0])) == 6


def test_purge_expires_one_shard_whose_new_cursor_continues(cluster, client):
    path = cluster.create_collection(shards=2, multi_tenant=True)
    load_lines(cluster, path, generate_lines(10))
    collection = client.open_collection("tickets")
    cursors = start_cursors(collection, "now")
    collection.delete("1", tenant="acme")
    collection.put("2", tenant="acme", text="edited")
    collection.purge()
    pages = collection.read_shard_changes(cursors)
    [expired] = [page for page in pages if page.error]
    assert (expired.error.code, expired.error.reason) == ("cursor_expired", "deletions")
    assert list_changes(pages + read_to_end(collection, [page.cursor for page in pages])[0]) == [("put", "2")]
    keys = [{"tenant": tenant, "id": id} for tenant, id in list_hashes(collection, range=expired.range)]
    [page] = collection.read_shard_changes([{"cursor": expired.cursor, "keys": [{"tenant": "acme", "id": "1"}, *keys]}])
    assert ([change.op for change in page.changes], page.has_more) == (["delete"] + ["put"] * len(keys), False)


def test_hashes_of_a_range_are_equal_in_a_collection_with_other_shards(cluster, client):
    lines = generate_lines(30) + generate_lines(30, "globex")
    for name, settings in {"tickets": {"shards": 3}, "copy": {"shards": 2, "routing": "tenant"}}.items():
        load_lines(cluster, cluster.create_collection(name, multi_tenant=True, **settings), lines)
    source, copy = map(client.open_collection, ("tickets", "copy"))
    copy.patch("7", tenant="acme", metadata={"status": "open"})
    differences, count = [], 0
    for page in source.read_shard_changes(start="now"):
        expected, actual = (list_hashes(it, range=page.range) for it in (source, copy))
        assert expected.keys() == actual.keys()
        differences += [key for key in expected if expected[key] != actual[key]]
        count += len(expected)
    assert (differences, count) == ([("acme", "7")], 60)


def test_reason_tells_a_reindex_from_a_rollback(cluster, client, tmp_path):
    path = cluster.create_collection(multi_tenant=True)
    collection, directory = client.open_collection("tickets"), cluster.get_data_directory(1)
    load_lines(cluster, path, generate_lines(2))
    [old_cursor], feed_cursor = start_cursors(collection, "now"), collection.read_changes().cursor
    cluster.stop_node(1)
    shutil.copytree(directory, tmp_path / "copy")
    cluster.start_node(1)
    cluster.wait_until_green()
    collection.put("lost", tenant="acme")
    [lost] = collection.read_shard_changes([old_cursor])
    cluster.stop_node(1)
    shutil.copytree(tmp_path / "copy", directory.with_name("restored"))
    shutil.rmtree(directory)
    directory.with_name("restored").rename(directory)
    cluster.adopt_directory(1)
    cluster.start_node(1)
    cluster.wait_until_green()
    for line in generate_lines(20):
        load_lines(cluster, path, [line])
    keys = [{"tenant": "acme", "id": "lost"}]
    lost_reads = [lost.cursor, {"cursor": old_cursor, "token": lost.token}, {"cursor": lost.cursor, "keys": keys}]
    assert list_reasons(collection, [old_cursor, *lost_reads]) == [None] + ["lost_history"] * 3
    read_output("reindex", "tickets", "--shards=2", format_url_option(cluster))
    assert list_reasons(collection, [old_cursor]) == ["generation"]
    assert [list_reasons(collection, [read]) for read in lost_reads] == [["lost_history"]] * 3
    assert cluster.send(1, "POST", f"{path}/changes", {"cursor": feed_cursor}).error["reason"] == "generation"
    client.drop_collection("tickets")
    cluster.create_collection(multi_tenant=True)
    assert list_reasons(collection, [old_cursor]) == ["lost_history"]


def test_invalid_requests_and_missing_permissions_are_refused():
    with Cluster(1, use_tls=True) as cluster:
        route = f"{cluster.create_collection(shards=2, multi_tenant=True)}/shard_changes"
        pages = cluster.send_checked(1, "POST", route, {"start": "now"})["shards"]
        read = {"cursor": pages[0]["cursor"]}
        for body, fragment in [
            ({}, "`start`"),
            ({"start": "now", "shards": [read]}, "`start`"),
            ({"shards": [read] * 257}, "`shards`"),
            ({"shards": [read], "tenant": "acme"}, "`tenant`"),
            ({"shards": [{"cursor": pages[0]["range"]}]}, "`cursor`"),
            ({"shards": [{**read, "keys": []}]}, "`keys`"),
            ({"start": "now", "range": pages[0]["range"]}, "`hashes`"),
        ]:
            response = cluster.send(1, "POST", route, body)
            assert response.status in (400, 413) and fragment in response.error["message"], response
        expect_invalid(cluster.send(1, "POST", route, {"shards": [{**read, "keys": [{"id": "1"}]}]}), "`tenant`")
        reads = [{"cursor": page["cursor"], "keys": [{"id": "1", "tenant": "acme"}]} for page in pages]
        results = cluster.send_checked(1, "POST", route, {"shards": reads})["shards"]
        assert sorted(page.get("error", {}).get("code", "") for page in results) == ["", "invalid_request"]
        for grant, status in [({"actions": ["search"]}, 403), ({"actions": ["backup"]}, 200)]:
            secret = cluster.send_checked(1, "POST", "/v1/keys", grant)["secret"]
            assert cluster.send(1, "POST", route, {"shards": [read]}, api_key=secret).status == status
        secret = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["backup"], "collections": ["x"]})["secret"]
        expect_error(cluster.send(1, "POST", route, {"shards": [read]}, api_key=secret), 403, "forbidden")
