"""Open bugs of API keys and of retried changes of the metadata."""

import pytest

from support.cluster import Cluster
from support.system import get_release_binary


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a key's filter names its rules only from version 3 on")
def test_key_keeps_its_month_bound_while_the_cluster_version_is_2():
    with Cluster(1, binary=get_release_binary(2), use_tls=True) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1", "metadata": {"k": "9999-12"}}])
        key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search"], "filter": {"k": {"$gte": "2024-03"}}})
        request = (1, "POST", f"{collection}/count", {})
        expected = cluster.send_checked(*request, api_key=key["secret"])["count"]
        cluster.environments[1]["RAFTSEARCH_HOLD_CLUSTER_VERSION"] = "2"
        cluster.replace_binary(1)
        assert cluster.send_checked(*request, api_key=key["secret"])["count"] == expected
