"""Known bugs of the clients and of `import`."""

import pytest
from raftsearch import ApiError, Client

from support.cluster import Cluster
from support.proxy import Proxy


@pytest.mark.xfail(raises=AssertionError, reason="a rejection by the alias's new collection counts for all attempts")
def test_applied_write_is_not_reported_as_invalid_after_its_alias_moves_at_version_2():
    def move_alias(request, forward):
        response = forward(request)
        if response.status != 200:
            return response
        cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "new"})
        return None

    with (
        Cluster(1, environment={"RAFTSEARCH_HOLD_CLUSTER_VERSION": "2"}) as cluster,
        Proxy(cluster.get_port(1), move_alias) as proxy,
        Client(proxy.url) as client,
    ):
        cluster.write_bulk(cluster.create_collection("old"), [{"id": "1"}])
        cluster.create_collection("new", dimensions=3)
        cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "old"})
        with pytest.raises(ApiError) as raised:
            client.open_collection("current").put("1", vector=[1, 0])
        assert raised.value.code == "outcome_unknown"
