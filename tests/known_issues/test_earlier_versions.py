"""Open bugs of data and API keys from clusters below version 3."""

import pytest

from support.cluster import Cluster
from support.system import get_release_binary


@pytest.mark.xfail(raises=AssertionError, reason="the second release did not record the version of a key's filter")
def test_api_key_gains_no_document_through_two_upgrades():
    with Cluster(1, binary=get_release_binary(1), use_tls=True) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "visible", "metadata": {"owner": None}}, {"id": "hidden"}])
        key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search"], "filter": {"owner": None}})
        request = (1, "POST", f"{collection}/count", {})
        expected = cluster.send_checked(*request, api_key=key["secret"])["count"]
        cluster.upgrade_all_nodes(get_release_binary(2))
        cluster.wait_until_upgraded()
        cluster.upgrade_all_nodes()
        assert cluster.send_checked(*request, api_key=key["secret"])["count"] == expected
