"""Files and texts that have two readings, of which the less likely one is taken."""

import pytest

from support.cluster import Cluster


@pytest.mark.xfail(raises=AssertionError, reason="a clause cannot hold two phrases")
def test_labelled_name_needs_its_characters_in_order_in_that_field():
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1", "text": {"Name": "王小红和李小明", "body": "王小明"}}])
        request = {"text": "Name:王小明", "syntax": "simple"}
        assert cluster.send_checked(1, "POST", f"{collection}/delete_by_query", request)["deleted"] == 0


@pytest.mark.xfail(raises=AssertionError, reason="the last character of a run shares the position of its pair")
def test_phrase_of_several_scripts_skips_no_character():
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1", "text": "3个月"}, {"id": "2", "text": "3月份"}])
        assert list(cluster.scroll_documents(collection, text='"3月"', syntax="simple")) == ["2"]


@pytest.mark.xfail(raises=AssertionError, reason="the rules of prefixes, phone numbers and character pairs apply")
@pytest.mark.parametrize(
    ("query", "text", "expected"), [("***SPAM***", "spammer", 0), ("2024-001*", "202-400-1999", 0), ("ที่3", "วันที่3", 1)]
)
def test_deletion_selects_its_text_as_written(query, text, expected):
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1", "text": text}])
        request = {"text": query, "syntax": "simple"}
        assert cluster.send_checked(1, "POST", f"{collection}/delete_by_query", request)["deleted"] == expected
