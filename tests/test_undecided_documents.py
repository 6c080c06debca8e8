"""A deletion needs its text in one piece, and lists the other documents that have its letters and digits."""

from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest
from raftsearch import Client

from support.cluster import Cluster
from support.system import BINARY, get_release_binary

# A text, and the documents that it deletes, leaves undecided, and spares.
CASES = [
    ("Jo 98765 43210", ["jo 98765\n43210"], ["Jo: 9876543210"], ["Jo: order 98765 to OH 43210"]),
    (">90", ["idle (>90 days)"], [">90,000 in 90 days", "<90"], [">80"]),
    ("98765 43210", ["98765\r\n43210", "98765 43210/98765 43211"], ["<td>98765</td><td>43210</td>"], ["43210 98765"]),
    ("٠٥٠ ١٢٣ ٤٥٦٧", ["050 123 4567"], ["call ٠٥٠١٢٣٤٥٦٧", "050-123-4567", "٠٥٠١٢٣٤٥٦٧٨"], ["٠٥٠ ٩٩٩ ٤٥٦٧ ١٢٣"]),  # noqa: RUF001
    ("no-reply", ["From No-Reply"], ["no reply", "noreply"], ["reply: no"]),
    ("résumé", ["RÉSUMÉ", "re\u0301sume\u0301"], ["resume"], ["summary"]),
    ("John Smith", ["<b>John</b>\u00a0Smith's"], ["John Smithson"], ["John Miller met Anna Smith"]),
    ("jo@example.com", ["<p>jo&#64;example.com</p>"], ["<p>Hi</p><!-- jo@example.com -->"], ["<p>jo</p>"]),
    ("2024-001", ["invoice 2024-001."], ["202-4001", "2024001"], ["2024-002"]),
    ("122.4194", ["at 122.4194"], ["1224194", "122-4194"], ["122.4195"]),
    ("(202) 555-0143", ["Phone.(202) 555-0143", "Fax-(202) 555-0143"], ["1-(202) 555-0143"], ["555-0143"]),
    ("202-555-0143", ["call 202-555-0143"], ["order 2025550143", "2025-550143"], ["555-0143"]),
    ("+49 (0)30 7654321", ["+49 (0)30 7654321"], ["+49 30 7654321", "+49 030 7654321"], ["030 7654321"]),
    ("1234567", ["1234567/1234568"], ["1234567/2024-001"], ["123456"]),
    ("PROJ-12", ["\u0301PROJ-12"], ["PROJ-12\u0301", "PRO\u0301J-12"], ["PROJ-13"]),
    ("21", ["21 years"], ["2½ years", "2¹"], ["12"]),
    ("al@example.com", ["al@\u200bexample.com"], ["al@example.com\u200b.au", "v\u200bal@example.com"], ["al"]),
]


def check_cases(cluster):
    collection = cluster.create_collection(shards=3, multi_tenant=True, analyzer="english")
    lines = [
        {"tenant": str(index), "id": text.encode().hex(), "text": text}
        for index, (_, deleted, undecided, spared) in enumerate(CASES)
        for text in deleted + undecided + spared
    ]
    cluster.write_bulk(collection, lines)
    with Client(cluster.get_url()) as client:
        for index, (text, deleted, undecided, spared) in enumerate(CASES):
            expected = (len(deleted), len(undecided), sorted(text.encode().hex() for text in undecided))
            for dry_run in (True, False):
                result = client.open_collection("tickets").delete_by_query(text, tenant=index, dry_run=dry_run)
                assert (result, result.undecided, result.undecided_ids) == expected, text
            documents = cluster.scroll_documents(collection, tenant=str(index)).values()
            assert {document["text"] for document in documents} == {*undecided, *spared}


def test_deletion_needs_its_text_in_one_piece():
    with Cluster() as cluster:
        check_cases(cluster)


def test_upgraded_node_follows_the_same_rule_beside_nodes_of_version_5():
    with Cluster(binary=get_release_binary(5)) as cluster:
        cluster.replace_binary(1)
        check_cases(cluster)


