"""Open bugs of retried and concurrent writes."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import Cluster
from support.requests import encode_lines

IDEMPOTENCY_HEADERS = {"Idempotency-Key": "key"}


@pytest.mark.xfail(raises=AssertionError, reason="a retry is logged with its content, and recognized when it applies")
def test_late_keyed_attempt_writes_no_purged_text_to_the_disk():
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        request = (1, "POST", f"{collection}/bulk?timeout_ms=20000", encode_lines([{"id": "1", "text": "zqerased"}]))
        cluster.send_checked(*request, headers=IDEMPOTENCY_HEADERS)
        cluster.write_bulk(collection, [{"op": "delete", "id": "1"}])
        cluster.send_checked(1, "POST", f"{collection}/purge")
        cluster.send_checked(*request, headers=IDEMPOTENCY_HEADERS)
        cluster.stop_node(1)
        paths = cluster.get_data_directory(1).rglob("*")
        assert not [path.name for path in paths if path.is_file() and b"zqerased" in path.read_bytes()]


@pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="a race: a line keeps its success from the dropped collection"
)
def test_keyed_bulk_request_reports_a_line_that_fails_after_a_drop():
    lines = [{"id": "1", "text": "first"}, {"id": "1", "text": "second", "vector": [1, 0]}]
    body = encode_lines(lines + [{"id": "2", "text": f"ticket {index}"} for index in range(90_000)])
    with ThreadPoolExecutor(1) as executor, Cluster(1) as cluster:
        new_collection = cluster.create_collection("new", dimensions=3)
        # The request reaches `new_collection` only if the drop falls between two of its log entries.
        for _ in range(20):
            old_collection = cluster.create_collection("old")
            cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "old"})
            request = (1, "POST", "/v1/collections/current/bulk?timeout_ms=50000", body)
            response = executor.submit(cluster.send, *request, headers=IDEMPOTENCY_HEADERS)
            while not (response.done() or cluster.read_json(f"{old_collection}/documents/1")):
                pass
            cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "new"})
            cluster.send_checked(1, "DELETE", old_collection)
            if response.result().status == 200 and (document := cluster.read_json(f"{new_collection}/documents/1")):
                result = response.result().body["items"][1]
                assert "error" in result or document["text"] == "second"
                return
