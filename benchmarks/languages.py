"""Measures keyword nDCG@10 on XQuAD's 12 languages, in separate collections and mixed in one.

DIRECTORY holds `documents.jsonl`, `queries.jsonl` and `qrels.tsv`. Each line has `metadata.language`.
"""

import argparse
import statistics
import uuid
from pathlib import Path
from typing import Any

from raftsearch import Client

from relevance import compute_ndcg, read_judgments, read_lines

ANALYZERS = {
    **{"ar": "arabic", "de": "german", "el": "greek", "en": "english", "es": "spanish", "hi": "hindi"},
    **{"ro": "romanian", "ru": "russian", "th": "standard", "tr": "turkish", "vi": "standard", "zh": "standard"},
}


def measure_ndcg(client: Client, directory: Path, analyzer: str, languages: list[str], has_language: bool) -> float:
    """Returns the mean over the queries of `languages`, whose documents share one temporary collection."""
    documents, queries = (
        [line for line in read_lines(directory / name) if line["metadata"]["language"] in languages]
        for name in ("documents.jsonl", "queries.jsonl")
    )
    name, judgments, scores = f"languages-{uuid.uuid4().hex}", read_judgments(directory), []
    client.create_collection(name, 1, analyzer=analyzer)
    session = client.open_collection(name).start_session()
    session.write_bulk({"id": line["id"], "text": line["text"], "metadata": line["metadata"]} for line in documents)
    for query in queries:
        options: dict[str, Any] = {"language": query["metadata"]["language"]} if has_language else {}
        hits = session.search(query["text"], timeout_ms=60_000, **options).hits
        scores.append(compute_ndcg([hit.id for hit in hits], judgments[query["id"]]))
    client.drop_collection(name)
    return statistics.mean(scores)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, metavar="DIRECTORY")
    parser.add_argument("url", metavar="URL", help="the URL of a node")
    arguments = parser.parse_args()
    with Client([arguments.url]) as client:
        separate = [measure_ndcg(client, arguments.directory, name, [code], False) for code, name in ANALYZERS.items()]
        print(f"| One collection per language | {statistics.mean(separate):.4f} |", flush=True)
        for analyzer, has_language in [("standard", False), ("multilingual", False), ("multilingual", True)]:
            ndcg = measure_ndcg(client, arguments.directory, analyzer, list(ANALYZERS), has_language)
            print(f"| Mixed, `{analyzer}`{', with `language`' if has_language else ''} | {ndcg:.4f} |", flush=True)
