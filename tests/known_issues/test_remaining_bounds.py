"""Open bugs of the bounds on memory and time."""

import random
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import Cluster
from support.requests import encode_lines
from support.system import poll_until, require_programs, wait_until


@pytest.mark.xfail(raises=AssertionError, reason="edits coalesce only within an entry of 8 MiB")
@pytest.mark.parametrize(
    ("document_count", "content", "edit"),
    [(12, {"text": " " * 840_000}, {"append": "sent"}), (1, {"metadata": {"k": [" " * 840_000]}}, {"add": {"k": [1]}})],
)
def test_bulk_request_stores_each_edited_document_once(document_count, content, edit):
    with Cluster(1) as cluster:
        collection, ids = cluster.create_collection(), list(range(document_count))
        cluster.write_bulk(collection, [{"id": id, **content} for id in ids])
        items = cluster.write_bulk(collection, [{"op": "patch", "id": id, **edit} for id in ids * (24 // len(ids))])
        assert len({item["version"] for item in items[::document_count]}) == 1


@pytest.mark.xfail(raises=AssertionError, reason="without a majority nothing is sealed, and all replicas open")
def test_start_without_a_majority_stays_within_a_lowered_memory_limit():
    with Cluster(2, environment={"RAFTSEARCH_MEMORY_LIMIT": "16GiB"}) as cluster:
        collection = cluster.create_collection(shards=64)
        body = b'{"text": "refund' + b" " * (1 << 20) + b'"}'
        for id in range(300):
            wait_until(lambda id=id: cluster.send(1, "PUT", f"{collection}/documents/{id}", body).status == 200)
        for node in cluster.nodes:
            cluster.stop_node(node, signal.SIGTERM)
        cluster.environments[1] = {"RAFTSEARCH_MEMORY_LIMIT": "256MiB"}
        cluster.start_node(1)
        assert not poll_until(lambda: cluster.read_memory_mib(1, "VmHWM") >= 256, 180)


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="a build races with the writes for a small RLIMIT_DATA")
def test_bulk_load_of_distinct_words_aborts_no_node_under_a_small_data_limit():
    require_programs("prlimit")
    generator = random.Random(1)
    with Cluster(1, prefix=("prlimit", f"--data={320 << 20}")) as cluster:
        collection = cluster.create_collection(shards=4)
        for start in range(0, 8000, 400):
            lines = ({"id": id, "text": generator.randbytes(4000).hex(" ", 4)} for id in range(start, start + 400))
            cluster.send(1, "POST", f"{collection}/bulk?timeout_ms=2000", encode_lines(lines))
        assert not poll_until(cluster.get_exit_codes, 20)


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="the memory of each thread is outside the budget")
def test_bulk_loads_beside_searches_stay_within_a_small_memory_limit():
    generator = random.Random(1)
    texts = [generator.randbytes(200).hex(" ", 2) for _ in range(2000)]
    with Cluster(1, arguments=("--cores", "16", "--memory-limit", "256MiB")) as cluster, ThreadPoolExecutor(4) as pool:
        collection = cluster.create_collection(shards=4, dimensions=64)

        def load_and_search(batch):
            lines = ({"id": f"{batch}-{index}", "text": text, "vector": [1] * 64} for index, text in enumerate(texts))
            cluster.send(1, "POST", f"{collection}/bulk?timeout_ms=2000", encode_lines(lines))
            cluster.send(1, "POST", f"{collection}/search", {"text": texts[0][:20], "vector": [1] * 64})

        for first_batch in range(0, 80, 4):
            list(pool.map(load_and_search, range(first_batch, first_batch + 4)))
            assert cluster.read_memory_mib(1, "VmHWM") <= 256
