"""Times Boolean searches on a running cluster. It first loads generated tickets, if its collection is empty."""

import argparse
import itertools
import random
import statistics
import time
from collections.abc import Iterator

from raftsearch import BulkLine, Client, Collection

COLLECTION = "boolean-benchmark"
# The word of rank N is `wordN` with letters for its digits. Frequencies follow Zipf's law.
WORDS = ["word" + str(rank).translate(str.maketrans("0123456789", "abcdefghij")) for rank in range(50_000)]
WORDS[10], WORDS[30], WORDS[50], WORDS[100], WORDS[200], WORDS[300] = "card", "refund", "open", "lost", "atm", "stolen"
QUERIES = [
    "status:open refund",
    "status:pending refund",
    '"lost card" OR "stolen card"',
    "refund NOT atm",
    "(lost OR stolen) card priority:>=3 NOT status:closed",
    "subject:refund OR (tags:vip stol*)",
    "status:open priority:>=3",
]


def generate_tickets(count: int) -> Iterator[BulkLine]:
    generator = random.Random(1)
    weights = list(itertools.accumulate(1 / rank for rank in range(1, len(WORDS) + 1)))
    for index in range(count):
        words = generator.choices(WORDS, cum_weights=weights, k=30)
        status = generator.choice(["open", "pending", "closed", "closed", "closed"])
        metadata = {"status": status, "priority": generator.randint(1, 4), "tags": ["vip"] if index % 20 == 0 else []}
        yield {
            "id": str(index),
            "text": {"subject": " ".join(words[:5]), "body": " ".join(words[5:])},
            "metadata": metadata,
        }


def print_search_time(collection: Collection, text: str) -> None:
    times_ms = []
    for _ in range(21):
        start = time.perf_counter()
        result = collection.search(text, syntax="query", track_total_hits=True, timeout_ms=60_000)
        times_ms.append((time.perf_counter() - start) * 1000)
    print(f"| `{text}` | {result.total_hits:,} | {statistics.median(times_ms):.1f} | {max(times_ms):.1f} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("--documents", type=int, default=4_000_000)
    arguments = parser.parse_args()
    with Client(arguments.url, retry_timeout=120) as client:
        client.create_collection(COLLECTION, 2, shards=4)
        collection = client.open_collection(COLLECTION)
        if collection.count() == 0:
            collection.write_bulk(generate_tickets(arguments.documents))
        print("| Query | Matches | Median ms | Maximum ms |\n|---|---|---|---|")
        for text in QUERIES:
            print_search_time(collection, text)


if __name__ == "__main__":
    main()
