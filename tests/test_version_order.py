"""A restore or an import reverts no newer external version, and `allow_equal_version` repairs a deletion."""

import json

import pytest
from raftsearch import Client, VersionConflictError

from support.assertions import expect_error, expect_invalid, format_url_option, read_output
from support.backups import back_up
from support.cluster import Cluster
from support.system import run_command


def read_texts(cluster, collection):
    return {id: document["text"] for id, document in cluster.scroll_documents(collection).items()}


@pytest.mark.parametrize("method", ["restore", "import"])
def test_older_copy_replaces_no_newer_external_version(tmp_path, method):
    with Cluster(1) as cluster:
        collection, url, copy = cluster.create_collection(shards=2), format_url_option(cluster), tmp_path / "copy"
        ids = ["updated", "deleted", "deleted_by_mistake", "patched"]
        lines = [{"id": id, "text": "old", "external_version": 1} for id in ids]
        cluster.write_bulk(collection, [*lines, {"id": "unversioned", "text": "old"}])
        if method == "restore":
            back_up(cluster, copy)
            command, summary = ["restore", copy, "--merge", url], "Left out 2 documents"
        else:
            read_output("export", "tickets", copy, url)
            command, summary = ["import", "tickets", copy, url], "3 rows imported, 2 skipped, 0 rejected"
        changes = [
            {"id": "updated", "text": "new", "external_version": 2},
            {"op": "delete", "id": "deleted", "external_version": 2},
            {"op": "delete", "id": "deleted_by_mistake"},
            {"op": "patch", "id": "patched", "text": "new"},
            {"id": "unversioned", "text": "new"},
        ]
        cluster.write_bulk(collection, changes)

        assert summary in read_output(*command, cwd=tmp_path)
        expected = {"updated": "new", "deleted_by_mistake": "old", "patched": "old", "unversioned": "old"}
        assert read_texts(cluster, collection) == expected
        read_output(*command, "--ignore-external-versions", cwd=tmp_path)
        assert read_texts(cluster, collection) == dict.fromkeys([*ids, "unversioned"], "old")

        # That has lowered two versions, and a new collection still gets those documents.
        back_up(cluster, tmp_path / "lowered")
        read_output("restore", tmp_path / "lowered", "--collection=tickets", "--as=copy", "--merge", url)
        assert read_texts(cluster, "/v1/collections/copy") == read_texts(cluster, collection)

        cluster.write_bulk(collection, [{**change, "allow_equal_version": True} for change in changes[:2]])
        assert read_texts(cluster, collection) == expected


def test_equal_external_version_applies_only_if_it_is_allowed():
    with Cluster(1) as cluster, Client(cluster.get_url()) as client:
        path, tickets = f"{cluster.create_collection()}/documents/1", client.open_collection("tickets")
        tickets.put("1", text="first", external_version=5)
        with pytest.raises(VersionConflictError):
            tickets.put("1", text="second", external_version=5, allow_equal_version=False)
        tickets.put("1", text="second", external_version=5, allow_equal_version=True)
        assert tickets.get("1").text == "second"
        response = cluster.send(1, "DELETE", f"{path}?external_version=4&allow_equal_version=true")
        expect_error(response, 409, "version_conflict")
        tickets.delete("1", external_version=5, allow_equal_version=True)
        assert tickets.get("1") is None
        expect_invalid(cluster.send(1, "PUT", f"{path}?allow_equal_version=true", {}), "`external_version` is absent")


def test_equal_external_version_needs_cluster_version_6():
    with Cluster(1, environment={"RAFTSEARCH_HOLD_CLUSTER_VERSION": "5"}) as cluster:
        path = f"{cluster.create_collection()}/documents/1?external_version=1&allow_equal_version=true"
        expect_invalid(cluster.send(1, "PUT", path, {}), "needs cluster version 6")


@pytest.mark.parametrize(
    ("content", "options", "path"),
    [
        ('{"id": 1, "text": "a", "embedding": [0.5, 1]}', [], "embedding"),
        ('id,text,Text Vector\n1,a,"[0.5, 1]"', [], "text_vector"),
        ('{"id": 1, "text": "a", "_source": {"emb": [0.5, 1]}}', ["--metadata-column=_source"], "_source.emb"),
    ],
)
def test_import_asks_what_an_embedding_column_is(tmp_path, content, options, path):
    (tmp_path / "rows").write_text(content)
    command = ["import", "tickets", tmp_path / "rows", "--dry-run", *options]
    result = run_command(*command)
    assert result.returncode == 1 and f'--vector-column "{path}"' in result.stderr
    assert json.loads(read_output(*command, "--vector-column", path))["vector"] == [0.5, 1]
    assert list(json.loads(read_output(*command, "--type", f"{path}=json"))["metadata"].values()) == [[0.5, 1]]
