"""OpenSearch from conda-forge. That build has no k-NN plugin, so it runs only the keyword ranking."""

import os
import shutil
import time
from contextlib import AbstractContextManager
from pathlib import Path

import orjson

from peers.base import NODE_COUNT, Client, HttpClient, ServerPeer
from workload import FACET_KEYS, LIMIT, PREFIX_LENGTH, Json, Search, Workload, flatten_put

BATCH_SIZE = 5000
HEAP = "5g"
UNPRIVILEGED_USER = "nobody"
LOCAL_PREFERENCE = "&preference=_local"
"""Every node has a copy of every shard, so a search need not leave the node that receives it."""
PROPERTIES = {
    "tenant": {"type": "keyword"},
    "text": {"type": "text", "index_options": "freqs"},
    "status": {"type": "keyword"},
    "priority": {"type": "byte"},
    "created_at": {"type": "long"},
}
OPTION_PROPERTIES = PROPERTIES | {
    "text": {"type": "text", "index_prefixes": {"min_chars": 2, "max_chars": PREFIX_LENGTH}},
    **{key: {"type": "keyword", "eager_global_ordinals": True} for key in FACET_KEYS},
}


def to_source(document: Json) -> Json:
    return {name: document[name] for name in PROPERTIES}


def to_search_body(search: Search) -> Json:
    text_query: Json = {"match": {"text": search.text}}
    body: Json = {"size": LIMIT, "track_total_hits": search.kind == "facets"}
    match search.kind:
        case "phrase":
            text_query = {"match_phrase": {"text": search.text}}
        case "prefix":
            text_query = {"match_bool_prefix": {"text": search.text}}
        case "fuzzy":
            text_query = {"match": {"text": {"query": search.text, "fuzziness": "AUTO", "prefix_length": 1}}}
        case "facets":
            body["aggs"] = {key: {"terms": {"field": key}} for key in FACET_KEYS}
        case "sort":
            body["sort"] = [{"created_at": "desc"}]
    filters = [{"term": {"tenant": search.tenant}}] + [{"term": {"status": "open"}}] * search.is_filtered
    return body | {"query": {"bool": {"must": text_query, "filter": filters}}}


