"""Documents with chunks, through HTTP, the Python client and the commands."""

import json

import numpy
import pytest
from raftsearch import ApiError, Chunk, Client, reembed_documents

from support.cluster import Cluster
from support.system import get_release_binary, run_checked_command, run_command

CHUNKS = [
    Chunk(id="1", text="the parcel is late", vector=[1, 0]),
    Chunk(id="2", text="please refund the parcel", vector=[1, 1]),
    Chunk(id="3", text="suspected fraudster", vector=[0, 1], field="note"),
]
TICKETS = "/v1/collections/tickets"


@pytest.fixture
def cluster():
    with Cluster() as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with Client(cluster.list_urls()) as client:
        yield client


@pytest.fixture
def tickets(client):
    client.create_collection("tickets", 2, shards=2)
    tickets = client.open_collection("tickets").start_session()
    tickets.put("a", text={"subject": "delivery"}, chunks=CHUNKS)
    return tickets


def test_hits_have_their_best_chunks(tickets):
    def list_chunk_ids(text=None, **options):
        [hit] = tickets.search(text, **options).hits
        assert all(chunk.vector is None for chunk in hit.chunks)
        return "".join(chunk.id for chunk in hit.chunks)

    assert list_chunk_ids("parcel") == ""
    assert list_chunk_ids("refund parcel", include_chunks=5) == "213"
    assert list_chunk_ids("late fraudster", include_chunks=1, field_weights={"note": 0.1}) == "1"
    assert list_chunk_ids(vector=[0, 1], include_chunks=2, include_fields=["text"]) == "32"
    assert list_chunk_ids(vector=[0, 1], include_chunks=2, include_fields=[]) == ""
    assert list_chunk_ids("refund", vector=[0, 1], include_chunks=3) == "231"
    assert list_chunk_ids(include_chunks=2, track_total_hits=True) == "12"
    [hit] = tickets.search("parcel", highlight=True).hits
    assert hit.highlights == {"chunks": ["the <em>parcel</em> is late", "please refund the <em>parcel</em>"]}
    assert [chunk.id for chunk in tickets.scroll(include_fields=["text.note"]).documents[0].chunks] == ["3"]


def test_best_chunk_follows_the_rules_of_documents(tickets):
    texts = ["cart cart", "my card was lost in town", "see PROJ-4012 for more", "PROJ 7 and 4012", "in lost"]
    chunks = [{"id": index, "text": text, "vector": [1, -abs(index - 3)]} for index, text in enumerate(texts)]
    tickets.put("a", chunks=chunks)
    for text, options, expected_id in [
        ("card", {"fuzziness": 1}, "1"),
        ("PROJ-4012", {"vector": [1, 0]}, "2"),
        ('"lost in"', {"syntax": "simple"}, "1"),
    ]:
        assert tickets.search(text, include_chunks=1, **options).hits[0].chunks[0].id == expected_id


def test_highlights_show_the_rarest_word_of_all_chunks(tickets):
    texts = ["parcel"] * 4 + ["<p>a <b>chargeback</b></p>"]
    tickets.put("a", chunks=[{"id": index, "text": text} for index, text in enumerate(texts)])
    [hit] = tickets.search("parcel chargeback", highlight={"max_fragments": 2}).hits
    assert hit.highlights == {"chunks": ["<em>parcel</em>", "a <em>chargeback</em>"]}


def test_similar_to_uses_the_mean_of_the_visible_chunks():
    with Cluster(1, use_tls=True) as cluster:
        documents = [{"id": "a", "chunks": [vars(CHUNKS[0]), vars(CHUNKS[2]) | {"vector": [0, 9]}]}]
        documents += [{"id": "diagonal", "vector": [1, 1]}, {"id": "horizontal", "vector": [1, 0]}]
        cluster.write_bulk(cluster.create_collection(), documents)
        key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search"], "hidden_fields": ["text.note"]})
        request = (1, "POST", f"{TICKETS}/search", {"similar_to": "a", "limit": 1})
        for options, expected_id in [({}, "diagonal"), ({"api_key": key["secret"]}, "horizontal")]:
            [hit] = cluster.send_checked(*request, **options)["hits"]
            assert (hit["id"], hit["score"]) == (expected_id, pytest.approx(1))


