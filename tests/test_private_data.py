"""No request exposes or keeps what it was meant to hide or remove."""

import dataclasses
import json

import pytest

from support.assertions import expect_error, expect_invalid, expect_success, read_output, search_ids
from support.backups import KEEP_ONLY_NEWEST, create_tickets
from support.cluster import Cluster
from support.s3 import MockS3
from support.system import BINARY, get_release_binary, run_command


def test_field_weights_of_a_request_override_only_the_fields_that_they_name():
    with Cluster(1) as cluster:
        collection = cluster.create_collection(field_weights={"note": 0})
        lines = [
            {"id": "subject", "text": {"subject": "fraud"}},
            {"id": "note", "text": {"subject": "card", "note": "fraud"}},
            {"id": "chunk", "chunks": [{"id": "1", "field": "note", "text": "fraud", "vector": [1, 0]}]},
        ]
        tokens = [result["token"] for result in cluster.write_bulk(collection, lines)]
        for weights in ({"subject": 3}, {}):
            request = {"field_weights": weights, "tokens": tokens}
            assert search_ids(cluster, collection, {**request, "text": "fraud"}) == ["subject"]
            assert search_ids(cluster, collection, {**request, "vector": [1, 0]}) == []
            assert search_ids(cluster, collection, {**request, "filter": {"$text": "fraud"}}) == ["subject"]
        request = {"text": "fraud", "field_weights": {"note": 1}}
        assert sorted(search_ids(cluster, collection, request)) == ["chunk", "note", "subject"]
        request = {"text": "fraud", "field_weights": {"subject": 3}}
        assert cluster.send_checked(1, "POST", f"{collection}/count", request)["count"] == 1
        cluster.send_checked(1, "POST", f"{collection}/delete_by_query", request)
        assert sorted(cluster.scroll_documents(collection)) == ["chunk", "note"]


def test_hidden_field_that_names_no_field_exactly_is_refused():
    with Cluster(1, use_tls=True) as cluster:
        for path in ("text.*", "text.internal_*", "metadata.*", "text.notes ", "text." + "x" * 1000):
            response = cluster.send(1, "POST", "/v1/keys", {"actions": ["search"], "hidden_fields": [path]})
            expect_invalid(response, "name one field exactly")


def test_stored_key_with_a_wildcard_needs_a_confirmation_after_the_upgrade():
    with Cluster(1, binary=get_release_binary(5), use_tls=True) as cluster:
        wildcard, exact = (
            cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search"], "hidden_fields": [path]})
            for path in ("text.*", "text.notes")
        )
        cluster.binaries[1] = BINARY
        cluster.restart_node(1)
        cluster.wait_until_upgraded()

        def list_collections(key):
            return cluster.send(1, "GET", "/v1/collections", api_key=key["secret"])

        assert "hides nothing" in expect_error(list_collections(wildcard), 403, "forbidden")
        expect_success(list_collections(exact))
        causes = {key["id"]: key.get("unconfirmed") for key in cluster.send_checked(1, "GET", "/v1/keys")["keys"]}
        assert causes == {wildcard["id"]: ["inexact_hidden_field"], exact["id"]: None}
        cluster.send_checked(1, "POST", f"/v1/keys/{wildcard['id']}/confirm")
        expect_success(list_collections(wildcard))


def test_patch_of_a_dotted_path_into_a_stored_value_is_refused():
    metadata = {"requester": {"email": "jo@example.com", "tags": ["a"]}, "comments": [{"author": "jo"}], "a.b": 1}
    with Cluster(1) as cluster:
        path = f"{cluster.create_collection()}/documents/1"
        cluster.send_checked(1, "PUT", path, {"metadata": metadata})
        for patch in (
            {"metadata": {"requester.email": None}},
            {"metadata": {"requester.email": "sam@example.com"}},
            {"metadata": {"comments.author": None}},
            {"add": {"requester.tags": "b"}},
            {"remove": {"requester.tags": "a"}},
        ):
            expect_invalid(cluster.send(1, "PATCH", path, patch), "only top-level keys")
        assert cluster.send_checked(1, "GET", path)["metadata"] == metadata
        patch = {"a.b": None, "c.d": 2, "requester": None, "requester.email": None, "comments": None}
        cluster.send_checked(1, "PATCH", path, {"metadata": patch})
        assert cluster.send_checked(1, "GET", path)["metadata"] == {"c.d": 2}


@pytest.mark.parametrize("marker", [{"public": False}, {"Private": "TRUE"}, {"part_type": "note"}])
@pytest.mark.parametrize("text_column", ["_source.comments", "_source.comments.body"])
def test_import_joins_private_comments_only_on_request(tmp_path, marker, text_column):
    comments = [{"body": "hello", "public": True}, {"body": "fraud", "html_body": "<p>fraud", **marker}]
    row = {"_id": "1", "_source": {"subject": "card", "comments": comments}}
    (tmp_path / "dump.jsonl").write_text(json.dumps(row))
    columns = ["--id-column=_id", f"--text-column=_source.subject,{text_column}", "--metadata-column=_source"]
    command = ["import", "tickets", tmp_path / "dump.jsonl", "--dry-run", *columns]
    result = run_command(*command)
    assert result.returncode == 1 and not result.stdout and "--private-comments" in result.stderr

    separated, omitted, included = (
        json.loads(read_output(*command, f"--private-comments={mode}")) for mode in ("separate", "omit", "include")
    )
    field = text_column.rpartition(".")[2]
    assert included["text"] == {"subject": "card", field: "hello\n\nfraud"}
    assert omitted["text"] == {"subject": "card", field: "hello"}
    assert omitted["metadata"] == {"comments": [{"public": True}]}
    assert separated["text"] == {**omitted["text"], "private_comments": "fraud"}
    assert separated["metadata"] == {**omitted["metadata"], "private_comments": [{"html_body": "<p>fraud", **marker}]}


@pytest.mark.parametrize(("version_id", "is_versioned"), [("3HL4kqtJlcpXroDT", True), ("null", False)])
def test_backup_reports_that_a_versioned_bucket_keeps_deleted_backups(version_id, is_versioned):
    def add_version_id(request, forward):
        response = forward(request)
        return dataclasses.replace(response, headers=(*response.headers, ("x-amz-version-id", version_id)))

    with Cluster(1) as cluster, MockS3(add_version_id) as s3:
        create_tickets(cluster)
        command = ["backup", "s3://bucket/backups", "--url", cluster.get_url(), "--full", *KEEP_ONLY_NEWEST]
        output = [read_output(*command, environment=s3.environment) for _ in range(2)][-1]
        assert "Deleted 1 older backups" in output and ("The bucket has versioning" in output) == is_versioned
