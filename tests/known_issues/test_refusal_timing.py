"""Open bugs of requests that a node cannot serve."""

import pytest

from support.cluster import Cluster
from support.requests import NO_RESPONSE, NOT_SENT
from support.shard_operations import create_filled_collection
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
