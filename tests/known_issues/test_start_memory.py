"""An open bug of a start under a lowered memory limit."""

import pytest

from support.cluster import Cluster
from support.patches import stop_with_large_state_file
from support.system import wait_until


@pytest.mark.xfail(
    raises=AssertionError, reason="a start is refused only if loading a state file alone exceeds the limit"
)
def test_state_file_of_nearly_half_the_memory_limit_does_not_exceed_it():
    with Cluster(1, environment={"RAFTSEARCH_MEMORY_LIMIT": "16GiB"}) as cluster:
        limit_mib = 2 * (stop_with_large_state_file(cluster, cluster.create_collection()) + 1)
        cluster.environments[1] = {"RAFTSEARCH_MEMORY_LIMIT": f"{limit_mib}MiB"}
        cluster.start_node(1)

        def has_exceeded_limit():
            return cluster.read_memory_mib(1, "VmHWM") >= limit_mib

        def has_opened_replica():
            return cluster.read_json("/v1/collections/tickets/documents/0")

        wait_until(lambda: has_exceeded_limit() or cluster.get_exit_codes() or has_opened_replica(), 180)
        assert cluster.get_exit_codes() == {1: 1} or not has_exceeded_limit()
