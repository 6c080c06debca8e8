"""Measures hybrid ranking quality on running clusters: nDCG@10, and how often an identifier ranks its ticket first.

DIRECTORY holds the data sets `banking77`, `scifact`, `tweetsumm` and `xquad`, each with `documents.jsonl` and
`queries.jsonl`, and with `qrels.tsv` unless equal `metadata.category` means relevant.
"""

import argparse
import asyncio
import csv
import math
import random
import statistics
import uuid
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import onnxruntime
import orjson
from huggingface_hub import hf_hub_download
from tokenizers import Tokenizer, Truncation

from http_connection import ConnectionPool

MODEL = "Xenova/all-MiniLM-L6-v2"
LIMIT = 10
IDENTIFIER_SEARCH_COUNT = 400
NAMES = ["dana", "kim", "lee", "john", "maria", "omar", "priya", "chen", "smith", "reyes", "novak", "silva", "meyer"]
DOMAINS = ["gmail", "northwind", "contoso", "outlook", "fabrikam", "acme", "globex", "initech", "hooli", "umbrella"]
IDENTIFIERS: dict[str, Callable[[random.Random], str]] = {
    "order id": lambda source: f"ORD-{source.randint(2023, 2025)}-{source.randrange(100_000):05}",
    "number": lambda source: str(source.randrange(10**6, 10**7)),
    "address": lambda source: f"{source.choice(NAMES)}.{source.choice(NAMES)}@{source.choice(DOMAINS)}.example",
    "error code": lambda source: f"0x8007{source.randrange(1 << 16):04X}",
    "ticket key": lambda source: f"SUP-{source.randrange(1, 5000)}",
    "phone number": lambda source: f"({source.randint(201, 205)}) 555-{source.randrange(10_000):04}",
}


class Embedder:
    """Embeds texts with MiniLM, each only once."""

    def __init__(self, thread_count: int) -> None:
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = thread_count
        self._session = onnxruntime.InferenceSession(hf_hub_download(MODEL, "onnx/model.onnx"), options)
        tokenizer = Tokenizer.from_file(hf_hub_download(MODEL, "tokenizer.json"))
        tokenizer.padding, tokenizer.truncation = None, Truncation(max_length=256)
        self._tokenizer = tokenizer.compile()
        self._vectors: dict[str, list[float]] = {}

    def embed_text(self, text: str) -> list[float]:
        if text not in self._vectors:
            ids = np.array([self._tokenizer.encode(text).ids], dtype=np.int64)
            inputs = {"input_ids": ids, "attention_mask": np.ones_like(ids), "token_type_ids": np.zeros_like(ids)}
            self._vectors[text] = self._session.run(None, inputs)[0][0].mean(axis=0).tolist()
        return self._vectors[text]


async def search_texts(
    port: int, analyzer: str, embedder: Embedder, documents: dict[str, str], queries: list[str]
) -> list[list[str]]:
    """Loads `documents` into a temporary collection, and returns the hit ids of a default hybrid search per query."""
    pool, path = ConnectionPool(port), f"/v1/collections/relevance-{uuid.uuid4().hex}"

    async def send_request(method: str, suffix: str, *lines: object) -> dict[str, Any]:
        headers = "Raftsearch-Resource: collection\r\n" if method == "DELETE" else ""
        status, body = await pool.send(method, path + suffix, b"\n".join(map(orjson.dumps, lines)), headers)
        response: dict[str, Any] = orjson.loads(body)
        if status != 200 or response.get("errors"):
            raise RuntimeError(f"{method} {suffix} returned status {status}: {body[:300]!r}")
        return response

    lines = [{"id": key, "text": text, "vector": embedder.embed_text(text)} for key, text in documents.items()]
    options = {"consistency": "linearizable", "timeout_ms": 60_000}
    searches = [{"text": text, "vector": embedder.embed_text(text), **options} for text in queries]
    await send_request("PUT", "", {"dimensions": 384, "analyzer": analyzer})
    for start in range(0, len(lines), 500):
        await send_request("POST", "/bulk?timeout_ms=60000", *lines[start : start + 500])
    hits = [[hit["id"] for hit in (await send_request("POST", "/search", search))["hits"]] for search in searches]
    await send_request("DELETE", "")
    return hits


