"""The calls of the HTTP API, written once for the synchronous and the asynchronous client."""

import copy
import dataclasses
import hashlib
import uuid
from collections.abc import Iterable, Mapping, Sequence
from types import EllipsisType
from typing import Any, Literal, Self, Unpack

from ._bulk import write_lines
from ._encoding import check_list, encode_json, format_identifier
from ._errors import ApiError, OutcomeUnknownError, RaftsearchError, UnavailableError, check_coverage, parse_error
from ._paths import escape_segment, is_path_safe
from ._retries import Call, Cluster, Outcome, Request
from ._session import SessionTokens, list_collections
from ._types import (
    BulkError,
    BulkInterruptedError,
    BulkLine,
    BulkResult,
    ChangesPage,
    Chunk,
    ChunkInput,
    CollectionInfo,
    CountOptions,
    DeletionResult,
    Document,
    DocumentChange,
    Hit,
    Identifier,
    Json,
    ReindexStatus,
    Role,
    RoleStatus,
    ScrollOptions,
    ScrollPage,
    SearchOptions,
    SearchResult,
    Selection,
    ShardPage,
    SynonymRule,
    Text,
    Vector,
    VectorType,
    WriteOptions,
    WriteResult,
    parse_result,
)

_ADMINISTRATION_TIMEOUT = 60.0
_DEFAULT_TIMEOUT_MS = 5000
_SEARCH_TIMEOUT_MS = 1000
_CHANGES_TIMEOUT_MS = 10_000
_DELETION_TIMEOUT_MS = 60_000
_TENANT_PAGE_SIZE = 10_000
_MAX_IDS_PER_REQUEST = 10_000
_MAX_IMPORTED_VERSIONS = 1024
_MAX_COPIED_KEYS = 500
_BULK_TIMEOUT_MS = 30_000
_MAX_TOKENS = 4096
_MAX_UNCHANGED_RESOLUTIONS = 16
_REINDEX_POLL_INTERVAL = 0.25
_BULK_REQUEST_BYTES = 4 << 20


def _format_collection_path(name: str) -> str:
    return f"/v1/collections/{escape_segment('name', name)}"


def _format_alias_path(alias: str) -> str:
    return f"/v1/aliases/{escape_segment('alias', alias)}"


def _format_key_path(key_id: str) -> str:
    return f"/v1/keys/{escape_segment('key_id', key_id)}"


def _format_tenant(tenant: Identifier | None) -> str | None:
    return None if tenant is None else format_identifier("tenant", tenant)


def _require_identifier(parameter: str, value: Identifier) -> str:
    if not (text := format_identifier(parameter, value)):
        raise ValueError(f"`{parameter}` is '', but it must not be empty")
    return text


def _create_cancellation_error(name: str, info: CollectionInfo) -> RaftsearchError:
    cause = f": {info.reindex_error}" if info.reindex_error else ""
    return RaftsearchError(f"the reindex of collection {name!r} was cancelled{cause}")


def _parse_collection(body: Json) -> CollectionInfo:
    parts = {"reindex": ReindexStatus, "role": RoleStatus}
    parsed = {name: parse_result(result_type, body[name]) for name, result_type in parts.items() if body.get(name)}
    return parse_result(CollectionInfo, body | parsed)


def _parse_shard_page(page: Json) -> ShardPage:
    lists: Json = {name: page.get(name, []) for name in ("hashes", "deleted_versions", "children")}
    changes = [parse_result(DocumentChange, change) for change in page.get("changes", [])]
    error = parse_error(page["error"]) if "error" in page else None
    return parse_result(ShardPage, page | lists | {"changes": changes, "error": error})


def _fetch_initial_token(cluster: Cluster, collection_path: str) -> Call[str]:
    """Return a token that stands for no write, and that any other collection refuses."""
    path, body = f"{collection_path}/resolve_tokens", encode_json({"tokens": []})
    request = Request("POST", path, _ADMINISTRATION_TIMEOUT, body, {"pin_collection": True})
    return str((yield from cluster.send_idempotent(request))["tokens"][0])


def _is_same_generation(first_pin: str | None, second_pin: str | None) -> bool:
    """Return whether no reindex lies between two pins. A split changes a pin's shard, but not its collection id."""
    return bool(first_pin and second_pin and len(list_collections([first_pin, second_pin])) == 1)


