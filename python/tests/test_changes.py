"""The change feed, external versions, appends and the re-embedding helper."""

import asyncio
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
from conftest import REPOSITORY, LocalCluster

from raftsearch import (
    ApiError,
    AsyncClient,
    Client,
    CursorExpiredError,
    Document,
    VersionConflictError,
    reembed_documents,
)


def test_feed_returns_writes_and_deletions(cluster: LocalCluster, client: Client, name: str) -> None:
    client.create_collection(name, 1, shards=2, multi_tenant=True)
    collection = client.open_collection(name)
    collection.write_bulk([{"id": 1, "tenant": 7, "text": "a", "vector": [2]}, {"id": 1, "tenant": 8}])
    first = collection.read_changes(tenant=7, include_vector=True)
    assert [(change.op, change.id, change.text, change.vector) for change in first.changes] == [("put", "1", "a", [2])]
    version = collection.delete(1, tenant=7).version

    async def read_next_page() -> list[tuple[str, int]]:
        async with AsyncClient(cluster.urls) as async_client:
            page = await async_client.open_collection(name).read_changes(first.cursor, tenant=7)
            return [(change.op, change.version) for change in page.changes]

    assert asyncio.run(read_next_page()) == [("delete", version)]
    collection.purge(timeout_ms=20_000)
    with pytest.raises(CursorExpiredError):
        collection.read_changes(first.cursor, tenant=7)


def test_reembedding_refuses_a_source_that_is_its_target(client: Client, name: str) -> None:
    client.create_collection(name, 1, shards=1)
    client.set_alias(f"{name}-alias", name)
    target = client.open_collection(name)
    target.put(1, text="refund", vector=[1])
    for source in (target, client.open_collection(f"{name}-alias")):
        with pytest.raises(ValueError, match="the same collection"):
            reembed_documents(source, target, lambda documents: [[2]] * len(documents))


@pytest.mark.parametrize("id", ["1", "..."])
def test_external_version_outlives_a_deletion(client: Client, name: str, id: str) -> None:
    client.create_collection(name, 1, shards=1)
    collection = client.open_collection(name)
    collection.delete(id, external_version=5)
    with pytest.raises(VersionConflictError):
        collection.put(id, text="stale", external_version=4)
    assert collection.put(id, text="new", external_version=6).result == "created"


def test_concurrent_appends_need_no_retry(client: Client, name: str) -> None:
    client.create_collection(name, 1, shards=1)
    collection = client.open_collection(name)
    collection.put(1, text={"subject": "refund"}, vector=[1], metadata={"tags": ["new"]})

    def append_comment(number: int) -> None:
        collection.patch(
            1,
            append={"comments": str(number)},
            add={"tags": [number % 3]},
            remove={"tags": ["new"]},
            remove_vector=True,
        )

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(append_comment, range(100)))
    document = collection.get(1)
    assert document and isinstance(document.text, dict) and document.vector is None
    assert sorted(map(int, document.text["comments"].split("\n"))) == list(range(100))
    assert sorted(document.metadata["tags"]) == [0, 1, 2]


def test_slow_copy_does_not_undo_a_later_one(client: Client, name: str) -> None:
    client.create_collection(name, 1, shards=1)
    client.create_collection(f"{name}-new", 2, shards=3)
    source, target = client.open_collection(name), client.open_collection(f"{name}-new")
    source.write_bulk([{"id": id, "text": "old"} for id in ["edited", "deleted", "a/../b"]], allow_dot_segments=True)
    cursor = source.read_changes("now").cursor

    def embed_slowly(documents: list[Document]) -> list[list[float]]:
        source.put("edited", text="new")
        source.delete("deleted")
        reembed_documents(source, target, lambda documents: [[0, 1]] * len(documents), cursor=cursor)
        return [[1, 0]] * len(documents)

    reembed_documents(source, target, embed_slowly)
    documents = target.get_many(["edited", "deleted", "a/../b"])
    assert [found and (found.text, found.vector) for found in documents] == [("new", [0, 1]), None, ("old", [1, 0])]


def test_copies_keep_external_versions(client: Client, name: str) -> None:
    for shard_count in (1, 2, 3):
        client.create_collection(f"{name}-{shard_count}", 1, shards=shard_count)
    source, intermediate, target = (client.open_collection(f"{name}-{count}") for count in (1, 2, 3))
    source.put("unversioned")
    source.put("low", external_version=1)
    source.put("high", external_version=2**63)
    source.delete("absent", external_version=7)
    source.put("deleted", external_version=1)
    cursor = reembed_documents(source, intermediate, lambda documents: [[1]] * len(documents))
    source.delete("deleted", external_version=2)
    reembed_documents(source, intermediate, lambda documents: [[1]] * len(documents), cursor=cursor)
    reembed_documents(intermediate, target, lambda documents: [[1]] * len(documents))
    assert target.count() == 3
    target.put("unversioned", external_version=0)
    for id, version in {"low": 1, "high": 2**63, "absent": 7, "deleted": 2}.items():
        with pytest.raises(VersionConflictError):
            target.put(id, external_version=version)
        target.put(id, external_version=version + 1)


