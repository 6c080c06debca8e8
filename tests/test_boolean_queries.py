"""Compares `$text` and the `query` syntax with a brute-force model. `RAFTSEARCH_TEST_SEED` selects other inputs."""

import operator
import os
import random
import re
from dataclasses import dataclass
from typing import Any

import pytest
from raftsearch import Client

from support.assertions import expect_invalid
from support.cluster import Cluster

WORDS = ["refund", "card", "cargo", "lost", "stolen", "open", "parcel", "invoice"]
FIELDS = ["subject", "body", "note"]
STATUSES = ["open", "closed", "on hold"]
COMPARISONS = {">": "gt", ">=": "ge", "<": "lt", "<=": "le"}
# How tightly the text of an expression binds.
OR, AND, ATOM = range(3)
# What a deletion decides. A conjunction is the minimum.
SPARED, UNDECIDED, SELECTED = range(3)


@dataclass
class Expression:
    """One condition as a query text, as a filter and as a function of a document."""

    text: str
    filter: dict
    matches: Any
    classify: Any  # Returns a deletion's verdict on a document, given whether the condition is negated.
    precedence: int = ATOM

    def format_operand(self, precedence):
        return self.text if self.precedence >= precedence else f"({self.text})"


def generate_document(generator, id):
    text = {name: " ".join(generator.choices(WORDS, k=generator.randint(1, 3))) for name in FIELDS}
    metadata = {"status": generator.choice(STATUSES), "priority": generator.randint(-1, 3), "team": id % 2}
    metadata.pop(generator.choice(["status", "priority", None, None, None]), None)
    return {"tenant": "acme", "id": f"{id:03}", "text": text, "metadata": metadata, "vector": [1, id]}


def generate_leaf(generator):
    first, second = generator.sample(WORDS, 2)
    field, status, number = generator.choice(FIELDS), generator.choice(STATUSES), generator.randint(-1, 3)
    sign, name = generator.choice(list(COMPARISONS.items()))

    def match_text(text, pattern, fields=FIELDS):
        letters = re.sub("[^a-z]", "", text.split(":")[-1])

        def matches(document):
            return any(re.search(pattern, document["text"].get(field, "")) for field in fields)

        def classify(document, is_negated):
            if matches(document):
                return SPARED if is_negated else SELECTED
            is_near = any(letters in document["text"][field].replace(" ", "") for field in fields)
            status = document["metadata"].get("status", "") if fields == FIELDS else ""
            # Only a word of a metadata value keeps a document from deletion.
            if is_near or (re.search(pattern, status) if is_negated else letters in status):
                return UNDECIDED
            return SELECTED if is_negated else SPARED

        return Expression(text, {"$text": text}, matches, classify)

    def match_metadata(text, key, condition, test):
        def matches(document):
            return key in document["metadata"] and test(document["metadata"][key])

        return Expression(
            text, {key: condition}, matches, lambda it, is_negated: SELECTED if matches(it) != is_negated else SPARED
        )

    bound = {"$" + name.replace("e", "te"): number}
    return generator.choice(
        [
            match_text(first, first),
            match_text(second, second),
            match_text(f'"{first} {second}"', f"{first} {second}"),
            match_text(f"{first[:3]}*", rf"\b{first[:3]}"),
            match_text(f"{field}:{first}", first, [field]),
            match_text(f'{field}:"{first} {second}"', f"{first} {second}", [field]),
            match_metadata(f'status:"{status}"', "status", status, lambda it: it == status),
            match_metadata("status:(open OR closed)", "status", {"$in": STATUSES[:2]}, lambda it: it != "on hold"),
            match_metadata("status:o*", "status", {"$prefix": "o"}, lambda it: it != "closed"),
            match_metadata("status:*", "status", {"$exists": True}, lambda _: True),
            match_metadata(f"priority:{number}", "priority", number, lambda it: it == number),
            match_metadata(
                f"priority:{sign}{number}", "priority", bound, lambda it: getattr(operator, name)(it, number)
            ),
        ]
    )