class OpenSearch(ServerPeer):
    """Documents are spread over the shards by id, so a search covers every shard."""

    has_vectors = False
    has_options = True
    warmup_seconds = 60.0
    is_routed = False
    index = "bench"
    """The index that is being loaded."""

    def start_node(self, node: int, directory: Path) -> AbstractContextManager[int]:
        if self.settings.installation is None:
            raise ValueError("OpenSearch needs --opensearch-prefix")
        home = self.settings.installation / "libexec/opensearch"
        (home / "plugins").mkdir(exist_ok=True)
        shutil.copytree(home / "config", directory / "config", dirs_exist_ok=True)
        options_path = directory / "config/jvm.options"
        options_path.write_text(options_path.read_text().replace("logs/", f"{directory}/"))
        options = {
            "node.name": f"node-{node}",
            "path.data": directory / "data",
            "path.logs": directory,
            "network.host": "127.0.0.1",
            "http.port": self.settings.first_port + node,
            "transport.port": self.get_peer_port(node),
            "discovery.seed_hosts": ",".join(f"127.0.0.1:{self.get_peer_port(other)}" for other in range(NODE_COUNT)),
            "cluster.initial_cluster_manager_nodes": ",".join(f"node-{other}" for other in range(NODE_COUNT)),
            "cluster.routing.allocation.disk.threshold_enabled": "false",
            "search.default_allow_partial_results": "false",
            # Splitting a shard's search over threads lowers latency on idle cores, and throughput on busy ones.
            "search.concurrent_segment_search.mode": "none",
        }
        environment = {
            "OPENSEARCH_JAVA_HOME": str(self.settings.installation / "lib/jvm"),
            "OPENSEARCH_PATH_CONF": str(directory / "config"),
            "OPENSEARCH_TMPDIR": str(directory),
            "OPENSEARCH_JAVA_OPTS": f"-Xms{HEAP} -Xmx{HEAP}",
        }
        # OpenSearch requires an unprivileged user.
        user = UNPRIVILEGED_USER if os.geteuid() == 0 else None
        if user:
            shutil.chown(directory, user)
            shutil.chown(directory / "config", user)
        command = [str(home / "bin/opensearch"), *(f"-E{name}={value}" for name, value in options.items())]
        return self.run_process(command, directory, environment, user)

    def is_cluster_ready(self) -> bool:
        health = self.send("GET", "/_cluster/health")
        return bool(health["number_of_nodes"] == NODE_COUNT and health["status"] == "green")

    def load(self, workload: Workload) -> float:
        batches = workload.documents.drop_columns("vector").to_batches(BATCH_SIZE)
        bodies = [b"".join(map(self._encode_bulk_item, batch.to_pylist())) for batch in batches]
        self.create_index(OPTION_PROPERTIES if self.settings.has_options else PROPERTIES, {})
        start = time.monotonic()
        self.send_batches(bodies)
        self.send("POST", "/bench/_refresh")
        seconds = time.monotonic() - start
        self.merge_segments()
        return seconds

    def create_index(self, properties: Json, extra_settings: Json) -> None:
        settings = {
            "number_of_shards": self.settings.shard_count,
            "number_of_replicas": NODE_COUNT - 1,
            "refresh_interval": "-1",
            "sort.field": "tenant",
        }
        body = {"settings": settings | extra_settings, "mappings": {"properties": properties}}
        self.send("PUT", f"/{self.index}?wait_for_active_shards=all&timeout=5m", body)

    def merge_segments(self) -> None:
        self.send("POST", f"/{self.index}/_forcemerge?max_num_segments=1")
        self.send("PUT", f"/{self.index}/_settings", {"refresh_interval": "1s"})

    def send_batch(self, index: int, body: bytes) -> None:
        if self.send("POST", f"/{self.index}/_bulk?filter_path=errors", body, index)["errors"]:
            raise RuntimeError(f"bulk request {index} had errors")

    def _encode_bulk_item(self, document: Json) -> bytes:
        action = {"_id": str(document["id"])} | ({"routing": document["tenant"]} if self.is_routed else {})
        return orjson.dumps({"index": action}) + b"\n" + orjson.dumps(to_source(document)) + b"\n"

    async def connect(self, workload: Workload) -> Client:
        return OpenSearchClient(self)


class RoutedOpenSearch(OpenSearch):
    """Each tenant lives in one shard, so a search covers only that shard."""

    is_routed = True


class OpenSearchClient(HttpClient):
    def __init__(self, peer: OpenSearch) -> None:
        super().__init__(peer)
        self._is_routed = peer.is_routed

    def _format_routing(self, tenant: str) -> str:
        return f"&routing={tenant}" if self._is_routed else ""

    async def search(self, search: Search) -> bytes:
        path = f"/bench/_search?request_cache=false{self._format_routing(search.tenant)}"
        return await self.send("POST", path + LOCAL_PREFERENCE, to_search_body(search))

    async def count_hits(self, search: Search) -> int:
        return len(orjson.loads(await self.search(search))["hits"]["hits"])

    async def write(self, write: Json) -> None:
        target = f"{write['id']}?refresh=false{self._format_routing(write['tenant'])}"
        if write["op"] == "put":
            await self.send("PUT", f"/bench/_doc/{target}", to_source(flatten_put(write)))
        elif write["op"] == "patch":
            path = f"/bench/_update/{target}&retry_on_conflict=10"
            await self.send("POST", path, {"doc": write["metadata"]}, allows_missing=True)
        else:
            await self.send("DELETE", f"/bench/_doc/{target}", allows_missing=True)
