"""Compares tickets with chunks to one document per chunk and `group_by`, on a running, otherwise idle local cluster.

`speed` prints rates, CPU times and recall@10 for synthetic tickets.
`quality` prints nDCG@10 on the English articles of XQuAD, and recall@10 on tickets made of BANKING77's questions.
"""

import argparse
import statistics
import string
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import psutil
from raftsearch import BulkLine, ChunkInput, Client

from relevance import Embedder, compute_ndcg, read_judgments, read_lines
from vector_types import measure_cpu_time

COLLECTION_NAME = "chunks"
LIMIT = 10
SEARCH_COUNT = 1000
PATCH_COUNT = 1000
TOPIC_COUNT = 200
WORD_COUNT = 50_000
WORDS_PER_CHUNK = 40
MAX_CHUNK_COUNT = 40
# Every ticket whose number is a multiple of this is open.
OPEN_STEP = 10


class Tickets:
    """A collection in which chunk `i` has `texts[i]` and the unit vector `vectors[i]`, and is in ticket `owners[i]`."""

    def __init__(self, client: Client, layout: str, owners: np.ndarray, texts: list[str], vectors: np.ndarray) -> None:
        if COLLECTION_NAME in client.list_collections():
            client.drop_collection(COLLECTION_NAME)
        client.create_collection(COLLECTION_NAME, vectors.shape[1], shards=2)
        self.session = client.open_collection(COLLECTION_NAME).start_session()
        self.has_chunks, self.owners, self.texts, self.vectors = layout == "chunks", owners, texts, vectors

    def load_tickets(self) -> None:
        """Write all tickets, and wait until they are searchable."""
        self.session.write_bulk(self._iterate_documents())
        self.session.search("a", timeout_ms=60_000)

    def _iterate_documents(self) -> Iterator[BulkLine]:
        chunks: dict[int, list[ChunkInput]] = defaultdict(list)
        for index, ticket in enumerate(self.owners.tolist()):
            chunks[ticket].append({"id": index, "text": self.texts[index], "vector": self.vectors[index]})
        for ticket, parts in chunks.items():
            metadata = {"ticket": ticket, "open": ticket % OPEN_STEP == 0}
            if self.has_chunks:
                yield {"id": ticket, "chunks": parts, "metadata": metadata}
            else:
                for part in parts:
                    yield {"id": part["id"], "text": part["text"], "vector": part["vector"], "metadata": metadata}

    def add_chunk(self, ticket: int, chunk_id: str, text: str, vector: np.ndarray) -> None:
        if self.has_chunks:
            self.session.patch(ticket, put_chunks=[{"id": chunk_id, "text": text, "vector": vector}])
        else:
            self.session.put(chunk_id, text=text, vector=vector, metadata={"ticket": ticket})

    def search_tickets(self, options: dict[str, Any]) -> list[int]:
        """Return the numbers of the best tickets."""
        if not self.has_chunks:
            options = {name: value for name, value in options.items() if name != "include_chunks"}
            options["group_by"] = "ticket"
        hits = self.session.search(limit=LIMIT, timeout_ms=10_000, **options).hits
        return [hit.metadata["ticket"] for hit in hits]

    def print_recall(self, queries: np.ndarray) -> None:
        """Compare vector searches with brute force, without a filter and among the open tickets."""
        for label, step, condition in [("recall@10", 1, None), ("recall@10, open", OPEN_STEP, {"open": True})]:
            found_count = 0
            for query, chunk_scores in zip(queries, queries @ self.vectors.T, strict=True):
                scores = np.full(self.owners.max() + 1, -np.inf)
                np.maximum.at(scores, self.owners, chunk_scores)
                expected = np.argpartition(-scores[::step], LIMIT)[:LIMIT] * step
                found_count += len(set(expected) & set(self.search_tickets({"vector": query, "filter": condition})))
            print(f"{label}\t{found_count / LIMIT / len(queries):.4f}", flush=True)


def normalize_rows(vectors: np.ndarray) -> np.ndarray:
    return np.asarray(vectors / np.linalg.norm(vectors, axis=1, keepdims=True), dtype="f4")


def select_rankings(label: str, text: str, vector: np.ndarray) -> dict[str, Any]:
    """Return the arguments of a search, which is hybrid unless `label` is "keyword" or "vector"."""
    return {"text": None if label == "vector" else text, "vector": None if label == "keyword" else vector}


def sample_owners(random: np.random.Generator, ticket_count: int) -> np.ndarray:
    """Return the ticket of each chunk. A ticket has three on average."""
    return np.repeat(np.arange(ticket_count), np.minimum(random.geometric(1 / 3, ticket_count), MAX_CHUNK_COUNT))