def generate_expression(generator, depth=3):
    kind = generator.choice(["leaf", "not", "and", "and", "or", "or"]) if depth else "leaf"
    if kind == "leaf":
        return generate_leaf(generator)
    if kind == "not":
        operand = generate_expression(generator, depth - 1)
        text = operand.format_operand(ATOM)
        sign = "NOT " if text.startswith(("-", "NOT")) else generator.choice(["NOT ", "-"])
        return Expression(
            sign + text,
            {"$not": operand.filter},
            lambda it: not operand.matches(it),
            lambda it, is_negated: operand.classify(it, not is_negated),
        )
    operands = [generate_expression(generator, depth - 1) for _ in range(generator.randint(2, 3))]
    precedence, combine, separators = (AND, all, [" ", " AND "]) if kind == "and" else (OR, any, [" OR "])
    return Expression(
        generator.choice(separators).join(operand.format_operand(precedence) for operand in operands),
        {f"${kind}": [operand.filter for operand in operands]},
        lambda it: combine(operand.matches(it) for operand in operands),
        lambda it, is_negated: (max if (kind == "and") == is_negated else min)(
            operand.classify(it, is_negated) for operand in operands
        ),
        precedence,
    )


@pytest.fixture
def cluster():
    with Cluster(use_tls=True) as cluster:
        yield cluster


@pytest.fixture
def generator():
    return random.Random(int(os.environ.get("RAFTSEARCH_TEST_SEED", "1")))


def load_documents(cluster, generator, routing="hash"):
    """Return a collection with rows in segments and memtables, some replaced or patched, and its documents."""
    collection = cluster.create_collection(shards=3, multi_tenant=True, routing=routing)
    lines = [generate_document(generator, id) for id in [*range(150), *range(20)]]
    cluster.write_bulk(collection, lines + [generate_document(generator, id) | {"tenant": "other"} for id in range(50)])
    cluster.send_checked(1, "POST", f"{collection}/purge")
    later_lines = [generate_document(generator, id) for id in range(130, 200)]
    documents = {line["id"]: line for line in lines + later_lines}
    for id in list(documents)[::7]:
        documents[id] = documents[id] | {"metadata": documents[id]["metadata"] | {"status": "closed"}}
        later_lines.append({"op": "patch", "tenant": "acme", "id": id, "metadata": {"status": "closed"}})
    cluster.write_bulk(collection, later_lines)
    return collection, list(documents.values())


def list_selections(expression):
    return [{"text": expression.text, "syntax": "query"}, {"filter": expression.filter}]


def search_hits(cluster, collection, text, **options):
    request = {"text": text, "syntax": "query", "consistency": "linearizable", "timeout_ms": 20_000, **options}
    return cluster.send_checked(1, "POST", f"{collection}/search", request)["hits"]


@pytest.mark.parametrize(("is_limited", "routing"), [(False, "hash"), (True, "hash"), (False, "tenant")])
def test_searches_agree_with_the_model(cluster, generator, is_limited, routing):
    collection, documents = load_documents(cluster, generator, routing)
    grant = {"filter": {"team": 1}, "hidden_fields": ["text.note"]} if is_limited else {}
    key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search"], **grant})["secret"]
    if is_limited:
        documents = [it | {"text": it["text"] | {"note": ""}} for it in documents if it["metadata"]["team"] == 1]

    def read_page(route, request):
        request = {"tenant": "acme", "limit": 200, "consistency": "linearizable", "timeout_ms": 20_000, **request}
        return cluster.send_checked(generator.randint(1, 3), "POST", f"{collection}/{route}", request, api_key=key)

    selective_count = 0
    for expression in (generate_expression(generator) for _ in range(40)):
        matches = [document for document in documents if expression.matches(document)]
        expected = sorted(document["id"] for document in matches)
        selective_count += 0 < len(expected) < len(documents)
        for selection in list_selections(expression):
            vector = generator.choice([{}, {}, {"vector": [1, 0], "exact": True, "rank_window": 200}])
            result = read_page("search", {**selection, **vector, "facets": ["team"], "track_total_hits": True})
            assert (sorted(hit["id"] for hit in result["hits"]), result["total_hits"]) == (expected, len(expected)), (
                selection
            )
            team_count = sum(bucket["value"] * bucket["count"] for bucket in result["facets"]["team"])
            assert team_count == sum(document["metadata"]["team"] for document in matches), selection
            assert [document["id"] for document in read_page("scroll", selection)["documents"]] == expected, selection
        boosted = {"vector": [1, 0], "exact": True, "boosts": [{"filter": expression.filter, "weight": 2}]}
        hits = read_page("search", boosted)["hits"]
        assert sorted(hit["id"] for hit in hits if hit["score"] > 1.5 / abs(1 + int(hit["id"]) * 1j)) == expected
    assert selective_count > 20


