"""A LangChain vector store. It needs the `langchain` extra of this package."""

import asyncio
import uuid
from collections.abc import Callable, Iterable, Sequence
from itertools import islice
from typing import Any, Self

import numpy as np
from langchain_core.documents import Document
from langchain_core.embeddings import Embeddings
from langchain_core.vectorstores import VectorStore
from langchain_core.vectorstores.utils import maximal_marginal_relevance

from . import ApiError, BulkLine, ChunkInput, Client, Hit, Identifier, _types
from ._encoding import check_list, format_identifier
from ._errors import check_coverage

_MAX_ID_BYTES = 1024
# Keeps a response with large vectors below the size limit.
_IDS_PER_REQUEST = 1000


class RaftsearchVectorStore(VectorStore):
    """Stores documents in a collection, and searches with the tokens of its own writes.

    Keyword arguments of searches, such as `filter={"status": "open"}`, are those of `Collection.search`. The `tenant`
    of a search, an addition or a deletion overrides the store's.

    The `page_content` of a hit is its own text, followed by its best chunk. `include_chunks=3` gives the best three.
    """

    def __init__(
        self,
        client: Client,
        collection: str,
        embedding: Embeddings,
        *,
        tenant: Identifier | None = None,
        hybrid: bool = False,
        split_text: Callable[[str], list[str]] | None = None,
    ) -> None:
        """Open the collection, and create it with default settings if it does not exist.

        Args:
            client: The cluster.
            collection: The collection's name.
            embedding: The model that embeds documents and queries.
            tenant: The default tenant of documents and searches. Required exactly in a multi-tenant collection.
            hybrid: Whether a search by text fuses a BM25 ranking with the vector ranking.
            split_text: Divides each added text into chunks, which are embedded separately and stored in one document.
        """
        if _is_name_unused(client, collection):
            dimensions = len(embedding.embed_query("dimensions"))
            client.create_collection(collection, dimensions, multi_tenant=tenant is not None)
        self._session = client.open_collection(collection).start_session()
        self._embedding = embedding
        self._tenant = tenant
        self._hybrid = hybrid
        self._split_text = split_text

    @classmethod
    def from_texts(
        cls,
        texts: list[str],
        embedding: Embeddings,
        metadatas: list[dict[str, Any]] | None = None,
        *,
        ids: list[str] | None = None,
        **kwargs: Any,
    ) -> Self:
        """Create a store from `texts`. `kwargs` has `client`, `collection` and the constructor's other arguments."""
        store = cls(embedding=embedding, **kwargs)
        store.add_texts(texts, metadatas, ids=ids)
        return store

    @property
    def embeddings(self) -> Embeddings:
        """The model that embeds documents and queries."""
        return self._embedding

    def add_documents(self, documents: Iterable[Document], **kwargs: Any) -> list[str]:
        """Embed and store `documents`. They become a list, because the base class iterates over them several times."""
        return super().add_documents(list(documents), **kwargs)

    async def aadd_documents(self, documents: Iterable[Document], **kwargs: Any) -> list[str]:
        """The asynchronous form of `add_documents`."""
        return await super().aadd_documents(list(documents), **kwargs)

    async def aadd_texts(
        self,
        texts: Iterable[str],
        metadatas: list[dict[str, Any]] | None = None,
        *,
        ids: Sequence[str | None] | None = None,
        **kwargs: Any,
    ) -> list[str]:
        """The asynchronous form of `add_texts`. That of the base class exhausts an iterator, and checks no length."""
        return await asyncio.to_thread(self.add_texts, texts, metadatas, ids=ids, **kwargs)

    @classmethod
    def from_documents(cls, documents: Iterable[Document], embedding: Embeddings, **kwargs: Any) -> Self:
        """Create a store, and add `documents` to it."""
        return super().from_documents(list(documents), embedding, **kwargs)

    @classmethod
    async def afrom_documents(cls, documents: Iterable[Document], embedding: Embeddings, **kwargs: Any) -> Self:
        """The asynchronous form of `from_documents`."""
        return await super().afrom_documents(list(documents), embedding, **kwargs)

    def add_texts(
        self,
        texts: Iterable[str],
        metadatas: list[dict[str, Any]] | None = None,
        *,
        ids: Sequence[str | None] | None = None,
        **kwargs: Any,
    ) -> list[str]:
        """Embed and store `texts`, replacing documents with the same ids, and return the ids."""
        check_list("texts", texts)
        check_list("ids", ids)
        tenant, texts = self._select_tenant(**kwargs), list(texts)
        ids = [] if ids is None else list(ids)  # The truth value of an array is that of its element.
        stored_ids = [
            format_identifier("id", uuid.uuid4() if id is None or id == "" else id) for id in ids or [None] * len(texts)
        ]
        parts_by_text = [self._split_text(text) if self._split_text else [text] for text in texts]
        all_parts = [part for parts in parts_by_text for part in parts]
        embedded_parts = iter(list(zip(all_parts, self._embedding.embed_documents(all_parts), strict=True)))
        lines = []
        for id, parts, metadata in zip(stored_ids, parts_by_text, metadatas or [{}] * len(texts), strict=True):
            line = BulkLine(id=id, tenant=tenant, metadata=metadata)
            if self._split_text:
                chunks = enumerate(islice(embedded_parts, len(parts)))
                line["chunks"] = [ChunkInput(id=index, text=text, vector=vector) for index, (text, vector) in chunks]
            else:
                line["text"], line["vector"] = next(embedded_parts)
            lines.append(line)
        self._session.write_bulk(lines)
        return stored_ids

    def delete(self, ids: list[str] | None = None, **kwargs: Any) -> bool:
        """Delete the documents of `ids` that exist."""
        if ids is None:
            raise ValueError("`ids` is None, but it must list the documents to delete")
        tenant = self._select_tenant(**kwargs)
        self._session.write_bulk(BulkLine(op="delete", id=id, tenant=tenant) for id in _filter_valid_ids(ids))
        return True

    def get_by_ids(self, ids: Sequence[str], /) -> list[Document]:
        """Return the documents of `ids` that exist."""
        ids, documents = _filter_valid_ids(ids), []
        for start in range(0, len(ids), _IDS_PER_REQUEST):
            documents += self._session.get_many(ids[start : start + _IDS_PER_REQUEST], tenant=self._tenant)
        return [_convert_document(document) for document in documents if document]

    def similarity_search(self, query: str, k: int = 4, **kwargs: Any) -> list[Document]:
        """Return the `k` best documents for `query`."""
        return [document for document, _ in self.similarity_search_with_score(query, k, **kwargs)]

    def similarity_search_with_score(self, query: str, k: int = 4, **kwargs: Any) -> list[tuple[Document, float]]:
        """Return the `k` best documents with their scores, where higher is better."""
        hits = self._search(query if self._hybrid else None, self._embedding.embed_query(query), k, kwargs)
        return [(_convert_document(hit), hit.score) for hit in hits]

    def similarity_search_by_vector(self, embedding: list[float], k: int = 4, **kwargs: Any) -> list[Document]:
        """Return the `k` documents nearest to `embedding`."""
        return [_convert_document(hit) for hit in self._search(None, embedding, k, kwargs)]

    def max_marginal_relevance_search(
        self, query: str, k: int = 4, fetch_k: int = 20, lambda_mult: float = 0.5, **kwargs: Any
    ) -> list[Document]:
        """Return `k` diverse documents among the `fetch_k` nearest to `query`."""
        embedding = self._embedding.embed_query(query)
        return self.max_marginal_relevance_search_by_vector(embedding, k, fetch_k, lambda_mult, **kwargs)

    def max_marginal_relevance_search_by_vector(
        self, embedding: list[float], k: int = 4, fetch_k: int = 20, lambda_mult: float = 0.5, **kwargs: Any
    ) -> list[Document]:
        """Return `k` diverse documents among the `fetch_k` nearest to `embedding`."""
        hits = self._search(None, embedding, fetch_k, kwargs | {"include_vector": True})
        vectors = [_find_nearest_vector(embedding, hit) for hit in hits]
        indexes = maximal_marginal_relevance(np.array(embedding), vectors, lambda_mult, k)
        return [_convert_document(hits[index]) for index in indexes]

    def _similarity_search_with_relevance_scores(
        self, query: str, k: int = 4, **kwargs: Any
    ) -> list[tuple[Document, float]]:
        """Compute the cosines from the hits' vectors, because a key that may only search cannot read the metric."""
        if self._hybrid:
            raise ValueError("relevance scores need `hybrid=False`")
        embedding = self._embedding.embed_query(query)
        hits = self._search(None, embedding, k, kwargs | {"include_vector": True})
        return [
            (_convert_document(hit), _compute_relevance(embedding, _find_nearest_vector(embedding, hit)))
            for hit in hits
        ]

    async def _asimilarity_search_with_relevance_scores(
        self, query: str, k: int = 4, **kwargs: Any
    ) -> list[tuple[Document, float]]:
        return await asyncio.to_thread(self._similarity_search_with_relevance_scores, query, k, **kwargs)

    def _search(self, text: str | None, vector: list[float], limit: int, options: dict[str, Any]) -> list[Hit]:
        options = options | {"tenant": self._select_tenant(options.get("tenant"))}
        # The nearest vector may be that of a chunk.
        if "include_chunks" not in options or (options.get("include_vector") and options["include_chunks"] == 0):
            options["include_chunks"] = 1
        result = self._session.search(text, vector=vector, limit=limit, **options)
        check_coverage(result.unreachable_shards)
        return result.hits

    def _select_tenant(self, tenant: Identifier | None = None, **kwargs: Any) -> Identifier | None:
        """Return the tenant of a call, and refuse its other arguments, except the hint of LangChain's indexing API."""
        if unknown_names := sorted(kwargs.keys() - {"batch_size"}):
            raise TypeError(f"unexpected keyword arguments {unknown_names}")
        return self._tenant if tenant is None else tenant