def test_repeated_copy_replaces_vectors_but_no_edit_of_the_target(client: Client, name: str) -> None:
    client.create_collection(name, 1, shards=1)
    client.create_collection(f"{name}-new", 1, shards=2)
    source, target = client.open_collection(name), client.open_collection(f"{name}-new")
    ids = ["unchanged", "edited", "deleted"]
    source.write_bulk({"id": id} for id in ids)

    def copy_documents(value: float) -> list[object]:
        reembed_documents(source, target, lambda documents: [[value]] * len(documents))
        return [(found := target.get(id)) and found.vector for id in ids]

    assert copy_documents(1) == [[1]] * 3
    target.put("edited", vector=[9])
    target.delete("deleted")
    client.reindex(target.name, shards=3)
    with pytest.raises(VersionConflictError, match="id 'deleted' was deleted in `target`"):
        copy_documents(2)
    assert target.get("deleted") is None
    source.delete("deleted")
    assert copy_documents(2) == [[2], [9], None]
    source.put("deleted")
    target.delete_by_query(filter={})
    assert copy_documents(3) == [[3]] * 3


def test_failed_copy_into_an_emptied_target_can_start_again(client: Client, name: str) -> None:
    client.create_collection(name, 1, shards=1)
    client.create_collection(f"{name}-new", 1, shards=3)
    source, target = client.open_collection(name), client.open_collection(f"{name}-new")
    source.write_bulk({"id": id} for id in range(10))
    reembed_documents(source, target, lambda documents: [[1]] * len(documents))
    target.delete_by_query(filter={})
    pages = iter([[[2.0]], []])
    with pytest.raises(ValueError, match="returned 0 vectors"):
        reembed_documents(source, target, lambda _: next(pages), page_size=1)
    reembed_documents(source, target, lambda documents: [[3]] * len(documents))
    assert [found and found.vector for found in target.get_many(range(10))] == [[3]] * 10

    cursors: list[str] = []
    target.delete_by_query(filter={})
    failure = mock.patch.object(target, "_write_copies", side_effect=ConnectionError)
    with failure, pytest.raises(ConnectionError):
        reembed_documents(source, target, lambda _: [], save_cursor=cursors.append)
    reembed_documents(source, target, lambda documents: [[4]] * len(documents), cursor=cursors[-1])
    assert target.count() == 10


def test_copy_from_another_source_is_reported(client: Client, name: str) -> None:
    for suffix in "abc":
        client.create_collection(f"{name}-{suffix}", 1, shards=1)
    first, second, target = (client.open_collection(f"{name}-{suffix}") for suffix in "abc")
    version = second.put(1, text="second").version
    while first.put(1, text="first").version <= version:
        pass
    reembed_documents(first, target, lambda _: [[1]])
    with pytest.raises(VersionConflictError, match="another source"):
        reembed_documents(second, target, lambda _: [[1]])


def test_reembedding_example_runs(cluster: LocalCluster) -> None:
    command = [sys.executable, str(REPOSITORY / "python/examples/reembed.py")]
    output = subprocess.check_output(command, env=os.environ | {"RAFTSEARCH_URL": cluster.urls[0]}, text=True)
    assert "the collections are equal: True" in output


@pytest.mark.parametrize("failing_page", [1, 2])
def test_resumed_copy_deletes_the_documents_of_an_unsaved_page(client: Client, name: str, failing_page: int) -> None:
    client.create_collection(name, 1, shards=4)
    client.create_collection(f"{name}-new", 1, shards=1)
    source, target = client.open_collection(name), client.open_collection(f"{name}-new")
    source.write_bulk({"id": index} for index in range(100))
    pages: list[list[Document]] = []
    cursors: list[str | None] = [None]

    def embed(documents: list[Document]) -> list[None]:
        pages.append(documents)
        return [None] * len(documents)

    def save_cursor(cursor: str) -> None:
        if len(pages) == failing_page:
            raise InterruptedError
        cursors.append(cursor)

    with pytest.raises(InterruptedError):
        reembed_documents(source, target, embed, page_size=8, save_cursor=save_cursor)
    source.write_bulk({"op": "delete", "id": document.id} for document in pages[-1])
    reembed_documents(source, target, embed, cursor=cursors[-1])
    assert target.count() == source.count() == 92


def test_copy_without_a_cursor_refuses_a_target_with_deleted_documents(client: Client, name: str) -> None:
    client.create_collection(name, 1, shards=2)
    client.create_collection(f"{name}-new", 1, shards=1)
    source, target = client.open_collection(name), client.open_collection(f"{name}-new")
    source.write_bulk({"id": index} for index in range(10))
    for _ in range(2):
        reembed_documents(source, target, lambda documents: [None] * len(documents))
    source.delete(7)
    with pytest.raises(VersionConflictError, match="id '7'"):
        reembed_documents(source, target, lambda documents: [None] * len(documents))


def test_copy_refuses_the_cursor_of_a_dropped_target(client: Client, name: str) -> None:
    client.create_collection(name, 1, shards=1)
    client.create_collection(f"{name}-new", 1, shards=1)
    source, target = client.open_collection(name), client.open_collection(f"{name}-new")
    source.put(1)
    cursor = reembed_documents(source, target, lambda documents: [None])
    client.drop_collection(target.name)
    client.create_collection(target.name, 1, shards=1)
    with pytest.raises(ApiError, match="not from collection"):
        reembed_documents(source, target, lambda documents: [None], cursor=cursor)