def read_lines(path: Path) -> list[dict[str, Any]]:
    return [{"metadata": {}, **orjson.loads(line)} for line in path.read_bytes().splitlines()]


def read_judgments(directory: Path) -> dict[str, set[str]]:
    """Returns the relevant document ids of each query id."""
    ids = defaultdict(set)
    if not (directory / "qrels.tsv").exists():
        for document in read_lines(directory / "documents.jsonl"):
            ids[document["metadata"]["category"]].add(document["id"])
        return {query["id"]: ids[query["metadata"]["category"]] for query in read_lines(directory / "queries.jsonl")}
    for row in csv.DictReader((directory / "qrels.tsv").read_text().splitlines(), delimiter="\t"):
        if int(row["relevance"]) > 0:
            ids[row["query_id"]].add(row["document_id"])
    return ids


def compute_ndcg(ids: list[str], relevant_ids: set[str]) -> float:
    gain = sum(1 / math.log2(index + 2) for index, key in enumerate(ids) if key in relevant_ids)
    return gain / sum(1 / math.log2(index + 2) for index in range(min(len(relevant_ids), LIMIT)))


async def measure_ndcg(port: int, analyzer: str, embedder: Embedder, directory: Path) -> float:
    """Returns the mean over all queries. Each language has a collection of its own."""
    documents, queries = read_lines(directory / "documents.jsonl"), read_lines(directory / "queries.jsonl")
    judgments, scores = read_judgments(directory), []
    for language in {query["metadata"].get("language") for query in queries}:
        texts = {line["id"]: line["text"] for line in documents if line["metadata"].get("language") == language}
        selected = [query for query in queries if query["metadata"].get("language") == language]
        hits = await search_texts(port, analyzer, embedder, texts, [query["text"] for query in selected])
        scores += [compute_ndcg(ids, judgments[query["id"]]) for query, ids in zip(selected, hits, strict=True)]
    return statistics.mean(scores)


async def measure_identifiers(port: int, analyzer: str, embedder: Embedder, directory: Path, kind: str) -> str:
    """Returns how often the ticket is first for its identifier alone, after 5 words, and after a whole other ticket."""
    source, tickets = random.Random(kind), read_lines(directory / "documents.jsonl")
    documents: dict[str, str] = {}
    while len(documents) < len(tickets):
        identifier = IDENTIFIERS[kind](source)
        documents.setdefault(identifier, f"{tickets[len(documents)]['text']} Reference: {identifier}.")
    identifiers, shares = source.sample(list(documents), IDENTIFIER_SEARCH_COUNT), []
    for word_count in (0, 5, None):
        queries = [" ".join([*source.choice(tickets)["text"].split()[:word_count], key]) for key in identifiers]
        hits = await search_texts(port, analyzer, embedder, documents, queries)
        shares.append(statistics.mean(ids[0] == key for key, ids in zip(identifiers, hits, strict=True)))
    return " / ".join(f"{share:.1%}" for share in shares)


async def compare_clusters(directory: Path, ports: list[int], embedder: Embedder) -> None:
    """Prints a table with a column per cluster."""
    for analyzer in ("standard", "english"):
        for kind in IDENTIFIERS:
            cells = [
                await measure_identifiers(port, analyzer, embedder, directory / "tweetsumm", kind) for port in ports
            ]
            print(f"| {analyzer} | {kind} first | {' | '.join(cells)} |", flush=True)
        for name in ("banking77", "scifact", "tweetsumm", "xquad"):
            cells = [f"{await measure_ndcg(port, analyzer, embedder, directory / name):.4f}" for port in ports]
            print(f"| {analyzer} | {name} nDCG@10 | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, metavar="DIRECTORY")
    parser.add_argument("ports", type=int, nargs="+", metavar="PORT", help="a loopback HTTP port of each cluster")
    parser.add_argument("--threads", type=int, default=4, help="the threads that embed texts")
    arguments = parser.parse_args()
    asyncio.run(compare_clusters(arguments.directory, arguments.ports, Embedder(arguments.threads)))
