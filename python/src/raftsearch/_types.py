"""The arguments and results of calls."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal, Protocol, Required, SupportsIndex, TypeAlias, TypedDict, TypeVar
from uuid import UUID

from ._errors import ApiError, OutcomeUnknownError, RaftsearchError
from ._vectors import decode_vector


class Array(Protocol):
    """A one-dimensional NumPy array or PyTorch tensor."""

    def tolist(self) -> Any:
        """Return the elements as Python numbers."""


Vector: TypeAlias = Sequence[float] | Array
VectorType: TypeAlias = Literal["f32", "f16", "int8"]
Text: TypeAlias = str | Mapping[str, str | None]
# An id or a tenant. It is stored, and returned, as a string.
Identifier: TypeAlias = str | SupportsIndex | UUID
Json: TypeAlias = dict[str, Any]


class WriteOptions(TypedDict, total=False):
    """The keyword arguments of a single write.

    Attributes:
        tenant: Required exactly in a multi-tenant collection.
        if_version: The version that the document must have; 0 means that it must not exist. Or the token of a write
            or a `get`, since which it must be unchanged. Unlike versions, tokens do not repeat after a rollback.
        external_version: A put or a delete applies only if this is above every one that the document has had.
        allow_equal_version: Whether it also applies if `external_version` equals the highest of those.
        timeout_ms: How long one attempt waits for the commit.
        idempotency_key: Shared by all attempts; random by default.
    """

    tenant: Identifier | None
    if_version: int | str | None
    external_version: int | None
    allow_equal_version: bool | None
    timeout_ms: int
    idempotency_key: str


@dataclass(frozen=True, kw_only=True)
class Chunk:
    """A stored part of a document, such as a comment or a passage."""

    id: str
    text: str | None = None
    vector: list[float] | None = None
    field: str = "chunks"


class ChunkInput(TypedDict, total=False):
    """A chunk to write. It needs `text` or `vector`. `field` is the text field that it counts as."""

    id: Required[Identifier]
    text: str | None
    vector: Vector | None
    field: str | None


class BulkLine(TypedDict, total=False):
    """One operation of a bulk write. `op` is `put` by default."""

    op: Literal["put", "patch", "delete"]
    id: Required[Identifier]
    tenant: Identifier | None
    text: Text | None
    vector: Vector | None
    metadata: Mapping[str, Any] | None
    append: Text | None
    add: Mapping[str, Any] | None
    remove: Mapping[str, Any] | None
    remove_vector: bool | None
    chunks: Sequence[ChunkInput | Chunk] | None
    put_chunks: Sequence[ChunkInput | Chunk] | None
    remove_chunks: Sequence[Identifier] | None
    if_version: int | str | None
    external_version: int | None
    allow_equal_version: bool | None
    source_version: int | None


class Selection(TypedDict, total=False):
    """The keyword arguments that select documents in a search, count, scroll or deletion."""

    tenant: Identifier | None
    filter: Mapping[str, Any] | None
    syntax: Literal["plain", "simple", "query"]
    operator: Literal["or", "and"]
    prefix: bool
    fuzziness: Literal[0, 1, 2, "auto"]
    field_weights: Mapping[str, float]
    tokens: Sequence[str]
    timeout_ms: int


class CountOptions(Selection, total=False):
    """The keyword arguments of a count."""

    language: str
    synonyms: bool


class SynonymRule(TypedDict, total=False):
    """A search for one of `terms` finds all of them, and the words and phrases of `also_finds`."""

    terms: Required[Sequence[str]]
    also_finds: Sequence[str]


class ScrollOptions(CountOptions, total=False):
    """The keyword arguments of a scroll. `limit` is the size of a page."""

    limit: int
    search_after: str | None
    consistency: Literal["validated", "linearizable", "local"]
    include_vector: bool
    include_fields: Sequence[str]


class SearchOptions(ScrollOptions, total=False):
    """The keyword arguments of a search, which are the fields of the HTTP request."""

    offset: int
    rank_window: int
    fusion: Mapping[str, Any]
    exact: bool
    similar_to: Identifier
    min_vector_score: float
    sort: Sequence[Mapping[str, Literal["asc", "desc"]]]
    facets: Sequence[str | Mapping[str, Any]]
    boosts: Sequence[Mapping[str, Any]]
    group_by: str
    shared_tenant: Identifier
    track_total_hits: bool
    highlight: bool | Mapping[str, Any]
    allow_partial: bool
    include_positions: bool
    include_chunks: int
    profile: bool


@dataclass(frozen=True, kw_only=True)
class ReindexStatus:
    """The progress of a reindex, with the settings after its switch."""

    phase: Literal["copying", "following", "switching"]
    shards: int
    analyzer: str
    copied_documents: int
    total_documents: int
    aborted_switches: int
    max_documents_per_second: int | None = None
    analyzer_version: int | None = None
    vector_type: str = "f32"
    routing: Literal["hash", "tenant"] = "hash"


Role = Literal["primary", "standby"]


@dataclass(frozen=True, kw_only=True)
class RoleStatus:
    """The role of a collection or a tenant. `progress` is the last report of a standby's follower."""

    role: Role
    is_fenced: bool
    change_id: str | None = None
    follower: str | None = None
    progress: Json | None = None
    last_purge_index: int | None = None