def test_deletions_agree_with_the_model(cluster, generator):
    collection, documents = load_documents(cluster, generator)

    def delete_documents(selection, **options):
        request = {"tenant": "acme", "filter": {}, "operator": "and", **selection, **options}
        return cluster.send(1, "POST", f"{collection}/delete_by_query", request)

    accepted = []
    for expression in (generate_expression(generator, 2) for _ in range(80)):
        verdicts = sorted((document["id"], expression.classify(document, False)) for document in documents)
        expected, undecided_ids = ([id for id, it in verdicts if it == verdict] for verdict in (SELECTED, UNDECIDED))
        assert set(expected) <= {document["id"] for document in documents if expression.matches(document)}
        selection = {"filter": expression.filter}
        result = delete_documents(selection, dry_run=True).require_success()
        assert result.get("undecided_ids", []) == undecided_ids, selection
        assert (result["matched"], result["sample_ids"]) == (len(expected), expected[:10]), selection
        accepted.append((selection, expected))
    remaining_ids = {document["id"] for document in documents}
    for selection, expected in [case for case in accepted if 0 < len(case[1]) < 60][::3]:
        delete_documents(selection).require_success()
        remaining_ids -= set(expected)
        assert set(cluster.scroll_documents(collection, tenant="acme")) == remaining_ids
    assert len(remaining_ids) < len(documents)


@pytest.fixture
def tickets(cluster):
    collection = cluster.create_collection(analyzer="english", shards=2)
    rows = {
        "a": (
            "John Smith lost the card, call (202) 555-0143",
            {"status": "open", "created": "2024-03-15", "vip": True},
        ),
        "b": ("John Miller met Anna Smith about a refund", {"status": "closed", "created": "2023-12-31", "code": "7"}),
        "c": ("Refunds with status:open at the ATM", {"status": "closed", "tags": ["x", "y"], "code": 7}),
        "d": ("Money back, no reply from https://example.com/a", {"customer": {"tier": "gold"}}),
    }
    cluster.write_bulk(collection, [{"id": id, "text": text, "metadata": it} for id, (text, it) in rows.items()])
    cluster.send_checked(1, "PUT", f"{collection}/synonyms", {"rules": [{"terms": ["refund", "money back"]}]})
    return collection


def test_query_forms(cluster, tickets):
    for text, options, expected in [
        ("status:open", {}, "a"),
        ('"status:open"', {}, "c"),
        ("refund NOT atm", {}, "bd"),
        ("refund NOT atm", {"synonyms": False}, "b"),
        ("money back OR card", {}, "abcd"),
        ("NOT refund", {}, "ad"),
        ("NOT(john)&& atm || the lost card", {}, "ac"),
        ("(atm OR (202) 555-0143)", {}, "ac"),
        ("code:7", {}, "bc"),
        ('code:"7"', {}, "b"),
        ("vip:true OR tags:(x y -z) OR customer.tier:gold", {}, "acd"),
        ("created:>=2024", {}, "a"),
        ("created:<=2023-12 created:<now-1d", {}, "b"),
        ("(https://example.com/a)", {}, "d"),
        ("mil OR los", {"prefix": True}, "a"),
        ('atm OR "john mil', {"prefix": True}, "bc"),
        ("smiht NOT lsot", {"fuzziness": 1}, "ab"),
        (" ", {}, ""),
    ]:
        assert "".join(sorted(hit["id"] for hit in search_hits(cluster, tickets, text, **options))) == expected, text


def test_only_the_words_outside_negations_are_scored_and_highlighted(cluster, tickets):
    expected = search_hits(
        cluster, tickets, "refund smith", syntax="simple", filter={"status": "closed"}, highlight=True
    )
    text = "status:closed (refund OR smith) NOT (miller card)"
    assert len(expected) == 2
    assert search_hits(cluster, tickets, text, highlight=True) == expected
    filter = {"$or": [{"$text": "anna"}, {"$text": "atm"}]}
    assert search_hits(cluster, tickets, "refund smith", syntax="simple", filter=filter, highlight=True) == expected


