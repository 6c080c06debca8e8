"""An open bug of re-embedding."""

import pytest
from raftsearch import Client, RaftsearchError, reembed_documents

from support.cluster import Cluster
from support.disks import copy_stopped_directory


@pytest.mark.xfail(raises=AssertionError, reason="only the cursor knows that the target was once empty")
def test_reembedding_copies_a_document_that_a_rollback_of_its_source_has_brought_back(tmp_path):
    def copy_documents():
        reembed_documents(source, target, lambda documents: [[1, 0]] * len(documents))

    with Cluster(1) as old, Cluster(1) as new, Client([old.get_url()]) as reader, Client([new.get_url()]) as writer:
        for client in (reader, writer):
            client.create_collection("tickets", 2, shards=1, multi_tenant=False)
        source, target = reader.open_collection("tickets"), writer.open_collection("tickets")
        source.write_bulk({"id": id, "text": "Card lost"} for id in "12")
        copy_stopped_directory(old, old.get_data_directory(1), tmp_path / "copy")
        copy_documents()
        source.delete("1")
        target.delete_by_query(filter={})
        copy_documents()
        copy_stopped_directory(old, tmp_path / "copy", old.get_data_directory(1))
        try:
            copy_documents()
        except RaftsearchError:
            return  # A refusal is no wrong answer.
        assert target.get("1")
