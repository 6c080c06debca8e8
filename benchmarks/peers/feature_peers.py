"""raftsearch and OpenSearch with the fields and the searches of `feature_workload`."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import orjson

import feature_workload as features
from peers import opensearch, raftsearch
from peers.base import LOAD_CONCURRENCY, NODE_COUNT, Client
from workload import LIMIT, Json, Search, Workload

METADATA_KEYS = (*raftsearch.METADATA_KEYS, "ticket", "language")
HISTOGRAM_INTERVAL = "month"


def iterate_batches(workload: Workload, size: int) -> Iterator[list[Json]]:
    for start in range(0, len(workload.documents), size):
        documents = workload.documents.slice(start, size).drop_columns("vector").to_pylist()
        vectors = workload.vectors[start : start + size]
        yield [features.add_fields(row) | {"vector": vector} for row, vector in zip(documents, vectors, strict=True)]


def encode_lines(lines: list[Json]) -> bytes:
    return b"".join(orjson.dumps(line, option=orjson.OPT_SERIALIZE_NUMPY | orjson.OPT_APPEND_NEWLINE) for line in lines)


class FeatureRaftsearch(raftsearch.Raftsearch):
    def load_collection(self, workload: Workload, name: str) -> None:
        self.collection = f"/v1/collections/{name}"
        has_languages = name == features.get_collection(features.LANGUAGE_KIND)
        settings = {"dimensions": workload.vectors.shape[1], "shards": self.settings.shard_count, "multi_tenant": True}
        self.send("PUT", self.collection, settings | ({"analyzer": "multilingual"} if has_languages else {}))

        def to_line(document: Json) -> Json:
            line = raftsearch.to_bulk_line(document, METADATA_KEYS)
            return line | {"vector": None} if has_languages else line

        batches = iterate_batches(workload, raftsearch.BATCH_SIZE)
        self.send_batches(encode_lines(list(map(to_line, batch))) for batch in batches)
        self.wait_until_idle()

    def set_synonyms(self, workload: Workload) -> None:
        synonyms = features.list_synonyms(workload)
        body = {"rules": [{"terms": [alias], "also_finds": entries} for alias, entries in synonyms.items()]}
        paths = (f"{raftsearch.COLLECTION}/synonyms?tenant={name}" for name in workload.documents["tenant"].unique())
        with ThreadPoolExecutor(LOAD_CONCURRENCY) as pool:
            list(pool.map(lambda path: self.send("PUT", path, body), paths))

    async def connect(self, workload: Workload) -> Client:
        return FeatureRaftsearchClient(self)


class FeatureRaftsearchClient(raftsearch.RaftsearchClient):
    async def search(self, search: Search) -> bytes:
        body: Json = {"tenant": search.tenant, "text": features.format_text(search)}
        if search.is_filtered:
            body["filter"] = {"status": "open"}
        if search.kind in features.HYBRID_KINDS:
            body["vector"] = search.vector
        match search.kind.removeprefix("hybrid_"):
            case "filter_boost":
                body["boosts"] = [{"filter": {"priority": features.BOOSTED_PRIORITY}, "weight": features.BOOST_WEIGHT}]
            case "recency_boost":
                recency = {
                    "recency": "created_at",
                    "half_life": features.HALF_LIFE,
                    "origin": features.LATEST_TIMESTAMP,
                }
                body["boosts"] = [recency | {"weight": features.BOOST_WEIGHT}]
            case "group":
                body["group_by"] = "ticket"
            case "shared":
                body["shared_tenant"] = features.choose_shared_tenant(search)
            case "histogram":
                body["facets"] = [{"key": "created_at", "interval": HISTOGRAM_INTERVAL}]
            case "ranges":
                body["facets"] = [{"key": "created_at", "ranges": [{"from": start} for start in features.RANGE_STARTS]}]
            case "language":
                body["language"] = features.choose_language(search)
        return await self.send("POST", f"/v1/collections/{features.get_collection(search.kind)}/search", body)


class FeatureOpenSearch(opensearch.RoutedOpenSearch):
    """It has one field per language, and one set of synonyms for all tenants."""

    def load_collection(self, workload: Workload, name: str) -> None:
        self.index = name
        has_languages = name == features.get_collection(features.LANGUAGE_KIND)
        rules = [
            f"{alias} => {', '.join([alias, *entries])}" for alias, entries in features.list_synonyms(workload).items()
        ]
        analysis = {
            "filter": {"synonyms": {"type": "synonym_graph", "synonyms": rules}},
            "analyzer": {"synonyms": {"tokenizer": "standard", "filter": ["lowercase", "synonyms"]}},
        }
        properties = opensearch.PROPERTIES | {
            "text": {"type": "text"},
            "created_at": {"type": "date", "format": "epoch_second"},
            "ticket": {"type": "long"},
            **{language: {"type": "text", "analyzer": language} for language in features.LANGUAGES},
        }
        self.create_index(properties, {"analysis": analysis, "number_of_replicas": 0})

        def to_lines(document: Json) -> list[Json]:
            source = opensearch.to_source(document) | {"ticket": document["ticket"]}
            if has_languages:
                source[document["language"]] = source.pop("text")
            return [{"index": {"_id": str(document["id"]), "routing": document["tenant"]}}, source]

        batches = iterate_batches(workload, opensearch.BATCH_SIZE)
        self.send_batches(encode_lines([line for row in batch for line in to_lines(row)]) for batch in batches)
        self.send("POST", f"/{name}/_refresh")
        self.merge_segments()
        self.send("POST", f"/{name}/_flush")
        # Copying the merged segments is three times as fast as indexing every replica.
        self.send("PUT", "/_cluster/settings", {"transient": {"indices.recovery.max_bytes_per_sec": "2gb"}})
        self.send("PUT", f"/{name}/_settings", {"number_of_replicas": NODE_COUNT - 1})
        self.send("GET", f"/_cluster/health/{name}?wait_for_status=green&timeout=5m")

    async def connect(self, workload: Workload) -> Client:
        return FeatureOpenSearchClient(self)


class FeatureOpenSearchClient(opensearch.OpenSearchClient):
    async def search(self, search: Search) -> bytes:
        tenants = [search.tenant] + [features.choose_shared_tenant(search)] * (search.kind == "shared")
        field = features.choose_language(search) if search.kind == features.LANGUAGE_KIND else "text"
        text = {"query": features.format_text(search)} | ({"analyzer": "synonyms"} if search.kind == "synonyms" else {})
        tenant_filter = {"terms": {"tenant": tenants}} if len(tenants) > 1 else {"term": {"tenant": search.tenant}}
        filters = [tenant_filter] + [{"term": {"status": "open"}}] * search.is_filtered
        query = {"bool": {"must": {"match": {field: text}}, "filter": filters}}
        body: Json = {"size": LIMIT, "track_total_hits": False, "query": query}
        functions: list[Json] = []
        match search.kind:
            case "filter_boost":
                functions = [
                    {"filter": {"term": {"priority": features.BOOSTED_PRIORITY}}, "weight": features.BOOST_WEIGHT}
                ]
            case "recency_boost":
                decay = {"created_at": {"origin": str(features.LATEST_TIME), "scale": features.HALF_LIFE}}
                functions = [{"weight": 1}, {"exp": decay, "weight": features.BOOST_WEIGHT - 1}]
            case "group":
                body["collapse"] = {"field": "ticket"}
            case "histogram":
                options = {"field": "created_at", "calendar_interval": HISTOGRAM_INTERVAL, "min_doc_count": 1}
                body["aggs"] = {"created_at": {"date_histogram": options}}
            case "ranges":
                ranges = [{"from": str(start)} for start in features.RANGE_STARTS]
                body["aggs"] = {"created_at": {"date_range": {"field": "created_at", "ranges": ranges}}}
        if functions:
            body["query"] = {"function_score": {"query": query, "functions": functions, "score_mode": "sum"}}
        path = f"/{features.get_collection(search.kind)}/_search?request_cache=false&routing={','.join(tenants)}"
        return await self.send("POST", path + opensearch.LOCAL_PREFERENCE, body)
