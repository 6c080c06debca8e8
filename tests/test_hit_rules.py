"""What matches depends on neither the order nor an optional header, and a hit has only its own scores."""

import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest
from langchain_core.embeddings import DeterministicFakeEmbedding
from raftsearch import Client, RaftsearchError
from raftsearch.langchain import RaftsearchVectorStore

from support.assertions import expect_success, read_error, read_output, send_search
from support.cluster import Cluster
from support.proxy import Proxy
from support.system import wait_until


@pytest.fixture
def cluster():
    with Cluster(1) as cluster:
        yield cluster


def load_documents(cluster, lines):
    """Return a function that searches them."""
    collection = cluster.create_collection()
    cluster.write_bulk(collection, lines)
    return lambda **request: expect_success(send_search(cluster, collection, request))


def test_hit_below_the_minimum_gets_no_vector_score_from_a_tie(cluster):
    lines = [{"id": f"far{index:02}", "text": "away", "vector": [0, 1]} for index in range(60)]
    lines[55]["text"] = "refund refund"
    search = load_documents(cluster, [*lines, {"id": "near", "text": "refund of my order", "vector": [1, 0]}])
    for exact in (True, False):
        hits = search(text="refund", vector=[1, 0], min_vector_score=0.9, exact=exact)["hits"]
        assert [(hit["id"], hit.get("vector_score")) for hit in hits] == [("near", 1.0), ("far55", None)]


def test_sort_keeps_the_document_of_a_rare_identifier(cluster):
    lines = [{"id": str(day), "text": "late", "vector": [1, day / 100], "metadata": {"day": day}} for day in range(60)]
    order = {"id": "order", "text": "ORD-48213 was shipped", "vector": [0, 1], "metadata": {"day": 99}}
    search = load_documents(cluster, [*lines, order])
    for options in ({}, {"sort": [{"day": "desc"}]}):
        body = search(text="where ORD-48213", operator="and", vector=[1, 0], track_total_hits=True, **options)
        assert (body["total_hits"], body["hits"][0]["id"]) == (51, "order")


def test_excluded_identifier_waives_no_required_word(cluster):
    texts = {"refund": "refund please", "excluded": "refund of order 123456", "unrelated": "invoice 123456 is paid"}
    search = load_documents(cluster, [{"id": id, "text": text} for id, text in texts.items()])
    hits = search(text='refund -"order 123456"', syntax="simple", operator="and", vector=[1, 0])["hits"]
    assert [hit["id"] for hit in hits] == ["refund"]


def test_completion_of_a_short_prefix_ranks_above_a_typing_error(cluster):
    search = load_documents(
        cluster, [{"id": "completion", "text": "refund of my order"}, {"id": "error", "text": "rx"}]
    )
    assert [hit["id"] for hit in search(text="re", prefix=True, fuzziness=1)["hits"]] == ["completion", "error"]


@pytest.mark.parametrize("syntax", ["simple", "query"])
def test_best_chunk_has_the_required_phrase(cluster, syntax):
    texts = {"words": "Label printed, return requested", "phrase": "We sent a return label " + "by mail today " * 30}
    texts |= {f"other{index}": "Thanks" for index in range(8)}
    search = load_documents(cluster, [{"id": "1", "chunks": [{"id": id, "text": text} for id, text in texts.items()]}])
    hits = search(text='"return label"', syntax=syntax, include_chunks=1)["hits"]
    assert [chunk["id"] for chunk in hits[0]["chunks"]] == ["phrase"]


def test_partial_count_awaits_a_replica_that_is_applying_large_writes():
    text = " ".join(f"w{index % 4999}-x{index % 4993}" for index in range(280_000))
    with Cluster() as cluster, ThreadPoolExecutor() as executor:
        collection = cluster.create_collection(multi_tenant=True)
        cluster.write_bulk(collection, [{"tenant": "a", "id": "1"}])
        for _ in range(3):
            lines = [{"tenant": "b", "id": id, "text": text} for id in "12"]
            write = executor.submit(cluster.write_bulk, collection, lines)
            while not write.done():
                request = {"tenant": "a", "allow_partial": True, "timeout_ms": 50_000}
                body = cluster.send_checked(1, "POST", f"{collection}/count", request)
                assert (body["count"], body["unreachable_shards"]) == (1, [])
                time.sleep(0.005)
            write.result()


def test_langchain_hits_have_their_chunks_behind_a_proxy_that_drops_headers(cluster):
    def drop_headers(request, forward):
        return replace(forward(request), headers=(("Content-Type", "application/json"),))

    with Proxy(cluster.get_port(1), drop_headers) as proxy, Client(proxy.url) as client:
        store = RaftsearchVectorStore(client, "articles", DeterministicFakeEmbedding(size=4), split_text=str.split)
        store.add_texts(["refund policy"])
        assert [document.page_content for document in store.similarity_search("policy")] == ["policy"]


@pytest.mark.parametrize("change", [{"routing": "tenant"}, {"shards": 1}])
def test_client_reports_a_reindex_that_was_cancelled_before_a_split(cluster, change):
    def cancel_and_split(request, forward):
        response = forward(request)
        if request.path.endswith("/reindex"):
            cluster.send_checked(1, "POST", f"{collection}/reindex/cancel")
            cluster.send_checked(1, "POST", f"{collection}/shards/0/split")
        return response

    collection = cluster.create_collection(shards=2, multi_tenant=True)
    cluster.write_bulk(collection, [{"tenant": str(index % 10), "id": str(index)} for index in range(1000)])
    with (
        Proxy(cluster.get_port(1), cancel_and_split) as proxy,
        Client(proxy.url) as client,
        pytest.raises(RaftsearchError, match="cancelled"),
    ):
        client.reindex("tickets", max_documents_per_second=1, **change)


def test_client_reports_a_cancelled_reindex_to_the_current_shard_count(cluster):
    def cancel_reindex(request, forward):
        response = forward(request)
        if request.path.endswith("/reindex"):
            cluster.send_checked(1, "POST", f"{collection}/reindex/cancel")
        return response

    collection = cluster.create_collection(shards=2)
    cluster.write_bulk(collection, [{"id": str(index)} for index in range(1000)])
    cluster.send_checked(1, "POST", f"{collection}/shards/0/split")
    with (
        Proxy(cluster.get_port(1), cancel_reindex) as proxy,
        Client(proxy.url) as client,
        pytest.raises(RaftsearchError, match="cancelled"),
    ):
        client.reindex("tickets", shards=3, max_documents_per_second=1)


def test_command_reports_a_reindex_that_the_cluster_has_cancelled(cluster):
    load_documents(cluster, [{"id": "1", "vector": [1, 0.5]}])
    arguments = ("reindex", "tickets", "--url", cluster.get_url())
    read_output(*arguments, "--vector-type=int8", "--no-wait")
    assert wait_until(lambda: cluster.read_json("/v1/collections/tickets").get("reindex_error")) in read_error(
        *arguments
    )
    assert "f16 vectors" in read_output(*arguments, "--vector-type=f16")
    assert "f16 vectors" in read_output(*arguments)
