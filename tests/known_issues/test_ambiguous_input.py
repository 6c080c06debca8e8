"""Texts that have two readings, of which the less likely one is taken."""

import pytest

from support.cluster import Cluster
from support.system import get_release_binary


@pytest.mark.xfail(raises=AssertionError, reason="the index lacks a term of the query")
@pytest.mark.parametrize(("query", "text"), [('"ที่3"', "วันที่3"), ('"王小明"', "王\u2060小明"), ('"山 月"', "山山月")])
def test_text_without_spaces_is_found_in_a_longer_or_interrupted_run_at_analyzer_version_2(query, text):
    with Cluster(1, binary=get_release_binary(2)) as cluster:
        collection = cluster.create_collection()
        cluster.upgrade_all_nodes()
        cluster.write_bulk(collection, [{"id": "1", "text": text}])
        assert list(cluster.scroll_documents(collection, text=query, syntax="simple")) == ["1"]
