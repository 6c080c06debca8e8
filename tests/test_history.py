"""Tokens, cursors, checkpoints and backups after all data directories have returned to a copy."""

import json
from functools import partial

import pytest
from raftsearch import ApiError, Client, CursorExpiredError, VersionConflictError, reembed_documents

from support.cluster import Cluster
from support.disks import copy_stopped_directory
from support.proxy import Proxy, ProxyResponse
from support.requests import encode_lines
from support.system import BINARY, get_release_binary, run_command


@pytest.mark.parametrize("new_write_count", [10, 30], ids=["equal log length", "longer log"])
def test_only_later_feed_cursors_expire_after_all_directories_return_to_a_copy(tmp_path, new_write_count):
    with Cluster(1) as cluster:

        def read_page(**request):
            return cluster.send(1, "POST", f"{collection}/changes", request)

        def restart_and_write(source, destination, write_count):
            copy_stopped_directory(cluster, source, destination)
            for index in range(write_count):
                cluster.write_bulk(collection, [{"id": str(index)}])

        collection, directory = cluster.create_collection(), cluster.get_data_directory(1)
        cluster.write_bulk(collection, [{"id": "first"}, {"id": "second"}])
        # A purge writes a checkpoint.
        cluster.send_checked(1, "POST", f"{collection}/purge")
        earlier_cursor = read_page().body["cursor"]
        restart_and_write(directory, tmp_path / "copy", 10)
        later_cursors = [read_page(**request).body["cursor"] for request in ({}, {"cursor": "now"}, {"limit": 1})]
        restart_and_write(tmp_path / "copy", directory, new_write_count)
        assert [read_page(cursor=cursor).code for cursor in later_cursors] == ["cursor_expired"] * 3
        assert len(read_page(cursor=earlier_cursor).body["changes"]) == new_write_count


def return_to_copy(cluster, directory, later_write_count):
    copy_stopped_directory(cluster, directory, cluster.get_data_directory(1))
    for _ in range(later_write_count):
        cluster.write_bulk("/v1/collections/tickets", [{"id": "later"}])


def interrupt_import(cluster, directory, *options, binary=BINARY):
    """Import the ids 0 to 89 of 100, and return the command that resumes."""

    def refuse_last_batch(request, forward):
        return ProxyResponse(403) if b'"id":"99"' in request.body else forward(request)

    path = directory / "rows.jsonl"
    path.write_bytes(encode_lines([{"id": str(index)} for index in range(100)]))
    command = ["import", "tickets", path, "--checkpoint", directory / "checkpoint", "--batch-size=10", *options]
    with Proxy(cluster.get_port(1), refuse_last_batch) as proxy:
        run_command(*command, "--concurrency=1", "--url", proxy.url, binary=binary)
    return [*command, "--url", cluster.get_url(1)]


@pytest.mark.parametrize("later_write_count", [0, 30], ids=["shorter log", "longer log"])
def test_import_does_not_resume_past_rows_that_a_return_to_a_copy_has_lost(tmp_path, later_write_count):
    with Cluster(1) as cluster:
        cluster.create_collection()
        copy_stopped_directory(cluster, cluster.get_data_directory(1), tmp_path / "copy")
        command = interrupt_import(cluster, tmp_path)
        return_to_copy(cluster, tmp_path / "copy", later_write_count)
        assert "rollback; delete it to start over" in run_command(*command).stderr


def test_import_does_not_resume_past_skipped_rows_whose_documents_are_lost(tmp_path):
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        copy_stopped_directory(cluster, cluster.get_data_directory(1), tmp_path / "copy")
        cluster.write_bulk(collection, [{"id": str(index)} for index in range(90)])
        command = interrupt_import(cluster, tmp_path, "--no-overwrite")
        return_to_copy(cluster, tmp_path / "copy", 0)
        assert "rollback" in run_command(*command).stderr or len(cluster.scroll_documents(collection)) == 100


@pytest.mark.parametrize("later_write_count", [0, 30], ids=["shorter log", "longer log"])
def test_reembedding_does_not_resume_past_writes_that_a_return_to_a_copy_has_lost(tmp_path, later_write_count):
    def embed_documents(documents):
        return [None] * len(documents)

    with (
        Cluster(1) as source_cluster,
        Cluster(1) as cluster,
        Client(source_cluster.list_urls()) as source_client,
        Client(cluster.list_urls()) as client,
    ):
        source_cluster.write_bulk(source_cluster.create_collection(), [{"id": str(index)} for index in range(1000)])
        cluster.create_collection()
        copy_stopped_directory(cluster, cluster.get_data_directory(1), tmp_path / "copy")
        source, target = source_client.open_collection("tickets"), client.open_collection("tickets")
        cursor = reembed_documents(source, target, embed_documents)
        return_to_copy(cluster, tmp_path / "copy", later_write_count)
        with pytest.raises(CursorExpiredError):
            reembed_documents(source, target, embed_documents, cursor=cursor)


