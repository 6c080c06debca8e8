"""Texts for which `delete_by_query` selects too few or too many documents."""

import pytest

from support.cluster import Cluster


def count_deletions(query, text, version=3):
    with Cluster(1, arguments=("--cores", "2", f"--hold-cluster-version={version}")) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1", "text": text}])
        return cluster.send_checked(1, "POST", f"{collection}/delete_by_query", {"text": query})["deleted"]


@pytest.mark.xfail(raises=AssertionError, reason="analyzer version 1 supplies no candidate for a word after a colon")
def test_a_word_after_a_colon_is_deleted_under_analyzer_version_1():
    assert count_deletions("Müller", "Name:Müller", version=1) == 1


@pytest.mark.xfail(raises=AssertionError, reason="the text of a deletion is read as HTML")
def test_a_deletion_needs_the_words_inside_markup():
    assert count_deletions("spam <script>alert</script>", "spam") == 0


@pytest.mark.xfail(raises=AssertionError, reason="the shape of a number's neighbors is ambiguous")
@pytest.mark.parametrize(
    ("query", "text", "expected"), [("202-555-0143", "sent.202-555-0143", 1), ("1234567", "0,1234567", 0)]
)
def test_a_number_is_deleted_exactly_where_it_is_whole(query, text, expected):
    assert count_deletions(query, text) == expected
