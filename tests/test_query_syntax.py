"""The `query` syntax gives each form its usual meaning or refuses it, and `NOT x` is the complement of `x`."""

import os
import random

import pytest

from support.assertions import expect_invalid
from support.cluster import Cluster

TICKETS = {
    "a": ("lost card at the atm on 2024-03-15", {"status": "open", "balance": -0.5, "tags": ["team:billing"]}),
    "b": ("stolen card, 2024-11-03 at 15:20", {"status": "open", "balance": 20, "team": "billing", "owner": None}),
    "c": ("Re: refund for AT&T, C++ and IT-7", {"status": "closed", "created": "2024-03-31T10:00:00Z", "owner": "jo"}),
    "d": ("it arrived after 7 days, no reply", {"company": "Bar “Luna” SL", "created": ["2023-01-01", "2025-01-01"]}),
    "e": ({"subject": "退款 发票", "note": "reply in 3个月"}, {"状态": "打开", "model": '27" monitor', "id": "x"}),
    "f": ({"subject": "换货 3月 no-reply", "body": "null"}, {"balance": 7}),
}
CHUNKS = {
    "d": [{"id": "1", "field": "Note", "text": "call back"}],
    "f": [{"id": "1", "field": "note", "vector": [1, 0]}],
}
FULL_WIDTH = {code: code + 0xFEE0 for code in map(ord, "():!-|&^~+<>=")}


@pytest.fixture
def cluster():
    with Cluster(1) as cluster:
        yield cluster


def load_tickets(cluster, analyzer="english"):
    collection = cluster.create_collection(analyzer, analyzer=analyzer, shards=2)
    lines = [
        {"id": id, "text": text, "metadata": metadata, "chunks": CHUNKS.get(id, [])}
        for id, (text, metadata) in TICKETS.items()
    ]
    cluster.write_bulk(collection, lines)
    return collection


def send_query(cluster, collection, text, **options):
    request = {"text": text, "syntax": "query", "consistency": "linearizable", "timeout_ms": 20_000, **options}
    return cluster.send(1, "POST", f"{collection}/search", request)


def find_ids(cluster, collection, text, **options):
    hits = send_query(cluster, collection, text, **options).require_success()["hits"]
    return "".join(sorted(hit["id"] for hit in hits))


def test_forms_have_their_usual_meaning(cluster):
    collection = load_tickets(cluster)
    with_operators = {
        "card && !atm": "b",
        "card !(atm)": "b",
        "card&&-atm": "b",
        "!status:open": "cdef",
        "lost||stolen": "ab",
        "status:open||status:closed": "abc",
        "(退款 OR 换货) 发票": "e",
        "状态:打开": "e",
    }
    cases = {
        **with_operators,
        **{text.translate(FULL_WIDTH): ids for text, ids in with_operators.items()},
        "2024-03-15": "a",
        "IT-7": "c",
        "refund? AT&T C++": "c",
        "(lost OR stolen) in (atm OR 15:20)": "ab",
        "status:open and tags:*": "a",
        "card AND (the OR to)": "ab",
        "the -card": "",
        "status:open AND the": "a",
        "status:open the NOT the": "",
        "card \uff2e\uff2f\uff34 lost": "b",
        "at -lost": "bc",
        'company:"Bar “Luna” SL"': "d",
        'NOT company:"Bar “Luna” SL"': "abcef",
        r'model:"27\" monitor" OR model:「32" monitor」': "e",
        "balance:(-.5 OR 20)": "ab",
        "tags:(team:billing OR team:sales)": "a",
        "tags:(-team:*)": "bcdef",
        "note:*": "de",
        "NOT note:*": "abcf",
        "text:*": "abcd",
        "status: open card": "ab",
        "Re: refund": "c",
        "Re: refund, refund...refund": "c",
        "Re: [refund]": "c",
        "created:2024-03": "c",
        "created:2025": "d",
        "id:(a OR e OR x)": "ae",
        "owner:null": "abdef",
        "note:null": "abcf",
        'status:>"m"': "ab",
        "balance: -0.5": "a",
        "card NOT balance: -.5": "b",
        'id:>"c"': "def",
        'NOT id:<"f"': "ef",
        "status:NOT OR status:TO": "",
    }
    for _ in ("memtables", "segments"):
        assert {text: find_ids(cluster, collection, text) for text in cases} == cases
        cluster.write_bulk(collection, [{"id": f"x{index}"} for index in range(20)])
        cluster.write_bulk(collection, [{"op": "delete", "id": f"x{index}"} for index in range(20)])
        cluster.send_checked(1, "POST", f"{collection}/purge")
    assert find_ids(cluster, collection, "note:*", field_weights={"note": 0}) == "d"
    assert find_ids(cluster, collection, "status:open card AND in at", prefix=True) == "ab"


