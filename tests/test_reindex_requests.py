"""The requests and commands that change a collection's settings, and what survives the change."""

import contextlib
import json
import os
from pathlib import Path

import pytest

from support.assertions import (
    expect_error,
    expect_invalid,
    expect_success,
    format_url_option,
    generate_tickets,
    load_lines,
    read_output,
    search_ids,
    send_bulk,
    wait_until_converged,
)
from support.cluster import Cluster, ZonedCluster
from support.system import wait_until


@pytest.fixture
def cluster():
    with ZonedCluster() as cluster:
        yield cluster


def reindex_collection(cluster, collection, request):
    expect_success(cluster.send(1, "POST", f"{collection}/reindex", request))
    wait_until(lambda: expect_success(cluster.send(1, "GET", collection)).get("reindex") is None)


def contains_bytes(directory, content):
    """Search the files of a running node, which may delete some meanwhile."""
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                if content in Path(parent, name).read_bytes():
                    return True
    return False


def test_a_reindex_shows_its_progress_refuses_a_second_one_and_can_be_cancelled(cluster):
    collection, url_option = cluster.create_collection(shards=2), format_url_option(cluster)
    path = f"{collection}/reindex"
    load_lines(cluster, collection, generate_tickets(500))
    for body, fragment in [
        ({}, "`shards` or `analyzer`"),
        ({"shards": 0}, "`shards` is 0"),
        ({"analyzer": "klingon"}, "klingon"),
        ({"dimensions": 3}, "`dimensions`"),
        ({"shards": 3, "max_documents_per_second": 0}, "`max_documents_per_second` is 0"),
    ]:
        expect_invalid(cluster.send(1, "POST", path, body), fragment)
    assert "reindex" not in expect_success(cluster.send(1, "POST", path, {"shards": 2}))

    for node in cluster.nodes:
        response = cluster.send(node, "POST", path, {"shards": 5, "max_documents_per_second": 1})
        assert expect_success(response)["reindex"]["shards"] == 5

    def read_description_after_all_shards_began():
        description = expect_success(cluster.send(2, "GET", collection))
        return description.get("reindex", {}).get("total_documents") == 500 and description

    description = wait_until(read_description_after_all_shards_began)
    assert (description["shards"], description["reindex"]["phase"]) == (2, "copying")
    expect_error(cluster.send(3, "POST", path, {"shards": 6}), 409, "already_exists")
    expect_error(cluster.send(3, "POST", f"{collection}/purge"), 409, "already_exists")
    assert "generation" not in json.dumps(expect_success(cluster.send(1, "GET", "/v1/collections"))["collections"])

    read_output("reindex", "tickets", "--cancel", url_option)
    expect_error(cluster.send(2, "POST", f"{path}/cancel"), 404, "not_found")
    assert read_output("reindex", "tickets", url_option) == "tickets has 2 shards and the analyzer standard.\n"
    assert search_ids(cluster, collection, {"text": "tickets"}) == []
    output = read_output("reindex", "tickets", "--shards=7", "--analyzer=english", url_option)
    assert output == "tickets has 7 shards and the analyzer english.\n"
    for node in cluster.nodes:
        assert (
            len(search_ids(cluster, collection, {"text": "tickets", "limit": 1000, "rank_window": 1000}, node)) == 500
        )


def test_synonyms_survive_a_reindex_and_follow_its_analyzer(cluster):
    collection = cluster.create_collection(shards=2)
    search = {"text": "case", "tokens": load_lines(cluster, collection, generate_tickets(3))}
    synonyms = {"rules": [{"terms": ["cases", "tickets", "the"]}]}
    expect_success(cluster.send(1, "PUT", f"{collection}/synonyms", synonyms))
    assert search_ids(cluster, collection, search) == []
    reindex_collection(cluster, collection, {"shards": 3, "analyzer": "english"})
    for node in cluster.nodes:
        assert len(search_ids(cluster, collection, search, node)) == 3


def test_external_versions_of_deleted_documents_survive_two_reindexes(cluster):
    collection, ids = cluster.create_collection(shards=2), range(9000)
    load_lines(cluster, collection, ({"op": "delete", "id": str(id), "external_version": 7} for id in ids))
    for shard_count in (3, 1):
        reindex_collection(cluster, collection, {"shards": shard_count})
    items = send_bulk(cluster, collection, ({"id": str(id), "external_version": 7 + id % 2} for id in ids))["items"]
    assert [item.get("error") is None for item in items] == [id % 2 == 1 for id in ids]


def test_a_purge_after_a_reindex_covers_the_old_shards_and_a_backup_continues(tmp_path):
    with Cluster(1) as cluster:
        collection, url_option = cluster.create_collection(shards=2), format_url_option(cluster)
        load_lines(cluster, collection, [*generate_tickets(20), {"id": "erased-7f3a", "text": "erased-7f3a"}])
        read_output("backup", tmp_path, url_option)
        reindex_collection(cluster, collection, {"shards": 3})
        expect_success(cluster.send(1, "DELETE", f"{collection}/documents/erased-7f3a"))
        assert contains_bytes(cluster.directory, b"erased-7f3a")
        expect_success(cluster.send(1, "POST", f"{collection}/purge", timeout=120))
        assert not contains_bytes(cluster.directory, b"erased-7f3a")

        read_output("backup", tmp_path, url_option)
        expect_success(cluster.send(1, "DELETE", collection))
        read_output("restore", tmp_path, url_option)
        restored = expect_success(cluster.send(1, "GET", collection))
        assert (restored["shards"], restored["document_count"]) == (3, 20)


def test_the_replica_count_and_the_field_weights_change_in_place(cluster):
    collection = cluster.create_collection(shards=3, replicas=1, field_weights={"body": 9})
    lines = [
        {"id": "body", "text": {"subject": "other", "body": "refund"}},
        {"id": "subject", "text": {"subject": "refund", "body": "other"}},
    ]
    search = {"text": "refund", "tokens": load_lines(cluster, collection, lines)}
    assert search_ids(cluster, collection, search, node=2) == ["body", "subject"]
    expect_invalid(cluster.send(1, "PATCH", collection, {"replicas": 4}), "node count is 3")
    expect_invalid(cluster.send(1, "PATCH", collection, {"field_weights": {"body": -1}}), "`field_weights.body`")
    expect_invalid(cluster.send(1, "PATCH", collection, {"shards": 4}), "`shards`")
    for replica_count in (3, 2):
        update = {"replicas": replica_count, "field_weights": {"subject": 9}}
        assert expect_success(cluster.send(1, "PATCH", collection, update))["replicas"] == replica_count
        for node in cluster.nodes:
            field_weights = expect_success(cluster.send(node, "GET", collection))["field_weights"]
            assert json.dumps(field_weights) == '{"subject": 9.0}'
            assert search_ids(cluster, collection, search, node) == ["subject", "body"]
        wait_until_converged(cluster, collection, replica_count, node=3)
