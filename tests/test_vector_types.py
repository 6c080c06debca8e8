"""`vector_type`, and vectors as base64, through HTTP, the Python client and the commands."""

import base64
import json

import numpy
import pytest
from raftsearch import ApiError, Client, RaftsearchError, reembed_documents

from support.cluster import Cluster
from support.proxy import Proxy
from support.system import get_release_binary, run_command

DTYPES = {"f32": "<f4", "f16": "<f2", "int8": "i1"}


@pytest.fixture
def cluster():
    with Cluster(1) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with Client(cluster.list_urls()) as client:
        yield client


def encode_base64(values, vector_type):
    return base64.b64encode(numpy.array(values, DTYPES[vector_type]).tobytes()).decode()


def generate_vectors(vector_type, count, dimensions):
    generator = numpy.random.default_rng(1)
    if vector_type == "int8":
        return generator.integers(-128, 128, (count, dimensions))
    return generator.normal(size=(count, dimensions)).astype("<f4")


def create_collection(client, name, vector_type, vectors, **settings):
    client.create_collection(name, len(vectors[0]), vector_type=vector_type, shards=2, **settings)
    collection = client.open_collection(name)
    collection.write_bulk({"id": index, "vector": vector} for index, vector in enumerate(vectors))
    return collection


def read_vectors(client, name, count):
    return [document.vector for document in client.open_collection(name).get_many(range(count))]


def run_checked(url, *arguments):
    result = run_command(*arguments, "--url", url)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("vector_type", ["f16", "int8"])
@pytest.mark.parametrize(("metric", "dimensions"), [("cosine", 77), ("dot", 3), ("l2", 128)])
def test_scores_are_exact_in_the_memtable_and_in_segments(cluster, client, vector_type, metric, dimensions):
    vectors = generate_vectors(vector_type, 2500, dimensions)
    collection = create_collection(client, "tickets", vector_type, vectors, metric=metric)
    collection.write_bulk([{"id": "plain", "text": "a"}, *({"id": f"deleted-{index}"} for index in range(9))])
    collection.write_bulk({"op": "delete", "id": f"deleted-{index}"} for index in range(9))
    collection.patch(0, metadata={"status": "open"})
    stored, query = vectors.astype(DTYPES[vector_type]).astype(float), (vectors[7] + 0.3).astype("<f4").astype(float)
    scores = {
        "cosine": stored @ query / numpy.linalg.norm(stored, axis=1) / numpy.linalg.norm(query),
        "dot": stored @ query,
        "l2": -((stored - query) ** 2).sum(axis=1),
    }[metric]

    def check_collection():
        assert read_vectors(client, "tickets", 2500) == stored.tolist()
        assert collection.get("plain").vector is None
        hits = collection.search(vector=query, limit=3000, exact=True, timeout_ms=20_000).hits
        assert {int(hit.id): hit.vector_score for hit in hits} == pytest.approx(dict(enumerate(scores)), rel=1e-11)
        nearest = {hit.id for hit in collection.search(vector=query, limit=20, timeout_ms=20_000).hits}
        assert len(nearest & {hit.id for hit in hits[:20]}) >= 19

    check_collection()
    cluster.replace_binary(1)
    check_collection()
    collection.purge()
    cluster.replace_binary(1)
    check_collection()


def test_smaller_types_take_less_space(cluster, client):
    def count_added_bytes(vector_type):
        earlier_files = set(cluster.get_data_directory(1).rglob("*.segment"))
        collection = create_collection(client, vector_type, vector_type, generate_vectors("int8", 310, 768))
        # A purge seals the memtables that have deleted documents. Larger segments would be padded to 2 MiB.
        collection.write_bulk({"op": "delete", "id": index} for index in range(10))
        collection.purge()
        return sum(
            path.stat().st_size for path in set(cluster.get_data_directory(1).rglob("*.segment")) - earlier_files
        )

    f32, f16, int8 = (count_added_bytes(vector_type) / 300 / 768 for vector_type in DTYPES)
    assert (f32 - f16, f32 - int8) == pytest.approx((2, 3), abs=0.1)


