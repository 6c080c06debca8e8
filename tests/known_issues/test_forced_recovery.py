"""Open bugs of `recover`."""

import pytest

from support.cluster import Cluster
from support.system import BINARY, get_release_binary, wait_until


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


@pytest.mark.xfail(raises=AssertionError, reason="the recovery of an earlier release leaves no marker")
def test_revoked_key_is_refused_after_a_recovery_by_the_previous_release():
    with Cluster(5, binary=get_release_binary(3), use_tls=True) as cluster:
        key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["monitor"]})
        for node in (1, 2):
            cluster.send_checked(node, "GET", "/v1/collections", api_key=key["secret"])
            cluster.stop_node(node)
        wait_until(lambda: cluster.send(3, "DELETE", f"/v1/keys/{key['id']}").status in (200, 404))
        cluster.stop_all_nodes()
        cluster.binaries[1] = BINARY
        for node in (1, 2):
            cluster.start_node(node)
        request = {"lost_nodes": [3, 4, 5], "accept_data_loss": True}
        wait_until(lambda: cluster.send(2, "POST", "/v1/cluster/recovery", request).status == 200)
        wait_until(lambda: cluster.send(1, "GET", "/v1/keys").status == 200)
        assert cluster.send(1, "GET", "/v1/collections", api_key=key["secret"]).status in (401, 403)
