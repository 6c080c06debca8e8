"""Open bugs of requests that a node cannot serve."""

import signal

import pytest

from support.cluster import Cluster
from support.requests import NO_RESPONSE, NOT_SENT, encode_lines
from support.shard_operations import create_filled_collection, get_replica_states
from support.system import require_programs, require_root, wait_until


@pytest.mark.xfail(raises=AssertionError, reason="a node listens before its start, and serves only after it")
def test_starting_node_with_a_slow_disk_answers_by_the_deadline():
    require_root()
    require_programs("strace")
    with Cluster() as cluster:
        collection = create_filled_collection(cluster, 1)
        cluster.stop_node(3)
        cluster.prefixes[3] = ["strace", "-Df", "-o/dev/null", "-efsync,fdatasync"]
        cluster.prefixes[3] += ["-einject=fsync,fdatasync:delay_enter=2s"]
        cluster.start_node(3)

        def send_count():
            response = cluster.send(3, "POST", f"{collection}/count", {"timeout_ms": 200}, timeout=3)
            return response.status != NOT_SENT and response

        assert wait_until(send_count, 120).status != NO_RESPONSE


@pytest.mark.xfail(raises=AssertionError, reason="an invalid line whose refusal is unconfirmed gets `no_quorum`")
def test_no_quorum_for_a_bulk_line_also_refuses_the_later_lines_of_its_shard():
    body = encode_lines([{"id": "1", "vector": [1, 0, 0]}, {"id": "1", "text": "valid"}])
    with Cluster() as cluster:
        collection = cluster.create_collection()
        for _ in range(10):  # An attempt shows nothing if the leader has already noticed the pause.
            cluster.wait_until_green()
            cluster.write_bulk(collection, [{"id": "0"}])
            leader, *followers = get_replica_states(cluster, collection)
            for node in followers:
                cluster.signal_node(node, signal.SIGSTOP)
            response = cluster.send(leader, "POST", f"{collection}/bulk?timeout_ms=200", body)
            for node in followers:
                cluster.signal_node(node, signal.SIGCONT)
            if response.status == 200:
                first_code, second_code = (item.get("error", {}).get("code") for item in response.body["items"])
                assert first_code != "no_quorum" or second_code == "no_quorum"
