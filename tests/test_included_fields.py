"""The parts of a document that `include_fields` selects."""

from support.cluster import Cluster


def test_text_that_is_one_string_is_the_field_text():
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1", "text": "refund"}])
        for path, expected in (("text.text", "refund"), ("text.subject", None)):
            page = cluster.send_checked(1, "POST", f"{collection}/scroll", {"include_fields": [path]})
            assert page["documents"][0].get("text") == expected
