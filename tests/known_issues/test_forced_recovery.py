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


@pytest.mark.xfail(raises=AssertionError, reason="metadata of version 3 cannot record that a key is unconfirmed")
def test_revoked_key_is_refused_after_a_recovery_during_an_upgrade():
    with Cluster(binary=get_release_binary(3), use_tls=True) as cluster:
        key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["monitor"]})
        cluster.stop_node(1)
        wait_until(lambda: cluster.send(2, "DELETE", f"/v1/keys/{key['id']}").status in (200, 404))
        cluster.stop_all_nodes()
        cluster.binaries[1] = BINARY
        cluster.start_node(1)
        cluster.force_recovery(1, [2, 3])
        assert cluster.send(1, "GET", "/v1/collections", api_key=key["secret"]).status in (401, 403)
