"""Times each feature through HTTP, the Python client and the command line, on a new cluster of three nodes.

One request is in flight at a time, except in the bulk loads. The times include the client's own work.
"""

import argparse
import http.client
import itertools
import shutil
import subprocess
import time
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import orjson
import raftsearch

from compare import parse_cpus, parse_path
from comparison_report import format_row, format_table
from peers.base import NODE_COUNT, Settings
from peers.raftsearch import BATCH_SIZE, COLLECTION, OPTIONS, Raftsearch, encode_documents, to_search_body
from workload import Json, Workload, export_workload

SAMPLE_DOCUMENTS = 200_000
"""The size of the corpus that supplies the bulk loads, and the searches of any larger collection."""
REQUEST_COUNT = 1000
COMMAND_COUNT = 50
PAGE_SIZE = 1000
DELETED_DOCUMENTS = 10_000
LARGEST_TENANT = "t0000"
Row = list[str]


def measure_seconds(call: Callable[[], object]) -> float:
    start = time.perf_counter()
    call()
    return time.perf_counter() - start


def format_latencies(call: Callable[[Json], object], bodies: Iterable[Json]) -> str:
    latencies = [measure_seconds(partial(call, body)) * 1000 for body in bodies]
    return " / ".join(f"{value:.1f}" for value in np.percentile(latencies, [50, 99]))


class Interfaces:
    """The three ways to reach the loaded collection."""

    def __init__(self, peer: Raftsearch) -> None:
        self.peer = peer
        self.urls = ",".join(map(peer.get_url, range(NODE_COUNT)))
        self.client = raftsearch.Client(self.urls)
        self.collection = self.client.open_collection("bench")
        ports = range(peer.settings.first_port, peer.settings.first_port + NODE_COUNT)
        self._connections = itertools.cycle([http.client.HTTPConnection("127.0.0.1", port) for port in ports])

    def send(self, method: str, path: str, body: Json | None = None) -> Json:
        connection = next(self._connections)
        headers = {"Raftsearch-Resource": "tenant"} if method == "DELETE" else {}
        connection.request(method, path, None if body is None else orjson.dumps(body), headers)
        response = connection.getresponse()
        content: Json = orjson.loads(response.read())
        if response.status != 200:
            raise RuntimeError(f"{method} {path} returned {content}")
        return content

    def post(self, route: str, body: Json) -> Json:
        return self.send("POST", f"{COLLECTION}/{route}", body)

    def run_command(self, *arguments: object) -> None:
        command = [self.peer.settings.installation, *arguments]
        subprocess.run(list(map(str, command)), check=True, capture_output=True, cwd=self.peer.settings.directory)


def list_searches(interfaces: Interfaces, workload: Workload, index: int) -> dict[str, Json]:
    """Returns each feature's variant of one search of the workload."""
    hybrid = to_search_body(workload.get_search(index))
    keyword = {name: value for name, value in hybrid.items() if name != "vector"}
    tenant = {"tenant": hybrid["tenant"]}
    [hit] = interfaces.post("search", tenant | {"vector": hybrid["vector"], "limit": 1})["hits"]
    return {
        "Hybrid": hybrid,
        "Hybrid, fused by score": hybrid | {"fusion": {"method": "score"}},
        "Keyword": keyword,
        "`operator: and`": keyword | {"operator": "and"},
        "Phrase": keyword | OPTIONS["phrase"] | {"text": '"{} {}"'.format(*hit["text"].split())},
        "`prefix`": to_search_body(workload.get_search(index, "prefix")),
        "`fuzziness: auto`": keyword | OPTIONS["fuzzy"],
        "`field_weights`": keyword | {"field_weights": {"subject": 3}},
        "`highlight`": keyword | {"highlight": True},
        "Total and two facets": keyword | OPTIONS["facets"],
        "`sort`": keyword | OPTIONS["sort"],
        "Filter only, sorted": tenant | OPTIONS["sort"] | {"filter": {"$not": {"status": "closed"}}},
        "`similar_to`": tenant | {"similar_to": hit["id"]},
    }


def measure_reads(interfaces: Interfaces, workload: Workload) -> list[Row]:
    collection = interfaces.collection
    searches = [list_searches(interfaces, workload, index) for index in range(REQUEST_COUNT)]
    interfaces.client.set_alias("alias", "bench")

    def measure_route(route: str, method: Callable[..., object], bodies: Sequence[Json], name: str = "bench") -> Row:
        def run_search(body: Json) -> None:
            interfaces.run_command("search", name, "--url", interfaces.urls, "--request", orjson.dumps(body).decode())

        send = partial(interfaces.send, "POST", f"/v1/collections/{name}/{route}")
        row = [format_latencies(send, bodies), format_latencies(lambda body: method(**body), bodies)]
        return [*row, format_latencies(run_search, bodies[:COMMAND_COUNT]) if route == "search" else ""]

    rows = [[name, *measure_route("search", collection.search, [s[name] for s in searches])] for name in searches[0]]
    keyword = [search["Keyword"] for search in searches]
    alias = interfaces.client.open_collection("alias")
    rows.append(["Keyword, through an alias", *measure_route("search", alias.search, keyword, "alias")])
    rows.append(["`count`", *measure_route("count", collection.count, keyword)])
    pages = [{"tenant": body["tenant"], "limit": 100} for body in keyword]
    rows.append(["`scroll`, 100 documents", *measure_route("scroll", collection.scroll, pages)])
    selections = [
        {"tenant": page["tenant"], "ids": [document.id for document in collection.scroll(**page).documents]}
        for page in pages
    ]
    rows.append(["`mget` of those", *measure_route("mget", collection.get_many, selections)])
    list_tenants = [
        lambda _: interfaces.send("GET", f"{COLLECTION}/tenants?limit=10000"),
        lambda _: collection.list_tenants(),
    ]
    return [*rows, ["All tenants", *(format_latencies(call, [{}] * COMMAND_COUNT) for call in list_tenants), ""]]