def test_malformed_query_names_the_position(cluster, tickets):
    for text, position in [
        ("é (a OR b", 3),
        ("card) b", 5),
        ("card AND", 9),
        ("OR card", 1),
        ("card OR OR b", 9),
        ("card ()", 7),
        ("card NOT", 9),
        ('card "lost', 6),
        ("priority:>= 3", 10),
        ("priority:[1 TO 3]", 10),
        ("created:>2024-13-45", 9),
        ("card OR ?", 9),
        ("(" * 100_000, 33),
        ("NOT " * 33 + "card", 129),
        ("x OR " * 1024 + "x", 5121),
    ]:
        for route in ("search", "count"):
            request = {"text": text, "syntax": "query", "timeout_ms": 20_000}
            response = cluster.send(1, "POST", f"{tickets}/{route}", request)
            assert response.status == 400
            assert f"at position {position}:" in response.error["message"], text[:50]


def test_long_query_without_spaces_is_parsed_within_its_timeout(cluster, tickets):
    def count_matches(clause):
        request = {"text": (clause * 1000).ljust(1_000_000, "x"), "syntax": "query", "timeout_ms": 20_000}
        return cluster.send(1, "POST", f"{tickets}/count", request)

    for clause in ["a:" + "(" * 31 + "b" + ")" * 31, "(" * 31 + "a:b" + ")" * 31, "(" * 30 + "a:(b)" + ")" * 30]:
        assert count_matches(clause).require_success()["count"] == 0
    # A group of values has no names, and each other name is one of at most 1,024 clauses.
    expect_invalid(count_matches("a:(" * 31 + "b" + ")" * 31), "position 4")
    expect_invalid(count_matches("a:(b)" * 31), "the clause count exceeds")


def test_deletion_follows_the_rule_of_its_text(cluster, tickets):
    with Client(cluster.get_url(), api_key=cluster.admin_key, ca_file=cluster.credentials / "ca.pem") as client:
        for selection, matched_count, undecided_ids in [
            ({"filter": {"$text": "John Smith"}}, 1, ["b"]),
            ({"filter": {"$text": "John Smith"}, "operator": "and"}, 2, []),
            ({"filter": {"$text": "refund"}}, 1, ["c"]),
            ({"filter": {"$or": [{"$text": "no-reply"}, {"vip": True}]}}, 1, ["d"]),
            ({"filter": {"$not": {"$text": "refunds"}}}, 2, []),
            ({"filter": {"$not": {"$text": "mill"}}}, 3, ["b"]),
        ]:
            result = client.open_collection("tickets").delete_by_query(**selection, dry_run=True)
            assert (result, result.undecided_ids) == (matched_count, undecided_ids), selection


def test_deletion_refuses_to_spare_by_a_field_that_no_document_has(cluster):
    collection = cluster.create_collection(shards=2, multi_tenant=True)
    texts = {"a": {"body": "spam", "note": "keep"}, "b": {"body": "spam", "title": "x"}, "c": "spam Error:timeout"}
    documents = [{"tenant": "acme", "id": id, "text": text} for id, text in texts.items()]
    cluster.write_bulk(collection, [*documents, {"tenant": "other", "id": "a", "text": {"ntoe": "keep"}}])

    def delete_documents(**selection):
        request = {"tenant": "acme", "syntax": "simple", **selection}
        return cluster.send(1, "POST", f"{collection}/delete_by_query", request)

    for selection in [
        {"text": "spam -ntoe:keep"},
        {"text": 'spam -note:other -ntoe:"keep"', "dry_run": True},
        {"filter": {"$text": "spam -ntoe:kee*"}},
        {"filter": {"$not": {"$text": "ntoe:keep"}}},
        {"filter": {"$not": {"$or": [{"$text": "ham"}, {"$text": "ntoe:keep"}]}}},
    ]:
        response = delete_documents(**selection)
        assert response.status == 400, selection
        assert "`ntoe`, but no document has a text field" in response.error["message"]
    assert set(cluster.scroll_documents(collection, tenant="acme")) == set(texts)

    for selection, expected_ids in [
        ({"text": "spam -Note:keep"}, ["b", "c"]),
        ({"text": "spam -note:absent"}, ["a", "b", "c"]),
        ({"text": "spam -Error:timeout"}, ["a", "b"]),
        ({"text": "ham -ntoe:keep"}, []),
        ({"filter": {"$or": [{"$text": "ntoe:keep"}, {"$text": "keep"}]}}, ["a"]),
        ({"filter": {"$not": {"$and": [{"$text": "keep"}, {"$text": "-ntoe:keep"}]}}}, ["b", "c"]),
    ]:
        assert delete_documents(**selection, dry_run=True).require_success()["sample_ids"] == expected_ids, selection
    # The first deletion removes the only document with a title.
    for deleted_count in (2, 0):
        assert delete_documents(text="spam -note:keep -title:keep").require_success()["deleted"] == deleted_count


