"""Open bugs of a node's start."""

import signal

import pytest

from support.cluster import Cluster
from support.system import poll_until, require_programs, require_root, wait_until


@pytest.mark.xfail(raises=AssertionError, reason="a node quarantines an unreadable log although no peer can rebuild it")
def test_cluster_resumes_after_the_logs_of_a_majority_were_unreadable_for_one_start():
    require_root()
    require_programs("strace")
    with Cluster() as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1", "text": "refund"}])
        for node in (1, 2):
            cluster.stop_node(node, signal.SIGTERM)
        for node in (1, 2):
            directory = cluster.get_data_directory(node)
            options = ["-e", "inject=pread64:error=EIO", *(f"-P{path}" for path in directory.glob("data/wal/*.wal"))]
            cluster.prefixes[node] = ["strace", "-D", "-f", "-o", "/dev/null", *options]
            cluster.start_node(node)
            wait_until(lambda directory=directory: cluster.get_exit_codes() or list(directory.glob("quarantine-*")))
            cluster.stop_node(node)
        cluster.prefixes.clear()
        for node in (1, 2):
            cluster.start_node(node)
        assert poll_until(lambda: cluster.send(3, "GET", f"{collection}/documents/1").status == 200, 15)
