"""Input with two readings, of which the product takes one."""

import pytest

from support.cluster import Cluster


@pytest.mark.xfail(raises=AssertionError, reason="the text has the form of a phone number")
@pytest.mark.parametrize(("text", "other_text"), [("122.4194", "1224194"), ("2024-001", "202-4001")])
def test_deletion_of_a_number_spares_other_groups_of_its_digits(text, other_text):
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1", "text": text}, {"id": "2", "text": other_text}])
        cluster.send_checked(1, "POST", f"{collection}/delete_by_query", {"text": text})
        assert list(cluster.scroll_documents(collection)) == ["2"]
