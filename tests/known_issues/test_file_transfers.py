"""Open bugs of `import`, `export` and `backup`."""

import json

import pytest

from support.cluster import Cluster
from support.proxy import Proxy, ProxyResponse
from support.system import run_command


@pytest.mark.xfail(raises=AssertionError, reason="without the feed and the aliases, nothing identifies the collection")
def test_export_that_may_not_list_aliases_stays_in_its_collection_at_version_1():
    with Cluster(1, environment={"RAFTSEARCH_HOLD_CLUSTER_VERSION": "1"}) as cluster:
        for name in ("old", "new"):
            collection = cluster.create_collection(name, multi_tenant=False)
            cluster.write_bulk(collection, [{"id": str(index), "text": name} for index in range(60)])
        cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "old"})

        def move_alias(request, forward):
            if request.path.startswith("/v1/aliases"):
                return ProxyResponse(403, b'{"error": {"code": "forbidden", "message": "needs the action monitor"}}')
            response = forward(request)
            if request.path.endswith("/scroll"):
                cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "new"})
            return response

        with Proxy(cluster.get_port(1), move_alias) as proxy:
            result = run_command("export", "current", "--url", proxy.url)
        assert "new" not in {json.loads(line)["text"] for line in result.stdout.splitlines()}
