"""The calls of the HTTP API, written once for the synchronous and the asynchronous client."""

import copy
import threading
import uuid
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, Literal, Self, Unpack
from urllib.parse import quote

from ._errors import ApiError, RaftsearchError, UnavailableError, parse_error
from ._retries import Call, Cluster, Outcome, Request, encode_json
from ._types import (
    BulkError,
    BulkLine,
    BulkResult,
    CollectionInfo,
    Document,
    Hit,
    Json,
    SearchOptions,
    SearchResult,
    Text,
    Vector,
    WriteOptions,
    WriteResult,
    parse_result,
)

_ADMINISTRATION_TIMEOUT = 60.0
_DEFAULT_TIMEOUT_MS = 5000
_SEARCH_TIMEOUT_MS = 1000
_BULK_REQUEST_BYTES = 4 << 20


def _escape(segment: str) -> str:
    """Percent-encode a path segment. Dots are included, because `.` and `..` would be removed from the path."""
    return quote(segment, safe="").replace(".", "%2E")


def _format_collection_path(name: str) -> str:
    return f"/v1/collections/{_escape(name)}"


class ClusterCalls:
    """Calls that concern the cluster and whole collections."""

    _cluster: Cluster

    def _send(self, method: str, path: str, body: bytes = b"", **parameters: object) -> Call[Json]:
        return self._cluster.send_idempotent(Request(method, path, _ADMINISTRATION_TIMEOUT, body, parameters))

    def _create_collection(
        self,
        name: str,
        dimensions: int,
        *,
        metric: Literal["cosine", "dot", "l2"] = "cosine",
        shards: int | None = None,
        replicas: int | None = None,
        multi_tenant: bool = False,
        analyzer: str = "standard",
    ) -> Call[CollectionInfo]:
        """Create a collection. Repeating it with equal settings succeeds."""
        settings = {"dimensions": dimensions, "metric": metric, "shards": shards, "replicas": replicas}
        body = encode_json(settings | {"multi_tenant": multi_tenant, "analyzer": analyzer})
        return parse_result(CollectionInfo, (yield from self._send("PUT", _format_collection_path(name), body)))

    def _get_collection(self, name: str) -> Call[CollectionInfo]:
        """Return a collection's settings and document count."""
        return parse_result(CollectionInfo, (yield from self._send("GET", _format_collection_path(name))))

    def _list_collections(self) -> Call[list[str]]:
        """Return the names of all collections."""
        return list((yield from self._send("GET", "/v1/collections"))["collections"])

    def _drop_collection(self, name: str) -> Call[None]:
        """Drop a collection with all its documents."""
        yield from self._send("DELETE", _format_collection_path(name))

    def _get_shards(self, name: str, *, digest: bool = False) -> Call[list[Json]]:
        """Return the leader and the replicas of each shard of a collection."""
        return list((yield from self._send("GET", f"{_format_collection_path(name)}/shards", digest=digest))["shards"])

    def _get_nodes(self) -> Call[list[Json]]:
        """Return the id, zone and state of each node."""
        return list((yield from self._send("GET", "/v1/cluster"))["nodes"])