@dataclass(frozen=True, kw_only=True)
class CollectionInfo:
    """A collection's settings. Only `get_collection` returns `document_count`.

    It also returns `reindex_recommendation` if a reindex would improve searches, with the reason and the request.
    """

    name: str
    dimensions: int
    metric: str
    shards: int
    replicas: int
    multi_tenant: bool
    analyzer: str
    field_weights: dict[str, float]
    analyzer_version: int = 1
    vector_type: str = "f32"
    routing: Literal["hash", "tenant"] = "hash"
    max_shard_documents: int | None = None
    document_count: int | None = None
    reindex: ReindexStatus | None = None
    reindex_error: str | None = None
    reindex_recommendation: str | None = None
    role: RoleStatus | None = None


@dataclass(frozen=True, kw_only=True)
class WriteResult:
    """A committed write. A search that carries `token` reflects it."""

    token: str
    shard: int
    version: int
    result: Literal["created", "updated", "deleted", "not_found"]


@dataclass(frozen=True)
class BulkResult:
    """The outcome of each line of a bulk write, in order."""

    items: list[WriteResult | ApiError]

    @property
    def errors(self) -> dict[int, ApiError]:
        """The errors by the indexes of their lines."""
        return {index: item for index, item in enumerate(self.items) if isinstance(item, ApiError)}


class BulkError(RaftsearchError):
    """Some lines of a bulk write failed. `result` has the outcome of every line."""

    def __init__(self, result: BulkResult) -> None:
        super().__init__(result)
        self.result = result

    def __str__(self) -> str:
        index, error = next(iter(self.result.errors.items()))
        return f"{len(self.result.errors)} of {len(self.result.items)} lines failed, first at index {index}: {error}"


class BulkInterruptedError(OutcomeUnknownError):
    """A bulk write ended early. `result` has the outcomes of its first lines, and the later ones were not sent."""

    result: BulkResult


@dataclass(frozen=True, kw_only=True)
class Document:
    """One version of a stored document. It has a `token` only after a `get` with `include_token`."""

    id: str
    version: int
    token: str | None = field(default=None, repr=False, compare=False)
    tenant: str | None = None
    text: str | dict[str, str] | None = None
    vector: list[float] | None = None
    metadata: Json = field(default_factory=dict)
    chunks: Sequence[Chunk] = ()


@dataclass(frozen=True, kw_only=True)
class Hit(Document):
    """A document that a search found. A ranking's score is None if the hit is outside that ranking's window."""

    score: float
    keyword_score: float | None = None
    vector_score: float | None = None
    highlights: dict[str, list[str]] | None = None
    cursor: str | None = None


@dataclass(frozen=True, kw_only=True)
class SearchResult:
    """The answer to a search. `unreachable_shards` is empty unless the search had `allow_partial`.

    In a search by relevance, `cursor` is the `search_after` of the next page.
    """

    hits: list[Hit]
    total_shards: int
    unreachable_shards: list[int]
    took_ms: float
    positions: dict[str, int] | None = None
    total_hits: int | None = None
    facets: dict[str, list[Json]] | None = None
    cursor: str | None = None
    profile: Json | None = None


@dataclass(frozen=True)
class ScrollPage:
    """Documents in order of id. `cursor` is the `search_after` of the next page, or None after the last one."""

    documents: list[Document]
    cursor: str | None


@dataclass(frozen=True, kw_only=True)
class DocumentChange(Document):
    """A document after a put or a patch, or the id, tenant and version of a deletion."""

    op: Literal["put", "delete"]


class DeletionResult(int):
    """The count of deleted documents, or of the matches of a dry run.

    Attributes:
        undecided: The documents that are not deleted, but have the letters and digits of the text in the same sequence.
        undecided_ids: The first 1,000 of their ids. Read these documents, and delete by id those that are meant.
    """

    undecided: int
    undecided_ids: list[str]

    def __new__(cls, count: int, undecided: int = 0, undecided_ids: Sequence[str] = ()) -> "DeletionResult":
        result = super().__new__(cls, count)
        result.undecided, result.undecided_ids = undecided, list(undecided_ids)
        return result


@dataclass(frozen=True)
class ShardPage:
    """One shard's result of `read_shard_changes`. After a split, the cursors in `children` replace `cursor`."""

    shard: int
    cursor: str
    token: str
    has_more: bool
    changes: list[DocumentChange]
    hashes: list[Json]
    deleted_versions: list[Json]
    children: list[str]
    range: str | None = None
    error: ApiError | None = None


@dataclass(frozen=True)
class ChangesPage:
    """A page of the change feed. Without `has_more`, the reader has every write acknowledged before the call."""

    changes: list[DocumentChange]
    cursor: str
    has_more: bool


_Result = TypeVar(
    "_Result",
    Chunk,
    DocumentChange,
    CollectionInfo,
    ReindexStatus,
    RoleStatus,
    ShardPage,
    WriteResult,
    Document,
    Hit,
    SearchResult,
)


def parse_result(result_type: type[_Result], body: Json) -> _Result:
    """Convert a response object, and ignore the fields that a newer server has added."""
    if isinstance(vector := body.get("vector"), str):
        body = body | {"vector": decode_vector(vector)}
    if chunks := body.get("chunks"):
        body = body | {"chunks": [parse_result(Chunk, chunk) for chunk in chunks]}
    names = result_type.__dataclass_fields__
    return result_type(**(body if body.keys() <= names.keys() else {name: body[name] for name in body.keys() & names}))
