"""Each shard reports its documents, bytes and load, and whether it is splitting or moving."""

from concurrent.futures import ThreadPoolExecutor

from support.cluster import Cluster
from support.shard_operations import (
    create_filled_collection,
    purge_collection,
    split_shards,
    stall_checkpoints,
    stall_split,
)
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


def test_children_without_a_leader_are_listed_as_splitting():
    with Cluster() as cluster, ThreadPoolExecutor() as executor:
        collection = create_filled_collection(cluster, shards=1)
        listing = executor.submit(wait_until, lambda: [it for it in cluster.list_shards(collection) if it["shard"]])
        with stall_split(cluster, collection, [1, 2, 3]):
            assert [(shard["leader"], shard.get("transition")) for shard in listing.result()] == [
                (None, "splitting")
            ] * 2
        wait_until(lambda: all(it["leader"] and "transition" not in it for it in cluster.list_shards(collection)))


def test_shard_is_listed_as_moving_only_until_its_move_ends():
    with Cluster() as cluster:
        collection = create_filled_collection(cluster, shards=1, replicas=1)
        [shard] = cluster.list_shards(collection)
        assert "transition" not in shard
        purge_collection(cluster, collection)  # The new replica then needs a snapshot.
        with stall_checkpoints(cluster, [node for node in cluster.nodes if node != shard["leader"]]):
            cluster.send_checked(shard["leader"], "PATCH", collection, {"replicas": 2})
            wait_until(lambda: cluster.list_shards(collection, shard["leader"])[0].get("transition") == "moving")
            assert cluster.read_metric(shard["leader"], "raftsearch_incomplete_shards") == 1
        cluster.wait_until_green()
        wait_until(lambda: "transition" not in cluster.list_shards(collection)[0])


def test_total_size_does_not_rise_while_the_children_rewrite_their_files():
    def read_total_bytes():
        return sum(shard.get("bytes", 0) for shard in cluster.list_shards(collection))

    with Cluster() as cluster, ThreadPoolExecutor() as executor:
        collection = cluster.create_collection(dimensions=256, shards=1)
        cluster.write_bulk(collection, [{"id": str(id), "vector": [id + 1] * 256} for id in range(10_000)])
        purge_collection(cluster, collection)
        totals = [read_total_bytes()]
        split = executor.submit(lambda: (split_shards(cluster, collection), purge_collection(cluster, collection)))
        while not split.done():
            totals.append(read_total_bytes())
        split.result()
        assert max(totals) < 1.3 * totals[0], sorted(set(totals))
