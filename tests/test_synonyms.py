"""Synonyms of the words in a query's identifiers."""

from raftsearch import Client

from support.cluster import Cluster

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
