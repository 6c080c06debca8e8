"""The bounds on memory, time and size, and the isolation between tenants."""

import contextlib
import gzip
import http.client
import json
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.requests import encode_lines
from support.system import poll_until, wait_until

MEMORY_LIMIT_MIB = 1024
LIMITED_ARGUMENTS = ("--cores", "2", "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB")


def write_documents(cluster, collection, ids, text_bytes, node=1):
    batch_size, text = 5_000_000 // text_bytes, "refund".ljust(text_bytes)
    for start in range(0, len(ids), batch_size):
        cluster.write_bulk(collection, [{"id": id, "text": text} for id in ids[start : start + batch_size]], node)


def wait_for_headers(cluster, path, body):
    """POST `body` to node 1, and return the seconds until the response's headers arrive or the connection fails."""
    connection, start = http.client.HTTPConnection("127.0.0.1", cluster.get_port(1), timeout=60), time.monotonic()
    with contextlib.closing(connection), contextlib.suppress(OSError):
        connection.request("POST", path, json.dumps(body))
        connection.getresponse()
    return time.monotonic() - start


def has_exceeded_memory_limit(cluster):
    return bool(cluster.get_exit_codes()) or cluster.read_memory_mib(1, "VmHWM") > MEMORY_LIMIT_MIB


def test_concurrent_mget_requests_stay_within_the_memory_limit():
    with ThreadPoolExecutor(30) as pool, Cluster(1, arguments=LIMITED_ARGUMENTS) as cluster:
        collection, ids = cluster.create_collection(), [str(index) for index in range(600)]
        write_documents(cluster, collection, ids, 100_000)
        request = {"ids": ids, "timeout_ms": 30_000}
        futures = [pool.submit(wait_for_headers, cluster, f"{collection}/mget", request) for _ in range(30)]
        poll_until(lambda: has_exceeded_memory_limit(cluster) or all(future.done() for future in futures), 30)
        assert not has_exceeded_memory_limit(cluster)


def test_patches_of_documents_with_long_field_names_stay_within_the_memory_limit():
    with Cluster(1, arguments=LIMITED_ARGUMENTS) as cluster:
        collection = cluster.create_collection(shards=20)
        text = {"body": "refund"} | {f"{index:0256}": "" for index in range(63)}
        results = cluster.write_bulk(collection, [{"id": id, "text": text} for id in range(200)])
        ids = {result["shard"]: id for id, result in enumerate(results)}.values()
        body = encode_lines([{"op": "patch", "id": id, "text": {"body": "edit"}} for id in ids] * 100)

        def send_patches():
            cluster.send(1, "POST", f"{collection}/bulk", body)
            return has_exceeded_memory_limit(cluster)

        assert not poll_until(send_patches, 20)