def measure_export(interfaces: Interfaces) -> Row:
    def scroll_pages(read_cursor: Callable[[Json], str | None]) -> None:
        body = {"tenant": LARGEST_TENANT, "limit": PAGE_SIZE, "include_vector": True}
        while cursor := read_cursor(body):
            body["search_after"] = cursor

    calls = [
        partial(scroll_pages, lambda body: interfaces.post("scroll", body)["cursor"]),
        partial(scroll_pages, lambda body: interfaces.collection.scroll(**body).cursor),
        partial(interfaces.run_command, "export", "bench", "out", "--tenant", LARGEST_TENANT, "--url", interfaces.urls),
    ]
    count = interfaces.collection.count(tenant=LARGEST_TENANT)
    return ["Export of the largest tenant, documents/s", *(f"{count / measure_seconds(call):,.0f}" for call in calls)]


def measure_deletions(interfaces: Interfaces) -> list[Row]:
    collection, tenant = interfaces.collection, "deleted"

    def measure_deletion(call: Callable[[], object]) -> str:
        ids = map(str, range(DELETED_DOCUMENTS))
        collection.write_bulk({"tenant": tenant, "id": id, "text": "refund"} for id in ids)
        return f"{measure_seconds(call) * 1000:.0f}"

    deletions: dict[str, list[Callable[[], object]]] = {
        f"`delete_by_query` of {DELETED_DOCUMENTS:,} documents": [
            partial(interfaces.post, "delete_by_query", {"tenant": tenant, "text": "refund"}),
            partial(collection.delete_by_query, "refund", tenant=tenant),
        ],
        "Deletion of such a tenant": [
            partial(interfaces.send, "DELETE", f"{COLLECTION}/tenants/{tenant}"),
            partial(collection.delete_tenant, tenant),
        ],
        "`purge` after it": [partial(interfaces.send, "POST", f"{COLLECTION}/purge"), collection.purge],
    }
    return [[name, *map(measure_deletion, calls), ""] for name, calls in deletions.items()]


def measure_loads(interfaces: Interfaces, workload: Workload, run: int) -> Row:
    """Each load adds new tenants."""
    starts = range(0, SAMPLE_DOCUMENTS, BATCH_SIZE)
    batches = [encode_documents(workload, range(start, start + BATCH_SIZE)) for start in starts]
    http_batches, python_batches, file_batches = (
        [batch.replace(b'"tenant":"', f'"tenant":"{name}{run}'.encode()) for batch in batches] for name in "hpc"
    )
    lines: list[Any] = [orjson.loads(line) for batch in python_batches for line in batch.splitlines()]
    for line, vector in zip(lines, workload.vectors, strict=True):
        line["vector"] = vector
    path = interfaces.peer.settings.directory / "import.jsonl"
    path.write_bytes(b"".join(file_batches))
    calls: list[Callable[[], object]] = [
        partial(interfaces.peer.send_batches, http_batches),
        partial(interfaces.collection.write_bulk, lines),
        partial(interfaces.run_command, "import", "bench", path, "--url", interfaces.urls),
    ]
    rates = []
    for call in calls:
        interfaces.peer.wait_until_idle()
        rates.append(f"{SAMPLE_DOCUMENTS / measure_seconds(call):,.0f}")
    return [f"Bulk load, documents/s, run {run}", *rates]


def print_rows(rows: Iterable[Row]) -> None:
    for row in rows:
        print(format_row(row), end="", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=parse_path, required=True, help="for the workload and the nodes' data")
    parser.add_argument("--binary", type=parse_path, default=Path(__file__).parents[1] / "target/release/raftsearch")
    parser.add_argument("--documents", type=int, default=10_000)
    parser.add_argument("--shards", type=int, default=12)
    parser.add_argument("--server-cpus", type=parse_cpus, default="0-7")
    parser.add_argument("--first-port", type=int, default=9400, help="the first of 6 loopback ports")
    arguments = parser.parse_args()
    searches, sample = (
        export_workload(arguments.directory, arguments.binary, "helpdesk", count)
        for count in (min(arguments.documents, SAMPLE_DOCUMENTS), SAMPLE_DOCUMENTS)
    )
    directory = arguments.directory / "features"
    shutil.rmtree(directory, ignore_errors=True)
    cpus, port = arguments.server_cpus, arguments.first_port
    peer = Raftsearch(Settings(directory, cpus, arguments.shards, port, arguments.binary, has_options=True))
    with peer.run_servers():
        interfaces = Interfaces(peer)
        sizes = ["--documents", arguments.documents, "--shards", arguments.shards]
        interfaces.run_command("bench", "--urls", interfaces.urls, "--phases", "load", "--history", "history", *sizes)
        print(format_table([f"{arguments.documents:,} documents", "HTTP", "Python", "Command"], []), end="")
        print_rows(measure_reads(interfaces, searches))
        print_rows([measure_export(interfaces)])
        print_rows(measure_deletions(interfaces))
        print_rows(measure_loads(interfaces, sample, run) for run in (1, 2, 3))
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
