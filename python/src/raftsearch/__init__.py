"""Client of raftsearch, a sharded document store for hybrid keyword and vector search."""

from ._clients import AsyncClient, AsyncCollection, Client, Collection
from ._errors import ApiError, OutcomeUnknownError, RaftsearchError, UnavailableError, VersionConflictError
from ._types import (
    BulkError,
    BulkLine,
    BulkResult,
    CollectionInfo,
    Document,
    Hit,
    ScrollOptions,
    ScrollPage,
    SearchOptions,
    SearchResult,
    Selection,
    Text,
    Vector,
    WriteOptions,
    WriteResult,
)

__all__ = [
    "ApiError",
    "AsyncClient",
    "AsyncCollection",
    "BulkError",
    "BulkLine",
    "BulkResult",
    "Client",
    "Collection",
    "CollectionInfo",
    "Document",
    "Hit",
    "OutcomeUnknownError",
    "RaftsearchError",
    "ScrollOptions",
    "ScrollPage",
    "SearchOptions",
    "SearchResult",
    "Selection",
    "Text",
    "UnavailableError",
    "Vector",
    "VersionConflictError",
    "WriteOptions",
    "WriteResult",
]
