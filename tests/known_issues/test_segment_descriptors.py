"""An open bug of the limit on a node's file descriptors."""

import pytest

from support.cluster import Cluster
from support.requests import encode_lines
from support.system import require_programs


@pytest.mark.xfail(raises=AssertionError, reason="each segment keeps a descriptor, and no budget limits their number")
def test_segments_of_a_running_node_stay_within_the_file_limit():
    require_programs("prlimit")
    with Cluster(1, prefix=("prlimit", "--nofile=128")) as cluster:
        collection = cluster.create_collection(shards=150)
        for text in ("refund", "invoice"):
            cluster.send_checked(
                1, "POST", f"{collection}/bulk", encode_lines({"id": id, "text": text} for id in range(3000))
            )
        assert cluster.send(1, "POST", f"{collection}/purge?timeout_ms=5000", timeout=10).status == 200