class ClusterCalls:
    """Calls that concern the cluster and whole collections."""

    _cluster: Cluster

    def _send(self, method: str, path: str, body: bytes = b"", **parameters: object) -> Call[Json]:
        send = self._cluster.send_idempotent if method == "GET" else self._cluster.send_mutation
        return send(Request(method, path, _ADMINISTRATION_TIMEOUT, body, parameters))

    def _delete_resource(self, resource: str, path: str) -> Call[Json]:
        return self._cluster.send_mutation(Request("DELETE", path, _ADMINISTRATION_TIMEOUT, resource=resource))

    def _create_collection(
        self,
        name: str,
        dimensions: int,
        *,
        metric: Literal["cosine", "dot", "l2"] = "cosine",
        vector_type: VectorType = "f32",
        shards: int | None = None,
        replicas: int | None = None,
        multi_tenant: bool = False,
        routing: Literal["hash", "tenant"] = "hash",
        tenant_sizes: Mapping[str, int] | None = None,
        max_shard_documents: int | None = None,
        analyzer: str = "standard",
        field_weights: Mapping[str, float] | None = None,
        role: Role = "primary",
    ) -> Call[CollectionInfo]:
        """Create a collection. Repeating it with equal settings succeeds.

        With `routing="tenant"`, a tenant lies in as few shards as it fills. `tenant_sizes` then has the expected
        document count of each tenant, from which the shards' ranges are cut.
        """
        settings: Json = {"dimensions": dimensions, "metric": metric, "shards": shards, "replicas": replicas}
        # Nodes of release 0.3.0 refuse these fields.
        settings |= {} if vector_type == "f32" else {"vector_type": vector_type}
        settings |= {} if max_shard_documents is None else {"max_shard_documents": max_shard_documents}
        settings |= {} if role == "primary" else {"role": role}
        if routing != "hash" or tenant_sizes:
            settings |= {"routing": routing, "tenant_sizes": dict(tenant_sizes or {})}
        body = encode_json(
            settings | {"multi_tenant": multi_tenant, "analyzer": analyzer, "field_weights": field_weights or {}}
        )
        return parse_result(CollectionInfo, (yield from self._send("PUT", _format_collection_path(name), body)))

    def _get_collection(self, name: str) -> Call[CollectionInfo]:
        """Return a collection's settings, its document count and the progress of a reindex."""
        return _parse_collection((yield from self._send("GET", _format_collection_path(name))))

    def _reindex(
        self,
        name: str,
        *,
        shards: int | None = None,
        routing: Literal["hash", "tenant"] | None = None,
        analyzer: str | None = None,
        vector_type: VectorType | None = None,
        max_documents_per_second: int | None = None,
        wait: bool = True,
    ) -> Call[CollectionInfo]:
        """Change the shard count, the routing, the analyzer or the vector type while the collection serves.

        `routing="tenant"` also replaces ranges that no longer fit the tenants' sizes.
        With `wait`, returns once the collection has the new settings. Otherwise `get_collection` shows the progress.

        Raises:
            OutcomeUnknownError: If the cluster did not answer during the wait, or `name` is an alias that has moved
                and the API key may not list aliases. The reindex continues.
            RaftsearchError: If the reindex was cancelled meanwhile.
        """
        body = encode_json(
            {"shards": shards, "analyzer": analyzer, "max_documents_per_second": max_documents_per_second}
            | ({"vector_type": vector_type} if vector_type else {})
            | ({"routing": routing} if routing else {})
        )
        # An alias may move during the wait.
        path = _format_collection_path((yield from self._resolve_alias(name)) if wait else name)
        pin = (yield from self._fetch_pin(path)) if wait else None
        start_request = Request("POST", f"{path}/reindex", _ADMINISTRATION_TIMEOUT, body, pin=pin)
        poll_request = Request("GET", path, _ADMINISTRATION_TIMEOUT, pin=pin)
        info = _parse_collection((yield from self._cluster.send_mutation(start_request)))
        must_replace_shards = wait and pin and info.reindex and info.reindex.phase != "switching"
        while wait and (status := info.reindex):
            yield _REINDEX_POLL_INTERVAL
            expected = (status.shards, status.analyzer, status.vector_type)
            try:
                info = _parse_collection((yield from self._cluster.send_idempotent(poll_request)))
            except (ApiError, UnavailableError) as error:
                if not (error.is_transient or (isinstance(error, ApiError) and error.code == "invalid_token")):
                    raise
                message = f"the reindex of collection {name!r} has begun, but its status is unknown: {error}"
                raise OutcomeUnknownError("outcome_unknown", message) from error
            if info.reindex and (info.reindex.shards, info.reindex.analyzer, info.reindex.vector_type) == expected:
                continue
            shard_count = info.shards
            # The new shards may have been split already.
            if shard_count > status.shards and pin and not _is_same_generation(pin, (yield from self._fetch_pin(path))):
                shard_count = status.shards
            if (shard_count, info.analyzer, info.vector_type) != expected or status.analyzer_version not in (
                None,
                info.analyzer_version,
            ):
                raise _create_cancellation_error(name, info)
            break
        # New ranges change no setting, so only the shards' identity shows whether they have taken over.
        if must_replace_shards and _is_same_generation(pin, (yield from self._fetch_pin(path))):
            raise _create_cancellation_error(name, info)
        return dataclasses.replace(info, name=name)

    def _fetch_pin(self, collection_path: str) -> Call[str | None]:
        """Return a token that identifies the collection, or None if the node refuses the request."""
        try:
            return (yield from _fetch_initial_token(self._cluster, collection_path))
        except ApiError as error:
            if error.is_transient:
                raise
            return None

    def _resolve_alias(self, name: str) -> Call[str]:
        """Return the collection of the alias `name`, or `name` if it is none or the API key may not list aliases."""
        try:
            return (yield from self._list_aliases()).get(name, name)
        except ApiError as error:
            if error.is_transient:
                raise
            return name

    def _cancel_reindex(self, name: str) -> Call[None]:
        """Cancel a reindex that has not switched yet, and discard its copy."""
        yield from self._send("POST", f"{_format_collection_path(name)}/reindex/cancel")

    def _split_shard(self, name: str, shard: int) -> Call[list[int]]:
        """Split `shard` online, and return the two shards that replace it. Repeating it returns the same ones."""
        return list(
            (yield from self._send("POST", f"{_format_collection_path(name)}/shards/{shard:d}/split"))["shards"]
        )

    def _update_settings(
        self,
        name: str,
        *,
        replicas: int | None = None,
        field_weights: Mapping[str, float] | None = None,
        max_shard_documents: int | None = None,
    ) -> Call[CollectionInfo]:
        """Change the replica count, the default field weights or the size at which shards split, in place."""
        # Nodes of release 0.3.0 refuse this field.
        limit = {} if max_shard_documents is None else {"max_shard_documents": max_shard_documents}
        body = encode_json({"replicas": replicas, "field_weights": field_weights, **limit})
        return _parse_collection((yield from self._send("PATCH", _format_collection_path(name), body)))

    def _list_collections(self) -> Call[list[str]]:
        """Return the names of all collections."""
        return list((yield from self._send("GET", "/v1/collections"))["collections"])

    def _drop_collection(self, name: str) -> Call[None]:
        """Drop a collection with all its documents."""
        yield from self._delete_resource("collection", _format_collection_path(name))

    def _get_shards(self, name: str, *, digest: bool = False, tenant: str | None = None) -> Call[list[Json]]:
        """Return the range, the leader and the replicas of each shard, or of those that can hold `tenant`.

        A shard also has its `documents`, its `bytes`, and its `load` in CPU cores, unless the API key has a filter or
        hidden fields.
        """
        path = f"{_format_collection_path(name)}/shards"
        return list((yield from self._send("GET", path, digest=digest, tenant=tenant))["shards"])

    def _get_role(self, name: str, *, tenant: Identifier | None = None) -> Call[RoleStatus]:
        """Return the role of a collection or of its `tenant`, and the progress of its follower."""
        path = f"{_format_collection_path(name)}/role"
        return parse_result(RoleStatus, (yield from self._send("GET", path, tenant=_format_tenant(tenant))))

    def _set_role(
        self,
        name: str,
        role: Role,
        *,
        tenant: Identifier | None = None,
        follower: str | None = None,
        replaces: str | None = None,
        if_role: Role | None = None,
        if_change_id: str | None = None,
    ) -> Call[RoleStatus]:
        """Set the role of a collection or of its `tenant`. Afterward no write that the role rules out is applied."""
        conditions = {"replaces": replaces, "if_role": if_role, "if_change_id": if_change_id}
        path, body = (
            f"{_format_collection_path(name)}/role",
            encode_json({"role": role, "follower": follower, **conditions}),
        )
        return parse_result(RoleStatus, (yield from self._send("PUT", path, body, tenant=_format_tenant(tenant))))

    def _report_progress(self, name: str, progress: Json) -> Call[None]:
        """Store how far the follower of a standby has got."""
        yield from self._send("PUT", f"{_format_collection_path(name)}/role/progress", encode_json(progress))

    def _set_alias(self, alias: str, collection: str) -> Call[None]:
        """Create an alias, or move it to another collection atomically."""
        yield from self._send("PUT", _format_alias_path(alias), encode_json({"collection": collection}))

    def _list_aliases(self) -> Call[dict[str, str]]:
        """Return the collection of each alias."""
        return dict((yield from self._send("GET", "/v1/aliases"))["aliases"])

    def _remove_alias(self, alias: str) -> Call[None]:
        """Remove an alias. Its collection stays."""
        yield from self._delete_resource("alias", _format_alias_path(alias))

    def _list_keys(self) -> Call[list[Json]]:
        """Return all API keys, without their secrets. One that needs a confirmation has `unconfirmed`."""
        return list((yield from self._send("GET", "/v1/keys"))["keys"])

    def _confirm_key(self, key_id: str) -> Call[None]:
        """Let an API key work again that a forced recovery or an upgrade has left unconfirmed."""
        yield from self._send("POST", f"{_format_key_path(key_id)}/confirm")

    def _export_keys(self, *, tenant: str | None = None, collections: Sequence[str] | None = None) -> Call[Json]:
        """Return `keys`, the API keys with the hashes of their secrets, and the ids of those that are `omitted`."""
        check_list("collections", collections)
        export: Json = {"keys": [], "omitted": []}
        request: Json = {"tenant": tenant, "collections": collections}
        while True:
            page = yield from self._send("POST", "/v1/export_keys", encode_json(request))
            export = {name: items + page[name] for name, items in export.items()}
            if page["next"] is None:
                return export
            request["after"] = page["next"]

    def _import_keys(self, keys: Sequence[Json], *, confirm: bool = False) -> Call[None]:
        """Store exported API keys. Without `confirm`, they are refused until `confirm_key` is called."""
        for start in range(0, len(keys), _MAX_COPIED_KEYS):
            batch = list(keys[start : start + _MAX_COPIED_KEYS])
            body = encode_json({"keys": batch, "confirm": [key["id"] for key in batch if confirm]})
            yield from self._send("POST", "/v1/import_keys", body)

    def _revoke_key(self, key_id: str) -> Call[None]:
        """Revoke an API key, and return once no node accepts it."""
        yield from self._delete_resource("key", _format_key_path(key_id))

    def _get_nodes(self) -> Call[list[Json]]:
        """Return the id, zone and state of each node."""
        return list((yield from self._send("GET", "/v1/cluster"))["nodes"])


