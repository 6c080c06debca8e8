"""A restore job writes only until its end, and one collection's error stops no other."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.backups import (
    back_up,
    create_tickets,
    drop_collections,
    run_refused_restore,
    write_tickets,
)
from support.cluster import Cluster
from support.network import PartitionableCluster
from support.proxy import Proxy, ProxyResponse
from support.requests import encode_lines
from support.system import get_release_binary, poll_until, run_checked_command, run_command

SYNONYMS = {"rules": [{"terms": ["refund", "parcel"], "also_finds": []}]}


@pytest.fixture
def cluster():
    with Cluster(1) as cluster:
        yield cluster


def begin_merge(cluster, job_id, name):
    target = {"settings": {"dimensions": 2}, "source": 1, "content_hash": ""}
    request = {"backup": "1", "selection": {}, "may_merge": True, "collections": {name: target}}
    cluster.send_checked(1, "PUT", f"/v1/restores/{job_id}", request)


def list_names(cluster):
    return cluster.read_json("/v1/collections")["collections"]


@pytest.mark.parametrize("cluster_version", [5, 6])
def test_delayed_writes_of_ended_merges_overwrite_no_later_edit(cluster_version):
    cluster = PartitionableCluster()
    if cluster_version == 5:
        cluster.binaries[3] = get_release_binary(5)
    endings = {"cancelled": "/v1/restores/cancelled/cancel", "accepted": "/v1/collections/accepted/finish_restore"}
    with cluster, ThreadPoolExecutor() as executor:
        for name in endings:
            create_tickets(cluster, name)
            begin_merge(cluster, name, name)
        cluster.join_node(4)
        cluster.wait_until_ready()
        cluster.set_link_faults([(4, node, "mtu") for node in (1, 2, 3)])
        body = encode_lines({"id": str(index), "text": " ".join(map(str, range(2000)))} for index in range(20))
        paths = [f"/v1/collections/{name}@{name}/bulk?timeout_ms=50000" for name in endings]
        writes = [executor.submit(cluster.send, 4, "POST", path, body) for path in paths]
        poll_until(writes[0].done, 0.3)
        for name, path in endings.items():
            cluster.send_checked(1, "POST", path)
            write_tickets(cluster, f"/v1/collections/{name}", "edited")
        assert cluster.read_json("/v1/restores") == {"restores": []}
        cluster.set_link_faults([])
        for name, write in zip(endings, writes, strict=True):
            write.result()
            documents = cluster.scroll_documents(f"/v1/collections/{name}").values()
            assert {document["text"][:20] for document in documents} == {"edited"}


def test_job_name_serves_only_a_restore_and_only_until_its_alias_moves():
    with Cluster(1, use_tls=True) as cluster:
        old, _ = (create_tickets(cluster, name) for name in ("old", "new"))
        cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "old"})
        begin_merge(cluster, "job", "current")

        def send(actions, method, path, body=None):
            key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": actions, "collections": ["current"]})
            return cluster.send(1, method, f"/v1/collections/current@job{path}", body, api_key=key["secret"])

        actions = ["admin", "search", "write"]
        restore_requests = [("POST", "/bulk", encode_lines([{"id": "0"}])), ("PUT", "/synonyms", SYNONYMS), ("GET", "")]
        for request in restore_requests:
            assert send(actions, *request).status == 200
            assert send(["search", "write", "monitor"], *request).code == "forbidden"
        for request in [("GET", "/documents/1"), ("DELETE", "/documents/1"), ("POST", "/search", {"text": "refund"})]:
            assert send(actions, *request).code == "collection_not_found"
        cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "new"})
        for request in restore_requests:
            assert send(actions, *request).code == "collection_not_found"
        assert len(cluster.scroll_documents(old)) == 20


def test_damaged_collection_with_tenant_routing_stops_no_other(cluster, tmp_path):
    archive = cluster.create_collection("archive", multi_tenant=True, routing="tenant", shards=2)
    write_tickets(cluster, archive, tenant="acme")
    create_tickets(cluster)
    back_up(cluster, tmp_path)
    shards = json.loads(next(tmp_path.glob("manifests/*")).read_text())["backup"]["collections"]["archive"]["shards"]
    chunks = [chunk for shard in shards for chunk in shard["chunks"]]
    (tmp_path / "objects" / chunks[0]["object"]["name"]).write_bytes(b"damage")
    drop_collections(cluster)
    result = run_command("restore", tmp_path, "--url", cluster.get_url())
    assert result.returncode == 1 and "damaged" in result.stderr
    assert list_names(cluster) == ["tickets"]


@pytest.mark.parametrize("path_part", ["/tickets@", "/publish"])
def test_collection_that_is_dropped_during_a_restore_stops_no_other(cluster, tmp_path, path_part):
    def drop_archive(request, forward):
        if path_part in request.path.replace("%40", "@"):
            cluster.send(1, "DELETE", archive)
        return forward(request)

    archive, _ = (create_tickets(cluster, name) for name in ("archive", "tickets"))
    back_up(cluster, tmp_path)
    drop_collections(cluster)
    with Proxy(cluster.get_port(1), drop_archive) as proxy:
        result = run_command("restore", tmp_path, "--url", proxy.url)
    assert result.returncode == 1 and '"archive"' in result.stderr
    assert list_names(cluster) == ["tickets"]


@pytest.mark.parametrize("options", [(), ("--backup=1",)])
def test_only_another_backup_creates_a_collection_that_was_dropped_from_the_job(cluster, tmp_path, options):
    archive, _ = (create_tickets(cluster, name) for name in ("archive", "tickets"))
    back_up(cluster, tmp_path)
    back_up(cluster, tmp_path)
    drop_collections(cluster)
    run_refused_restore(cluster, tmp_path)
    cluster.send_checked(1, "DELETE", archive)
    output = run_command("restore", tmp_path, "--url", cluster.get_url(), *options).stdout
    assert list_names(cluster) == (["archive", "tickets"] if options else ["tickets"])
    assert ('Left out collection "archive"' in output) == (not options)


@pytest.mark.parametrize("may_list_synonyms", [True, False])
def test_merge_removes_the_synonyms_of_exactly_the_restored_tenants(cluster, tmp_path, may_list_synonyms):
    def refuse_listing(request, forward):
        return forward(request) if may_list_synonyms or "/synonyms/export" not in request.path else ProxyResponse(403)

    tickets, articles = cluster.create_collection(multi_tenant=True), cluster.create_collection("articles")
    for tenant in ("restored", "excluded"):
        write_tickets(cluster, tickets, tenant=tenant)
    back_up(cluster, tmp_path)
    paths = [f"{articles}/synonyms", *(f"{tickets}/synonyms?tenant={it}" for it in ("restored", "excluded", "later"))]
    for path in paths:
        cluster.send_checked(1, "PUT", path, SYNONYMS)
    with Proxy(cluster.get_port(1), refuse_listing) as proxy:
        run_checked_command("restore", tmp_path, "--url", proxy.url, "--merge", "--exclude-tenant=excluded")
    assert [cluster.read_json(path) for path in paths] == [{"rules": []}] * 2 + [SYNONYMS] * 2


def test_merge_does_not_make_the_token_of_a_lost_write_valid(tmp_path):
    with Cluster() as cluster:
        collection = cluster.create_collection(shards=1, replicas=1)
        cluster.write_bulk(collection, [{"id": "1", "text": "open"}])
        back_up(cluster, tmp_path)
        token = cluster.send_checked(1, "PUT", f"{collection}/documents/1", {"text": "closed"})["token"]
        run_checked_command("reindex", "tickets", "--analyzer=english", "--url", cluster.get_url())
        cluster.wait_until_green()
        lost_node = cluster.list_shards(collection)[0]["replicas"][0]["node"]
        cluster.stop_node(lost_node)
        cluster.erase_directory(lost_node)
        cluster.force_recovery(lost_node % 3 + 1, [lost_node])
        cluster.start_node(lost_node)
        cluster.wait_until_green()
        run_checked_command("restore", tmp_path, "--merge", "--url", cluster.get_url())
        for route in ("count", "resolve_tokens"):
            assert cluster.send(1, "POST", f"{collection}/{route}", {"tokens": [token]}).code == "invalid_token"
