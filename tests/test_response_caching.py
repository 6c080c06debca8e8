"""No cache between a client and a node may store a response of the API."""

import http.client
from contextlib import closing

from support.cluster import Cluster


def test_responses_forbid_caching():
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        cluster.send_checked(1, "PUT", f"{collection}/documents/1", {"text": "a"})
        for path in (f"{collection}/documents/1", f"{collection}/documents/2", collection, "/health", "/unknown"):
            with closing(http.client.HTTPConnection("127.0.0.1", cluster.get_port(1), timeout=60)) as connection:
                connection.request("GET", path)
                assert connection.getresponse().getheader("Cache-Control") == "no-store", path