def test_refused_write_changes_nothing(cluster, tickets):
    expected, chunk = tickets.get("a"), {"id": "x", "text": "a"}
    for method, body, message in [
        ("PUT", {"chunks": [chunk, chunk]}, '"x" twice'),
        ("PUT", {"chunks": [{"id": "x"}]}, "`chunks[0]`: a chunk needs `text` or `vector`"),
        ("PUT", {"chunks": [chunk | {"field": ""}]}, "must not be empty"),
        ("PUT", {"chunks": [chunk | {"id": index} for index in range(1001)]}, "limit of 1000"),
        ("PUT", {"put_chunks": [chunk]}, "put_chunks"),
        ("PATCH", {"chunks": [chunk]}, "put_chunks"),
        ("PATCH", {"put_chunks": [chunk | {"vector": [1]}]}, "`put_chunks[0]`: `vector` has 1 dimensions"),
        ("PATCH", {"put_chunks": [chunk], "remove_chunks": ["x"]}, "in both"),
        ("PATCH", {"put_chunks": [chunk | {"id": f"x{index}"} for index in range(998)]}, "chunks is 1001"),
        ("PATCH", {"text": {"subject": "a" * (4 << 20)}}, "the texts of the chunks"),
        ("PATCH", {"remove_chunks": ["1"], "append": "a"}, "named fields"),
    ]:
        response = cluster.send(1, method, f"{TICKETS}/documents/a", body | {"metadata": {"changed": True}})
        assert response.status in (400, 413) and message in response.error["message"], response
    assert tickets.get("a") == expected


def test_hidden_chunk_is_absent_from_every_read():
    with Cluster(1, use_tls=True) as cluster:
        cluster.write_bulk(cluster.create_collection(), [{"id": "a", "chunks": list(map(vars, CHUNKS))}])
        key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search"], "hidden_fields": ["text.note"]})
        search = {"text": "parcel fraudster", "vector": [0, 1], "include_chunks": 3, "highlight": True}
        for route, body in [("documents/a", None), ("scroll", {}), ("changes", {}), ("search", search)]:
            request = (1, "GET" if body is None else "POST", f"{TICKETS}/{route}", body)
            assert "fraudster" in str(cluster.send_checked(*request))
            response = str(cluster.send_checked(*request, api_key=key["secret"]))
            assert "refund" in response and "fraudster" not in response and "'note'" not in response
        for body in [{"text": "fraudster"}, {"filter": {"$text": "fraudster"}}]:
            assert cluster.send_checked(1, "POST", f"{TICKETS}/count", body)["count"] == 1
            assert cluster.send_checked(1, "POST", f"{TICKETS}/count", body, api_key=key["secret"])["count"] == 0


def test_copies_keep_the_chunks(cluster, client, tickets, tmp_path):
    url = ("--url", cluster.get_url())
    assert tickets.read_changes(include_vector=True).changes[0].chunks == CHUNKS
    for name in ["imported", "reembedded"]:
        client.create_collection(name, 2, shards=1)
    run_checked_command("export", "tickets", tmp_path / "rows.jsonl", *url)
    run_checked_command("import", "imported", tmp_path / "rows.jsonl", *url)
    arguments = (tickets, client.open_collection("reembedded"), lambda documents: [None])
    with pytest.raises(ValueError, match="`embed_chunks` is None"):
        reembed_documents(*arguments)
    reembed_documents(*arguments, embed_chunks=lambda chunks: [CHUNKS[int(it.id) - 1].vector for it in chunks])
    run_checked_command("backup", tmp_path / "backups", "--collection", "tickets", *url)
    client.drop_collection("tickets")
    run_checked_command("restore", tmp_path / "backups", *url)
    client.reindex("tickets", shards=3, vector_type="int8")
    for name in ["imported", "reembedded", "tickets"]:
        assert client.open_collection(name).get("a").chunks == CHUNKS
        assert client.open_collection(name).search(vector=[0, 1], consistency="linearizable").hits[0].score == 1
    # That release would restore the documents without their chunks.
    assert run_command("check-backup", tmp_path / "backups", binary=get_release_binary(3)).returncode != 0