@pytest.mark.parametrize("vector_type", DTYPES)
def test_every_route_takes_and_returns_base64(cluster, client, vector_type):
    def send(method, route, body=None):
        return cluster.send_checked(1, method, f"/v1/collections/tickets/{route}", body)

    client.create_collection("tickets", 3, vector_type=vector_type, shards=1)
    values = [-128, -1, 127]
    text = encode_base64(values, vector_type)
    send("PUT", "documents/1", {"vector": text})
    cluster.write_bulk("/v1/collections/tickets", [{"id": "2", "vector": text}, {"id": "3"}])
    send("PATCH", "documents/3", {"text": "a", "vector": text})
    for other_type in DTYPES:
        send("PUT", f"documents/{other_type}", {"vector": f"{other_type}:{encode_base64(values, other_type)}"})
    for encoding, expected in [("array", values), ("base64", text), ("typed_base64", f"{vector_type}:{text}")]:
        options = {"vector_encoding": encoding, "include_vector": True}
        hits = send("POST", "search", {"vector": text, **options})["hits"]
        assert [hit["vector_score"] for hit in hits] == [1] * 6
        documents = [
            *hits,
            *send("POST", "search", {"similar_to": "1", **options})["hits"],
            send("GET", f"documents/1?vector_encoding={encoding}"),
            *send("POST", "mget", {"ids": ["2"], "vector_encoding": encoding})["documents"],
            *send("POST", "scroll", options)["documents"],
            *send("POST", "changes", options)["changes"],
            *send("GET", f"changes?include_vector=true&vector_encoding={encoding}")["changes"],
            *send("GET", f"shards/0/export?vector_encoding={encoding}")["documents"],
        ]
        assert [document["vector"] for document in documents] == [expected] * 37


def test_invalid_vectors_are_refused(cluster, client):
    for vector_type in DTYPES:
        client.create_collection(vector_type, 2, vector_type=vector_type, shards=1)
    for vector_type, vector, message in [
        ("f16", [1, 65505], "`vector[1]` is 65505, but it must be from -65504 to 65504"),
        ("f16", [1e-9, -1e-9], "zero vector in f16"),
        ("f16", encode_base64([1, numpy.inf], "f16"), "`vector[1]` is inf"),
        ("f32", encode_base64([numpy.nan, 1], "f32"), "`vector[0]` is NaN"),
        ("int8", [128, 0], "`vector[0]` is 128, but it must be an integer from -128 to 127"),
        ("int8", [0, -129], "`vector[1]` is -129"),
        ("int8", [1, 0.5], "`vector[1]` is 0.5"),
        ("f16", encode_base64([1, 2], "f32"), "has 8 bytes, but the collection's 2 dimensions of f16 take 4"),
        ("f32", "", "has 0 bytes"),
        ("f32", "f32:AAAA", "has 3 bytes"),
        ("f32", "f64:AAAA", "must be f32, f16 or int8"),
        ("f32", "[1, 2]", "not padded standard base64"),
    ]:
        response = cluster.send(1, "PUT", f"/v1/collections/{vector_type}/documents/1", {"vector": vector})
        assert response.status == 400 and message in response.body["error"]["message"]
    for query in [encode_base64([numpy.nan, 1], "f16"), "", "int8:AQ=="]:
        assert cluster.send(1, "POST", "/v1/collections/f16/search", {"vector": query}).status == 400
    with pytest.raises(ApiError, match="`vector_type` f16"):
        client.create_collection("f16", 2)


def test_client_stays_right_when_an_alias_moves_to_another_type(cluster, client):
    def record_request(request, forward):
        bodies.append(request.body)
        return forward(request)

    bodies = []
    for name, vector_type, dimensions in [("a", "f32", 2), ("b", "f16", 2), ("c", "int8", 2), ("wide", "f16", 4)]:
        client.create_collection(name, dimensions, vector_type=vector_type, shards=1)
    with Proxy(cluster.get_port(1), record_request) as proxy, Client(proxy.url) as proxied_client:
        live = proxied_client.open_collection("live")
        for name in "abc":
            client.set_alias("live", name)
            for vector in [[3, -128], *(numpy.array([3, 0, -128], dtype)[::2] for dtype in [*DTYPES.values(), ">f8"])]:
                live.put("1", vector=vector)
                assert live.get("1").vector == [3, -128]
        assert sum(b'"vector":[' in body for body in bodies) == 1
        for vector in [[numpy.nan, 1], numpy.array([1, numpy.inf], "<f2")]:
            with pytest.raises(ValueError, match="finite"):
                live.put("1", vector=vector)
        # Both vectors have 8 bytes.
        client.set_alias("live", "wide")
        with pytest.raises(ApiError, match="has 2 dimensions"):
            live.put("1", vector=[3, 4])


