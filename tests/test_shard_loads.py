"""Each shard reports its documents, bytes and load."""

from support.cluster import Cluster
from support.system import wait_until

FIELDS = {"documents", "bytes", "load"}


def test_shards_report_sizes_and_loads_except_to_restricted_keys():
    with Cluster(use_tls=True) as cluster:
        collection = cluster.create_collection(multi_tenant=True, routing="tenant", shards=4)
        items = cluster.write_bulk(collection, [{"tenant": "a", "id": str(it), "text": "refund"} for it in range(200)])

        def list_shards(**options):
            return cluster.send_checked(2, "GET", f"{collection}/shards", **options)["shards"]

        def find_busy_shard():
            for _ in range(100):
                cluster.send_checked(1, "POST", f"{collection}/search", {"tenant": "a", "text": "refund"})
            return next((shard for shard in list_shards() if shard["load"] > 0.001), None)

        busy = wait_until(find_busy_shard)
        assert (busy["shard"], busy["documents"]) == (items[0]["shard"], 200)
        assert busy["bytes"] > 200 * len("refund") and busy["load"] < 1
        others = [shard for shard in list_shards() if shard["shard"] != busy["shard"]]
        assert all(shard["documents"] == 0 and shard["load"] < 0.001 for shard in others), others

        key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["monitor"]})
        assert all(set(shard) >= FIELDS for shard in list_shards(api_key=key["secret"]))
        for grant in ({"filter": {"k": 1}}, {"hidden_fields": ["metadata.k"]}):
            assert cluster.send(1, "POST", "/v1/keys", {"actions": ["search", "monitor"], **grant}).status == 400
            key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search"], **grant})
            assert cluster.send(1, "GET", f"{collection}/shards", api_key=key["secret"]).status == 403
