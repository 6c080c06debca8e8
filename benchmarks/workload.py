"""The workload that `raftsearch bench export` writes, in the forms that the peers need."""

import subprocess
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

import numpy as np
import orjson
import pyarrow
import pyarrow.compute
import pyarrow.feather
import pyarrow.json
from numpy.typing import NDArray

Json = dict[str, Any]

LIMIT = 10
RANK_WINDOW = 50
RANK_CONSTANT = 60
WRITE_COUNT = 250_000
PREFIX_LENGTH = 3
FACET_KEYS = ("status", "priority")
OPTION_KINDS = ("phrase", "prefix", "facets", "sort", "fuzzy")
"""The kinds of keyword search with one option. The only other kind is `hybrid`."""


@dataclass(frozen=True)
class Search:
    """A search of one tenant."""

    kind: str
    tenant: str
    text: str
    vector: list[float]
    is_filtered: bool
    """Whether only documents with the status `open` match."""


class Workload:
    """The files of one exported workload. Document ids are integers that are unique over all tenants."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    @cached_property
    def documents(self) -> pyarrow.Table:
        """The columns id, tenant, text, vector, created_at, priority and status, in load order."""
        return pyarrow.feather.read_table(self.directory / "documents.arrow", memory_map=True)

    @cached_property
    def vectors(self) -> NDArray[np.float32]:
        """One unit vector per row of `documents`."""
        values: NDArray[np.float32] = self.documents["vector"].combine_chunks().values.to_numpy()
        return values.reshape(len(self.documents), -1)

    @cached_property
    def _search_lines(self) -> list[bytes]:
        return (self.directory / "searches.jsonl").read_bytes().splitlines()

    @cached_property
    def _write_lines(self) -> list[bytes]:
        return (self.directory / "writes.jsonl").read_bytes().splitlines()

    def get_search(self, index: int, kind: str = "hybrid") -> Search:
        """A phrase is two adjacent words of a document, and a prefix is the start of the last word."""
        search = orjson.loads(self._search_lines[index % len(self._search_lines)])
        tenant, text = search["tenant"], search["text"]
        if kind == "phrase":
            # Tuples of integers have the same hash in every process.
            row = hash((index, 0)) % len(self.documents)
            tenant, words = self.documents["tenant"][row].as_py(), self.documents["text"][row].as_py().split()
            text = " ".join(words[index % (len(words) - 1) :][:2])
        elif kind == "prefix":
            text = text[: text.rfind(" ") + 1 + PREFIX_LENGTH]
        return Search(kind, tenant, text, search["vector"], "filter" in search)

    def get_write(self, index: int) -> Json:
        """Returns a bulk line whose id is an integer."""
        write: Json = orjson.loads(self._write_lines[index % len(self._write_lines)])
        return write | {"id": int(write["id"])}

    def find_nearest_ids(self, search: Search) -> set[int]:
        """Returns the exact nearest neighbors among the loaded documents."""
        mask = pyarrow.compute.equal(self.documents["tenant"], search.tenant)
        if search.is_filtered:
            mask = pyarrow.compute.and_(mask, pyarrow.compute.equal(self.documents["status"], "open"))
        rows = np.flatnonzero(mask.to_numpy())
        scores = self.vectors[rows] @ np.array(search.vector, dtype=np.float32)
        return set(self.documents["id"].take(rows[np.argsort(-scores)[:LIMIT]]).to_pylist())


def export_workload(parent_directory: Path, binary: Path, name: str, document_count: int) -> Workload:
    """Generates the files unless they exist."""
    directory = parent_directory / f"{name}-{document_count}"
    arrow_path, json_path = directory / "documents.arrow", directory / "documents.jsonl"
    if not arrow_path.exists():
        options = [f"--workload={name}", f"--documents={document_count}", f"--writes={WRITE_COUNT}"]
        subprocess.run([binary, "bench", "export", directory, *options], check=True)
        table = pyarrow.json.read_json(json_path)
        vector_type = pyarrow.list_(pyarrow.float32(), len(table["vector"][0]))
        columns = {"id": table["id"].cast(pyarrow.int64()), "tenant": table["tenant"], "text": table["text"]}
        columns["vector"] = table["vector"].cast(vector_type)
        columns |= {key: pyarrow.compute.struct_field(table["metadata"], key) for key in table["metadata"][0]}
        table = pyarrow.table(columns).combine_chunks()
        pyarrow.feather.write_feather(table, arrow_path, compression="uncompressed", chunksize=len(table))
        json_path.unlink()
    return Workload(directory)


def flatten_put(write: Json) -> Json:
    """Returns the document of a put with the columns of `Workload.documents`."""
    return {name: write[name] for name in ("id", "tenant", "text", "vector")} | dict(write["metadata"])


def fuse_rankings(*rankings: Iterable[int]) -> list[int]:
    """Returns the first page of the reciprocal rank fusion of `rankings`."""
    scores: dict[int, float] = {}
    for ranking in rankings:
        for rank, document in enumerate(ranking, 1):
            scores[document] = scores.get(document, 0.0) + 1 / (RANK_CONSTANT + rank)
    return sorted(scores, key=scores.__getitem__, reverse=True)[:LIMIT]
