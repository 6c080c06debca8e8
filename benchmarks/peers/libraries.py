"""tantivy and faiss in the searching process: a read-only reference without network, replication or durability."""

import pickle
import time
from pathlib import Path

import faiss
import numpy as np
import tantivy
from numpy.typing import NDArray

from peers.base import Client, Peer
from workload import LIMIT, RANK_WINDOW, Json, Search, Workload, fuse_rankings

MIN_QUANTIZED_ROWS = 2000
TRAINING_ROWS = 20_000
RERANK_FACTOR = 4
WRITER_HEAP_BYTES = 4_000_000_000


def prefix_terms(tenant: str, text: str) -> list[str]:
    """Gives each tenant its own terms, so that a search needs no tenant filter."""
    return [f"{tenant}_{word}" for word in text.split()]


def create_vector_index(vectors: NDArray[np.float32], quantizer: faiss.Index) -> faiss.Index:
    index: faiss.Index = faiss.IndexFlatIP(vectors.shape[1])
    if len(vectors) >= MIN_QUANTIZED_ROWS:
        index = refined = faiss.IndexRefineFlat(faiss.clone_index(quantizer))
        refined.k_factor = RERANK_FACTOR
    index.add(vectors)
    return index


class Libraries(Peer):
    """One tantivy index, and one faiss index per tenant and filter: exact if small, else 4-bit codes with reranking."""

    is_embedded = True
    has_writes = False

    @property
    def vectors_path(self) -> Path:
        return self.settings.directory / "vectors.pickle"

    def load(self, workload: Workload) -> float:
        tenants, texts, statuses = (workload.documents[name].to_pylist() for name in ("tenant", "text", "status"))
        texts = [" ".join(prefix_terms(tenant, text)) for tenant, text in zip(tenants, texts, strict=True)]
        start = time.monotonic()
        builder = tantivy.SchemaBuilder().add_integer_field("row", fast=True)
        builder.add_text_field("text", tokenizer_name="whitespace", index_option="freq")
        builder.add_text_field("status", tokenizer_name="raw", index_option="basic")
        writer = tantivy.Index(builder.build(), str(self.settings.directory)).writer(WRITER_HEAP_BYTES, num_threads=1)
        partitions: dict[tuple[str, bool], list[int]] = {}
        for row, (tenant, text, status) in enumerate(zip(tenants, texts, statuses, strict=True)):
            writer.add_document(tantivy.Document(row=row, text=text, status=status))
            for is_filtered in {False, status == "open"}:
                partitions.setdefault((tenant, is_filtered), []).append(row)
        writer.commit()
        writer.wait_merging_threads()

        dimensions = workload.vectors.shape[1]
        quantizer = faiss.IndexPQFastScan(dimensions, dimensions // 2, 4, faiss.METRIC_INNER_PRODUCT)
        quantizer.train(workload.vectors[:TRAINING_ROWS])
        indexes = {
            key: (np.array(rows), faiss.serialize_index(create_vector_index(workload.vectors[rows], quantizer)))
            for key, rows in partitions.items()
        }
        self.vectors_path.write_bytes(pickle.dumps(indexes))
        return time.monotonic() - start

    async def connect(self, workload: Workload) -> Client:
        return LibrariesClient(self, workload)


class LibrariesClient(Client):
    def __init__(self, peer: Libraries, workload: Workload) -> None:
        faiss.omp_set_num_threads(1)
        index = tantivy.Index.open(str(peer.settings.directory))
        self._schema, self._searcher = index.schema, index.searcher()
        self._is_open = tantivy.Query.const_score_query(self._create_term_query("status", "open", "basic"), 0.0)
        indexes = pickle.loads(peer.vectors_path.read_bytes())
        self._indexes = {key: (rows, faiss.deserialize_index(data)) for key, (rows, data) in indexes.items()}
        self._documents = workload.documents.drop_columns("vector").to_pylist()

    def _create_term_query(self, field: str, term: str, index_option: str) -> tantivy.Query:
        return tantivy.Query.term_query(self._schema, field, term, index_option)

    def _rank_by_keywords(self, search: Search) -> list[int]:
        terms = (self._create_term_query("text", term, "freq") for term in prefix_terms(search.tenant, search.text))
        query = tantivy.Query.boolean_query([(tantivy.Occur.Should, term) for term in terms])
        if search.is_filtered:
            query = query.and_must_match(self._is_open)
        addresses = [address for _, address in self._searcher.search(query, RANK_WINDOW, count=False).hits]
        return [int(row) for row in self._searcher.fast_field_values("row", addresses) if row is not None]

    def _rank_by_vector(self, search: Search) -> list[int]:
        if (search.tenant, search.is_filtered) not in self._indexes:
            return []
        rows, index = self._indexes[search.tenant, search.is_filtered]
        _, neighbors = index.search(np.array([search.vector], dtype=np.float32), min(RANK_WINDOW, len(rows)))
        return list(rows[neighbors[0]].tolist())

    async def search(self, search: Search) -> list[Json]:
        rows = fuse_rankings(self._rank_by_keywords(search), self._rank_by_vector(search))
        return [self._documents[row] for row in rows]

    async def find_nearest_ids(self, search: Search) -> list[int]:
        return [self._documents[row]["id"] for row in self._rank_by_vector(search)[:LIMIT]]
