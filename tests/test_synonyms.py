"""Synonyms of the words in a query's identifiers, and changes of synonyms while nodes are unreachable."""

import time
from concurrent.futures import ThreadPoolExecutor

from raftsearch import Client

from support.cluster import Cluster
from support.network import PartitionableCluster, list_cut_links
from support.system import wait_until

TEXTS = ["support@acme.com", "support@globex.com", "help", "ERR-4012", "ERR-9999", "error", "timeout"]
RULES = [["support", "help"], ["err", "error"], ["ERR-9999", "timeout"]]


def test_synonym_applies_to_a_whole_identifier_and_only_by_default_to_its_parts():
    def find_ids(text, **options):
        return {
            hit.id for hit in collection.search(text, consistency="linearizable", timeout_ms=30_000, **options).hits
        }

    with Cluster(1) as cluster, Client(cluster.list_urls()) as client:
        cluster.write_bulk(cluster.create_collection(), [{"id": text, "text": text} for text in TEXTS])
        collection = client.open_collection("tickets")
        collection.set_synonyms([{"terms": terms} for terms in RULES])
        for options in ({"operator": "and"}, {"syntax": "simple"}):
            for text in ("support@acme.com", "ERR-4012"):
                assert find_ids(text, **options) == {text}
            assert find_ids("acme@support.com", **options) == set()
            assert find_ids("ERR-9999", **options) == {"ERR-9999", "timeout"}
            assert "help" in find_ids("support", **options)
        assert "error" in find_ids("ERR-4012")


def test_majority_of_nodes_confirms_no_synonyms_that_a_majority_of_voters_has_replaced():
    with PartitionableCluster(7, arguments=("--cores", "1")) as cluster:
        collections = [cluster.create_collection(f"tickets{index}", replicas=1) for index in range(7)]
        cluster.wait_until_green()
        collection = max(collections, key=lambda path: cluster.list_shards(path)[0]["leader"])
        cluster.write_bulk(collection, [{"id": "1", "text": "help"}])
        time.sleep(3)  # A node confirms the synonyms of others only from about 1 s after its start.
        # The nodes 1 to 5 are the voters of the metadata group.
        cluster.set_link_faults(list_cut_links([1, 2, 3], [4, 5, 6, 7]))
        path, rules = f"{collection}/synonyms", {"rules": [{"terms": RULES[0]}]}

        def count_matches():
            return cluster.send(7, "POST", f"{collection}/count", {"text": "support", "consistency": "linearizable"})

        wait_until(lambda: cluster.send(1, "GET", path).status == 200 and count_matches().status == 200)
        change = cluster.send(1, "PUT", path, rules, timeout=2)
        assert change.status != 200 or count_matches().body.get("count") != 0
        cluster.set_link_faults([])
        wait_until(lambda: cluster.send(1, "PUT", path, rules).status == 200)
        assert count_matches().body.get("count") != 0


def test_deletion_that_outlasts_an_isolation_uses_no_replaced_field_weights():
    with PartitionableCluster() as cluster, ThreadPoolExecutor() as executor:
        collection = cluster.create_collection()
        cluster.wait_until_green()
        cluster.write_bulk(collection, [{"id": field, "text": {field: "spam"}} for field in ("subject", "note")])
        cluster.isolate_node(3)
        time.sleep(2)  # Node 3 then considers its peers dead.
        wait_until(lambda: cluster.send(1, "PATCH", collection, {"field_weights": {"note": 0}}).status == 200)
        request = {"text": "spam", "timeout_ms": 30_000}
        deletion = executor.submit(cluster.send_checked, 3, "POST", f"{collection}/delete_by_query", request)
        time.sleep(0.1)
        cluster.set_link_faults([])
        assert deletion.result()["deleted"] == 1
        assert list(cluster.scroll_documents(collection)) == ["note"]


def test_only_survivor_of_a_recovery_changes_synonyms():
    with Cluster() as cluster:
        collection = cluster.create_collection()
        cluster.wait_until_green()
        for node in (2, 3):
            cluster.stop_node(node)
        cluster.force_recovery(1, [2, 3])
        cluster.send_checked(1, "PUT", f"{collection}/synonyms", {"rules": [{"terms": RULES[0]}]})