def measure_speed(client: Client, arguments: argparse.Namespace) -> None:
    """A vector is the sum of a common mean, a topic, its ticket's subject and noise."""
    random, nodes = np.random.default_rng(1), list(map(psutil.Process, arguments.node_pids))
    words = ["".join(random.choice(list(string.ascii_lowercase), 6)) for _ in range(WORD_COUNT)]

    def sample_vectors(count: int) -> np.ndarray:
        return random.standard_normal((count, arguments.dimensions), dtype="f4")

    def sample_texts(count: int, word_count: int) -> list[str]:
        ranks = (WORD_COUNT ** random.random((count, word_count))).astype(int)
        return [" ".join(words[rank] for rank in row) for row in ranks.tolist()]

    owners, topics = sample_owners(random, arguments.tickets), sample_vectors(TOPIC_COUNT) + sample_vectors(1)
    subjects = topics[random.integers(TOPIC_COUNT, size=arguments.tickets)] + sample_vectors(arguments.tickets)
    vectors = normalize_rows(subjects[owners] + sample_vectors(len(owners)))
    queries = normalize_rows(subjects[random.integers(len(subjects), size=SEARCH_COUNT)] + sample_vectors(SEARCH_COUNT))
    texts = sample_texts(SEARCH_COUNT, 3)
    tickets = Tickets(client, arguments.layout, owners, sample_texts(len(owners), WORDS_PER_CHUNK), vectors)
    with measure_cpu_time("load, per chunk", len(owners), nodes):
        tickets.load_tickets()
    tickets.session.purge()
    tickets.print_recall(queries[:300])
    searches: list[tuple[str, dict[str, Any]]] = [
        ("keyword", {}),
        ("vector", {}),
        ("hybrid", {}),
        ("hybrid, open", {"filter": {"open": True}}),
        ("hybrid, best chunk", {"include_chunks": 1}),
    ]
    for label, options in searches:
        with measure_cpu_time(label, SEARCH_COUNT, nodes):
            for text, query in zip(texts, queries, strict=True):
                tickets.search_tickets(select_rankings(label, text, query) | options)
    for label, count, ticket_count in [("add a chunk", PATCH_COUNT, PATCH_COUNT), ("add to one ticket", 200, 1)]:
        with measure_cpu_time(label, count, nodes):
            for index in range(count):
                tickets.add_chunk(index % ticket_count, f"{label} {index}", tickets.texts[index], vectors[index])


def measure_quality(client: Client, arguments: argparse.Namespace) -> None:
    """An article's chunks are its paragraphs, and a ticket's are questions of one category."""
    embedder = Embedder(arguments.threads)

    def read_rows(name: str, kind: str) -> tuple[list[dict[str, Any]], list[str], np.ndarray]:
        rows = read_lines(arguments.directory / name / f"{kind}.jsonl")
        rows = [row for row in rows if row["metadata"].get("language", "en") == "en"]
        rows.sort(key=lambda row: row["metadata"].get("category", ""))
        texts = [row["text"] for row in rows]
        return rows, texts, normalize_rows(np.array(list(map(embedder.embed_text, texts))))

    def get_article(paragraph_id: str) -> str:
        return paragraph_id.split("-")[1]

    paragraphs, texts, vectors = read_rows("xquad", "documents")
    questions, judgments = read_rows("xquad", "queries"), read_judgments(arguments.directory / "xquad")
    owners = np.array([int(get_article(row["id"])) for row in paragraphs])
    articles = Tickets(client, arguments.layout, owners, texts, vectors)
    articles.load_tickets()
    for label in ["keyword", "vector", "hybrid"]:
        gains = []
        for row, text, vector in zip(*questions, strict=True):
            found = articles.search_tickets(select_rankings(label, text, vector))
            gains.append(compute_ndcg(list(map(str, found)), set(map(get_article, judgments[row["id"]]))))
        print(f"nDCG@10, {label}\t{statistics.mean(gains):.4f}", flush=True)

    _, texts, vectors = read_rows("banking77", "documents")
    owners = sample_owners(np.random.default_rng(1), len(texts))[: len(texts)]
    tickets = Tickets(client, arguments.layout, owners, texts, vectors)
    tickets.load_tickets()
    tickets.session.purge()
    tickets.print_recall(read_rows("banking77", "queries")[2][::5])


def main() -> None:
    """Run the measurement that the command line names."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", default="http://127.0.0.1:7701")
    parser.add_argument("--layout", choices=["chunks", "documents"], default="chunks")
    commands = parser.add_subparsers(required=True)
    speed = commands.add_parser("speed")
    speed.add_argument("--node-pids", type=int, nargs="+", required=True)
    speed.add_argument("--tickets", type=int, default=30_000)
    speed.add_argument("--dimensions", type=int, default=768)
    speed.set_defaults(measure=measure_speed)
    quality = commands.add_parser("quality")
    quality.add_argument("directory", type=Path, help="has the data sets xquad and banking77, as for relevance.py")
    quality.add_argument("--threads", type=int, default=2)
    quality.set_defaults(measure=measure_quality)
    arguments = parser.parse_args()
    with Client(arguments.url) as client:
        arguments.measure(client, arguments)
        client.drop_collection(COLLECTION_NAME)


if __name__ == "__main__":
    main()
