"""Nothing without relevance decides the order of hits, their total or their facets."""

import math

import pytest

from support.cluster import Cluster


@pytest.fixture
def cluster():
    with Cluster(1) as cluster:
        yield cluster


def create_vector(angle):
    return [math.cos(angle), math.sin(angle)]


def load_texts(cluster, texts):
    """Stores `texts` under their indexes. Later ones are farther from the vector [1, 0]."""
    collection = cluster.create_collection()
    lines = [
        {"id": f"{index:03}", "text": text, "vector": create_vector(index / 300), "metadata": {"odd": index % 2}}
        for index, text in enumerate(texts)
    ]
    cluster.write_bulk(collection, lines)

    def run_search(**fields):
        body = {"consistency": "linearizable", "timeout_ms": 30_000, **fields}
        return cluster.send_checked(1, "POST", f"{collection}/search", body)

    return collection, run_search


def list_indexes(response):
    return [int(hit["id"]) for hit in response["hits"]]


def test_vector_orders_equal_keyword_scores(cluster):
    _, run_search = load_texts(cluster, ["printer"] * 10)
    assert list_indexes(run_search(text="printer", vector=[0, 1])) == list(range(9, -1, -1))


def test_score_fusion_counts_the_last_match(cluster):
    _, run_search = load_texts(cluster, ["payment"] * 20 + ["chargeback", "chargeback opened"])
    fusion = {"method": "score", "weights": {"keyword": 0.9, "vector": 0.1}}
    assert list_indexes(run_search(text="chargeback", vector=[1, 0], fusion=fusion, limit=3)) == [20, 21, 0]


@pytest.mark.parametrize("options", [{}, {"sort": [{"$id": "asc"}]}])
def test_ranking_of_weight_zero_adds_no_hit(cluster, options):
    collection, run_search = load_texts(cluster, ["parcel", "refund", "spam"])
    cluster.write_bulk(collection, [{"id": "003", "text": "refund"}])
    search = {"text": "refund -spam", "syntax": "simple", "vector": [1, 0], "track_total_hits": True, **options}
    for ranking, expected_indexes in (("vector", [1, 3]), ("keyword", [0, 1])):
        response = run_search(fusion={"weights": {ranking: 0}}, **search)
        assert (list_indexes(response), response["total_hits"]) == (expected_indexes, 2)


def test_documents_without_text_change_no_score(cluster):
    collection, run_search = load_texts(cluster, ["toner empty", "printer offline", "printer is offline"])
    expected_hits = run_search(text="toner printer")["hits"]
    cluster.write_bulk(collection, [{"id": f"asset{index}", "text": [None, "!"][index % 2]} for index in range(30)])
    assert run_search(text="toner printer")["hits"] == expected_hits
    # This moves the documents from the memtables into segments.
    cluster.send_checked(1, "POST", f"{collection}/purge")
    cluster.send_checked(1, "DELETE", f"{collection}/documents/asset0")
    assert run_search(text="toner printer")["hits"] == expected_hits


@pytest.mark.parametrize("options", [{"fuzziness": "auto"}, {"prefix": True, "field_weights": {"subject": 9}}])
def test_exact_match_outranks_other_terms_at_any_length(cluster, options):
    _, run_search = load_texts(cluster, [{"subject": "cards cards"}, "card " + "word " * 500] + ["card"] * 20)
    assert list_indexes(run_search(text="card", limit=21, **options))[-1] == 1


@pytest.mark.parametrize("text", ["refund", None])
def test_total_and_facets_are_equal_on_every_page(cluster, text):
    _, run_search = load_texts(cluster, ["other" if index % 40 else "refund" for index in range(400)])
    search = {"text": text, "vector": [1, 0], "facets": ["odd"], "track_total_hits": True}
    responses = [run_search(**search, **page) for page in ({}, {"limit": 100}, {"offset": 300})]
    responses.append(run_search(search_after=responses[1]["cursor"], **search))
    counts = [(response["total_hits"], response["facets"]) for response in responses]
    assert counts == [counts[0]] * 4


@pytest.mark.parametrize("options", [{}, {"prefix": True, "fuzziness": "auto"}])
def test_scores_of_a_key_with_hidden_fields_equal_those_without_the_fields_in_every_bit(options):
    with Cluster(1, use_tls=True) as cluster:
        grant = {"actions": ["search"], "hidden_fields": ["text.notes"]}
        secret, scores = cluster.send_checked(1, "POST", "/v1/keys", grant)["secret"], []
        for name, fields, api_key in (("tickets", {"notes": "refund"}, secret), ("reference", {}, None)):
            texts = ["refund " * (id % 7) + "parcel " * (id % 5) + "late " * (id % 11) for id in range(100)]
            collection = cluster.create_collection(name)
            cluster.write_bulk(collection, [{"id": id, "text": {"body": it, **fields}} for id, it in enumerate(texts)])
            body = {"text": "refund parcel late", "limit": 100, "consistency": "linearizable", "timeout_ms": 30_000}
            hits = cluster.send_checked(1, "POST", f"{collection}/search", body | options, api_key=api_key)["hits"]
            scores.append({hit["id"]: hit["score"] for hit in hits})
        assert scores[0] == scores[1]
