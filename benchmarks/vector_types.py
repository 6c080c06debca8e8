"""Measures each `vector_type` on one running, otherwise idle node of this machine.

`clients` prints the CPU time of loading and reading vectors through the Python client and the commands.
`recall` prints recall@10 against the exact neighbors of the unrounded vectors.
"""

import argparse
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import psutil
from raftsearch import Client

COLLECTION_NAME = "vector-types"
SEARCH_COUNT = 300


@contextmanager
def measure_cpu_time(label: str, count: int, nodes: list[psutil.Process]) -> Iterator[None]:
    """Print the rate of the `count` items of the block, and the CPU time per item of the client and of `nodes`."""

    def read_clocks() -> list[float]:
        node_time = sum(sum(node.cpu_times()[:2]) for node in nodes)
        return [time.monotonic(), sum(psutil.Process().cpu_times()[:4]), node_time]

    start = read_clocks()
    yield
    elapsed, client_time, node_time = np.subtract(read_clocks(), start) / count
    print(f"{label}\t{1 / elapsed:.0f}/s\tclient {client_time * 1e6:.0f} µs\tnode {node_time * 1e6:.0f} µs", flush=True)


def measure_clients(client: Client, arguments: argparse.Namespace) -> None:
    """Load and read random unit vectors, or their `int8` form."""
    nodes, count = [psutil.Process(arguments.node_pid)], arguments.documents
    vectors = np.random.default_rng(1).normal(size=(count, arguments.dimensions)).astype("f4")
    vectors = quantize_vectors(vectors / np.linalg.norm(vectors, axis=1, keepdims=True), arguments.vector_type)
    collection = client.open_collection(COLLECTION_NAME)

    def run_command(*words: str) -> None:
        with measure_cpu_time(words[0], count, nodes):
            subprocess.run([arguments.binary, *words, "--url", arguments.url], check=True, capture_output=True)

    for label, rows in [("lists", vectors.tolist()), ("NumPy", vectors)]:
        create_collection(client, arguments)
        with measure_cpu_time(f"write {label}", count, nodes):
            collection.write_bulk({"id": index, "vector": row} for index, row in enumerate(rows))
    with measure_cpu_time("get_many", count, nodes):
        for start in range(0, count, 500):
            collection.get_many(range(start, start + 500))
    with measure_cpu_time("search", SEARCH_COUNT, nodes):
        for query in vectors[:SEARCH_COUNT]:
            collection.search(vector=query)
    with tempfile.TemporaryDirectory() as directory:
        run_command("export", COLLECTION_NAME, f"{directory}/rows.jsonl")
        run_command("backup", f"{directory}/backup", "--collection", COLLECTION_NAME)
        backup_bytes = sum(path.stat().st_size for path in Path(directory, "backup").rglob("*"))
        print(f"backup size\t{backup_bytes // count} B")
        client.drop_collection(COLLECTION_NAME)
        run_command("restore", f"{directory}/backup")
        create_collection(client, arguments)
        run_command("import", COLLECTION_NAME, f"{directory}/rows.jsonl")


def measure_recall(client: Client, arguments: argparse.Namespace) -> None:
    """Search the unit vectors of `documents.f32` with those of `queries.f32`."""
    documents, queries = (
        np.fromfile(arguments.directory / f"{name}.f32", "<f4").reshape(-1, arguments.dimensions)
        for name in ["documents", "queries"]
    )
    create_collection(client, arguments)
    session = client.open_collection(COLLECTION_NAME).start_session()
    rows = enumerate(quantize_vectors(documents, arguments.vector_type))
    session.write_bulk({"id": index, "vector": row, "metadata": {"group": index % 10}} for index, row in rows)
    cases: list[tuple[str, int, dict[str, Any]]] = [
        ("exact", 1, {"exact": True}),
        ("default", 1, {}),
        ("filter of 10%", 10, {"filter": {"group": 0}}),
    ]
    for label, step, options in cases:
        found_count = 0
        for query, scores in zip(queries, queries @ documents[::step].T, strict=True):
            hits = session.search(vector=query, limit=10, timeout_ms=10_000, **options).hits
            found_count += len({int(hit.id) for hit in hits} & set(np.argpartition(-scores, 10)[:10] * step))
        print(f"{label}\t{found_count / 10 / len(queries):.4f}", flush=True)


def quantize_vectors(vectors: np.ndarray, vector_type: str) -> np.ndarray:
    """Return `vectors` in `vector_type`. For `int8`, the largest magnitude of each becomes 127."""
    if vector_type == "int8":
        vectors = np.round(vectors * 127 / np.abs(vectors).max(axis=1, keepdims=True))
    return vectors.astype({"f32": "f4", "f16": "f2", "int8": "i1"}[vector_type])


def create_collection(client: Client, arguments: argparse.Namespace) -> None:
    """Replace the benchmark's collection with an empty one."""
    if COLLECTION_NAME in client.list_collections():
        client.drop_collection(COLLECTION_NAME)
    # The client of release 0.3.0 has no `vector_type`.
    settings = {} if arguments.vector_type == "f32" else {"vector_type": arguments.vector_type}
    client.create_collection(COLLECTION_NAME, arguments.dimensions, shards=2, **settings)


def main() -> None:
    """Run the measurement that the command line names."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", default="http://127.0.0.1:7701")
    # At 768 dimensions, f16 saves 30% and int8 45% of the segment bytes. They are off because they lose precision.
    # Turn one on to compare it with f32. See journal/design/vector-types.md.
    parser.add_argument("--vector-type", choices=["f32", "f16", "int8"], default="f32")
    parser.add_argument("--dimensions", type=int, default=768)
    commands = parser.add_subparsers(required=True)
    clients = commands.add_parser("clients")
    clients.add_argument("--binary", default="raftsearch")
    clients.add_argument("--node-pid", type=int, required=True)
    clients.add_argument("--documents", type=int, default=10_000)
    clients.set_defaults(measure=measure_clients)
    recall = commands.add_parser("recall")
    recall.add_argument("directory", type=Path)
    recall.set_defaults(measure=measure_recall)
    arguments = parser.parse_args()
    with Client(arguments.url) as client:
        arguments.measure(client, arguments)
        client.drop_collection(COLLECTION_NAME)


if __name__ == "__main__":
    main()
