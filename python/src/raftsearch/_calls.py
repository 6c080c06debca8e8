"""The calls of the HTTP API, written once for the synchronous and the asynchronous client."""

import base64
import copy
import threading
import uuid
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, Literal, Self, Unpack
from urllib.parse import quote

from ._encoding import encode_json
from ._errors import ApiError, RaftsearchError, UnavailableError, parse_error
from ._retries import Call, Cluster, Outcome, Request
from ._types import (
    BulkError,
    BulkLine,
    BulkResult,
    CollectionInfo,
    Document,
    Hit,
    Json,
    ScrollOptions,
    ScrollPage,
    SearchOptions,
    SearchResult,
    Selection,
    Text,
    Vector,
    WriteOptions,
    WriteResult,
    parse_result,
)

_ADMINISTRATION_TIMEOUT = 60.0
_DEFAULT_TIMEOUT_MS = 5000
_SEARCH_TIMEOUT_MS = 1000
_DELETION_TIMEOUT_MS = 60_000
_TENANT_PAGE_SIZE = 10_000
_TOKEN_CHECKSUM_BYTES = 4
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
        field_weights: Mapping[str, float] | None = None,
    ) -> Call[CollectionInfo]:
        """Create a collection. Repeating it with equal settings succeeds."""
        settings = {"dimensions": dimensions, "metric": metric, "shards": shards, "replicas": replicas}
        body = encode_json(
            settings | {"multi_tenant": multi_tenant, "analyzer": analyzer, "field_weights": field_weights or {}}
        )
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

    def _set_alias(self, alias: str, collection: str) -> Call[None]:
        """Create an alias, or move it to another collection atomically."""
        yield from self._send("PUT", f"/v1/aliases/{_escape(alias)}", encode_json({"collection": collection}))

    def _list_aliases(self) -> Call[dict[str, str]]:
        """Return the collection of each alias."""
        return dict((yield from self._send("GET", "/v1/aliases"))["aliases"])

    def _remove_alias(self, alias: str) -> Call[None]:
        """Remove an alias. Its collection stays."""
        yield from self._send("DELETE", f"/v1/aliases/{_escape(alias)}")

    def _get_nodes(self) -> Call[list[Json]]:
        """Return the id, zone and state of each node."""
        return list((yield from self._send("GET", "/v1/cluster"))["nodes"])


def _parse_token(token: str) -> tuple[int, int]:
    """Return the shard and the log index of a token, whose fields after the format version are LEB128 integers."""
    numbers, number, shift = [], 0, 0
    for byte in base64.urlsafe_b64decode(token + "==")[1:-_TOKEN_CHECKSUM_BYTES]:
        number, shift = number | (byte & 0x7F) << shift, shift + 7
        if byte < 0x80:
            numbers.append(number)
            number, shift = 0, 0
    _collection, shard, index = numbers
    return shard, index


class _SessionTokens:
    """The newest token of each shard."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._newest: dict[int, tuple[int, str]] = {}

    def add_token(self, token: str, shard: int, index: int) -> None:
        with self._lock:
            self._newest[shard] = max(self._newest.get(shard, (0, "")), (index, token))

    def add_tokens(self, tokens: Iterable[str]) -> None:
        for token in tokens:
            self.add_token(token, *_parse_token(token))

    def list_tokens(self) -> list[str]:
        with self._lock:
            return [token for _, token in self._newest.values()]


class CollectionCalls:
    """Calls that concern the documents of one collection."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        self.name = name
        self._cluster = cluster
        self._path = _format_collection_path(name)
        self._session: _SessionTokens | None = None

    def start_session(self, tokens: Iterable[str] = ()) -> Self:
        """Return a new session: a handle whose searches reflect its own writes and those of `tokens`."""
        session = copy.copy(self)
        session._session = _SessionTokens()
        session._session.add_tokens(tokens)
        return session

    @property
    def tokens(self) -> list[str]:
        """The session's newest token of each shard. Another process can start a session with them."""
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

    def _get_many(self, ids: Sequence[str], *, tenant: str | None = None) -> Call[list[Document | None]]:
        """Return the document of each of up to 10,000 `ids`, in order, or None where it does not exist."""
        body = yield from self._send("POST", "mget", _DEFAULT_TIMEOUT_MS, encode_json({"tenant": tenant, "ids": ids}))
        return [document and parse_result(Document, document) for document in body["documents"]]

    def _count(self, text: str | None = None, **selection: Unpack[Selection]) -> Call[int]:
        """Count the documents that match `text` and the filter."""
        return int((yield from self._query("count", {"text": text, **selection}, _DEFAULT_TIMEOUT_MS))["count"])

    def _scroll(self, text: str | None = None, **options: Unpack[ScrollOptions]) -> Call[ScrollPage]:
        """Return one page of the documents that match `text` and the filter."""
        body = yield from self._query("scroll", {"text": text, **options}, _DEFAULT_TIMEOUT_MS)
        return ScrollPage([parse_result(Document, document) for document in body["documents"]], body["cursor"])

    def _delete_by_query(self, text: str | None = None, **selection: Unpack[Selection]) -> Call[int]:
        """Delete the documents that match `text` and the filter, and return how many the last attempt deleted."""
        return self._record_deletion(self._query("delete_by_query", {"text": text, **selection}, _DELETION_TIMEOUT_MS))

    def _delete_tenant(self, tenant: str) -> Call[int]:
        """Delete all documents of `tenant`, and return how many the last attempt deleted."""
        return self._record_deletion(self._send("DELETE", f"tenants/{_escape(tenant)}", _DELETION_TIMEOUT_MS))

    def _list_tenants(self) -> Call[dict[str, int]]:
        """Return the document count of each tenant that has documents."""
        counts, after = {}, ""
        while after is not None:
            body = yield from self._send("GET", "tenants", _DEFAULT_TIMEOUT_MS, after=after, limit=_TENANT_PAGE_SIZE)
            counts.update({item["tenant"]: item["document_count"] for item in body["tenants"]})
            after = body["next"]
        return counts

    def _purge(self, *, timeout_ms: int = _DELETION_TIMEOUT_MS) -> Call[None]:
        """Remove deleted and replaced documents from the disks of all nodes."""
        yield from self._send("POST", "purge", timeout_ms, timeout_ms=timeout_ms)

    def _record_deletion(self, call: Call[Json]) -> Call[int]:
        body = yield from call
        if self._session:
            self._session.add_tokens(body["tokens"])
        return int(body["deleted"])

    def _send(self, method: str, route: str, timeout_ms: int, body: bytes = b"", /, **parameters: object) -> Call[Json]:
        return self._cluster.send_idempotent(
            Request(method, f"{self._path}/{route}", timeout_ms / 1000, body, parameters)
        )

    def _query(self, route: str, body: Json, default_timeout_ms: int) -> Call[Json]:
        """Send a selection with the session's tokens."""
        tokens = [*body.get("tokens", ()), *self.tokens]
        timeout_ms = body.get("timeout_ms", default_timeout_ms)
        return self._send("POST", route, timeout_ms, encode_json(body | {"tokens": tokens}))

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
            self._session.add_token(outcome.token, outcome.shard, outcome.version)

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