def test_import_keeps_other_values_of_the_column_chunks_as_metadata_on_request(cluster, tickets, tmp_path):
    values = [3, [], ["a"], [{"id": 1}], [{"text": "a"}], [{"id": 1, "text": "a", "page": 2}]]
    rows = [{"id": index, "text": "a", "chunks": value} for index, value in enumerate(values)]
    (tmp_path / "rows.json").write_text(json.dumps(rows))
    run_checked_command("import", "tickets", tmp_path / "rows.json", "--chunks-as-metadata", "--url", cluster.get_url())
    assert [tickets.get(str(row["id"])).metadata["chunks"] for row in rows] == values


def test_import_reads_rows_whose_only_content_is_chunks(cluster, tickets, tmp_path):
    (tmp_path / "rows.csv").write_text('id,status,chunks\n1,open,"[{""id"":1,""text"":""hello""}]"\n2,open,[]\n')
    run_checked_command("import", "tickets", tmp_path / "rows.csv", "--url", cluster.get_url())
    assert [chunk.text for key in "12" for chunk in tickets.get(key).chunks] == ["hello"]


def test_document_with_the_most_vector_components_is_patched_and_copied(cluster, client, tmp_path):
    url, vectors = ("--url", cluster.get_url()), numpy.random.default_rng(1).normal(size=(1000, 4096)).astype("<f4")
    for name in ["tickets", "imported"]:
        client.create_collection(name, 4096, shards=1)
    chunks = [{"id": index, "vector": vector} for index, vector in enumerate(vectors)]
    client.open_collection("tickets").put("a", chunks=chunks[:-1])
    tickets = client.open_collection("tickets").start_session()
    tickets.patch("a", put_chunks=chunks[-1:], text="\x01" * 1_100_000)
    with pytest.raises(ApiError, match="vector components"):
        tickets.patch("a", append="a" * 100_000)
    [hit] = tickets.search(vector=vectors[7], include_chunks=1).hits
    assert [chunk.id for chunk in hit.chunks] == ["7"]
    run_checked_command("export", "tickets", tmp_path / "rows.jsonl", *url)
    run_checked_command("import", "imported", tmp_path / "rows.jsonl", *url)
    run_checked_command("backup", tmp_path / "backups", "--collection", "imported", *url)
    client.drop_collection("imported")
    run_checked_command("restore", tmp_path / "backups", *url)
    assert numpy.array_equal([chunk.vector for chunk in client.open_collection("imported").get("a").chunks], vectors)


def test_purge_erases_a_removed_chunk_and_deletion_reads_the_others(cluster, tickets):
    def is_stored():
        paths = (path for node in cluster.nodes for path in cluster.get_data_directory(node).rglob("*"))
        return any(b"fraudster" in path.read_bytes() for path in paths if path.is_file())

    assert is_stored()
    tickets.patch("a", remove_chunks=[3])
    tickets.purge()
    assert not is_stored()
    assert tickets.delete_by_query("late please") == 0
    assert tickets.delete_by_query("please refund") == 1


def test_deletion_spares_by_the_field_of_a_chunk(tickets):
    tickets.put("b", chunks=CHUNKS[:2])
    assert tickets.delete_by_query("parcel -note:fraudster", syntax="simple") == 1
    assert [hit.id for hit in tickets.search("parcel").hits] == ["a"]


def test_search_command_prints_the_included_chunks(cluster, tickets):
    options = ("--request", '{"include_chunks": 1}', "--consistency", "linearizable", "--url", cluster.get_url())
    assert "delivery | please refund" in run_command("search", "tickets", "refund", *options).stdout


def test_document_of_version_3_takes_chunks():
    with Cluster(binary=get_release_binary(3)) as cluster, Client(cluster.list_urls()[:1]) as client:
        cluster.create_collection()
        tickets = client.open_collection("tickets").start_session()
        tickets.put("a", text="delivery", vector=[1, 2])
        tickets.patch("a", metadata={"status": "open"})
        cluster.upgrade_all_nodes()
        cluster.wait_until_upgraded()
        assert [hit.chunks for hit in tickets.search(vector=[1, 1], include_chunks=1).hits] == [()]
        tickets.patch("a", put_chunks=CHUNKS)
        assert (tickets.get("a").vector, tickets.get("a").chunks) == ([1, 2], CHUNKS)
