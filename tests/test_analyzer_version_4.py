"""Searches that analyzer version 4 answers, and the reindex that gives it to an older collection."""

import pytest
from raftsearch import Client

from support.cluster import Cluster
from support.system import get_release_binary

TEXTS = {
    "html": "<p>if a<b please reorder</p>",
    "parameter": "k=sales&service@shop.de",
    "sentence": "Write to jo@shop.de.Please hurry",
    "lost": "card lost",
    "notice": "card notice",
    "checkin": "online checkin",
    "subscription": "subscription renewal",
    "internet": "slow internet",
    "link": "password reset link",
    "reset": "reset my password",
    "refund": "환불 요청",
    "password": "비밀번호 변경",
}
SEARCHES = [
    ('"please reorder"', {"syntax": "simple"}, ["html"]),
    ("sales&service@shop.de", {}, ["parameter"]),
    ("jo@shop.de", {}, ["sentence"]),
    ("card no", {"prefix": True}, ["notice"]),
    ("card no ", {"prefix": True}, ["lost", "notice"]),
    ("online check-in", {"prefix": True}, ["checkin"]),
    ("subcsrip", {"prefix": True, "fuzziness": "auto"}, ["subscription"]),
    ("card not", {"prefix": True, "fuzziness": "auto"}, ["notice"]),
    ("slow into", {"prefix": True, "fuzziness": "auto"}, ["internet"]),
    ("into", {"prefix": True, "fuzziness": "auto"}, ["internet"]),
    ("subcsr*", {"syntax": "simple", "fuzziness": 1}, ["subscription"]),
    ('"password res*"', {"syntax": "simple"}, ["link"]),
    *[(text, {"prefix": True}, ["refund"]) for text in ("화", "환부", "환불 욫")],
    *[(text, {"prefix": True}, ["password"]) for text in ("빔", "비밀ㅂ", "비밀벊")],
]


def search_documents(cluster, collection, **body):
    return cluster.send_checked(1, "POST", f"{collection}/search", body | {"consistency": "linearizable"})["hits"]


def test_ambiguous_texts_and_prefixes_are_found_in_memtables_and_segments():
    with Cluster(1) as cluster:
        collection = cluster.create_collection(analyzer="english", shards=1)
        cluster.write_bulk(collection, [{"id": key, "text": text} for key, text in TEXTS.items()])
        for _ in range(2):
            results = []
            for text, options, _ in SEARCHES:
                hits = search_documents(cluster, collection, text=text, operator="and", **options)
                results.append((text, options, sorted(hit["id"] for hit in hits)))
            assert results == SEARCHES
            # A purge seals a memtable that has an overwritten row.
            cluster.write_bulk(collection, [{"id": "lost", "text": TEXTS["lost"]}])
            cluster.send_checked(1, "POST", f"{collection}/purge")


def test_completion_of_the_typed_prefix_outranks_a_fuzzy_one():
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        texts = ["return", "refund " + "word " * 80, *["refund"] * 5]
        cluster.write_bulk(collection, [{"id": index, "text": text} for index, text in enumerate(texts)])
        hits = search_documents(cluster, collection, text="refu", prefix=True, fuzziness="auto")
        assert [hit["id"] for hit in hits] == list("2345610")


@pytest.mark.parametrize("key_format", ["IT-{}", "2024-{:04}", "24/{}", "12.{}"])
def test_punctuated_word_with_a_digit_is_an_identifier_only_if_it_is_rare(key_format):
    with Cluster(1) as cluster:
        collection = cluster.create_collection(dimensions=2)
        lines = [
            {
                "id": str(number),
                "text": f"Ticket {key_format.format(number)} of the 30-day trial",
                "vector": [number, 9],
            }
            for number in range(1, 61)
        ]
        cluster.write_bulk(collection, lines)
        options = {"vector": [1, 0], "rank_window": 20}
        assert search_documents(cluster, collection, text=key_format.format(7), **options)[0]["id"] == "7"
        # An identifier would add 4.
        assert search_documents(cluster, collection, text="30-day", **options)[0]["score"] < 4


