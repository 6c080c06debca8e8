"""A patch cannot store a vector beside text that its writer has not seen."""

import pytest

from support.cluster import Cluster

FIELDS = {"subject": "Refund", "body": "Not received"}
LINES = ["subject", "first", "second"]


def embed_text(text):
    return [float(line in text.split("\n")) for line in LINES]


def test_racing_appends_keep_no_vector_of_only_one_text():
    with Cluster(1) as cluster:
        collection = cluster.create_collection(dimensions=3)
        cluster.write_bulk(collection, [{"id": "1", "text": "subject", "vector": embed_text("subject")}])
        for comment in LINES[1:]:  # Both writers have read the document before either append.
            patch = {"append": comment, "vector": embed_text(f"subject\n{comment}")}
            if (response := cluster.send(1, "PATCH", f"{collection}/documents/1", patch)).status not in (400, 409):
                response.require_success()
        document = cluster.scroll_documents(collection, include_vector=True)["1"]
        assert document.get("vector") in (None, embed_text(document["text"]))


@pytest.fixture
def cluster():
    with Cluster(1) as cluster:
        cluster.create_collection(dimensions=2)
        yield cluster


@pytest.mark.parametrize(
    ("stored_text", "patch", "needs_version"),
    [
        ("Refund", {"append": "sent"}, True),
        (None, {"append": "sent"}, True),
        (FIELDS, {"append": {"comments": "sent"}}, True),
        (FIELDS, {"text": FIELDS, "append": {"comments": "sent"}}, True),
        (FIELDS, {"text": {"subject": "Card"}}, True),
        (FIELDS, {"text": {"note": "Card", "subject": "Card"}}, True),
        (FIELDS, {"text": {"subject": None}}, True),
        (FIELDS, {"text": {"subject": "Card", "body": "Lost", "note": "New"}}, False),
        (FIELDS, {"text": {"subject": "Card", "body": None}}, False),
        (FIELDS, {"text": "Card"}, False),
        ("Refund", {"text": "Card"}, False),
        (None, {"text": {"subject": "Card"}}, False),
    ],
)
def test_vector_needs_if_version_unless_the_patch_has_the_whole_text(cluster, stored_text, patch, needs_version):
    path = "/v1/collections/tickets/documents/1"
    document = {"text": stored_text, "vector": [1, 0], "chunks": [{"id": "1", "text": "a comment"}]}
    version = cluster.send(1, "PUT", path, document).require_success()["version"]
    patch = {**patch, "vector": [0, 1]}
    response = cluster.send(1, "PATCH", path, patch)
    assert response.status == (400 if needs_version else 200), response
    if needs_version:
        assert all(name in str(response) for name in ("`if_version`", "`put_chunks`", "`remove_vector`"))
        cluster.send(1, "PATCH", f"{path}?if_version={version}", patch).require_success()
    assert cluster.send(1, "GET", path).require_success()["vector"] == [0, 1]
