"""Open bugs of splits whose steps depend on the metadata group."""

import signal

import pytest

from support.cluster import Cluster
from support.shard_operations import count_documents, create_filled_collection, get_replica_states, stall_split
from support.system import poll_until


@pytest.mark.xfail(raises=AssertionError, reason="only the metadata group can route requests to the children")
def test_splitting_shard_serves_without_a_metadata_majority():
    with Cluster() as cluster:
        collection = create_filled_collection(cluster, replicas=1)
        cluster.wait_until_green()
        [node] = get_replica_states(cluster, collection)
        with stall_split(cluster, collection, [node]):
            for other_node in set(cluster.nodes) - {node}:
                cluster.signal_node(other_node, signal.SIGSTOP)
        assert poll_until(lambda: count_documents(cluster, collection, node) == 1000, 10)
