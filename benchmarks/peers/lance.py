"""LanceDB, embedded and unreplicated. Each write commits a table version, so it is measured without writes."""

import time

import lancedb
from lancedb.index import FTS, Bitmap, IvfSq

from peers.base import Client, Peer
from workload import LIMIT, RANK_WINDOW, Json, Search, Workload, fuse_rankings

PARTITION_COUNT = 8
STORED_COLUMNS = ["id", "text", "status", "priority", "created_at"]


class LanceDb(Peer):
    """One table sorted by tenant, with bitmap prefilters, the native full-text index and IVF_SQ."""

    is_embedded = True
    has_writes = False

    def load(self, workload: Workload) -> float:
        documents = workload.documents.sort_by("tenant")
        start = time.monotonic()
        table = lancedb.connect(self.settings.directory).create_table("bench", documents, mode="overwrite")
        table.create_index("tenant", config=Bitmap())
        table.create_index("status", config=Bitmap())
        table.create_index("text", config=FTS(with_position=False, stem=False, remove_stop_words=False))
        table.create_index("vector", config=IvfSq(distance_type="cosine", num_partitions=PARTITION_COUNT))
        return time.monotonic() - start

    async def connect(self, workload: Workload) -> Client:
        return LanceDbClient(self)


class LanceDbClient(Client):
    def __init__(self, peer: LanceDb) -> None:
        self._table = lancedb.connect(peer.settings.directory).open_table("bench")

    def _rank(self, search: Search, by_vector: bool) -> list[int]:
        """Returns row ids, so that only the fused page is read from the table."""
        if by_vector:
            query = self._table.search(search.vector).distance_type("cosine").nprobes(PARTITION_COUNT)
        else:
            query = self._table.search(search.text, query_type="fts")
        condition = f"tenant = '{search.tenant}'" + " AND status = 'open'" * search.is_filtered
        query = query.where(condition, prefilter=True).select(["_distance" if by_vector else "_score"])
        return list(query.with_row_id(True).limit(RANK_WINDOW).to_arrow()["_rowid"].to_pylist())

    def _fetch(self, row_ids: list[int]) -> list[Json]:
        return list(self._table.take_row_ids(row_ids).select(STORED_COLUMNS).to_list()) if row_ids else []

    async def search(self, search: Search) -> list[Json]:
        return self._fetch(fuse_rankings(self._rank(search, by_vector=False), self._rank(search, by_vector=True)))

    async def find_nearest_ids(self, search: Search) -> list[int]:
        return [document["id"] for document in self._fetch(self._rank(search, by_vector=True)[:LIMIT])]