class CollectionCalls:
    """Calls that concern the documents of one collection."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        self.name = name
        self._cluster = cluster
        self._path = _format_collection_path(name)
        self._session: SessionTokens | None = None

    def start_session(self, tokens: Iterable[str] = ()) -> Self:
        """Return a new session: a handle whose searches reflect its own writes and those of `tokens`."""
        session = copy.copy(self)
        session._session = SessionTokens()
        session._session.add_tokens(tokens)
        return session

    @property
    def tokens(self) -> list[str]:
        """The tokens that stand for the session's writes. Another process can start a session with them."""
        return self._session.list_tokens() if self._session else []

    def _put(
        self,
        id: Identifier,
        *,
        text: Text | None = None,
        vector: Vector | None = None,
        metadata: Mapping[str, Any] | None = None,
        chunks: Sequence[ChunkInput | Chunk] | None = None,
        **options: Unpack[WriteOptions],
    ) -> Call[WriteResult]:
        """Create or replace a whole document."""
        return self._write("PUT", id, {"text": text, "vector": vector, "metadata": metadata, "chunks": chunks}, options)

    def _patch(
        self,
        id: Identifier,
        *,
        text: Text | None = None,
        vector: Vector | None = None,
        metadata: Mapping[str, Any] | None = None,
        append: Text | None = None,
        add: Mapping[str, Any] | None = None,
        remove: Mapping[str, Any] | None = None,
        remove_vector: bool = False,
        put_chunks: Sequence[ChunkInput | Chunk] | None = None,
        remove_chunks: Sequence[Identifier] | None = None,
        **options: Unpack[WriteOptions],
    ) -> Call[WriteResult]:
        """Merge the keys of `metadata` and the fields of `text` into a document, where None removes one.

        A `text` that is a string, and `vector`, replace the old ones. `append` is added to the text on a new line.
        `add` and `remove` edit lists in the metadata, as in `add={"tags": ["vip"]}`. The text of a document that has a
        vector changes only together with `vector` or `remove_vector`. Each of `put_chunks` replaces the whole chunk
        with its id, or else is appended.
        """
        edits: Json = {"append": append, "add": add, "remove": remove, "remove_vector": remove_vector or None}
        edits |= {"put_chunks": put_chunks, "remove_chunks": remove_chunks}
        return self._write("PATCH", id, {"text": text, "vector": vector, "metadata": metadata, **edits}, options)

    def _delete(self, id: Identifier, **options: Unpack[WriteOptions]) -> Call[WriteResult]:
        """Delete a document, if it exists."""
        return self._write("DELETE", id, {}, options)

    def _get(
        self, id: Identifier, *, tenant: Identifier | None = None, include_token: bool = False
    ) -> Call[Document | None]:
        """Return the current version of a document, or None if it does not exist.

        With `include_token`, the document has a `token` that a write can pass as `if_version`.
        """
        id, tenant = _require_identifier("id", id), _format_tenant(tenant)
        if not is_path_safe(id):
            if include_token:
                raise ValueError(f"`include_token` needs an `id` that fits into a URL's path, but `id` is {id!r}")
            return (yield from self._get_many([id], tenant=tenant))[0]
        parameters: Json = {"tenant": tenant, "include_token": include_token or None, **self._request_base64()}
        request = Request("GET", self._format_path(id), _DEFAULT_TIMEOUT_MS / 1000, parameters=parameters)
        try:
            return parse_result(Document, (yield from self._cluster.send_idempotent(request)))
        except ApiError as error:
            if error.code == "not_found" and error.reason != "unknown_route":
                return None
            raise

    def _write_bulk(
        self,
        lines: Iterable[BulkLine],
        *,
        timeout_ms: int = _BULK_TIMEOUT_MS,
        raise_on_error: bool = True,
        allow_dot_segments: bool = False,
    ) -> Call[BulkResult]:
        """Apply each of `lines` at most once, in requests of about 4 MiB that are sent one after another.

        If a proxy refuses the size of a request, smaller ones are sent. With `allow_dot_segments`, a put may have an
        id or a tenant with the path segment `.` or `..`. Once a line has a transient error or an unknown outcome, the
        lines of its document in later requests fail with the code `not_sent`, so that they cannot overtake it.

        Raises:
            BulkError: If a line failed and `raise_on_error` is true. The other lines were applied.
            BulkInterruptedError: If no node could be reached, or a line could not be read or encoded, after the first
                request. Before it, that error itself is raised.
        """
        result = BulkResult([])
        try:
            yield from write_lines(
                lines,
                lambda batch: self._send_bulk(batch, timeout_ms, uuid.uuid4().hex, allow_dot_segments),
                result,
                self._cluster,
            )
        except Exception as cause:
            if not result.items:
                raise
            message = f"the lines from index {len(result.items)} were not sent, and {len(result.errors)} before failed"
            error = BulkInterruptedError("outcome_unknown", f"{message}: {cause!r}")
            error.result = result
            raise error from cause
        if raise_on_error and result.errors:
            raise BulkError(result)
        return result

    def _search(
        self, text: str | None = None, *, vector: Vector | None = None, **options: Unpack[SearchOptions]
    ) -> Call[SearchResult]:
        """Search by keywords, by vector, or by both. A session adds its tokens."""
        body = yield from self._query("search", {"text": text, "vector": vector, **options}, _SEARCH_TIMEOUT_MS)
        return parse_result(SearchResult, body | {"hits": [parse_result(Hit, hit) for hit in body["hits"]]})

    def _get_many(self, ids: Iterable[Identifier], *, tenant: Identifier | None = None) -> Call[list[Document | None]]:
        """Return the document of each of `ids`, in order, or None where it does not exist."""
        check_list("ids", ids)
        all_ids = [format_identifier("id", id) for id in ids]
        documents: list[Any] = []
        batch_size = _MAX_IDS_PER_REQUEST
        while batch := all_ids[len(documents) : len(documents) + batch_size]:
            body = encode_json({"tenant": tenant, "ids": batch, **self._request_base64()})
            try:
                documents += (yield from self._send("POST", "mget", _DEFAULT_TIMEOUT_MS, body))["documents"]
            except ApiError as error:
                if error.code != "too_large" or len(batch) == 1:
                    raise
                batch_size = len(batch) // 2
        return [document and parse_result(Document, document) for document in documents]

    def _count(self, text: str | None = None, **selection: Unpack[CountOptions]) -> Call[int]:
        """Count the documents that match `text` and the filter."""
        body = yield from self._query("count", {"text": text, **selection}, _DEFAULT_TIMEOUT_MS)
        check_coverage(body.get("unreachable_shards", ()))
        return int(body["count"])

    def _scroll(self, text: str | None = None, **options: Unpack[ScrollOptions]) -> Call[ScrollPage]:
        """Return one page of the documents that match `text` and the filter."""
        body = yield from self._query("scroll", {"text": text, **options}, _DEFAULT_TIMEOUT_MS)
        check_coverage(body.get("unreachable_shards", ()))
        return ScrollPage([parse_result(Document, document) for document in body["documents"]], body["cursor"])

    def _read_changes(
        self,
        cursor: str | None = None,
        *,
        tenant: Identifier | None = None,
        limit: int | None = None,
        include_vector: bool = False,
        include_deletions: bool = True,
        timeout_ms: int = _CHANGES_TIMEOUT_MS,
    ) -> Call[ChangesPage]:
        """Return the changes after `cursor`, which may be "now". Without one, begin with all documents.

        Raises:
            CursorExpiredError: If the feed cannot continue without omitting a change.
        """
        options = {"limit": limit, "include_vector": include_vector, "include_deletions": include_deletions}
        request = encode_json(
            {"cursor": cursor, "tenant": tenant, "timeout_ms": timeout_ms, **options, **self._request_base64()}
        )
        body = yield from self._send("POST", "changes", timeout_ms, request)
        changes = [parse_result(DocumentChange, change) for change in body["changes"]]
        return ChangesPage(changes, body["cursor"], body["has_more"])

    def _read_shard_changes(
        self,
        shards: Iterable[str | Json] = (),
        *,
        start: Literal["beginning", "now"] | None = None,
        tenant: Identifier | None = None,
        hashes: bool = False,
        range: str | None = None,
        limit: int | None = None,
        timeout_ms: int = _CHANGES_TIMEOUT_MS,
    ) -> Call[list[ShardPage]]:
        """Return a cursor for each shard with `start`, or else a page for each of `shards`.

        An element of `shards` is a cursor, or the `ShardRead` of the HTTP interface. A shard's failure is in its page.
        """
        check_list("shards", shards)
        reads = [{"cursor": read} if isinstance(read, str) else read for read in shards]
        options = {"start": start, "tenant": tenant, "hashes": hashes, "range": range, "limit": limit}
        request = encode_json({"shards": reads, "timeout_ms": timeout_ms, **options, **self._request_base64()})
        body = yield from self._send("POST", "shard_changes", timeout_ms, request)
        return [_parse_shard_page(page) for page in body["shards"]]

    def _delete_by_query(
        self, text: str | EllipsisType = ..., *, dry_run: bool = False, **selection: Unpack[Selection]
    ) -> Call[DeletionResult]:
        """Delete the documents that match the filter and have `text` in one piece.

        `operator` or `syntax` divides `text` into words. Returns how many documents the last attempt deleted, with
        those that it left undecided. With `dry_run`, deletes nothing and returns how many match.
        """
        for name, value in (("text", text), ("filter", selection.get("filter", ...)), ("dry_run", dry_run)):
            if value is None:
                raise ValueError(
                    f"`{name}` is None, so the deletion could select more documents; omit it if it is unused"
                )
        request = {"text": None if text is ... else text, **selection, **({"dry_run": True} if dry_run else {})}
        body = yield from self._query("delete_by_query", request, _DELETION_TIMEOUT_MS, not dry_run)
        if self._session and not dry_run:
            self._session.add_tokens(body["tokens"])
        count = body["matched" if dry_run else "deleted"]
        return DeletionResult(count, body.get("undecided", 0), body.get("undecided_ids", ()))

    def _delete_tenant(self, tenant: Identifier) -> Call[int]:
        """Delete the documents and synonyms of `tenant`, and return how many documents the last attempt deleted."""
        tenant = _require_identifier("tenant", tenant)
        if not is_path_safe(tenant):
            call = self._send("POST", "delete_tenant", _DELETION_TIMEOUT_MS, is_mutation=True, tenant=tenant)
            return self._record_deletion(call)
        path = f"{self._path}/tenants/{escape_segment('tenant', tenant)}"
        request = Request("DELETE", path, _DELETION_TIMEOUT_MS / 1000, resource="tenant")
        return self._record_deletion(self._cluster.send_mutation(request))

    def _list_tenants(self) -> Call[dict[str, int]]:
        """Return the document count of each tenant that has documents."""
        counts, after = {}, ""
        while after is not None:
            body = yield from self._send("GET", "tenants", _DEFAULT_TIMEOUT_MS, after=after, limit=_TENANT_PAGE_SIZE)
            counts.update({item["tenant"]: item["document_count"] for item in body["tenants"]})
            after = body["next"]
        return counts

    def _get_synonyms(self, *, tenant: Identifier | None = None) -> Call[list[SynonymRule]]:
        """Return the synonym rules of `tenant`."""
        body = yield from self._send("GET", "synonyms", _DELETION_TIMEOUT_MS, tenant=_format_tenant(tenant))
        return list(body["rules"])

    def _set_synonyms(self, rules: Iterable[SynonymRule], *, tenant: Identifier | None = None) -> Call[None]:
        """Replace the synonym rules of `tenant`."""
        body = encode_json({"rules": list(rules)})
        yield from self._send(
            "PUT", "synonyms", _DELETION_TIMEOUT_MS, body, is_mutation=True, tenant=_format_tenant(tenant)
        )

    def _purge(self, *, timeout_ms: int = _DELETION_TIMEOUT_MS) -> Call[None]:
        """Remove deleted and replaced documents from the disks of all nodes."""
        yield from self._send("POST", "purge", timeout_ms, timeout_ms=timeout_ms)

    def _send_copies(self, lines: list[BulkLine], parameters: Json) -> Call[BulkResult]:
        result = BulkResult([])
        yield from write_lines(
            lines,
            lambda batch: self._send_bulk(batch, _BULK_TIMEOUT_MS, uuid.uuid4().hex, True, parameters),
            result,
            self._cluster,
        )
        return result

    def _send_copy_start(self, tenant: Identifier | None) -> Call[Json]:
        return self._send("POST", "begin_copy", _DELETION_TIMEOUT_MS, encode_json({"tenant": _format_tenant(tenant)}))

    def _send_token_resolution(self, tokens: list[str], hashed_tokens: list[str] | None = None) -> Call[Json]:
        body = encode_json({"tokens": tokens, "hashed_tokens": hashed_tokens})
        return self._send("POST", "resolve_tokens", _DEFAULT_TIMEOUT_MS, body)

    def _send_initial_token_request(self) -> Call[str]:
        return _fetch_initial_token(self._cluster, self._path)

    def _send_version_export(self, cursor: str | None, tenant: Identifier | None) -> Call[Json]:
        body = encode_json({"cursor": cursor, "tenant": _format_tenant(tenant)})
        return self._send("POST", "export_deleted_versions", _DELETION_TIMEOUT_MS, body)

    def _send_version_import(self, versions: list[Json]) -> Call[list[str]]:
        tokens: list[str] = []
        for start in range(0, len(versions), _MAX_IMPORTED_VERSIONS):
            body = encode_json({"versions": versions[start : start + _MAX_IMPORTED_VERSIONS]})
            response = yield from self._send("POST", "import_deleted_versions", _DELETION_TIMEOUT_MS, body)
            # A node of release 0.4.0 returns no tokens.
            tokens += response.get("tokens", ())
        return tokens

    def _record_deletion(self, call: Call[Json]) -> Call[int]:
        body = yield from call
        if self._session:
            self._session.add_tokens(body["tokens"])
        return int(body["deleted"])

    def _send(
        self,
        method: str,
        route: str,
        timeout_ms: int,
        body: bytes = b"",
        /,
        *,
        is_mutation: bool = False,
        has_explicit_timeout: bool = False,
        **parameters: object,
    ) -> Call[Json]:
        send = self._cluster.send_mutation if is_mutation else self._cluster.send_idempotent
        request = Request(method, f"{self._path}/{route}", timeout_ms / 1000, body, parameters)
        return send(dataclasses.replace(request, has_explicit_timeout=has_explicit_timeout))

    def _query(self, route: str, body: Json, default_timeout_ms: int, is_mutation: bool = False) -> Call[Json]:
        """Send a selection with the session's tokens. If an alias has moved, forget those of its earlier collection."""
        own_tokens, tokens = list(body.get("tokens", ())), self.tokens

        def send_query(session_tokens: list[str]) -> Call[Json]:
            overrides: Json = {"tokens": own_tokens + session_tokens}
            # A deletion is always linearizable.
            if self._session and self._session.is_incomplete and route != "delete_by_query":
                overrides["consistency"] = "linearizable"
                # Any shard may have the copy of a write whose token is gone.
                if body.get("allow_partial"):
                    overrides["allow_partial"] = False
            if body.get("include_vector"):
                overrides |= self._request_base64()
            content = encode_json(body | overrides, self._cluster.accepts_base64)
            timeout_ms = body.get("timeout_ms", default_timeout_ms)
            return self._send(
                "POST", route, timeout_ms, content, is_mutation=is_mutation, has_explicit_timeout="timeout_ms" in body
            )

        # The alias may move again after a resolution, so another follows as long as the last one changed the tokens.
        # One that changed none has met the alias back at their collection, if the repeated query finds them foreign.
        previous_tokens, unchanged_count = None, 0
        while True:
            try:
                response = yield from send_query(tokens)
            except ApiError as error:
                is_refused = error.code == "invalid_token" or len(tokens) > _MAX_TOKENS
                if not (self._session and tokens and is_refused):
                    raise
                if tokens == previous_tokens:
                    unchanged_count += 1
                    if error.reason != "other_collection" or unchanged_count == _MAX_UNCHANGED_RESOLUTIONS:
                        raise
                resolved: list[str] = []
                try:
                    for start in range(0, len(tokens), _MAX_TOKENS):
                        batch = resolved + tokens[start : start + _MAX_TOKENS]
                        resolved = (yield from self._send_token_resolution(batch))["tokens"]
                except ApiError as resolution_error:
                    raise (resolution_error if resolution_error.is_transient else error) from None
                self._session.replace_tokens(tokens, resolved)
            else:
                if self._session and route in ("search", "count"):
                    self._session.remove_superseded_tokens(tokens, response.get("unchecked_shards", ()))
                return response
            # A token that the session has gained meanwhile is of a concurrent write, and may be unresolved.
            previous_tokens, tokens = tokens, resolved

    def _send_bulk(
        self,
        lines: list[bytes],
        timeout_ms: int,
        key: str,
        allow_dot_segments: bool = False,
        copy_parameters: Json | None = None,
    ) -> Call[list[Outcome]]:
        body, parameters = (
            b"\n".join(lines),
            {"timeout_ms": timeout_ms, "allow_dot_segments": allow_dot_segments or None, **(copy_parameters or {})},
        )
        if (empty_at := parameters.get("empty_at")) and self._cluster.accepts_cursor_in_body:
            # The cursor of hundreds of shards exceeds a proxy's URL limit.
            body, parameters["empty_at"] = f"{empty_at}\n".encode() + body, "body"
        request = Request("POST", f"{self._path}/bulk", timeout_ms / 1000, body, parameters, key)
        outcomes = yield from self._cluster.send_write(request, len(lines), _parse_bulk_items)
        for outcome in outcomes:
            self._record_outcome(outcome)
        return outcomes

    def _write(self, method: str, id: Identifier, content: Json, options: WriteOptions) -> Call[WriteResult]:
        id, tenant = _require_identifier("id", id), _format_tenant(options.get("tenant"))
        parameters: Json = {**options, "tenant": tenant}
        key = parameters.pop("idempotency_key", None) or uuid.uuid4().hex
        timeout_ms = options.get("timeout_ms", _DEFAULT_TIMEOUT_MS)
        if is_path_safe(id):
            body, resource = (
                (b"", "document") if method == "DELETE" else (encode_json(content, self._cluster.accepts_base64), None)
            )
            request = Request(method, self._format_path(id), timeout_ms / 1000, body, parameters, key, resource)
            [outcome] = yield from self._cluster.send_write(request, 1, lambda body: [parse_result(WriteResult, body)])
        else:
            parameters.pop("timeout_ms", None)
            line = encode_json({**parameters, "op": method.lower(), "id": id, **content}, self._cluster.accepts_base64)
            # A bulk request's key is scoped to the shard, and a single write's to the document.
            key = hashlib.sha256(encode_json({"tenant": tenant, "id": id, "key": key})).hexdigest()
            [outcome] = yield from self._send_bulk([line], timeout_ms, key)
        if isinstance(outcome, RaftsearchError):
            raise outcome
        self._record_outcome(outcome)
        return outcome

    def _request_base64(self) -> Json:
        return {"vector_encoding": "typed_base64"} if self._cluster.accepts_base64 else {}

    def _record_outcome(self, outcome: Outcome) -> None:
        if self._session and isinstance(outcome, WriteResult):
            self._session.add_tokens([outcome.token])

    def _format_path(self, id: str) -> str:
        return f"{self._path}/documents/{escape_segment('id', id)}"


def _parse_bulk_items(body: Json) -> list[Outcome]:
    return [
        parse_error(item["error"]) if "error" in item else parse_result(WriteResult, item) for item in body["items"]
    ]