def test_deletion_never_reads_a_condition_as_a_word_that_spares_nothing(cluster):
    collection = cluster.create_collection(shards=2)
    fields = {"body": "spam", "note": "keep", "2fa": "true", "$ref": "x", "ip": "2001:db8::1", "level": "-1"}
    kept = {"id": "kept", "text": fields, "metadata": {"3ds": True, "status": "open"}}
    texts = {"other": "spam", "log": "spam 4xx:retry env=prod 状態\uff1a保留"}
    cluster.write_bulk(collection, [kept, *({"id": id, "text": text} for id, text in texts.items())])

    def delete_all_but(condition, **options):
        selections = [{"text": f"spam -{condition}", "syntax": "simple"}, {"filter": {"$not": {"$text": condition}}}]
        return [cluster.send(1, "POST", f"{collection}/delete_by_query", it | options) for it in selections]

    for condition, reason in [
        ("note:*", "note:*`, a test for the presence of a field"),
        ("note: keep", "note:`, whose punctuation may be an operator"),
        ("3ds:true", "`3ds`, which is a metadata key"),
        ("status=open", "`status`, which is a metadata key"),
        ("5xx:retry", "`5xx`, but no document has a text field"),
        *((word, "If it is text, write") for word in ["ip:2001:db8::1", "level:-1", "std::vec", "C:\\tmp", "Fwd:"]),
    ]:
        for response in delete_all_but(condition):
            assert response.status == 400, condition
            assert reason in response.error["message"]
    for conditions, expected_ids in [
        (
            ["2fa:true", "2FA:tr*", "$ref:x", 'ip:"2001:db8::1"', 'level:"-1"', "note\uff1akeep", "note=keep"],
            ["log", "other"],
        ),
        (["4xx:retry", "env=prod", "状態\uff1a保留"], ["kept", "other"]),
        (
            ["2fa:false", "10:30", '"https://example.com/?a=b"', '"std::vec"', '"C:\\tmp"', '"Fwd:"'],
            ["kept", "log", "other"],
        ),
    ]:
        for condition in conditions:
            for response in delete_all_but(condition, dry_run=True):
                assert response.require_success()["sample_ids"] == expected_ids, condition
    assert [response.require_success()["deleted"] for response in delete_all_but("2fa:true")] == [2, 0]
    assert set(cluster.scroll_documents(collection)) == {"kept"}


def test_refusals(cluster, tickets):
    grant = {"actions": ["search"], "hidden_fields": ["metadata.customer"]}
    key = cluster.send_checked(1, "POST", "/v1/keys", grant)["secret"]
    for text in ("customer.tier:gold", "card OR NOT customer:(>3)", "customer:*"):
        assert cluster.send(1, "POST", f"{tickets}/count", {"text": text, "syntax": "query"}, api_key=key).status == 403
    many_terms = [{"$text": " ".join(f"w{index}" for index in range(start, 5000, 10))} for start in range(10)]
    for path, request, message in [
        ("/v1/keys", {"actions": ["search"], "filter": {"$not": {"$text": "x"}}}, "only metadata and ids"),
        (f"{tickets}/count", {"filter": {"$text": 3}}, "takes a string"),
        (f"{tickets}/count", {"filter": {"tags": {"$elemMatch": {"$text": "x"}}}}, "under the metadata key"),
        (f"{tickets}/count", {"filter": {"$or": many_terms}}, "term count"),
        (f"{tickets}/count", {"text": "x y", "syntax": "query", "operator": "or"}, "write OR"),
        (f"{tickets}/delete_by_query", {"filter": {"$not": {"$text": ""}}}, "no searchable word"),
        (f"{tickets}/delete_by_query", {"text": "(202)555-0143", "syntax": "query"}, "with `$text`"),
        (f"{tickets}/delete_by_query", {"text": "john NOT 2fa:true", "syntax": "query"}, "with `$text`"),
    ]:
        assert message in cluster.send(1, "POST", path, request).error["message"]
