"""Copies a collection into one with another embedding model, while edits continue."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import astuple, dataclass
from functools import cache, partial
from typing import TypeVar

from ._clients import Collection
from ._errors import ApiError, CursorExpiredError, VersionConflictError
from ._session import SessionTokens, list_collections, parse_token
from ._types import BulkLine, ChangesPage, Chunk, ChunkInput, Document, Identifier, Vector

_Item = TypeVar("_Item")
_CHECK_PAGE_SIZE = 256
_MAX_RESOLVED_TOKENS = 8192
_UNKNOWN_HASH = ".AAAA"
_LOST_WRITES_MESSAGE = "`target` has lost the writes that `cursor` follows"


@dataclass
class _Cursor:
    """The cursors of the server that make up one of `reembed_documents`. An absent one is empty."""

    changes: str = ""
    start: str = ""
    deleted_versions: str = ""
    target_empty_at: str = ""
    generation: str = ""
    target_tokens: str = ""
    # The newest token of each shard with the hash of its log, if it is of cluster version 3 and so names no leadership.
    hashed_target_tokens: str = ""
    generation_token: str = ""

    def __str__(self) -> str:
        return ":".join(astuple(self))


def reembed_documents(
    source: Collection,
    target: Collection,
    embed: Callable[[list[Document]], Iterable[Vector | None]],
    *,
    embed_chunks: Callable[[list[Chunk]], Iterable[Vector | None]] | None = None,
    cursor: str | None = None,
    tenant: Identifier | None = None,
    page_size: int = 256,
    save_cursor: Callable[[str], object] | None = None,
) -> str:
    """Apply the change feed of `source` to `target`, with new vectors, until it has caught up.

    Each write carries the source's version as its `source_version`. A repeated or late write therefore neither
    overwrites a later edit nor brings a deleted document back, even if several copies run at once. External versions
    are copied unchanged, also those of deleted documents.

    Args:
        source: The collection that receives the edits.
        target: The new collection.
        embed: Returns the vector, or None, of each of its documents.
        embed_chunks: Likewise for the chunks of those documents. It is required if one has chunks.
        cursor: The result of an earlier call, or the last argument of its `save_cursor`. Without it, all documents
            are copied.
        tenant: Copy only this tenant.
        page_size: The most documents of one call of `embed`.
        save_cursor: Called before the first write, and after each page is written.

    Returns:
        The `cursor` of the next call. `target` has every write that was acknowledged before this call.

    Raises:
        ValueError: If a document has chunks, and `embed_chunks` is None, or if `source` is `target`.
        CursorExpiredError: If deletions were missed, or `target` lost writes. Start again with an empty `target`.
        VersionConflictError: If `target` has copies from another source, or without `cursor`, a document that
            `source` lacks. Also if a document of `source` is copied again after its deletion in `target`, or with an
            API key that cannot search `target`, after an edit there.
        ApiError: If `target` refused a document, or is not the collection of `cursor`.
    """
    # A feed from the beginning has no deletion of a document that an earlier call wrote. So a new copy fences the puts
    # of earlier calls, checks what they have written, and also applies the changes since before the fence.
    if cursor:
        state = _Cursor(*cursor.split(":", 7))
    else:
        state = _Cursor(start=source.read_changes("now", tenant=tenant).cursor)
        state.target_tokens = target._fetch_initial_token()
        # The collection's own versions would count as newer than the edits that follow them.
        if list_collections([source._fetch_initial_token()]) == list_collections([state.target_tokens]):
            raise ValueError("`source` and `target` are the same collection; if `source` is an alias, it has moved")
        copy = target._begin_copy(tenant)
        state.generation, state.generation_token = str(copy["copy_generation"]), copy.get("copy_token") or ""
        state.target_empty_at = _find_empty_position(target, tenant)
        if not state.target_empty_at:
            _check_earlier_copies(source, target, state.start, tenant)
        if save_cursor:
            save_cursor(str(state))
    target_tokens = SessionTokens()
    target_tokens.add_tokens(filter(None, [*state.target_tokens.split(","), state.generation_token]))
    _check_target_writes(target, target_tokens, state, is_resuming=True)
    read_pages = partial(_read_pages, source, tenant=tenant, page_size=page_size)
    is_target_readable = cache(partial(_is_readable, target, tenant))
    has_more = True

    def add_target_tokens(tokens: Iterable[str]) -> None:
        target_tokens.add_tokens(tokens)
        state.target_tokens = ",".join(target_tokens.list_tokens())

    def write_copies(lines: list[BulkLine]) -> dict[int, ApiError]:
        """Return the version conflicts by line index, and raise any other error."""
        conflicts = send_copies(lines, None)
        # The cursor can be long, so only these lines are sent with it.
        indexes = [index for index, error in conflicts.items() if error.reason == "already_copied"]
        if indexes and state.target_empty_at:
            for index in indexes:
                del conflicts[index]
            remaining = send_copies([lines[index] for index in indexes], state.target_empty_at)
            conflicts |= {indexes[index]: error for index, error in remaining.items()}
        return conflicts

    def send_copies(lines: list[BulkLine], empty_at: str | None) -> dict[int, ApiError]:
        conflicts: dict[int, ApiError] = {}
        parameters = {"empty_at": empty_at, "copy_generation": state.generation or "0"}
        try:
            result = target._write_copies(lines, parameters | {"copy_token": state.generation_token or None})
        except ApiError as cause:
            raise _convert_lost_token_error(cause) from None
        add_target_tokens(item.token for item in result.items if item.token)
        for index, error in result.errors.items():
            if not isinstance(error, VersionConflictError):
                raise _convert_lost_token_error(error)
            conflicts[index] = error
            if error.reason == "copy_generation" and (error.stored or 0) > int(state.generation or 0):
                state.generation = str(error.stored)
                # Without a token from `begin_copy`, the cluster may have nodes that refuse `copy_token`.
                state.generation_token = state.generation_token and (error.token or "")
        return conflicts

    def apply_page(page: ChangesPage) -> None:
        documents: list[Document] = [change for change in page.changes if change.op == "put"]
        chunks = [chunk for document in documents for chunk in document.chunks]
        chunk_vectors = _compute_vectors("embed_chunks", embed_chunks, chunks, "chunks")
        lines, remaining_vectors = [], _compute_vectors("embed", embed, documents, "documents")
        for change in page.changes:
            line = BulkLine(op=change.op, id=change.id, tenant=change.tenant, source_version=change.version)
            if change.op == "put":
                line["text"], line["metadata"], line["vector"] = change.text, change.metadata, next(remaining_vectors)
            if change.chunks:
                line["chunks"] = [
                    ChunkInput(id=chunk.id, text=chunk.text, field=chunk.field, vector=next(chunk_vectors))
                    for chunk in change.chunks
                ]
            lines.append(line)
        while lines:
            lines = [
                lines[index] for index, error in write_copies(lines).items() if resolve_conflict(lines[index], error)
            ]

    def is_edited_in_target(line: BulkLine) -> bool:
        """Return whether a user is known to have written the document of `line` since its earlier copy."""
        if not is_target_readable():
            message = f"id {line['id']!r} was edited or deleted in `target` after an earlier copy; if `target` was "
            message += "emptied, call without `cursor` and with an API key that has the action `search` on it"
            raise VersionConflictError("version_conflict", message)
        return bool(state.target_empty_at) or target.get(line["id"], tenant=line["tenant"]) is not None

    def resolve_conflict(line: BulkLine, conflict: ApiError) -> bool:
        """Return whether to send `line` again, because a later copy has fenced it although it is current."""
        nonlocal has_more
        is_repetition = (conflict.reason, conflict.stored) == ("already_copied", line["source_version"])
        if is_repetition and (line["op"] == "delete" or is_edited_in_target(line)):
            return False
        current = source.get(line["id"], tenant=line["tenant"])
        is_fenced = conflict.reason == "copy_generation"
        if (current and current.version) != (line["source_version"] if line["op"] == "put" else None):
            # The target may lack the document until a later page brings its change.
            has_more |= is_fenced
            return False
        if is_fenced or line["op"] == "delete":
            return is_fenced
        if is_repetition:
            # A user has deleted it, or `target` was emptied before a rollback of `source` brought it back.
            message = f"id {line['id']!r} was deleted in `target` after an earlier copy, but `source` has it; "
            raise VersionConflictError(conflict.code, message + "delete it in `source` too, or use an empty `target`")
        # A copy of a higher version than the source has now is of another collection or history.
        message = f"`target` has a copy of id {line['id']!r} from another source; use an empty `target`"
        raise VersionConflictError(conflict.code, message)

    def copy_deleted_versions() -> None:
        has_more = True
        while has_more:
            page = source._export_deleted_versions(state.deleted_versions or None, tenant)
            add_target_tokens(target._import_deleted_versions(page["versions"]))
            state.deleted_versions, has_more = page["cursor"], page["has_more"]

    missed_pages = read_pages(state.start) if state.start else iter(())
    # After the first put, another call cannot know that the target was empty. So the source versions of earlier
    # copies are reset before it.
    if not state.changes and state.target_empty_at:
        for page in read_pages(None):
            write_copies(
                [
                    BulkLine(op="delete", id=change.id, tenant=change.tenant, if_version=0, source_version=0)
                    for change in page.changes
                ]
            )
    while has_more:
        page = source.read_changes(state.changes or None, tenant=tenant, limit=page_size)
        has_more = page.has_more
        apply_page(page)
        for missed_page in missed_pages:
            apply_page(missed_page)
        state.changes, state.start = page.cursor, ""
        if not has_more:
            copy_deleted_versions()
        if save_cursor or not has_more:
            _check_target_writes(target, target_tokens, state)
        if save_cursor:
            save_cursor(str(state))
    return str(state)


def _compute_vectors(
    parameter: str, embed: Callable[[list[_Item]], Iterable[Vector | None]] | None, items: list[_Item], item_kind: str
) -> Iterator[Vector | None]:
    """Call `embed`, the argument `parameter`, unless `items` is empty, and check the count of its vectors."""
    if not items:
        return iter(())
    if embed is None:
        raise ValueError(f"`source` has {item_kind}, but `{parameter}` is None")
    vectors = list(embed(items))
    if len(vectors) != len(items):
        raise ValueError(f"`{parameter}` returned {len(vectors)} vectors for {len(items)} {item_kind}")
    return iter(vectors)


def _check_target_writes(
    target: Collection, tokens: SessionTokens, state: _Cursor, *, is_resuming: bool = False
) -> None:
    """Fail if a write of `tokens` went to another collection than `target` now names, or may be lost.

    It stores their hashes in `state`, by which the next check detects a rollback.
    """
    expected = list(filter(None, state.hashed_target_tokens.split(",")))
    hashed_tokens: dict[int, tuple[int, str]] = {}
    for group in tokens.group_by_collection():
        for start in range(0, len(group), _MAX_RESOLVED_TOKENS):
            batch = group[start : start + _MAX_RESOLVED_TOKENS]
            try:
                response = target._resolve_tokens(batch, expected)
            except ApiError as error:
                raise _convert_lost_token_error(error) from None
            if not response["tokens"]:
                raise CursorExpiredError("cursor_expired", _LOST_WRITES_MESSAGE)
            tokens.remove_superseded_tokens(batch)
            for hashed_token in response.get("hashed_tokens", ()):
                _, shard, index = parse_token(hashed_token)
                hashed_tokens[shard] = max(hashed_tokens.get(shard, (0, "")), (index, hashed_token))
            if is_resuming and not list_collections(expected) <= list_collections(response["tokens"]):
                message = "`cursor` follows writes at cluster version 3 and before a reindex of `target`"
                raise CursorExpiredError("cursor_expired", message + ", so a rollback cannot be ruled out")
    known_tokens = (token for index, token in hashed_tokens.values() if index and not token.endswith(_UNKNOWN_HASH))
    state.hashed_target_tokens = ",".join(known_tokens)


def _convert_lost_token_error(error: ApiError) -> ApiError:
    is_lost = error.code == "invalid_token" and error.reason == "lost_history"
    return CursorExpiredError("cursor_expired", _LOST_WRITES_MESSAGE) if is_lost else error


def _is_readable(collection: Collection, tenant: Identifier | None) -> bool:
    try:
        collection.read_changes("now", tenant=tenant)
    except ApiError as error:
        if error.code != "forbidden":
            raise
        return False
    return True


def _find_empty_position(collection: Collection, tenant: Identifier | None) -> str:
    """Return a feed cursor after which `tenant` had no document, or "" if it has one or the API key may only write."""
    try:
        cursor = collection.read_changes("now", tenant=tenant).cursor
        pages = _read_pages(collection, None, tenant=tenant, page_size=1)
        return "" if any(page.changes for page in pages) else cursor
    except ApiError as error:
        if error.code != "forbidden":
            raise
        return ""


def _check_earlier_copies(source: Collection, target: Collection, start: str, tenant: Identifier | None) -> None:
    """Fail if `target` has a document that `source` has neither now nor in its changes since the cursor `start`."""
    read_pages = partial(_read_pages, tenant=tenant, page_size=_CHECK_PAGE_SIZE)
    missing_keys: set[tuple[str, str | None]] = set()
    try:
        for page in read_pages(target, None):
            ids_by_tenant = defaultdict(list)
            for change in page.changes:
                if change.op == "put":
                    ids_by_tenant[change.tenant].append(change.id)
            for owner, ids in ids_by_tenant.items():
                documents = source.get_many(ids, tenant=owner)
                missing_keys |= {(id, owner) for id, document in zip(ids, documents, strict=True) if document is None}
    except ApiError as error:
        if error.code != "forbidden":
            raise
    for page in read_pages(source, start):
        missing_keys -= {(change.id, change.tenant) for change in page.changes}
    # A concurrent copy may have applied the deletion by now.
    for id, owner in missing_keys:
        if target.get(id, tenant=owner):
            message = f"`target` has id {id!r} of tenant {owner!r}, which `source` lacks and may have deleted; "
            raise VersionConflictError("version_conflict", message + "pass the last `cursor`, or use an empty `target`")


def _read_pages(
    collection: Collection, cursor: str | None, *, tenant: Identifier | None, page_size: int
) -> Iterator[ChangesPage]:
    while True:
        yield (page := collection.read_changes(cursor, tenant=tenant, limit=page_size))
        if not page.has_more:
            return
        cursor = page.cursor