def test_only_later_hashed_tokens_are_refused_after_a_return_to_a_copy(tmp_path):
    def resolve_tokens(tokens, hashed_tokens):
        body = {"tokens": tokens, "hashed_tokens": hashed_tokens}
        return cluster.send(1, "POST", f"{collection}/resolve_tokens", body)

    def write_and_hash():
        token = cluster.send_checked(1, "PUT", f"{collection}/documents/1", {})["token"]
        return resolve_tokens([token], []).body["hashed_tokens"]

    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        earlier = write_and_hash()
        copy_stopped_directory(cluster, cluster.get_data_directory(1), tmp_path / "copy")
        later = write_and_hash()
        return_to_copy(cluster, tmp_path / "copy", 10)
        assert resolve_tokens([], earlier).status == 200
        assert [resolve_tokens([], tokens).code for tokens in (later, ["malformed"])] == ["invalid_token"] * 2


def test_hashed_token_is_refused_after_a_return_to_a_copy_and_a_reindex(tmp_path):
    with Cluster(1) as cluster, Client(cluster.list_urls()) as client:
        collection = cluster.create_collection()
        copy_stopped_directory(cluster, cluster.get_data_directory(1), tmp_path / "copy")
        body = {"tokens": [client.open_collection("tickets").put("1").token], "hashed_tokens": []}
        body = cluster.send_checked(1, "POST", f"{collection}/resolve_tokens", body)
        return_to_copy(cluster, tmp_path / "copy", 0)
        client.reindex("tickets", shards=2)
        assert cluster.send(1, "POST", f"{collection}/resolve_tokens", body).status == 400


def test_hashed_token_is_refused_after_a_reindex_and_a_return_to_an_earlier_copy(tmp_path):
    with Cluster(1) as cluster, Client(cluster.list_urls()) as client:
        path = f"{cluster.create_collection()}/resolve_tokens"
        copy_stopped_directory(cluster, cluster.get_data_directory(1), tmp_path / "copy")
        body = {"tokens": [client.open_collection("tickets").put("1").token], "hashed_tokens": []}
        client.reindex("tickets", shards=2)
        body["hashed_tokens"] = cluster.send_checked(1, "POST", path, body)["hashed_tokens"]
        return_to_copy(cluster, tmp_path / "copy", 30)
        assert cluster.send(1, "POST", path, body).code == "invalid_token"


def repeat_version(cluster, collection, directory, use_lost_write=lambda: None):
    """Lose a write of id 1 by a return to a copy, and give another write its version. Return both results."""
    data_directory = cluster.get_data_directory(1)
    copy_stopped_directory(cluster, data_directory, directory)
    lost = [collection.put("1", text="lost") for _ in range(5)][-1]
    use_lost_write()
    copy_stopped_directory(cluster, directory, data_directory)
    while (current := collection.put("1", text="current")).version < lost.version:
        pass
    assert current.version == lost.version
    return lost, current


@pytest.mark.parametrize("shard_counts", [[], [2, 3]], ids=["same shards", "two reindexes"])
def test_search_refuses_only_the_token_of_a_lost_write(tmp_path, shard_counts):
    with Cluster(1) as cluster, Client(cluster.list_urls()) as client:
        path, collection = cluster.create_collection(), client.open_collection("tickets")
        earlier = collection.put("0")
        lost, current = repeat_version(cluster, collection, tmp_path / "copy")
        for shard_count in shard_counts:
            client.reindex("tickets", shards=shard_count)
        for route in ("count", "resolve_tokens"):
            assert cluster.send(1, "POST", f"{path}/{route}", {"tokens": [earlier.token, current.token]}).status == 200
            for tokens in ([lost.token], [lost.token, current.token]):
                assert cluster.send(1, "POST", f"{path}/{route}", {"tokens": tokens}).code == "invalid_token"
        session = collection.start_session([lost.token])
        session.put("1")
        with pytest.raises(ApiError, match="rollback"):
            session.count()