def test_reindex_changes_the_type_unless_a_value_does_not_fit(cluster, client):
    collection = create_collection(client, "tickets", "f32", [[1, 2], [0.1, 3]])
    first_result = collection.put(2, vector=[5, 6], idempotency_key="key")
    with pytest.raises(RaftsearchError, match=r"cancelled: a stored vector does not fit `vector_type` int8$"):
        client.reindex("tickets", vector_type="int8")
    assert client.get_collection("tickets").vector_type == "f32"
    run_checked(cluster.get_url(1), "reindex", "tickets", "--vector-type", "f16")
    assert read_vectors(client, "tickets", 3) == [[1, 2], [float(numpy.float16(0.1)), 3], [5, 6]]
    assert collection.put(2, vector=[5, 6], idempotency_key="key") == first_result
    collection.delete(1)
    for vector_type in ["int8", "f32"]:
        assert client.reindex("tickets", vector_type=vector_type).vector_type == vector_type
        assert read_vectors(client, "tickets", 1) == [[1, 2]]


@pytest.mark.parametrize("vector_type", DTYPES)
def test_commands_keep_the_values_and_send_base64(cluster, client, tmp_path, vector_type):
    def record_bodies(request, forward):
        response = forward(request)
        bodies.extend([request.body, response.body])
        return response

    bodies, vectors = [], generate_vectors(vector_type, 50, 21).astype(DTYPES[vector_type])
    source = create_collection(client, "tickets", vector_type, vectors)
    with Proxy(cluster.get_port(1), record_bodies) as proxy, Client(proxy.url) as proxied_client:
        for encoding in ["array", "typed_base64"]:
            path = tmp_path / f"{encoding}.jsonl"
            client.create_collection(encoding, 21, vector_type=vector_type, shards=1)
            run_checked(proxy.url, "export", "tickets", path, "--vector-encoding", encoding)
            assert isinstance(json.loads(path.read_text().splitlines()[0])["vector"], list) == (encoding == "array")
            run_checked(proxy.url, "import", encoding, path, "--batch-size=10")
        rows = [f"{index},{encode_base64(vector, vector_type)}" for index, vector in enumerate(vectors)]
        (tmp_path / "rows.csv").write_text("\n".join(["id,vector", *rows]))
        client.create_collection("csv", 21, vector_type=vector_type, shards=1)
        run_checked(proxy.url, "import", "csv", tmp_path / "rows.csv", "--batch-size=10")
        client.create_collection("copy", 21, vector_type=vector_type, shards=1)
        target = proxied_client.open_collection("copy")
        reembed_documents(source, target, lambda documents: vectors[[int(document.id) for document in documents]])
        run_checked(proxy.url, "backup", tmp_path / "backups", "--collection", "tickets")
        client.drop_collection("tickets")
        run_checked(proxy.url, "restore", tmp_path / "backups")
    # The first batch of the file with arrays is its client's first request.
    assert [body.count(b'"vector":[') for body in bodies if b'"vector":[' in body] == [10]
    assert client.get_collection("tickets").vector_type == vector_type
    for name in ["array", "typed_base64", "csv", "copy", "tickets"]:
        assert read_vectors(client, name, 50) == vectors.tolist()


def test_clients_work_at_cluster_version_3_and_through_the_upgrade(tmp_path):
    with Cluster(1, binary=get_release_binary(3)) as cluster, Client(cluster.list_urls()) as client:
        collection = create_collection(client, "tickets", "f32", [[1, 2], [3, 4]])
        first_result = collection.put(2, vector=[0.1, 6], idempotency_key="key")
        assert collection.search(vector=[1, 2], include_vector=True).hits[0].vector == [1, 2]
        for command in ["export", "import"]:
            run_checked(cluster.get_url(1), command, "tickets", tmp_path / "rows.jsonl")
        run_checked(cluster.get_url(1), "backup", tmp_path / "backups")
        assert run_command("check-backup", tmp_path / "backups", binary=get_release_binary(3)).returncode == 0
        cluster.replace_binary(1)
        cluster.wait_until_upgraded()
        assert read_vectors(client, "tickets", 2) == [[1, 2], [3, 4]]
        assert collection.put(2, vector=[0.1, 6], idempotency_key="key") == first_result