def test_numeric_bound_of_ids_is_applied(cluster):
    collection = cluster.create_collection(shards=2)
    lines = [{"id": id} for id in (3, 7, 10, "007", "-2", "5.5", "T-7", "12e4", "inf", 2**53 + 1)]
    cluster.write_bulk(collection, [*lines, {"id": 9, "metadata": {"id": 1}}, {"id": 1, "metadata": {"id": 6}}])
    cases = {
        "id:>5": {"7", "10", "007", "5.5", "1", str(2**53 + 1)},
        "id:(>=3 <=7)": {"3", "7", "007", "5.5", "1"},
        "id:<2.5": {"-2", "9"},
        "_id:<2": {"-2", "1"},
        f"id:>{2**53}": {str(2**53 + 1)},
        "NOT id:>5": {"3", "-2", "T-7", "12e4", "inf", "9"},
    }
    for _ in ("memtables", "segments"):
        for text, expected_ids in cases.items():
            hits = send_query(cluster, collection, text).require_success()["hits"]
            assert {hit["id"] for hit in hits} == expected_ids, text
        cluster.send_checked(1, "POST", f"{collection}/purge")


def test_other_operators_are_refused(cluster):
    collection = load_tickets(cluster)
    operators = "priority>=3;priority > 3;status!=open;status=open;lost | stolen;lost|stolen;+status:open +card;card^2"
    operators += ';"lost card"~2;card~;card ! atm;status:!open;status:-open;status:open|closed'
    others = "card \u2013atm;priority:1..3;status:open,pending;status:'on hold';email:*@example.com;c*rd;c?rd"
    others += ';created:>yesterday;created:>03/15/2024;created:>2024-03-15 12:00;company:"Bar "Luna" SL";name:f(x)'
    others += ';card \u2013"atm fee";card \u2013(atm);card \u20134012;card&!atm;card \u200e-atm;balance:\u22125'
    others += ";status:NOT closed;status: NOT closed;status: -closed;balance:(0 TO 5);created:2024-01 TO 2024-03"
    others += ";balance: 0 TO 5;sku:(a TO c);status:NOT -closed"
    others += ';name:("a" TO "m");NOT name:(a TO "m n");name: [a TO m];priority: 1..3;priority:1 .. 3'
    others += ";status: open,pending;NOT status: 'on hold';priority:(1 \uff34\uff2f 3)"
    for text in f"{operators};{operators.translate(FULL_WIDTH)};{others}".split(";"):
        expect_invalid(send_query(cluster, collection, text), "quote")
    expect_invalid(send_query(cluster, collection, '"lost card”'), "not closed")
    expect_invalid(send_query(cluster, collection, "status: (open OR closed)"), "remove the space")


def test_stop_word_decides_a_match_only_if_it_is_scored_and_highlighted(cluster):
    collection = load_tickets(cluster)
    for text, expected_ids in [("after OR the", "ad"), ("the OR NOT text:*", "aef"), ("refund OR (the -stolen)", "ac")]:
        hits = send_query(cluster, collection, text, highlight=True).require_success()["hits"]
        assert "".join(sorted(hit["id"] for hit in hits)) == expected_ids, text
        assert all(hit["score"] > 0 and hit["highlights"] for hit in hits if hit["id"] < "e"), text


@pytest.mark.parametrize("analyzer", ["standard", "english", "multilingual"])
def test_clause_and_its_negation_partition_the_tenant(cluster, analyzer):
    collection = load_tickets(cluster, analyzer)
    generator = random.Random(int(os.environ.get("RAFTSEARCH_TEST_SEED", "1")))
    words = """card lost the at it no no-reply reply 3月 退款 2024-03-15 IT-7 15:20 AT&T C++ refund? "lost card"
        "the" status:open note:* subject:3月 subject:no-reply balance:>0 owner:null tags:(team:billing) id:a"""
    leaves = [word.replace("\0", " ") for word in words.replace("lost card", "lost\0card").split()]

    def generate_clause(depth):
        if depth == 0 or generator.random() < 0.3:
            return generator.choice(leaves)
        operands = (generator.choice(["", "", "", "NOT ", "-", "!"]) + generate_clause(depth - 1) for _ in range(2))
        return "(" + generator.choice([" ", " AND ", " OR ", "&&", "||"]).join(operands) + ")"

    selective_count = 0
    for clause in [*leaves, *(generate_clause(3) for _ in range(100))]:
        ids = find_ids(cluster, collection, clause)
        other_ids = find_ids(cluster, collection, generator.choice(["NOT ", "-", "!"]) + clause)
        assert sorted(ids + other_ids) == list(TICKETS), clause
        assert find_ids(cluster, collection, f"{clause} AND NOT {clause}") == "", clause
        assert find_ids(cluster, collection, f"{clause} OR NOT {clause}") == "".join(TICKETS), clause
        selective_count += bool(ids and other_ids)
    assert selective_count > 50


def test_url_needs_no_quotes(cluster):
    urls = ["s3://bucket/date=2024", "https://en.wikipedia.org/w/Foo_(bar)?action=edit"]
    collection = cluster.create_collection("urls")
    cluster.write_bulk(collection, [{"id": str(index), "text": f"see {url}"} for index, url in enumerate(urls)])
    assert [find_ids(cluster, collection, f"(see {url})") for url in urls] == ["0", "1"]