@pytest.mark.parametrize("has_previous_release", [False, True])
def test_undecided_documents_are_counted_once_and_listed_in_pages(has_previous_release):
    with Cluster(2, binary=get_release_binary(5) if has_previous_release else BINARY) as cluster:
        if has_previous_release:
            cluster.replace_binary(1)
        collection = cluster.create_collection(shards=2, replicas=1)
        texts = {str(index): ["no-reply", "no reply", "other"][index % 3] for index in range(36_000)}
        cluster.write_bulk(collection, [{"id": id, "text": text} for id, text in texts.items()])
        replacements = {str(index): "noreply" if index % 2 else "other" for index in range(0, 36_000, 7)}
        cluster.write_bulk(collection, [{"id": id, "text": text} for id, text in replacements.items()])
        texts |= replacements
        expected_ids = sorted(id for id, text in texts.items() if text in ("no reply", "noreply"))
        deleted_ids = sorted(id for id, text in texts.items() if text == "no-reply")

        def send_deletion(**fields):
            return cluster.send_checked(1, "POST", f"{collection}/delete_by_query", {"text": "no-reply", **fields})

        preview = send_deletion(dry_run=True)
        assert (preview["matched"], preview["sample_ids"]) == (len(deleted_ids), deleted_ids[:10])
        result = send_deletion()
        assert (result["undecided"], result["undecided_ids"]) == (len(expected_ids), expected_ids[:1000])
        assert set(cluster.scroll_documents(collection)) == set(texts) - set(deleted_ids)
        next_page = send_deletion(dry_run=True, filter={"$id": {"$gt": expected_ids[999]}})
        assert next_page["undecided_ids"] == expected_ids[1000:2000]


def test_retry_of_a_finished_deletion_lists_the_undecided_documents():
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        for _ in range(2):
            cluster.write_bulk(collection, [{"id": "1", "text": "no-reply"}, {"id": "2", "text": "no reply"}])
            path, headers = f"{collection}/delete_by_query", {"Idempotency-Key": "key"}
            result = cluster.send_checked(1, "POST", path, {"text": "no-reply"}, headers=headers)
            assert (result["deleted"], result["undecided_ids"]) == (1, ["2"])
        assert set(cluster.scroll_documents(collection)) == {"1", "2"}


def test_undecided_documents_reveal_nothing_that_a_key_hides():
    with Cluster(1, use_tls=True) as cluster:
        collection = cluster.create_collection(multi_tenant=True)
        cluster.write_bulk(collection, [{"tenant": id, "id": id, "text": "no reply"} for id in ("own", "other")])

        def send_dry_run(grant):
            key = cluster.send_checked(1, "POST", "/v1/keys", grant)["secret"]
            request = {"tenant": "own", "text": "no-reply", "dry_run": True}
            return cluster.send(1, "POST", f"{collection}/delete_by_query", request, api_key=key)

        result = send_dry_run({"actions": ["search", "write"], "tenants": ["own"]}).require_success()
        assert (result["undecided"], result["undecided_ids"]) == (1, ["own"])
        for restriction in ({"filter": {"team": "own"}}, {"hidden_fields": ["text.text"]}):
            assert send_dry_run({"actions": ["search"], **restriction}).status == 403
            assert cluster.send(1, "POST", "/v1/keys", {"actions": ["search", "write"], **restriction}).status == 400


def test_text_in_a_field_of_weight_0_is_undecided():
    with Cluster(1) as cluster:
        collection = cluster.create_collection(field_weights={"note": 0})
        cluster.write_bulk(collection, [{"id": name, "text": {name: "jo@example.com"}} for name in ("body", "note")])
        result = cluster.send_checked(1, "POST", f"{collection}/delete_by_query", {"text": "jo@example.com"})
        assert (result["deleted"], result["undecided_ids"]) == (1, ["note"])


def test_frequently_written_document_does_not_starve_a_deletion():
    with Cluster(1) as cluster, ThreadPoolExecutor() as executor:
        collection, is_finished = cluster.create_collection(), Event()
        # Comparing these texts takes far longer than the interval between two patches.
        lines = [{"id": str(index), "text": "<b>é</b>&amp;" * 250 + " John Smithson"} for index in range(900)]
        cluster.write_bulk(collection, [*lines, {"id": "busy", "text": "John Smith"}])

        def send_patches():
            while not is_finished.wait(0.1):
                cluster.send(1, "PATCH", f"{collection}/documents/busy", {"append": "reply"})

        executor.submit(send_patches)
        response = cluster.send(
            1, "POST", f"{collection}/delete_by_query", {"text": "John Smith", "timeout_ms": 40_000}
        )
        is_finished.set()
        result = response.require_success()
        assert (result["deleted"], result["undecided"]) == (1, len(lines))
