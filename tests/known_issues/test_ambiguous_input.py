"""Texts that have two readings, of which the less likely one is taken."""

import pytest

from support.cluster import Cluster


@pytest.mark.xfail(raises=AssertionError, reason="the last character of a run shares the position of its pair")
def test_phrase_of_several_scripts_skips_no_character_at_analyzer_version_2():
    with Cluster(1, arguments=("--cores", "2", "--hold-cluster-version=2")) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1", "text": "3个月"}, {"id": "2", "text": "3月份"}])
        assert list(cluster.scroll_documents(collection, text='"3月"', syntax="simple")) == ["2"]
