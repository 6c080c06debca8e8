"""raftsearch with its default settings."""

import time
import urllib.error
from collections.abc import Iterable
from contextlib import AbstractContextManager
from pathlib import Path

import orjson

from peers.base import NODE_COUNT, Client, HttpClient, ServerPeer, sum_cpu_seconds, wait_until
from workload import FACET_KEYS, Json, Search, Workload

BATCH_SIZE = 4000
COLLECTION = "/v1/collections/bench"
IDLE_CORES = 0.5
IDLE_SECONDS = 3
METADATA_KEYS = ("status", "priority", "created_at")
RETRY_INTERVAL_SECONDS = 0.05
OPTIONS: dict[str, Json] = {
    "phrase": {"syntax": "simple"},
    "prefix": {"prefix": True},
    "facets": {"facets": FACET_KEYS, "track_total_hits": True},
    "sort": {"sort": [{"created_at": "desc"}]},
    "fuzzy": {"fuzziness": "auto"},
}


def to_bulk_line(document: Json, metadata_keys: Iterable[str] = METADATA_KEYS) -> Json:
    line = {name: document[name] for name in ("tenant", "text", "vector")}
    return line | {"id": str(document["id"]), "metadata": {key: document[key] for key in metadata_keys}}


def encode_documents(workload: Workload, rows: range) -> bytes:
    """Returns bulk lines. The vectors come from NumPy, which gives them only the digits of single precision."""
    documents = workload.documents.slice(rows.start, len(rows)).drop_columns("vector").to_pylist()
    lines = (
        to_bulk_line(document | {"vector": vector})
        for document, vector in zip(documents, workload.vectors[rows.start : rows.stop], strict=True)
    )
    return b"".join(orjson.dumps(line, option=orjson.OPT_SERIALIZE_NUMPY | orjson.OPT_APPEND_NEWLINE) for line in lines)


def to_search_body(search: Search) -> Json:
    body: Json = {"tenant": search.tenant, "text": f'"{search.text}"' if search.kind == "phrase" else search.text}
    if search.is_filtered:
        body["filter"] = {"status": "open"}
    return body | (OPTIONS.get(search.kind) or {"vector": search.vector})


class Raftsearch(ServerPeer):
    """Three copies, and searches with the default consistency."""

    has_options = True
    collection = COLLECTION
    """The path of the collection that is being loaded."""

    def start_node(self, node: int, directory: Path) -> AbstractContextManager[int]:
        addresses = [f"127.0.0.1:{self.get_peer_port(other)}" for other in range(NODE_COUNT)]
        command = [str(self.settings.installation), "node", "--id", str(node + 1), "--data-dir", "data"]
        command += ["--http-addr", f"127.0.0.1:{self.settings.first_port + node}", "--peer-addr", addresses[node]]
        command += ["--initial-cluster", ",".join(f"{id}={address}" for id, address in enumerate(addresses, 1))]
        return self.run_process(command, directory, {})

    def is_cluster_ready(self) -> bool:
        return all(self.send("GET", "/ready", node=node) for node in range(NODE_COUNT))

    def load(self, workload: Workload) -> float:
        bodies = [
            encode_documents(workload, range(start, start + BATCH_SIZE))
            for start in range(0, len(workload.documents), BATCH_SIZE)
        ]
        settings = {"dimensions": workload.vectors.shape[1], "shards": self.settings.shard_count, "multi_tenant": True}
        self.send("PUT", COLLECTION, settings)
        start = time.monotonic()
        self.send_batches(bodies)
        wait_until(self._is_applied, "the replicas", 600)
        seconds = time.monotonic() - start
        self.wait_until_idle()
        return seconds

    def send_batch(self, index: int, body: bytes) -> None:
        """Sends the batch again while the cluster answers that it is overloaded."""
        while True:
            try:
                response = self.send("POST", f"{self.collection}/bulk?timeout_ms=60000", body, index)
                codes = {item["error"]["code"] for item in response["items"] if "error" in item}
            except urllib.error.HTTPError as error:
                codes = {orjson.loads(error.read())["error"]["code"]}
            if not codes:
                return
            if codes != {"overloaded"}:
                raise RuntimeError(f"bulk request {index} had the errors {codes}")
            time.sleep(RETRY_INTERVAL_SECONDS)

    def wait_until_idle(self) -> None:
        """Waits for the merges that follow a load."""

        def is_idle() -> bool:
            start_seconds = sum_cpu_seconds(self.process_ids)
            time.sleep(IDLE_SECONDS)
            return sum_cpu_seconds(self.process_ids) - start_seconds < IDLE_CORES * IDLE_SECONDS

        wait_until(is_idle, "the background work to end", 600)

    def _is_applied(self) -> bool:
        shards = self.send("GET", f"{COLLECTION}/shards")["shards"]
        return all(len({replica["applied_index"] for replica in shard["replicas"]}) == 1 for shard in shards)

    async def connect(self, workload: Workload) -> Client:
        return RaftsearchClient(self)


class RaftsearchClient(HttpClient):
    async def search(self, search: Search) -> bytes:
        return await self.send("POST", f"{COLLECTION}/search", to_search_body(search))

    async def count_hits(self, search: Search) -> int:
        return len(orjson.loads(await self.search(search))["hits"])

    async def find_nearest_ids(self, search: Search) -> list[int]:
        response = await self.send("POST", f"{COLLECTION}/search", to_search_body(search) | {"text": None})
        return [int(hit["id"]) for hit in orjson.loads(response)["hits"]]

    async def write(self, write: Json) -> None:
        path = f"{COLLECTION}/documents/{write['id']}?tenant={write['tenant']}"
        body: Json = {name: write[name] for name in ("text", "vector", "metadata") if name in write}
        await self.send(write["op"].upper(), path, body or None, allows_missing=True)