@pytest.mark.parametrize("shard_counts", [[], [2]], ids=["same shards", "reindex"])
def test_conditional_write_tells_writes_of_one_version_apart(tmp_path, shard_counts):
    with Cluster(1) as cluster, Client(cluster.list_urls()) as client:
        path, collection, lost_reads = cluster.create_collection(), client.open_collection("tickets"), []
        lost, current = repeat_version(
            cluster, collection, tmp_path / "copy", lambda: lost_reads.append(collection.get("1", include_token=True))
        )
        for shard_count in shard_counts:
            client.reindex("tickets", shards=shard_count)
        for token in (lost.token, lost_reads[0].token):
            assert cluster.send(1, "DELETE", f"{path}/documents/1?if_version={token}").code == "invalid_token"
            body = encode_lines([{"op": "delete", "id": "1", "if_version": token}])
            assert cluster.send_checked(1, "POST", f"{path}/bulk", body)["items"][0]["error"]["code"] == "invalid_token"
        read = collection.get("1", include_token=True)
        collection.put("1", text="first", if_version=current.token)
        for token in (current.token, read.token):
            with pytest.raises(VersionConflictError):
                collection.put("1", text="second", if_version=token)
        read = collection.get("1", include_token=True)
        collection.put("other")
        deletion = collection.delete("1", if_version=read.token)
        with pytest.raises(VersionConflictError):
            collection.put("1", if_version=deletion.token)


def test_conditional_write_refuses_tokens_of_other_shards():
    with Cluster(1) as cluster, Client(cluster.list_urls()) as client:
        cluster.create_collection("other")
        path, collection = cluster.create_collection(shards=2), client.open_collection("tickets")
        first, *later = [collection.put(str(index)) for index in range(20)]
        other_shard = [result for result in later if result.shard != first.shard][-1]
        for token in (other_shard.token, client.open_collection("other").put("0").token):
            assert cluster.send(1, "DELETE", f"{path}/documents/0?if_version={token}").code == "invalid_token"
        assert cluster.send(1, "DELETE", f"{path}/documents/0?if_version=latest").code == "invalid_request"


def test_incremental_export_does_not_take_a_lost_write_for_unchanged(tmp_path):
    with Cluster(1) as cluster, Client(cluster.list_urls()) as client:
        path, pages = f"{cluster.create_collection()}/shards/0/export", []
        collection = client.open_collection("tickets")
        repeat_version(cluster, collection, tmp_path / "copy", lambda: pages.append(cluster.read_json(path)))
        page = cluster.read_json(f"{path}?since={pages[0]['token']}")
        assert [document["text"] for document in page["documents"]] == ["current"]
        assert cluster.read_json(f"{path}?since={page['token']}")["documents"] == []


def test_cursor_of_deleted_versions_expires_after_a_return_to_a_copy(tmp_path):
    with Cluster(1) as cluster, Client(cluster.list_urls()) as client:
        path, pages = f"{cluster.create_collection()}/export_deleted_versions", []
        collection = client.open_collection("tickets")
        repeat_version(cluster, collection, tmp_path / "copy", lambda: pages.append(cluster.send(1, "POST", path, {})))
        assert cluster.send(1, "POST", path, {"cursor": pages[0].body["cursor"]}).code == "cursor_expired"


def test_delayed_reembedding_write_does_not_revive_a_document_in_a_restored_cluster(tmp_path):
    def embed_documents(documents):
        return [None] * len(documents)

    def record_request(request, forward):
        requests.append(request)
        return forward(request)

    with Cluster(1) as cluster, Cluster(1) as restored_cluster, Client(restored_cluster.list_urls()) as restored_client:
        requests, names = [], ["source", "target"]
        source_path, _ = map(cluster.create_collection, names)
        cluster.write_bulk(source_path, [{"id": "1", "text": "deleted"}])
        with Proxy(cluster.get_port(1), record_request) as proxy, Client([proxy.url]) as client:
            assert run_command("backup", tmp_path, "--url", cluster.get_url(1)).returncode == 0
            for _ in range(20):
                reembed_documents(*map(client.open_collection, names), embed_documents)
        assert run_command("restore", tmp_path, "--url", restored_cluster.get_url(1)).returncode == 0
        source, target = map(restored_client.open_collection, names)
        source.delete("1")
        reembed_documents(source, target, embed_documents)
        delayed = [request for request in requests if b'"deleted"' in request.body][-1]
        assert json.loads(delayed.body)["op"] == "put"
        restored_cluster.send(1, delayed.method, delayed.path, delayed.body)
        assert target.get("1") is None