def _is_name_unused(client: Client, name: str) -> bool:
    """Return whether `name` is neither a collection nor an alias. A limited key may not list the aliases."""
    if name not in client.list_collections():
        try:
            client.get_collection(name)
        except ApiError as error:
            if error.code not in ("collection_not_found", "forbidden", "shards_unreachable"):
                raise
            return error.code == "collection_not_found"
    return False


def _compute_relevance(embedding: list[float], vector: list[float]) -> float:
    """Return the cosine of the two vectors, limited to the range from 0 to 1."""
    norm_product = np.linalg.norm(embedding) * np.linalg.norm(vector)
    return float(np.clip(np.dot(embedding, vector) / (norm_product or 1), 0, 1))


def _find_nearest_vector(embedding: list[float], hit: Hit) -> list[float]:
    """Return the vector of `hit` or of its returned chunks that has the highest cosine with `embedding`."""
    vectors = filter(None, [hit.vector, *(chunk.vector for chunk in hit.chunks)])
    return max(vectors, key=lambda vector: _compute_relevance(embedding, vector), default=[])


def _filter_valid_ids(ids: Iterable[str]) -> list[str]:
    """Return the distinct `ids` that a document can have."""
    check_list("ids", ids)
    return [id for id in dict.fromkeys(ids) if 0 < len(str(id).encode(errors="replace")) <= _MAX_ID_BYTES]


def _convert_document(document: _types.Document) -> Document:
    own_text = "\n".join(document.text.values()) if isinstance(document.text, dict) else document.text
    text = "\n".join(filter(None, [own_text, *(chunk.text for chunk in document.chunks)]))
    return Document(id=document.id, page_content=text, metadata=document.metadata)
