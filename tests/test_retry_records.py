"""The record of a request lives for its promised time, and is consulted before anything is logged."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import Cluster
from support.disks import read_file_statuses
from support.requests import encode_lines
from support.system import run_checked_command, wait_until

IDEMPOTENCY_HEADERS = {"Idempotency-Key": "key"}
ALIAS = "/v1/collections/current"
APPEND_LINES = encode_lines([{"op": "patch", "id": str(index), "append": "comment"} for index in range(50)])


def move_alias(cluster, name):
    cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": name})


def find_files(cluster, content):
    """Stop all nodes, and return the names of their files that have `content`."""
    for node in cluster.nodes:
        cluster.stop_node(node)
    paths = [path for node in cluster.nodes for path in cluster.get_data_directory(node).rglob("*")]
    return [path.name for path in paths if path.is_file() and content in path.read_bytes()]


@pytest.mark.parametrize(
    ("method", "route", "body"),
    [
        ("PUT", "documents/zqerased", {"text": "zqerased"}),
        ("POST", "bulk", encode_lines([{"id": "zqerased", "text": "zqerased"}])),
        ("POST", "bulk", encode_lines([{"id": "zqerased", "text": "zqerased"}] * 40_000)),
    ],
    ids=["put", "bulk", "parts"],
)
def test_late_keyed_attempt_writes_no_purged_text_to_the_disk(method, route, body):
    with Cluster() as cluster:
        collection = cluster.create_collection()
        move_alias(cluster, "tickets")

        def send_attempt(node, path):
            target = f"{path}/{route}?timeout_ms=50000"
            return cluster.send_checked(node, method, target, body, headers=IDEMPOTENCY_HEADERS)

        expected = send_attempt(1, collection)
        cluster.write_bulk(collection, [{"op": "delete", "id": "zqerased"}])
        cluster.send_checked(1, "POST", f"{collection}/purge")
        assert [send_attempt(2, collection), send_attempt(3, ALIAS)] == [expected] * 2
        assert not find_files(cluster, b"zqerased")


def test_retry_of_a_partly_applied_bulk_request_logs_only_its_new_lines():
    body = encode_lines([{"id": "zqerased", "tenant": "a", "text": "zqerased"}, {"id": "2", "tenant": "b"}])
    with Cluster(1, use_tls=True) as cluster:
        collection = cluster.create_collection(multi_tenant=True, shards=1)
        secret = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["write"], "tenants": ["a"]})["secret"]
        request = (1, "POST", f"{collection}/bulk", body)
        first = cluster.send_checked(*request, api_key=secret, headers=IDEMPOTENCY_HEADERS)
        cluster.send_checked(1, "DELETE", f"{collection}/tenants/a")
        cluster.send_checked(1, "POST", f"{collection}/purge")
        retries = [cluster.send_checked(*request, headers=IDEMPOTENCY_HEADERS) for _ in range(2)]
        assert retries[0] == retries[1]
        assert (retries[0]["items"][0], retries[0]["items"][1]["result"]) == (first["items"][0], "created")
        assert not find_files(cluster, b"zqerased")


@pytest.mark.parametrize("steps", [("move", "drop"), ("drop", "move"), ("reindex", "move", "drop", "create", "drop")])
def test_keyed_retry_applies_once_after_the_drop_of_a_collection_that_its_alias_has_left(steps):
    requests = [("PATCH", f"{ALIAS}/documents/0", {"append": "note"}), ("POST", f"{ALIAS}/bulk", APPEND_LINES)]
    with Cluster() as cluster:
        old, new = (cluster.create_collection(name, shards=2) for name in ("old", "new"))
        cluster.write_bulk(old, [{"id": str(index), "text": "subject"} for index in range(50)])
        move_alias(cluster, "old")
        expected = [cluster.send_checked(1, *request, headers=IDEMPOTENCY_HEADERS) for request in requests]
        texts = {id: document["text"] for id, document in cluster.scroll_documents(old).items()}
        cluster.write_bulk(new, [{"id": id, "text": text} for id, text in texts.items()])
        actions = {
            "move": lambda: move_alias(cluster, "new"),
            "drop": lambda: cluster.send_checked(1, "DELETE", old),
            "create": lambda: cluster.create_collection("old"),
            "reindex": lambda: run_checked_command("reindex", "old", "--shards=3", "--url", cluster.get_url()),
        }
        for step in steps:
            actions[step]()
        for node in cluster.nodes:
            assert cluster.send(node, "GET", f"{old}/documents/0").body["error"]["code"] == "collection_not_found"
            assert [cluster.send_checked(node, *it, headers=IDEMPOTENCY_HEADERS) for it in requests] == expected
        assert {id: document["text"] for id, document in cluster.scroll_documents(new).items()} == texts
        cluster.send_checked(1, "PUT", f"{ALIAS}/documents/new", {}, headers=IDEMPOTENCY_HEADERS)
        assert cluster.read_json(f"{new}/documents/new")
        assert cluster.read_json("/v1/collections")["collections"] == ["new"]
        cluster.wait_until_green()


def test_dropped_collection_of_an_alias_keeps_only_its_keys_across_a_restart():
    request = (1, "POST", f"{ALIAS}/bulk", encode_lines([{"id": str(id), "text": "zqerased"} for id in range(5000)]))
    with Cluster(1) as cluster:
        collection = cluster.create_collection(shards=1)
        move_alias(cluster, "tickets")
        expected = cluster.send_checked(*request, headers=IDEMPOTENCY_HEADERS)
        cluster.send_checked(1, "POST", f"{collection}/purge")

        def list_segments():
            return read_file_statuses(cluster.get_data_directory(1), "**/*.segment")

        assert list_segments()
        cluster.send_checked(1, "DELETE", collection)
        wait_until(lambda: not list_segments())
        cluster.restart_node(1)
        cluster.create_collection()
        move_alias(cluster, "tickets")
        assert cluster.send_checked(*request, headers=IDEMPOTENCY_HEADERS) == expected
        assert not cluster.scroll_documents(collection)
        cluster.send_checked(1, "POST", f"{collection}/purge")
        assert not find_files(cluster, b"zqerased")


def test_keyed_bulk_request_reports_a_line_that_fails_after_a_drop():
    lines = [{"id": "1", "text": "first"}, {"id": "1", "text": "second", "vector": [1, 0]}]
    body = encode_lines(lines + [{"id": "2", "text": f"ticket {index}"} for index in range(90_000)])
    with ThreadPoolExecutor(1) as executor, Cluster(1) as cluster:
        new_collection = cluster.create_collection("new", dimensions=3)
        # The drop must fall between two of the request's log entries.
        for index in range(20):
            old_collection, headers = cluster.create_collection("old"), {"Idempotency-Key": str(index)}
            move_alias(cluster, "old")
            request = (1, "POST", f"{ALIAS}/bulk?timeout_ms=50000", body)
            response = executor.submit(cluster.send_checked, *request, headers=headers)
            while not (response.done() or cluster.read_json(f"{old_collection}/documents/1")):
                pass
            move_alias(cluster, "new")
            cluster.send_checked(1, "DELETE", old_collection)
            items = response.result()["items"]
            assert not cluster.scroll_documents(new_collection)
            if "error" in items[-1]:
                assert items[-1]["error"]["code"] == "no_quorum"
                retry = cluster.send_checked(*request, headers=headers)
                assert (retry["errors"], retry["items"][:2]) == (False, items[:2])
                documents = cluster.scroll_documents(new_collection)
                assert {id: document["text"] for id, document in documents.items()} == {"2": "ticket 89999"}
                return


def test_drop_of_a_collection_with_an_alias_frees_the_memory_of_its_vectors():
    with Cluster(1, arguments=["--cores", "2", "--memory-limit", "512MiB"]) as cluster:
        # Each collection takes two thirds of the memory for replicas.
        for _ in range(3):
            collection = cluster.create_collection(shards=32, dimensions=4096)
            move_alias(cluster, "tickets")
            cluster.send_checked(1, "DELETE", collection)
        response = cluster.send(1, "PUT", collection, {"dimensions": 4096, "shards": 48})
        assert (response.code, "dropped collections" in response.error["message"]) == ("too_large", True)


def test_dropped_collection_of_an_alias_keeps_its_keys_but_delays_no_drain():
    request = (1, "PUT", f"{ALIAS}/documents/1", {})
    with Cluster() as cluster:
        old = cluster.create_collection("old", shards=3)
        move_alias(cluster, "old")
        expected = cluster.send_checked(*request, headers=IDEMPOTENCY_HEADERS)
        cluster.send_checked(1, "DELETE", old)
        for node in (3, 2):
            cluster.send_checked(1, "DELETE", f"/v1/cluster/nodes/{node}")
            assert cluster.processes[node].wait(60) == 0
        cluster.create_collection("new")
        move_alias(cluster, "new")
        assert cluster.send_checked(*request, headers=IDEMPOTENCY_HEADERS) == expected
        cluster.wait_until_green()