class _SessionTokens:
    """The newest write of each shard."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._writes: dict[int, WriteResult] = {}

    def add_write(self, write: WriteResult) -> None:
        with self._lock:
            self._writes[write.shard] = max(self._writes.get(write.shard, write), write, key=lambda item: item.version)

    def list_tokens(self) -> list[str]:
        with self._lock:
            return [write.token for write in self._writes.values()]


class CollectionCalls:
    """Calls that concern the documents of one collection."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        self.name = name
        self._cluster = cluster
        self._path = _format_collection_path(name)
        self._session: _SessionTokens | None = None

    def start_session(self) -> Self:
        """Return a new session: a handle whose searches reflect all writes that were made through it."""
        session = copy.copy(self)
        session._session = _SessionTokens()
        return session

    @property
    def tokens(self) -> list[str]:
        """The session's newest token of each shard. Another process can pass them to a search."""
        return self._session.list_tokens() if self._session else []

    def _put(
        self,
        id: str,
        *,
        text: Text | None = None,
        vector: Vector | None = None,
        metadata: Mapping[str, Any] | None = None,
        **options: Unpack[WriteOptions],
    ) -> Call[WriteResult]:
        """Create or replace a whole document."""
        return self._write("PUT", id, encode_json({"text": text, "vector": vector, "metadata": metadata}), options)

    def _patch(
        self,
        id: str,
        *,
        text: Text | None = None,
        vector: Vector | None = None,
        metadata: Mapping[str, Any] | None = None,
        **options: Unpack[WriteOptions],
    ) -> Call[WriteResult]:
        """Merge `metadata` into a document, where None removes a key, and replace `text` and `vector` if given."""
        return self._write("PATCH", id, encode_json({"text": text, "vector": vector, "metadata": metadata}), options)

    def _delete(self, id: str, **options: Unpack[WriteOptions]) -> Call[WriteResult]:
        """Delete a document, if it exists."""
        return self._write("DELETE", id, b"", options)

    def _get(self, id: str, *, tenant: str | None = None) -> Call[Document | None]:
        """Return the current version of a document, or None if it does not exist."""
        request = Request("GET", self._format_path(id), _DEFAULT_TIMEOUT_MS / 1000, parameters={"tenant": tenant})
        try:
            return parse_result(Document, (yield from self._cluster.send_idempotent(request)))
        except ApiError as error:
            if error.code == "not_found":
                return None
            raise

    def _write_bulk(
        self, lines: Iterable[BulkLine], *, timeout_ms: int = 30_000, raise_on_error: bool = True
    ) -> Call[BulkResult]:
        """Apply each of `lines` at most once, in requests of about 4 MiB that are sent one after another.

        Raises:
            BulkError: If a line failed and `raise_on_error` is true. The other lines were applied.
            UnavailableError: If no node could be reached. The lines of earlier requests were applied.
        """
        result = BulkResult([])
        for batch in _split_batches(lines):
            parameters = {"timeout_ms": timeout_ms}
            body = b"\n".join(batch)
            request = Request("POST", f"{self._path}/bulk", timeout_ms / 1000, body, parameters, uuid.uuid4().hex)
            for outcome in (yield from self._cluster.send_write(request, len(batch), _parse_bulk_items)):
                if not isinstance(outcome, WriteResult | ApiError):
                    raise UnavailableError(f"the lines from index {len(result.items)} were not sent: {outcome}")
                self._record_outcome(outcome)
                result.items.append(outcome)
        if raise_on_error and result.errors:
            raise BulkError(result)
        return result

    def _search(
        self, text: str | None = None, *, vector: Vector | None = None, **options: Unpack[SearchOptions]
    ) -> Call[SearchResult]:
        """Search by keywords, by vector, or by both. A session adds its tokens."""
        body = yield from self._query("search", {"text": text, "vector": vector, **options}, _SEARCH_TIMEOUT_MS)
        return parse_result(SearchResult, body | {"hits": [parse_result(Hit, hit) for hit in body["hits"]]})

    def _query(self, route: str, body: Json, default_timeout_ms: int) -> Call[Json]:
        """Send a read-only POST that carries the session's tokens."""
        tokens = [*body.get("tokens", ()), *self.tokens]
        timeout = body.get("timeout_ms", default_timeout_ms) / 1000
        request = Request("POST", f"{self._path}/{route}", timeout, encode_json(body | {"tokens": tokens}))
        return self._cluster.send_idempotent(request)

    def _write(self, method: str, id: str, body: bytes, options: WriteOptions) -> Call[WriteResult]:
        parameters: Json = dict(options)
        key = parameters.pop("idempotency_key", None) or uuid.uuid4().hex
        timeout = options.get("timeout_ms", _DEFAULT_TIMEOUT_MS) / 1000
        request = Request(method, self._format_path(id), timeout, body, parameters, key)
        [outcome] = yield from self._cluster.send_write(request, 1, lambda body: [parse_result(WriteResult, body)])
        if isinstance(outcome, RaftsearchError):
            raise outcome
        self._record_outcome(outcome)
        return outcome

    def _record_outcome(self, outcome: Outcome) -> None:
        if self._session and isinstance(outcome, WriteResult):
            self._session.add_write(outcome)

    def _format_path(self, id: str) -> str:
        if not isinstance(id, str) or not id:
            raise ValueError(f"`id` is {id!r}, but it must be a non-empty string")
        return f"{self._path}/documents/{_escape(id)}"


def _split_batches(lines: Iterable[BulkLine]) -> Iterator[list[bytes]]:
    batch: list[bytes] = []
    byte_count = 0
    for line in lines:
        batch.append(encode_json(line))
        byte_count += len(batch[-1])
        if byte_count >= _BULK_REQUEST_BYTES:
            yield batch
            batch, byte_count = [], 0
    if batch:
        yield batch


def _parse_bulk_items(body: Json) -> list[Outcome]:
    return [
        parse_error(item["error"]) if "error" in item else parse_result(WriteResult, item) for item in body["items"]
    ]
