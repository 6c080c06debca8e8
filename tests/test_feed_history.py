"""Feed cursors, import checkpoints and re-embeddings after all data directories have returned to a copy."""

import pytest
from raftsearch import Client, CursorExpiredError, reembed_documents

from support.cluster import Cluster
from support.disks import copy_stopped_directory
from support.proxy import Proxy, ProxyResponse
from support.requests import encode_lines
from support.system import run_command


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


def interrupt_import(cluster, directory, *options):
    """Import the ids 0 to 89 of 100, and return the command that resumes."""

    def refuse_last_batch(request, forward):
        return ProxyResponse(403) if b'"id":"99"' in request.body else forward(request)

    path = directory / "rows.jsonl"
    path.write_bytes(encode_lines([{"id": str(index)} for index in range(100)]))
    command = ["import", "tickets", path, "--checkpoint", directory / "checkpoint", "--batch-size=10", *options]
    with Proxy(cluster.get_port(1), refuse_last_batch) as proxy:
        run_command(*command, "--concurrency=1", "--url", proxy.url)
    return [*command, "--url", cluster.get_url(1)]


@pytest.mark.parametrize("later_write_count", [0, 30], ids=["shorter log", "longer log"])
def test_import_does_not_resume_past_rows_that_a_return_to_a_copy_has_lost(tmp_path, later_write_count):
    with Cluster(1) as cluster:
        cluster.create_collection()
        copy_stopped_directory(cluster, cluster.get_data_directory(1), tmp_path / "copy")
        command = interrupt_import(cluster, tmp_path)
        return_to_copy(cluster, tmp_path / "copy", later_write_count)
        assert "rollback; delete it to start over" in run_command(*command).stderr


@pytest.mark.xfail(raises=AssertionError, reason="a skipped row has no token")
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


@pytest.mark.xfail(raises=AssertionError, reason="a reindex discards the hashes of the old shards")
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
