"""`reembed_documents` after its source or its target has returned to a copy of its directory."""

import pytest
from raftsearch import Client, CursorExpiredError, VersionConflictError, reembed_documents

from support.cluster import Cluster
from support.disks import copy_stopped_directory


def embed_documents(documents):
    return [None] * len(documents)


@pytest.fixture
def clusters():
    with Cluster(1) as source_cluster, Cluster(1) as target_cluster:
        yield source_cluster, target_cluster


@pytest.fixture
def collections(clusters):
    for cluster in clusters:
        cluster.create_collection()
    with Client(clusters[0].list_urls()) as source_client, Client(clusters[1].list_urls()) as target_client:
        yield source_client.open_collection("tickets"), target_client.open_collection("tickets")


def test_cursor_expires_if_the_target_has_lost_only_an_external_version(tmp_path, clusters, collections):
    (source, target), directory = collections, clusters[1].get_data_directory(1)
    source.write_bulk([{"id": "first"}])
    cursor = reembed_documents(source, target, embed_documents)
    copy_stopped_directory(clusters[1], directory, tmp_path / "copy")
    source.delete("late", external_version=20)
    cursor = reembed_documents(source, target, embed_documents, cursor=cursor)
    copy_stopped_directory(clusters[1], tmp_path / "copy", directory)
    with pytest.raises(CursorExpiredError):
        reembed_documents(source, target, embed_documents, cursor=cursor)


def test_put_is_copied_if_it_reuses_the_version_of_a_deletion_that_the_source_has_lost(tmp_path, clusters, collections):
    (source, target), directory = collections, clusters[0].get_data_directory(1)
    source.write_bulk([{"id": "1"}, {"id": "2"}])
    copy_stopped_directory(clusters[0], directory, tmp_path / "copy")
    cursor = reembed_documents(source, target, embed_documents)
    deletion_version = source.delete("1").version
    reembed_documents(source, target, embed_documents, cursor=cursor)
    copy_stopped_directory(clusters[0], tmp_path / "copy", directory)
    source.get("1")
    assert source.put("1", text="again").version == deletion_version
    reembed_documents(source, target, embed_documents)
    assert target.get("1") is not None


def test_document_that_a_rollback_of_the_source_has_brought_back_is_not_skipped(tmp_path, clusters, collections):
    (source, target), directory = collections, clusters[0].get_data_directory(1)
    source.write_bulk([{"id": "1"}, {"id": "2"}])
    copy_stopped_directory(clusters[0], directory, tmp_path / "copy")
    reembed_documents(source, target, embed_documents)
    source.delete("1")
    target.delete_by_query(filter={})
    reembed_documents(source, target, embed_documents)
    copy_stopped_directory(clusters[0], tmp_path / "copy", directory)
    with pytest.raises(VersionConflictError, match="id '1' was deleted in `target`"):
        reembed_documents(source, target, embed_documents)
    target.delete_by_query(filter={})
    reembed_documents(source, target, embed_documents)
    assert target.get("1")
