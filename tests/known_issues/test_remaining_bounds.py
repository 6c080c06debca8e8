"""Open bugs of the bounds on memory and time."""

import signal

import pytest

from support.cluster import Cluster
from support.requests import encode_lines
from support.system import wait_until


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="appends coalesce only within an entry of 8 MiB")
def test_interleaved_appends_cost_no_more_than_grouped_ones():
    with Cluster(1) as cluster:
        collection, ids, ticks = cluster.create_collection(), list(range(12)), []
        cluster.write_bulk(collection, [{"id": id, "text": "refund " * 120_000} for id in ids])
        for order in (sorted(ids * 20), ids * 20):
            start = cluster.read_cpu_ticks(1)
            body = encode_lines({"op": "patch", "id": id, "append": "sent"} for id in order)
            cluster.send(1, "POST", f"{collection}/bulk?timeout_ms=10000", body)
            ticks.append(cluster.read_cpu_ticks(1) - start)
        assert ticks[1] < 3 * ticks[0]


@pytest.mark.xfail(raises=AssertionError, reason="the first release continues a keyed request only at its 32 parts")
def test_keyed_entry_of_version_1_patches_at_most_64_documents():
    with Cluster(1, arguments=("--hold-cluster-version", "1")) as cluster:
        collection = cluster.create_collection(shards=1)
        cluster.write_bulk(collection, [{"id": id} for id in range(4096)])
        body = encode_lines({"op": "patch", "id": id, "text": "edit"} for id in range(4096))
        response = cluster.send(
            1, "POST", f"{collection}/bulk?timeout_ms=30000", body, headers={"Idempotency-Key": "1"}
        )
        assert len({item["version"] for item in response.require_success()["items"]}) >= 64


@pytest.mark.xfail(raises=AssertionError, reason="a start loads the memtables of all checkpoints")
def test_start_stays_within_a_lowered_memory_limit():
    with Cluster(1, environment={"RAFTSEARCH_MEMORY_LIMIT": "16GiB"}) as cluster:
        collection = cluster.create_collection(shards=64)
        body = b'{"text": "refund' + b" " * (1 << 20) + b'"}'
        for id in range(540):
            wait_until(lambda id=id: cluster.send(1, "PUT", f"{collection}/documents/{id}", body).status == 200)
        cluster.environments[1] = {"RAFTSEARCH_MEMORY_LIMIT": "512MiB"}
        cluster.restart_node(1, signal.SIGTERM)
        assert cluster.read_memory_mib(1, "VmHWM") < 512
