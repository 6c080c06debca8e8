"""Open bugs of `recover`."""

import pytest

from support.cluster import Cluster


@pytest.mark.xfail(raises=AssertionError, reason="the lost nodes are a majority of an earlier list of members")
def test_revocation_returns_after_a_recovery_and_joins():
    with Cluster(use_tls=True) as cluster:
        key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search"]})
        for node in (2, 3):
            cluster.stop_node(node)
        cluster.force_recovery(1, [2, 3])
        for node in (4, 5, 6):
            cluster.join_node(node)
        cluster.wait_until_ready()
        assert cluster.send(1, "DELETE", f"/v1/keys/{key['id']}", timeout=10).status == 200