@pytest.mark.parametrize("analyzer", ["standard", "english", "multilingual"])
def test_key_with_a_name_in_an_unspaced_script_is_an_identifier_if_it_is_rare(analyzer):
    queries = {
        "주문-{}": "where is my order 주문-7",
        "송장번호-{}": "송장번호-7을 찾아주세요",
        "배송번호-{}": "배송번호-7",
        "订单-{}": "我的订单-7在哪里",
        "オーダー#{}": "where is オーダー#7",
        "ใบสั่ง-{}": "where is my order ใบสั่ง-7",
    }
    with Cluster(1) as cluster:
        collection = cluster.create_collection(analyzer=analyzer, shards=2)
        keys = [key_format.format(number) for key_format in queries for number in range(30)]
        lines = [{"id": key, "text": f"{key} 체험-30", "vector": [0, 1]} for key in keys]
        lines += [{"id": index, "text": "where is my order 7 주문 订单", "vector": [1, 0]} for index in range(30)]
        cluster.write_bulk(collection, lines)
        options = {"vector": [1, 0], "rank_window": 20}
        for key_format, text in queries.items():
            for variant in [{}, {"operator": "and"}, {"syntax": "simple", "highlight": {}}, {"fuzziness": "auto"}]:
                hits = search_documents(cluster, collection, text=text, **options, **variant)
                assert [hit["id"] for hit in hits if hit["score"] >= 4] == [key_format.format(7)], (text, variant)
        for text in ["체험-30", "order -주문-7"]:
            assert search_documents(cluster, collection, text=text, syntax="simple", **options)[0]["score"] < 4


def test_rare_identifier_ranks_its_document_first():
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        lines = [{"id": str(index), "text": "where is my order", "vector": [1, 0]} for index in range(20)]
        cluster.write_bulk(collection, [*lines, {"id": "expected", "text": "주문-7", "vector": [0, 1]}])
        hits = search_documents(cluster, collection, text="where is my order 주문-7", vector=[1, 0])
        assert hits[0]["id"] == "expected"


def test_key_is_an_identifier_before_a_possessive_and_after_a_label():
    key_formats = ["IT-{}", "SUP-{}", "2024-{:04}"]
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        texts = [" ".join(key.format(number) + "'s" * (number == 7) for key in key_formats) for number in range(120)]
        cluster.write_bulk(collection, [{"id": id, "text": text, "vector": [id, 9]} for id, text in enumerate(texts)])
        for key_format in key_formats:
            for form, number in [("{}", 7), ("{}'s", 7), ("{}\u2019s", 8), ("ticket#{}", 8), ("id={}", 8)]:
                text = form.format(key_format.format(number))
                assert search_documents(cluster, collection, text=text, vector=[1, 0])[0]["id"] == str(number), text


@pytest.mark.parametrize("release", [2, 3])
def test_recommended_reindex_finds_what_an_earlier_analyzer_version_misses(release):
    texts_by_query = {
        '"ที่3"': "วันที่3",
        '"王小明"': "王\u2060小明",
        '"山 月"': "山山月",
        "jo@example.com": "<p>Log:</p><![CDATA[for jo@example.com]]>",
        "reorder": TEXTS["html"],
    }
    with Cluster(1, binary=get_release_binary(release)) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": query, "text": text} for query, text in texts_by_query.items()])
        cluster.upgrade_all_nodes()
        cluster.wait_until_upgraded()
        with Client(cluster.get_url()) as client:
            recommendation = client.get_collection("tickets").reindex_recommendation
            assert '{"analyzer": "standard"}' in recommendation
            assert ("CDATA" in recommendation) == (release == 2)
            assert client.reindex("tickets", analyzer="standard").analyzer_version == 4
        assert "reindex_recommendation" not in cluster.send_checked(1, "GET", collection)
        for query in texts_by_query:
            assert list(cluster.scroll_documents(collection, text=query, syntax="simple")) == [query]
