"""Open bugs of API keys with a `filter`."""

import pytest

from support.cluster import Cluster

COLLECTION = "/v1/collections/tickets"


@pytest.fixture
def cluster():
    with Cluster(1, use_tls=True, environment={"RAFTSEARCH_HOLD_CLUSTER_VERSION": "2"}) as cluster:
        cluster.write_bulk(cluster.create_collection(), [{"id": "1", "text": "merger", "metadata": {"public": True}}])
        yield cluster


@pytest.fixture
def api_key(cluster):
    return cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search"], "filter": {"public": True}})["secret"]


@pytest.mark.xfail(raises=AssertionError, reason="BM25 statistics cover the whole tenant")
def test_score_does_not_reveal_the_words_of_a_hidden_document_at_version_2(cluster, api_key):
    scores = []
    for text in ("refund", "merger"):
        cluster.write_bulk(COLLECTION, [{"id": "hidden", "text": text}])
        response = cluster.send_checked(1, "POST", f"{COLLECTION}/search", {"text": "merger"}, api_key=api_key)
        scores.append(response["hits"][0]["score"])
    assert scores[0] == scores[1]
