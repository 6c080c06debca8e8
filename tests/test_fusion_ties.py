"""No fused score depends on ids, also if equal scores continue past `rank_window`."""

import random

import pytest

from support.cluster import Cluster

RANK_WINDOW = 12
# Each tuple has a count of documents, their text, and their similarities in turn.
CORPORA = {
    "keyword_tie": [(200, "printer", range(200))],
    "vector_tie": [(5, "printer" + " x" * length, [7]) for length in range(40)],
    "overlapping_ties": [(90, "printer", [1]), (90, "scanner", [7]), (20, "printer", [7])],
    "small_overlap": [(90, "printer", [1]), (90, "scanner", [7]), (3, "printer", [7]), (4, "printer", [9, 8])],
}


@pytest.fixture
def cluster():
    with Cluster(3) as cluster:
        yield cluster


@pytest.fixture(params=[(1, 1), (6, 1), (6, 3)], ids=str)
def collection(cluster, request):
    shards, replicas = request.param
    settings = {"shards": shards, "replicas": replicas, "metric": "dot", "multi_tenant": True}
    return cluster.create_collection(f"tickets_{shards}_{replicas}", **settings)


def search_hits(cluster, collection, tenant, **fields):
    body = {"tenant": tenant, "text": "printer", "vector": [1, 0], "rank_window": RANK_WINDOW, "limit": RANK_WINDOW}
    body |= {"consistency": "linearizable", "timeout_ms": 30_000, **fields}
    return cluster.send_checked(1, "POST", f"{collection}/search", body)["hits"]


def compute_contribution(score, scores):
    rank = 1 + sum(other > score for other in scores)
    return 1 / (60 + rank) if rank <= RANK_WINDOW else 0


def list_expected_hits(documents):
    """Return the first indexes of `documents` with their fused scores. Of two matching texts, the shorter is better."""
    keyword_scores = [-len(text) for text, _ in documents if "printer" in text]
    similarities = [similarity for _, similarity in documents]
    scores = [
        ("printer" in text) * compute_contribution(-len(text), keyword_scores)
        + compute_contribution(similarity, similarities)
        for text, similarity in documents
    ]
    return sorted(enumerate(scores), key=lambda hit: -hit[1])[:RANK_WINDOW]


def test_equal_scores_share_their_rank_past_the_window(cluster, collection):
    for corpus in CORPORA:
        for is_shuffled in (False, True):
            check_corpus(cluster, collection, corpus, is_shuffled)


def check_corpus(cluster, collection, corpus, is_shuffled):
    documents = [
        (text, scores[index % len(scores)]) for count, text, scores in CORPORA[corpus] for index in range(count)
    ]
    if is_shuffled:
        random.Random(1).shuffle(documents)
    tenant, lines = f"{corpus}_{is_shuffled}", []
    for index, (text, similarity) in enumerate(documents):
        key, vector, metadata = f"{index:03}", [similarity, 0], {"index": index}
        lines.append({"tenant": tenant, "id": key, "text": text, "vector": vector, "metadata": metadata})
        # The text and the vector of a group are in two documents, which may be on two nodes.
        lines.append({"tenant": f"{tenant}_chunks", "id": f"{key}t", "text": text, "metadata": metadata})
        lines.append({"tenant": f"{tenant}_chunks", "id": f"{key}v", "vector": vector, "metadata": metadata})
    cluster.write_bulk(collection, lines)
    for fields in (
        {"tenant": tenant},
        {"tenant": tenant, "exact": True, "track_total_hits": True},
        {"tenant": tenant, "boosts": [{"filter": {"index": {"$gte": 0}}, "weight": 2}]},
        {"tenant": "empty", "shared_tenant": tenant},
        {"tenant": f"{tenant}_chunks", "group_by": "index"},
    ):
        hits = search_hits(cluster, collection, **fields)
        assert [(hit["metadata"]["index"], hit["score"]) for hit in hits] == list_expected_hits(documents), fields


def test_documents_with_a_rare_identifier_share_the_ranks_of_their_ties(cluster, collection):
    """The first tenant's keyword window ends among these documents, and the second's ends before them."""
    for better_count in (9, 60):
        tenant, text = f"identifier_{better_count}", "printer toner paper tray jam offline"
        texts = ["ORD-1234567"] * 3 + [text] * better_count + ["scanner"] * 600 + ["ORD-1234567"] * 3
        lines = [
            {"tenant": tenant, "id": f"{index:03}", "text": text + " x" * 200 * ("ORD" in text), "vector": [1, 0]}
            for index, text in enumerate(texts)
        ]
        cluster.write_bulk(collection, lines)
        hits = search_hits(cluster, collection, tenant, text=f"{text} ORD-1234567", limit=6)
        expected_score = 8 + 1 / 61 + (better_count < RANK_WINDOW) / (61 + better_count)
        assert [hit["score"] for hit in hits] == pytest.approx([expected_score] * 6)
