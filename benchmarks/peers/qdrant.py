"""Qdrant 1.16 or later, from a binary that the user supplies, with its built-in BM25 and server-side fusion."""

import time
from contextlib import AbstractContextManager
from pathlib import Path

import orjson

from peers.base import NODE_COUNT, Client, HttpClient, ServerPeer, wait_until
from workload import LIMIT, RANK_CONSTANT, RANK_WINDOW, Json, Search, Workload, flatten_put

BATCH_SIZE = 1000
COLLECTION = "/collections/bench"
AVERAGE_TEXT_LENGTH = 77
VECTOR_PARAMETERS = {"hnsw_ef": RANK_WINDOW, "quantization": {"rescore": True}}


def to_bm25_input(text: str) -> Json:
    return {"text": text, "model": "qdrant/bm25", "options": {"language": "none", "avg_len": AVERAGE_TEXT_LENGTH}}


def to_point(document: Json) -> Json:
    payload = {name: value for name, value in document.items() if name not in ("id", "vector")}
    vectors = {"dense": document["vector"], "sparse": to_bm25_input(document["text"])}
    return {"id": document["id"], "vector": vectors, "payload": payload}


def to_filter(search: Search) -> Json:
    values = {"tenant": search.tenant} | ({"status": "open"} if search.is_filtered else {})
    return {"must": [{"key": key, "match": {"value": value}} for key, value in values.items()]}


def to_vector_query(search: Search, limit: int) -> Json:
    query = {"query": search.vector, "using": "dense", "params": VECTOR_PARAMETERS}
    return query | {"filter": to_filter(search), "limit": limit}


def to_hybrid_query(search: Search) -> Json:
    keyword = {
        "query": to_bm25_input(search.text),
        "using": "sparse",
        "filter": to_filter(search),
        "limit": RANK_WINDOW,
    }
    prefetch = [keyword, to_vector_query(search, RANK_WINDOW)]
    return {"prefetch": prefetch, "query": {"rrf": {"k": RANK_CONSTANT}}, "limit": LIMIT, "with_payload": True}


def create_collection_settings(workload: Workload, shard_count: int) -> Json:
    has_one_tenant = len(workload.documents["tenant"].unique()) == 1
    return {
        "vectors": {"dense": {"size": workload.vectors.shape[1], "distance": "Cosine"}},
        "sparse_vectors": {"sparse": {"modifier": "idf"}},
        "hnsw_config": {"m": 16 * has_one_tenant, "payload_m": 16},
        # Qdrant's advice for the highest throughput.
        "optimizers_config": {"default_segment_number": 2},
        "quantization_config": {"scalar": {"type": "int8", "always_ram": True}},
        "on_disk_payload": False,
        "shard_number": shard_count,
        "replication_factor": NODE_COUNT,
        "write_consistency_factor": 2,
    }


class Qdrant(ServerPeer):
    """Three copies, one HNSW graph per tenant, int8 vectors with rescoring, and writes that wait for two copies."""

    def start_node(self, node: int, directory: Path) -> AbstractContextManager[int]:
        if self.settings.installation is None:
            raise ValueError("Qdrant needs --qdrant-binary")
        environment = {
            "QDRANT__SERVICE__HOST": "127.0.0.1",
            "QDRANT__SERVICE__HTTP_PORT": str(self.settings.first_port + node),
            "QDRANT__SERVICE__GRPC_PORT": str(self.get_peer_port(NODE_COUNT + node)),
            "QDRANT__CLUSTER__ENABLED": "true",
            "QDRANT__CLUSTER__P2P__PORT": str(self.get_peer_port(node)),
            "QDRANT__TELEMETRY_DISABLED": "true",
            # The default level logs every request.
            "QDRANT__LOG_LEVEL": "WARN",
        }
        command = [str(self.settings.installation), "--uri", f"http://127.0.0.1:{self.get_peer_port(node)}"]
        if node > 0:
            wait_until(lambda: "version" in self.send("GET", "/"), "the first Qdrant node", 120)
            command += ["--bootstrap", f"http://127.0.0.1:{self.get_peer_port(0)}"]
        return self.run_process(command, directory, environment)

    def is_cluster_ready(self) -> bool:
        clusters = (self.send("GET", "/cluster", node=node)["result"] for node in range(NODE_COUNT))
        return all(len(cluster["peers"]) == NODE_COUNT and cluster["raft_info"]["leader"] for cluster in clusters)

    def load(self, workload: Workload) -> float:
        batches = workload.documents.to_batches(BATCH_SIZE)
        bodies = [orjson.dumps({"points": list(map(to_point, batch.to_pylist()))}) for batch in batches]
        self.send("PUT", COLLECTION, create_collection_settings(workload, self.settings.shard_count))
        for field, is_tenant in (("tenant", True), ("status", False)):
            index = {"field_name": field, "field_schema": {"type": "keyword", "is_tenant": is_tenant}}
            self.send("PUT", f"{COLLECTION}/index?wait=true", index)
        start = time.monotonic()
        self.send_batches(bodies)
        wait_until(self._is_indexed, "Qdrant's indexes", 3600)
        return time.monotonic() - start

    def send_batch(self, index: int, body: bytes) -> None:
        self.send("PUT", f"{COLLECTION}/points?wait=true", body, index)

    def _is_indexed(self) -> bool:
        time.sleep(1)
        return all(self.send("GET", COLLECTION, node=node)["result"]["status"] == "green" for node in range(NODE_COUNT))

    async def connect(self, workload: Workload) -> Client:
        return QdrantClient(self)


class QdrantClient(HttpClient):
    async def search(self, search: Search) -> bytes:
        return await self.send("POST", f"{COLLECTION}/points/query", to_hybrid_query(search))

    async def count_hits(self, search: Search) -> int:
        return len(orjson.loads(await self.search(search))["result"]["points"])

    async def find_nearest_ids(self, search: Search) -> list[int]:
        response = await self.send("POST", f"{COLLECTION}/points/query", to_vector_query(search, LIMIT))
        return [point["id"] for point in orjson.loads(response)["result"]["points"]]

    async def write(self, write: Json) -> None:
        if write["op"] == "put":
            await self.send("PUT", f"{COLLECTION}/points?wait=true", {"points": [to_point(flatten_put(write))]})
        elif write["op"] == "patch":
            body = {"points": [write["id"]], "payload": write["metadata"]}
            await self.send("POST", f"{COLLECTION}/points/payload?wait=true", body, allows_missing=True)
        else:
            await self.send("POST", f"{COLLECTION}/points/delete?wait=true", {"points": [write["id"]]})
