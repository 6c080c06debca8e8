"""A deletion that a deadline or a node's failure has interrupted continues when it is repeated."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from raftsearch import Client

from support.cluster import Cluster
from support.proxy import Proxy
from support.system import wait_until

MATCH_COUNT = 100_000
# The most deletes that can be in flight when an attempt ends.
PAGE_SIZE = 10_000
SPARED_IDS = {f"spared-{index}" for index in range(30)}
# Only the first matches have the negated key, and a deletion is refused if no document has it.
FILTER = {"hold": {"$ne": True}, "$id": {"$prefix": "0"}}
parametrize_selection = pytest.mark.parametrize(
    "selection", [{"filter": FILTER}, {"filter": FILTER, "text": "spam"}], ids=["filter", "text"]
)


def load_collection(cluster):
    collection = cluster.create_collection(shards=3)
    lines = [{"id": f"{id:06}", "metadata": {"hold": False} if id < 100 else {}} for id in range(MATCH_COUNT)]
    lines += [{"id": id} for id in SPARED_IDS]
    cluster.write_bulk(collection, [{**line, "text": "spam"} for line in lines])
    cluster.wait_until_green()
    return collection


def count_matches(cluster, collection):
    request = {"filter": FILTER, "timeout_ms": 30_000}
    return cluster.send_checked(2, "POST", f"{collection}/count", request)["count"]


@parametrize_selection
def test_deletion_continues_after_its_deadline(selection):
    with Cluster() as cluster:
        collection = load_collection(cluster)
        request, remaining_counts = {**selection, "timeout_ms": 10}, []
        while (response := cluster.send(1, "POST", f"{collection}/delete_by_query", request)).status != 200:
            assert response.status in (429, 503, 504), response
            if response.status == 504:
                assert response.code == "outcome_unknown", response
                remaining_counts.append(count_matches(cluster, collection))
            elif not remaining_counts:
                assert count_matches(cluster, collection) == MATCH_COUNT, response
            request["timeout_ms"] += request["timeout_ms"] // 10
        assert any(PAGE_SIZE < count < MATCH_COUNT for count in remaining_counts), remaining_counts
        assert set(cluster.scroll_documents(collection)) == SPARED_IDS


@parametrize_selection
def test_client_retry_continues_the_deletion_of_a_killed_node(selection):
    with Cluster() as cluster, ThreadPoolExecutor(1) as pool:
        collection = load_collection(cluster)
        keys, remaining_counts = [], []

        def kill_first_coordinator(request, forward):
            """Kill node 1 once it has deleted a document, and send later attempts to node 2."""
            keys.append(request.headers["Idempotency-Key"])
            if len(keys) > 1:
                return forward(request)
            attempt = pool.submit(forward, request)
            while not attempt.done() and cluster.send(2, "GET", f"{collection}/documents/000100").status != 404:
                pass
            cluster.stop_node(1)
            remaining_counts.append(count_matches(cluster, collection))
            proxy.upstream_port = cluster.get_port(2)
            return attempt.result()

        with Proxy(cluster.get_port(1), kill_first_coordinator) as proxy, Client(proxy.url, retry_timeout=60) as client:
            session = client.open_collection("tickets").start_session()
            deleted_count = session.delete_by_query(**selection)
        assert len(keys) > 1 and len(set(keys)) == 1, keys
        assert PAGE_SIZE < remaining_counts[0] < MATCH_COUNT
        assert 0 < deleted_count <= remaining_counts[0]
        cluster.start_node(1)
        cluster.wait_until_ready()
        for node in cluster.nodes:
            documents = cluster.scroll_documents(collection, node, consistency="local", tokens=session.tokens)
            assert set(documents) == SPARED_IDS


def test_repeated_deletion_by_text_continues_its_scan():
    generator = random.Random(1)
    words = ["".join(chr(0xAC00 + 7 * generator.randrange(400)) for _ in range(6)) for _ in range(220)]
    with Cluster(1, arguments=("--cores", "1")) as cluster:
        collection = cluster.create_collection()
        for start in range(0, 6000, 1000):
            cluster.write_bulk(collection, [{"id": id, "text": " ".join(words)} for id in range(start, start + 1000)])
        cluster.write_bulk(collection, [{"id": "last", "text": "from jo@example.com"}])
        path, request = f"{collection}/delete_by_query", {"text": "jo@example.com"}

        def measure_scan_ms(name):
            """Return CPU time, which other processes do not inflate. Each `name` gives a text that no scan has seen."""
            initial_ticks = cluster.read_cpu_ticks(1)
            cluster.send_checked(1, "POST", path, {"text": f"{name}@example.com", "dry_run": True}, timeout=120)
            return 10 * (cluster.read_cpu_ticks(1) - initial_ticks)

        request["timeout_ms"] = min(map(measure_scan_ms, ["al", "bo", "cy"])) // 5
        first = cluster.send(1, "POST", path, request)
        assert first.status == 503 and "repeat the request" in str(first.body), first
        cluster.write_bulk(collection, [{"id": 0, "text": "jo@example.com arrives behind the scan"}])
        # No attempt has the time for a whole scan. How many it takes depends on the node's share of a core.
        wait_until(lambda: cluster.send(1, "POST", path, request).status == 200, 180)
        assert [cluster.send(1, "GET", f"{collection}/documents/{id}").status for id in (0, "last")] == [404, 404]
