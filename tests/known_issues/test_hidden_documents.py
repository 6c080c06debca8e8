"""Open bugs of API keys with a `filter` or `hidden_fields`."""

import pytest

from support.cluster import Cluster

COLLECTION = "/v1/collections/tickets"


@pytest.mark.xfail(raises=AssertionError, reason="the scores are rounded differently")
def test_scores_of_a_key_with_hidden_fields_equal_those_without_the_fields_in_every_bit():
    with Cluster(1, use_tls=True) as cluster:
        grant = {"actions": ["search"], "hidden_fields": ["text.notes"]}
        secret, scores = cluster.send_checked(1, "POST", "/v1/keys", grant)["secret"], []
        for name, fields, api_key in (("tickets", {"notes": "refund"}, secret), ("reference", {}, None)):
            texts = ["refund " * (id % 7) + "parcel " * (id % 5) + "late " * (id % 11) for id in range(100)]
            collection = cluster.create_collection(name)
            cluster.write_bulk(collection, [{"id": id, "text": {"body": it, **fields}} for id, it in enumerate(texts)])
            body = {"text": "refund parcel late", "limit": 100, "consistency": "linearizable", "timeout_ms": 30_000}
            hits = cluster.send_checked(1, "POST", f"{collection}/search", body, api_key=api_key)["hits"]
            scores.append({hit["id"]: hit["score"] for hit in hits})
        assert scores[0] == scores[1]
