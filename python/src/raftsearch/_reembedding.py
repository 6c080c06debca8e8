"""Copies a collection into one with another embedding model, while edits continue."""

from collections.abc import Callable, Iterable, Iterator

from ._clients import Collection
from ._errors import VersionConflictError
from ._types import BulkLine, ChangesPage, Document, Identifier, Vector

_START_PREFIX = "start:"


def reembed_documents(
    source: Collection,
    target: Collection,
    embed: Callable[[list[Document]], Iterable[Vector | None]],
    *,
    cursor: str | None = None,
    tenant: Identifier | None = None,
    page_size: int = 256,
    save_cursor: Callable[[str], object] | None = None,
) -> str:
    """Apply the change feed of `source` to `target`, with new vectors, until it has caught up.

    Each write carries the source's version as its external version. A repeated or late write therefore neither
    overwrites a later edit nor brings a deleted document back, even if several copies run at once.

    Args:
        source: The collection that receives the edits.
        target: The new collection.
        embed: Returns the vector, or None, of each of its documents.
        cursor: The result of an earlier call, or the last argument of its `save_cursor`. Without it, all documents
            are copied.
        tenant: Copy only this tenant.
        page_size: The most documents of one call of `embed`.
        save_cursor: Called before the first write, and after each page is written.

    Returns:
        The `cursor` of the next call. `target` has every write that was acknowledged before this call.

    Raises:
        CursorExpiredError: If deletions were missed. Start again with an empty `target`.
        ApiError: If `target` refused a document.
    """

    def apply_page(page: ChangesPage) -> None:
        documents: list[Document] = [change for change in page.changes if change.op == "put"]
        vectors = list(embed(documents)) if documents else []
        if len(vectors) != len(documents):
            raise ValueError(f"`embed` returned {len(vectors)} vectors for {len(documents)} documents")
        lines, remaining_vectors = [], iter(vectors)
        for change in page.changes:
            line = BulkLine(op=change.op, id=change.id, tenant=change.tenant, external_version=change.version)
            if change.op == "put":
                line["text"], line["metadata"], line["vector"] = change.text, change.metadata, next(remaining_vectors)
            lines.append(line)
        for error in target.write_bulk(lines, raise_on_error=False, allow_dot_segments=True).errors.values():
            if not isinstance(error, VersionConflictError):
                raise error

    def read_pages(cursor: str | None) -> Iterator[ChangesPage]:
        while True:
            yield (page := source.read_changes(cursor, tenant=tenant, limit=page_size))
            if not page.has_more:
                return
            cursor = page.cursor

    # A feed from the beginning has no deletion of a document that an interrupted call wrote from its own first page.
    # So a position is saved before the first write, and a resumed call also applies the changes since then.
    missed_pages: Iterator[ChangesPage] = iter(())
    if cursor is None and save_cursor:
        save_cursor(_START_PREFIX + source.read_changes("now", tenant=tenant).cursor)
    elif cursor and cursor.startswith(_START_PREFIX):
        missed_pages, cursor = read_pages(cursor.removeprefix(_START_PREFIX)), None
    for page in read_pages(cursor):
        apply_page(page)
        for missed_page in missed_pages:
            apply_page(missed_page)
        if save_cursor:
            save_cursor(page.cursor)
    return page.cursor