@pytest.mark.parametrize("release", [3, 4, 5])
def test_feed_cursor_and_tokens_pass_between_releases_during_an_upgrade(release):
    with Cluster(binary=get_release_binary(release)) as cluster, Client(cluster.list_urls()) as client:
        path, session = cluster.create_collection(shards=2), client.open_collection("tickets").start_session()
        cursor = None
        steps = [partial(cluster.replace_binary, node) for node in cluster.nodes]
        if release < 5:
            steps = [cluster.wait_until_ready, cluster.upgrade_all_nodes]
        for index, run_step in enumerate([*steps, cluster.wait_until_upgraded]):
            run_step()
            for node in (1, 3, 2, 3):
                session.put(id := f"{index}-{node}")
                for expected_ids in ([id], []):
                    page = cluster.send_checked(node, "POST", f"{path}/changes", {"cursor": cursor})
                    assert [change["id"] for change in page["changes"]] == expected_ids
                    cursor = page["cursor"]
                cluster.send_checked(node, "POST", f"{path}/resolve_tokens", {"tokens": session.tokens})
        assert len(session.tokens) > 2 or release >= 4
        assert session.count() == 3 * (len(steps) + 1)
        assert len(session.tokens) == 2


def test_lost_cursor_of_version_3_expires_after_an_upgrade(tmp_path):
    with Cluster(1, binary=get_release_binary(3)) as cluster, Client(cluster.list_urls()) as client:
        cluster.create_collection()
        collection, pages = client.open_collection("tickets"), []
        repeat_version(cluster, collection, tmp_path / "copy", lambda: pages.append(collection.read_changes()))
        cluster.replace_binary(1)
        cluster.wait_until_upgraded()
        with pytest.raises(CursorExpiredError):
            collection.read_changes(pages[0].cursor)


def test_import_and_export_of_the_previous_release_accept_the_positions(tmp_path):
    binary, path = get_release_binary(3), tmp_path / "rows.jsonl"
    path.write_bytes(encode_lines([{"id": str(index)} for index in range(10)]))
    with Cluster(1) as cluster:
        cluster.create_collection(shards=2)
        cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "tickets"})
        for command in (["import", "current", path, "--checkpoint", tmp_path / "checkpoint"], ["export", "current"]):
            result = run_command(*command, "--url", cluster.get_url(1), binary=binary)
            assert result.returncode == 0, result.stderr
        assert len(result.stdout.splitlines()) == 10


def test_import_of_the_previous_release_resumes_after_an_upgrade(tmp_path):
    binary = get_release_binary(3)
    with Cluster(1, binary=binary) as cluster:
        collection = cluster.create_collection(shards=2)
        command = interrupt_import(cluster, tmp_path, binary=binary)
        cluster.replace_binary(1)
        cluster.wait_until_upgraded()
        result = run_command(*command, binary=binary)
        assert result.returncode == 0, result.stderr
        assert len(cluster.scroll_documents(collection)) == 100


@pytest.mark.parametrize("release", [3, 4])
def test_import_does_not_resume_past_lost_rows_at_cluster_version_3(tmp_path, release):
    binary = get_release_binary(3) if release == 3 else BINARY
    with Cluster(1, binary=get_release_binary(3)) as cluster:
        cluster.create_collection()
        copy_stopped_directory(cluster, cluster.get_data_directory(1), tmp_path / "copy")
        command = interrupt_import(cluster, tmp_path, binary=binary)
        return_to_copy(cluster, tmp_path / "copy", 30)
        assert "rollback; delete it to start over" in run_command(*command, binary=binary).stderr


@pytest.mark.parametrize("has_reindex", [False, True], ids=["same shards", "reindex"])
def test_writes_of_cluster_version_3_are_checked_after_the_upgrade(tmp_path, has_reindex):
    def embed_documents(documents):
        return [None] * len(documents)

    with Cluster(1, binary=get_release_binary(3)) as cluster, Client(cluster.list_urls()) as client:
        cluster.create_collection()
        client.create_collection("source", dimensions=2, shards=1)
        source, target = client.open_collection("source"), client.open_collection("tickets")
        source.put("a", text="refund")
        copy_stopped_directory(cluster, cluster.get_data_directory(1), tmp_path / "copy")
        cursor = reembed_documents(source, target, embed_documents)
        command = interrupt_import(cluster, tmp_path)
        reembed_documents(source, target, embed_documents, cursor=cursor)
        return_to_copy(cluster, tmp_path / "copy", 30)
        cluster.replace_binary(1)
        if has_reindex:
            client.reindex("tickets", shards=2)
        assert "delete it to start over" in run_command(*command).stderr
        with pytest.raises(CursorExpiredError):
            reembed_documents(source, target, embed_documents, cursor=cursor)
