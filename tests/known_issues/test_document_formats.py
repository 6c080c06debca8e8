"""Open bugs of the vectors and chunks that a node accepts and exports."""

import json

import pytest

from support.cluster import Cluster
from support.system import REPOSITORY, run_checked_command


@pytest.mark.xfail(raises=AssertionError, reason="the deserializer accepts a sequence for a struct")
def test_chunk_that_is_an_array_is_refused():
    with Cluster(1) as cluster:
        path = f"{cluster.create_collection()}/documents/1"
        response = cluster.send(1, "PUT", path, {"chunks": [["c1", "hello", "note", [1.0, 0.0]]]})
        assert response.status == 400, response


@pytest.mark.xfail(raises=AssertionError, reason="a document above 100,000 vector components is exported in base64")
def test_export_encodes_vectors_as_the_manual_says():
    with Cluster(1) as cluster:
        chunks = [{"id": str(id), "text": "comment", "vector": [1] * 1536} for id in range(66)]
        cluster.write_bulk(cluster.create_collection(dimensions=1536), [{"id": "1", "chunks": chunks}])
        output = run_checked_command("export", "tickets", "--url", cluster.get_url(), "--vector-encoding=array").stdout
    types = {type(chunk["vector"]) for chunk in json.loads(output)["chunks"]}
    paragraphs = (REPOSITORY / "docs/vector-types.md").read_text().split("\n\n")
    is_documented = any("`export`" in paragraph and "100,000" in paragraph for paragraph in paragraphs)
    assert types == {list} or is_documented
