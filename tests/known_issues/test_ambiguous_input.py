"""Texts that have two readings, of which the less likely one is taken."""

import pytest

from support.cluster import Cluster
from support.system import get_release_binary, run_command


@pytest.mark.xfail(raises=AssertionError, reason="the index lacks a term of the query")
@pytest.mark.parametrize(("query", "text"), [('"ที่3"', "วันที่3"), ('"王小明"', "王\u2060小明"), ('"山 月"', "山山月")])
def test_text_without_spaces_is_found_in_a_longer_or_interrupted_run_at_analyzer_version_2(query, text):
    with Cluster(1, binary=get_release_binary(2)) as cluster:
        collection = cluster.create_collection()
        cluster.upgrade_all_nodes()
        cluster.write_bulk(collection, [{"id": "1", "text": text}])
        assert list(cluster.scroll_documents(collection, text=query, syntax="simple")) == ["1"]


@pytest.mark.xfail(raises=AssertionError, reason="a header with an unnamed column also reads as a title")
@pytest.mark.parametrize("first_lines", ["number,,,body\n1,x,text,first", "lang,type,,text\nid,text,x,first"])
def test_import_takes_no_row_for_the_header_below_an_unnamed_column(tmp_path, first_lines):
    (tmp_path / "rows.csv").write_text(f"{first_lines}\n2,y,mail,second\n3,z,mail,third\n")
    result = run_command("import", "tickets", tmp_path / "rows.csv", "--dry-run")
    assert len(result.stdout.splitlines()) == (3 if result.returncode == 0 else 0)
