"""Open bugs of the bounds on memory, time and size, and of the isolation between tenants."""

import contextlib
import http.client
import json
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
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


def read_cpu_ticks(cluster):
    """Return the user and system time of node 1, in units of 10 ms."""
    return sum(map(int, Path(f"/proc/{cluster.processes[1].pid}/stat").read_text().split()[13:15]))


def has_exceeded_memory_limit(cluster):
    return bool(cluster.get_exit_codes()) or cluster.read_memory_mib(1, "VmHWM") > MEMORY_LIMIT_MIB


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="mget reserves no memory for its documents")
def test_concurrent_mget_requests_stay_within_the_memory_limit():
    with ThreadPoolExecutor(30) as pool, Cluster(1, arguments=LIMITED_ARGUMENTS) as cluster:
        collection, ids = cluster.create_collection(), [str(index) for index in range(600)]
        write_documents(cluster, collection, ids, 100_000)
        request = {"ids": ids, "timeout_ms": 30_000}
        futures = [pool.submit(wait_for_headers, cluster, f"{collection}/mget", request) for _ in range(30)]
        poll_until(lambda: has_exceeded_memory_limit(cluster) or all(future.done() for future in futures), 30)
        assert not has_exceeded_memory_limit(cluster)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the names of text fields count toward no budget")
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


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the vocabulary's build restarts after each deadline")
def test_repeated_prefix_search_finishes_in_a_large_memtable():
    line = "2024-03-15 14:05:11 ERROR com.example.RefundService: retrying https://example.com/orders/48213?attempt=2\n"
    with Cluster(1) as cluster:
        collection = cluster.create_collection(analyzer="english")
        for id in range(50):
            cluster.write_bulk(collection, [{"id": id, "text": line * (300_000 // len(line))}])
        request = {"text": "refu", "prefix": True, "include_fields": [], "timeout_ms": 300}
        assert poll_until(lambda: cluster.send(1, "POST", f"{collection}/search", request).status == 200, 10)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="highlighting is quadratic and ignores the deadline")
def test_highlighting_stops_at_the_deadline():
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        # Hangul leading consonants form one grapheme.
        cluster.write_bulk(collection, [{"id": "1", "text": "\u1100\u1102\u1103" * 100_000}])
        request = {"text": "\u1100", "highlight": {"fragment_size": 1}, "include_fields": [], "timeout_ms": 3000}
        cluster.send(1, "POST", f"{collection}/search", request, timeout=5)

        def is_idle():
            ticks = read_cpu_ticks(cluster)
            time.sleep(1)
            return read_cpu_ticks(cluster) - ticks < 15

        assert poll_until(is_idle, 3)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a shard's backpressure ignores the tenant")
def test_write_flood_of_one_tenant_refuses_no_write_of_another():
    generator = random.Random(1)
    document = json.dumps({"text": " ".join(generator.randbytes(4).hex() for _ in range(50_000))}).encode()
    with ThreadPoolExecutor(64) as pool, Cluster(1, arguments=LIMITED_ARGUMENTS) as cluster:
        path = f"{cluster.create_collection(multi_tenant=True)}/documents"
        for id in range(2000):
            pool.submit(cluster.send, 1, "PUT", f"{path}/{id}?tenant=flooding", document)
        assert not poll_until(lambda: cluster.send(1, "PUT", f"{path}/1?tenant=other", {}).status == 429, 15)


@pytest.mark.xfail(raises=AssertionError, reason="with its ids, the page exceeds the transport's 128 MiB")
def test_page_within_the_response_limit_crosses_the_network():
    with Cluster(2) as cluster:
        collection = cluster.create_collection(replicas=1)
        leader = wait_until(lambda: cluster.list_shards(collection)[0]["leader"])
        write_documents(cluster, collection, [f"{index:0200}" for index in range(10_000)], 13_300, leader)
        request = {"text": "refund", "limit": 10_000, "timeout_ms": 5000}
        assert cluster.send(3 - leader, "POST", f"{collection}/search", request).status in (200, 413)


@pytest.mark.xfail(raises=AssertionError, reason="fields that `include_fields` omits count toward the 128 MiB")
def test_search_for_only_the_ids_of_large_documents_succeeds():
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        write_documents(cluster, collection, range(140), 1_000_000)
        request = {"text": "refund", "limit": 140, "include_fields": [], "timeout_ms": 20_000}
        assert cluster.send(1, "POST", f"{collection}/search", request).status == 200


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a response is encoded outside its deadline")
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


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the limit applies only between reads of the socket")
def test_headers_above_128_kib_are_refused():
    with Cluster(1) as cluster:
        headers = {"X-Padding": "a" * (130 << 10)}
        assert 200 not in [cluster.send(1, "GET", "/ready", headers=headers).status for _ in range(10)]


@pytest.mark.xfail(raises=AssertionError, reason="the deadline starts after the lookup of a stored API key")
def test_lookup_of_an_api_key_ends_by_the_deadline():
    with Cluster(use_tls=True) as cluster:
        path = f"{cluster.create_collection()}/search"
        secret = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search"]})["secret"]
        cluster.stop_node(3)
        cluster.erase_directory(3)
        for node in (1, 2):
            cluster.signal_node(node, signal.SIGSTOP)
        cluster.start_node(3)
        wait_until(lambda: cluster.send(3, "GET", "/health").status == 200)
        request = {"text": "refund", "timeout_ms": 100}
        assert min(cluster.send(3, "POST", path, request, api_key=secret).seconds for _ in range(3)) < 0.5


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="appends coalesce only within an entry of 8 MiB")
def test_interleaved_appends_cost_no_more_than_grouped_ones():
    with Cluster(1) as cluster:
        collection, ids, ticks = cluster.create_collection(), list(range(12)), []
        cluster.write_bulk(collection, [{"id": id, "text": "refund " * 120_000} for id in ids])
        for order in (sorted(ids * 20), ids * 20):
            start = read_cpu_ticks(cluster)
            body = encode_lines({"op": "patch", "id": id, "append": "sent"} for id in order)
            cluster.send(1, "POST", f"{collection}/bulk?timeout_ms=10000", body)
            ticks.append(read_cpu_ticks(cluster) - start)
        assert ticks[1] < 3 * ticks[0]
