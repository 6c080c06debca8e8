"""Embed a data set with MiniLM, and compare keyword, vector and hybrid search by nDCG@10.

It needs `pip install sentence-transformers` and a running cluster, such as `raftsearch local-cluster`. DIRECTORY holds
`documents.jsonl` and `queries.jsonl`, whose lines have `id` and `text`, and `qrels.tsv`, whose columns are `query_id`,
`document_id` and `relevance`.
"""

import argparse
import csv
import json
import math
import statistics
import uuid
from collections import defaultdict
from pathlib import Path
from typing import Any

from sentence_transformers import SentenceTransformer

from raftsearch import BulkLine, Client, Collection, Hit

MODEL = "sentence-transformers/all-MiniLM-L6-v2"
LIMIT = 10


def read_texts(path: Path) -> dict[str, str]:
    """Return the text of each id, with named fields joined."""
    with path.open(encoding="utf-8-sig") as file:
        rows = [json.loads(line) for line in file if line.strip()]
    return {row["id"]: row["text"] if isinstance(row["text"], str) else " ".join(row["text"].values()) for row in rows}


def read_judgments(path: Path) -> dict[str, set[str]]:
    """Return the relevant document ids of each query id."""
    judgments = defaultdict(set)
    with path.open(encoding="utf-8-sig", newline="") as file:
        for row in csv.DictReader(file, delimiter="\t"):
            if int(row["relevance"]) > 0:
                judgments[row["query_id"]].add(row["document_id"])
    return judgments


def compute_ndcg(hits: list[Hit], relevant_ids: set[str]) -> float:
    """Return nDCG@10 with binary relevance."""
    gain = sum(1 / math.log2(rank + 2) for rank, hit in enumerate(hits) if hit.id in relevant_ids)
    return gain / sum(1 / math.log2(rank + 2) for rank in range(min(len(relevant_ids), LIMIT)))


def search_all_ways(session: Collection, text: str, vector: Any) -> dict[str, list[Hit]]:
    """Return the hits of each kind of search."""
    return {
        "keyword": session.search(text, limit=LIMIT).hits,
        "vector": session.search(vector=vector, limit=LIMIT).hits,
        "hybrid": session.search(text, vector=vector, limit=LIMIT).hits,
    }


def compare_rankings(client: Client, directory: Path, analyzer: str) -> None:
    """Load `directory` into a temporary collection, and print one query's hits and the mean nDCG@10."""
    documents, queries = read_texts(directory / "documents.jsonl"), read_texts(directory / "queries.jsonl")
    judgments = read_judgments(directory / "qrels.tsv")
    model = SentenceTransformer(MODEL)
    document_vectors = model.encode(list(documents.values()), show_progress_bar=True)
    query_vectors = model.encode([queries[id] for id in judgments])

    name = f"compare-rankings-{uuid.uuid4().hex}"
    client.create_collection(name, len(document_vectors[0]), analyzer=analyzer)
    try:
        session = client.open_collection(name).start_session()
        rows = zip(documents.items(), document_vectors, strict=True)
        session.write_bulk(BulkLine(id=id, text=text, vector=vector) for (id, text), vector in rows)
        pairs = zip(judgments, query_vectors, strict=True)
        results = {id: search_all_ways(session, queries[id], vector) for id, vector in pairs}
    finally:
        client.drop_collection(name)

    example_id = next(reversed(results))
    print(f"Example query: {queries[example_id]}")
    for kind, hits in results[example_id].items():
        ndcg = statistics.mean(compute_ndcg(result[kind], judgments[id]) for id, result in results.items())
        print(f"\n{kind}: nDCG@10 {ndcg:.3f} over {len(results)} queries")
        for hit in hits[:3]:
            print(f"  {'relevant' if hit.id in judgments[example_id] else '':8} {hit.score:7.4f} {hit.text!r:.90}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, metavar="DIRECTORY")
    parser.add_argument("--url", help="the nodes, separated by commas (default: $RAFTSEARCH_URL or the local node)")
    parser.add_argument("--analyzer", default="english")
    arguments = parser.parse_args()
    with Client(arguments.url) as client:
        compare_rankings(client, arguments.directory, arguments.analyzer)