def test_repeated_prefix_search_finishes_in_a_large_memtable():
    line = "2024-03-15 14:05:11 ERROR com.example.RefundService: retrying https://example.com/orders/48213?attempt=2\n"
    with Cluster(1) as cluster:
        collection = cluster.create_collection(analyzer="english")
        for id in range(50):
            cluster.write_bulk(collection, [{"id": id, "text": line * (300_000 // len(line))}])
        request = {"text": "refu", "prefix": True, "include_fields": [], "timeout_ms": 300}
        start_ticks = cluster.read_cpu_ticks(1)

        def has_search_finished():
            status = cluster.send(1, "POST", f"{collection}/search", request).status
            # The rows take about 3 CPU seconds to analyze once. The wall time depends on the machine's load.
            assert cluster.read_cpu_ticks(1) - start_ticks < 800
            return status == 200

        wait_until(has_search_finished, 180)


def test_highlighting_stops_at_the_deadline():
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        # Hangul leading consonants form one grapheme.
        cluster.write_bulk(collection, [{"id": "1", "text": "\u1100\u1102\u1103" * 100_000}])
        request = {"text": "\u1100", "highlight": {"fragment_size": 1}, "include_fields": [], "timeout_ms": 3000}
        cluster.send(1, "POST", f"{collection}/search", request, timeout=5)

        def is_idle():
            ticks = cluster.read_cpu_ticks(1)
            time.sleep(1)
            return cluster.read_cpu_ticks(1) - ticks < 15

        assert poll_until(is_idle, 3)


def test_write_flood_of_one_tenant_refuses_no_write_of_another():
    generator = random.Random(1)
    document = json.dumps({"text": " ".join(generator.randbytes(4).hex() for _ in range(50_000))}).encode()
    with ThreadPoolExecutor(64) as pool, Cluster(1, arguments=LIMITED_ARGUMENTS) as cluster:
        path = f"{cluster.create_collection(multi_tenant=True)}/documents"
        for id in range(2000):
            pool.submit(cluster.send, 1, "PUT", f"{path}/{id}?tenant=flooding", document)
        assert not poll_until(lambda: cluster.send(1, "PUT", f"{path}/1?tenant=other", {}).status == 429, 15)


def test_page_within_the_response_limit_crosses_the_network():
    with Cluster(2, arguments=("--cores", "2", "--memory-limit", "2GiB")) as cluster:
        collection = cluster.create_collection(replicas=1)
        leader = wait_until(lambda: cluster.list_shards(collection)[0]["leader"])
        ids = [f"{index:0200}" for index in range(10_000)]
        write_documents(cluster, collection, ids, 13_300, leader)
        request = {"text": "refund", "limit": 10_000, "timeout_ms": 30_000}
        hits = cluster.send_checked(3 - leader, "POST", f"{collection}/search", request)["hits"]
        assert [hit["id"] for hit in hits] == ids


def test_search_for_only_the_ids_of_large_documents_succeeds():
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        write_documents(cluster, collection, range(140), 1_000_000)
        request = {"text": "refund", "limit": 140, "highlight": {}, "timeout_ms": 20_000}
        hits = cluster.send_checked(1, "POST", f"{collection}/search", request | {"include_fields": []})["hits"]
        assert len({hit["id"] for hit in hits if hit["highlights"]}) == 140
        assert cluster.send(1, "POST", f"{collection}/search", request).status == 413


def test_large_response_leaves_by_its_deadline():
    generator = random.Random(1)
    vector = json.dumps([round(generator.random(), 4) for _ in range(3072)])
    with Cluster(1) as cluster:
        collection = cluster.create_collection(dimensions=3072)
        for start in range(0, 4000, 250):
            lines = [f'{{"id":{id},"text":"refund","vector":{vector}}}'.encode() for id in range(start, start + 250)]
            cluster.write_bulk(collection, lines)
        for timeout_ms in (100, 150, 200, 300, 500, 700):
            request = {"text": "refund", "limit": 4000, "include_vector": True, "timeout_ms": timeout_ms}
            assert wait_for_headers(cluster, f"{collection}/search", request) * 1000 < timeout_ms + 150


def test_headers_above_128_kib_are_refused():
    with Cluster(1) as cluster:
        headers = {"X-Padding": "a" * (130 << 10)}
        assert 200 not in [cluster.send(1, "GET", "/ready", headers=headers).status for _ in range(10)]


@pytest.mark.parametrize("text_bytes", [100_000, 300_000])
def test_lookup_of_an_api_key_ends_by_the_deadline(text_bytes):
    with Cluster(use_tls=True) as cluster:
        path = f"{cluster.create_collection()}/search"
        secret = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search"]})["secret"]
        cluster.stop_node(3)
        cluster.erase_directory(3)
        for node in (1, 2):
            cluster.signal_node(node, signal.SIGSTOP)
        cluster.start_node(3)
        wait_until(lambda: cluster.send(3, "GET", "/health").status == 200)
        body = json.dumps({"text": "refund".ljust(text_bytes), "timeout_ms": 100}).encode()
        for encode_body, headers in [
            (bytes, {}),
            (gzip.compress, {"Content-Encoding": "gzip"}),
            (lambda body: b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body), {"Transfer-Encoding": "chunked"}),
        ]:
            request = (3, "POST", path, encode_body(body))
            responses = [cluster.send(*request, api_key=secret, headers=headers) for _ in range(3)]
            assert {response.status for response in responses} == {503}
            assert min(response.seconds for response in responses) < 0.5, headers


def test_unread_feed_pages_stay_within_the_memory_limit():
    with contextlib.ExitStack() as stack, Cluster(1, arguments=LIMITED_ARGUMENTS) as cluster:
        collection = cluster.create_collection()
        # JSON takes six bytes for a control character.
        for id in range(2):
            cluster.write_bulk(collection, [{"id": id, "text": "\x01" * 3_000_000}])
        connections = [http.client.HTTPConnection("127.0.0.1", cluster.get_port(1), timeout=60) for _ in range(400)]
        for connection in connections:
            stack.callback(connection.close)
            connection.request("GET", f"{collection}/changes")
        assert not poll_until(lambda: has_exceeded_memory_limit(cluster), 8)
        assert 200 in [connection.getresponse().status for connection in connections]


def test_unread_escapes_stall_no_other_response():
    arguments = ("--cores", "2", "--memory-limit", "512MiB")
    with contextlib.ExitStack() as stack, Cluster(1, arguments=arguments) as cluster:
        collection, ids = cluster.create_collection(), [str(index) for index in range(40)]
        write_documents(cluster, collection, ids, 1_000_000)
        cluster.write_bulk(collection, [{"id": "escapes", "text": "\x01" * 3_000_000}])
        path = f"{collection}/documents/escapes?timeout_ms=60000"
        assert cluster.send_checked(1, "GET", path)["text"] == "\x01" * 3_000_000
        connections = [http.client.HTTPConnection("127.0.0.1", cluster.get_port(1), timeout=60) for _ in range(11)]
        connections[0].request("POST", f"{collection}/mget", json.dumps({"ids": ids, "timeout_ms": 30_000}))
        stack.callback(connections[0].close)
        response = connections[0].getresponse()
        for connection in connections[1:]:
            stack.callback(connection.close)
            connection.request("GET", path)
        assert 200 in [stack.enter_context(connection.getresponse()).status for connection in connections[1:]]
        assert len(response.read()) > 40_000_000


def test_sort_by_long_ids_pins_no_records():
    with Cluster(1, arguments=(*LIMITED_ARGUMENTS, "--max-cache-mib", "8")) as cluster:
        collection = cluster.create_collection()
        write_documents(cluster, collection, [f"{index:036}" for index in range(1500)], 100_000)
        cluster.send_checked(1, "POST", f"{collection}/purge")
        Path(f"/proc/{cluster.processes[1].pid}/clear_refs").write_text("5")
        resident_mib = cluster.read_memory_mib(1, "VmHWM")
        page = cluster.send_checked(1, "POST", f"{collection}/scroll", {"limit": 1, "timeout_ms": 30_000})
        assert page["documents"][0]["id"] == "0" * 36
        assert cluster.read_memory_mib(1, "VmHWM") - resident_mib < 60


def test_large_reads_through_another_node_succeed_or_are_refused():
    with ThreadPoolExecutor(200) as pool, Cluster(2, arguments=LIMITED_ARGUMENTS) as cluster:
        collection, ids = cluster.create_collection(replicas=1), [str(index) for index in range(30)]
        leader = wait_until(lambda: cluster.list_shards(collection)[0]["leader"])
        write_documents(cluster, collection, ids, 4_000_000, leader)

        def read_document(_):
            return cluster.send(3 - leader, "GET", f"{collection}/documents/0?timeout_ms=30000").status

        def read_documents(ids):
            return cluster.send(3 - leader, "POST", f"{collection}/mget", {"ids": ids, "timeout_ms": 30_000})

        assert [document["id"] for document in read_documents(ids).require_success()["documents"]] == ids
        wait_until(lambda: read_documents(ids * 3).status == 413)
        assert set(pool.map(read_document, range(200))) - {429} == {200}
        metrics = cluster.send_checked(leader, "GET", "/metrics")
        assert 'raftsearch_transport_refused_messages_total{lane="request"} 0' in metrics


def test_large_page_finishes_beside_writes():
    with ThreadPoolExecutor(4) as pool, Cluster() as cluster:
        collection = cluster.create_collection(shards=256)
        write_documents(cluster, collection, range(1000), 40_000)
        request = {"text": "refund", "limit": 1000, "include_fields": [], "timeout_ms": 60_000}

        def has_equal_replicas(shard):
            return len({replica["applied_index"] for replica in shard["replicas"]}) == 1

        # A search without tokens may miss the last bulk request until every replica has applied it.
        wait_until(lambda: all(map(has_equal_replicas, cluster.list_shards(collection))))

        def write_patches(node):
            while cluster.processes:
                cluster.send(
                    node, "PATCH", f"{collection}/documents/{random.randrange(1000)}", {"metadata": {"seen": 1}}
                )
                time.sleep(0.005)

        for node in cluster.nodes:
            pool.submit(write_patches, node)
        for _ in range(6):
            assert len(cluster.send_checked(1, "POST", f"{collection}/search", request)["hits"]) == 1000
        # With votes on each batch, a search repeats until it has asked most of the 256 leaders.
        metric = "raftsearch_search_leader_validations_total"
        assert sum(cluster.read_metric(node, metric) for node in cluster.nodes) < 6 * 90


def test_large_document_is_read_beside_costly_searches():
    with ThreadPoolExecutor(16) as pool, Cluster(1) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": id, "text": "refund order late parcel " * 8000} for id in range(60)])
        request = {"text": "refund parcel", "limit": 60, "highlight": {}, "include_fields": [], "timeout_ms": 60_000}

        def send_searches():
            while cluster.processes:
                cluster.send(1, "POST", f"{collection}/search", request)

        for _ in range(16):
            pool.submit(send_searches)
        assert not poll_until(lambda: cluster.send(1, "GET", f"{collection}/documents/1").status != 200, 5)


def test_gzipped_bulk_requests_wait_for_decompression_by_their_timeout():
    body, headers = gzip.compress(b'{"id":1}'.ljust(30_000_000)), {"Content-Encoding": "gzip"}
    with ThreadPoolExecutor(60) as pool, Cluster(1, arguments=("--cores", "2", "--memory-limit", "16GiB")) as cluster:
        path = f"{cluster.create_collection()}/bulk?timeout_ms=120000"
        responses = pool.map(lambda _: cluster.send(1, "POST", path, body, headers=headers), range(60))
        assert not [response for response in responses if "in time" in response.error.get("message", "")]


@pytest.mark.parametrize("body_bytes", [100, 500_000])
def test_gzipped_search_waits_for_decompression_by_the_timeout_in_its_body(body_bytes):
    bulk, headers = gzip.compress(b'{"id":1}'.ljust(30_000_000)), {"Content-Encoding": "gzip"}
    search = gzip.compress(b'{"text":"refund","timeout_ms":120000}'.ljust(body_bytes))
    with ThreadPoolExecutor(60) as pool, Cluster(1, arguments=("--cores", "2", "--memory-limit", "64GiB")) as cluster:
        collection = cluster.create_collection()
        # The wrong checksum fails each of them after its decompression.
        request = (1, "POST", f"{collection}/bulk?timeout_ms=120000", bulk[:-8] + bytes(8))
        next(as_completed([pool.submit(cluster.send, *request, headers=headers) for _ in range(60)]))
        assert cluster.send(1, "POST", f"{collection}/search", search, headers=headers).status == 200


def test_concurrent_export_pages_do_not_wait_for_their_deadline():
    with ThreadPoolExecutor(100) as pool, Cluster(1, arguments=("--cores", "2", "--memory-limit", "512MiB")) as cluster:
        collection = cluster.create_collection()
        write_documents(cluster, collection, range(1), 4_000_000)
        for _ in range(4):
            statuses = pool.map(
                lambda _: cluster.send(1, "GET", f"{collection}/shards/0/export", timeout=20).status, range(100)
            )
            assert set(statuses) - {429} == {200}


def test_bulk_request_stores_a_document_with_list_edits_once():
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": 0, "metadata": {"k": [" " * 840_000]}}])
        items = cluster.write_bulk(collection, [{"op": "patch", "id": 0, "add": {"k": [1]}}] * 24)
        assert len({item["version"] for item in items}) == 1
