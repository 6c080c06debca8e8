"""The collections of an archive that have the features of version 4: chunks, vector types, routings and splits."""

from support.requests import NO_RESPONSE

SETTINGS = {
    "floats": {"vector_type": "f32", "routing": "tenant", "shards": 1},
    "halves": {"vector_type": "f16", "routing": "hash", "shards": 2},
    "bytes": {"vector_type": "int8", "routing": "tenant", "shards": 1},
    "unreplicated": {"routing": "hash", "shards": 3, "replicas": 1},
}
TENANTS = ("acme", "globex", "initech")


def create_document(index):
    chunks = [
        {"id": f"c{rank}", "text": f"comment{rank} word{index % 7}", "vector": [rank + 1, index % 100]}
        for rank in range(index % 4)
    ]
    document = {"tenant": TENANTS[index % 3], "id": str(index), "text": f"ticket {index}", "vector": [1, index % 100]}
    return document | {"metadata": {"rank": index, "share": index / 4}, "chunks": chunks}


def write_documents(cluster, name, indexes):
    """Put the documents of `indexes`, and change two of them. Return the tokens."""
    chunk = {"id": "late", "text": "late comment", "vector": [3, 4]}
    lines = [
        *map(create_document, indexes),
        {"op": "patch", "tenant": TENANTS[indexes[0] % 3], "id": str(indexes[0]), "put_chunks": [chunk]},
        {"op": "delete", "tenant": TENANTS[indexes[1] % 3], "id": str(indexes[1])},
    ]
    return sorted({item["token"] for item in cluster.write_bulk(f"/v1/collections/{name}", lines)})


def read_collection(cluster, name, tokens=(), node=1):
    """Return each tenant's documents, and the hits of a search of their chunks."""
    path = f"/v1/collections/{name}"
    search = {"text": "comment1 word3", "vector": [2, 50], "exact": True, "include_chunks": 1, "timeout_ms": 20_000}
    search |= {"consistency": "linearizable", "tokens": list(tokens)}
    return {
        tenant: {
            "documents": cluster.read_documents(path, node, tenant=tenant),
            "hits": cluster.send_checked(node, "POST", f"{path}/search", search | {"tenant": tenant})["hits"],
        }
        for tenant in TENANTS
    }


def record_finished_splits(cluster):
    """Create the collections, and leave released parents in two of them. Return each one's tokens."""
    tokens = {}
    for name, settings in SETTINGS.items():
        cluster.create_collection(name, multi_tenant=True, **settings)
        tokens[name] = write_documents(cluster, name, range(120))
    for name, shard in (("floats", 0), ("floats", 1), ("halves", 1)):
        cluster.send_checked(1, "POST", f"/v1/collections/{name}/shards/{shard}/split")
        tokens[name] += write_documents(cluster, name, range(200 + 20 * shard, 220 + 20 * shard))
        cluster.send_checked(1, "POST", f"/v1/collections/{name}/purge")
    return tokens


def record_unfinished_splits(cluster, tokens, version):
    """While node 3 is stopped, leave a split that it has missed and, at version 4, a parent that is not fenced."""
    cluster.send_checked(1, "POST", "/v1/collections/bytes/shards/0/split")
    tokens["bytes"] += write_documents(cluster, "bytes", range(300, 320))
    if version >= 5:
        return  # A split begins only if a majority of its shard answers.
    shards = cluster.list_shards("/v1/collections/unreplicated")
    shard = next(shard["shard"] for shard in shards if shard["replicas"][0]["node"] == 3)
    path = f"/v1/collections/unreplicated/shards/{shard}/split"
    assert cluster.send(1, "POST", path, timeout=3).status <= NO_RESPONSE
