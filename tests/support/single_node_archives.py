"""Archives of one node, one for each released format version, with every file type and that release's responses.

The node has a segment with compressed text and vector lists, checkpoints with deletions and patches, an idempotency
chunk, API keys, an alias, and a log tail. The backup location has a full and an incremental backup.

`python -m support.single_node_archives VERSION` records one with that version's release, unless it exists.
"""

import json
import sys
import tarfile
from pathlib import Path

from support.cluster import Cluster
from support.requests import NO_RESPONSE, encode_lines
from support.system import BINARY, get_release_binary, run_checked_command, wait_until

ARCHIVE_DIRECTORY = Path(__file__).parents[1] / "archives"
TICKETS, ARTICLES = "/v1/collections/tickets", "/v1/collections/articles"
BULK_PATH = f"{TICKETS}/bulk?timeout_ms=60000"
TICKET_COUNT, DIMENSIONS = 4400, 16
WORDS = ["refund", "printer", "invoice", "login", "parcel", "返金", "café", "dana.reyes@northwind.example"]


def get_archive_path(version):
    return ARCHIVE_DIRECTORY / f"single-node-{version}.tar.gz"


class ArchiveNode(Cluster):
    """One node with API keys over plain HTTP. It starts on the archive of `version`, or else on an empty directory."""

    def __init__(self, version=None, *, is_held=False, binary=BINARY):
        super().__init__(1, binary=binary)
        self.version, self.is_held = version, is_held

    def prepare_directories(self):
        self.create_credentials()
        self.tls_context = None
        self.arguments[1] += [f"--credentials={self.credentials}", "--allow-plain-http"]
        if self.is_held:
            self.arguments[1].append("--hold-cluster-version=5")
        if self.version:
            with tarfile.open(get_archive_path(self.version)) as archive:
                archive.extractall(self.directory)
            (self.directory / "node").rename(self.get_data_directory(1))

    def run_subcommand(self, *arguments):
        environment = {"RAFTSEARCH_API_KEY": self.admin_key}
        options = {"binary": self.binaries[1], "environment": environment, "cwd": self.directory}
        run_checked_command(*arguments, "--url", self.get_url(), **options)

    def send_recorded(self, request):
        """Send a dictionary of `method`, `path`, `body`, `api_key` and `idempotency_key`.

        Return the response's body without its timing, or the code of its error.
        """
        body = encode_lines(request["body"]) if isinstance(request.get("body"), list) else request.get("body")
        options = {"api_key": request.get("api_key"), "headers": {"Idempotency-Key": request.get("idempotency_key")}}

        def send_once():
            response = self.send(1, request["method"], request["path"], body, timeout=120, **options)
            assert response.status > NO_RESPONSE and isinstance(response.body, dict), response
            return response.status < 500 and response.status != 429 and response

        response = wait_until(send_once)
        response.body.pop("took_ms", None)
        return response.body if response.status == 200 else response.code

    def send_as_admin(self, method, path, body=None):
        response = self.send_recorded({"method": method, "path": path, "body": body})
        assert isinstance(response, dict) and not response.get("errors"), f"{method} {path}: {response!s:.500}"
        return response

    def read_recording(self, name):
        return json.loads((self.directory / name).read_bytes())

    def read_documents(self):
        """Return every document of both collections, without versions."""
        scopes = []
        for collection, tenant in [(TICKETS, "acme"), (TICKETS, "globex"), (ARTICLES, None)]:
            request = {"tenant": tenant, "limit": 10_000, "include_vector": True, "timeout_ms": 60_000}
            documents = self.send_as_admin("POST", f"{collection}/scroll", request)["documents"]
            scopes.append(
                [{name: value for name, value in fields.items() if name != "version"} for fields in documents]
            )
        return scopes


def generate_vector(seed):
    indexes = range(seed * DIMENSIONS, (seed + 1) * DIMENSIONS)
    return [(pow((index + 1) * 0x9E37_79B9_7F4A_7C15, 3, 2**64) >> 57) - 64 for index in indexes]


def create_ticket(number):
    body = f"{WORDS[number % 8]} {WORDS[number % 7]} word{number % 100} " * (80 + number % 9)
    return {
        "tenant": "globex" if number % 100 == 99 else "acme",
        "id": str(number),
        "text": {"subject": f"Ticket {number}", "body": body},
        "vector": generate_vector(number),
        "metadata": {
            "status": "open" if number % 5 == 0 else "closed",
            "priority": number % 4,
            "score": number / 8,
            "tags": [WORDS[number % 3], "mail"],
            "customer": {"vip": number % 9 == 0},
            "created": f"2024-03-{1 + number % 28:02}T10:00:00Z",
        },
    }


def create_article(number):
    text = {"title": f"Installing the {WORDS[number % 5]}s", "body": "It was not received. " * number}
    return {"id": str(number), "text": text, "vector": [number, 1]}


def create_changes(first_number):
    return [
        create_ticket(first_number),
        create_ticket(TICKET_COUNT + first_number),
        {"tenant": "acme", "id": f"empty-{first_number}"},
        {"op": "delete", "tenant": "acme", "id": str(first_number + 1)},
        {"op": "patch", "tenant": "acme", "id": str(first_number + 2), "metadata": {"status": "open", "tags": None}},
    ]


def create_request(method, path, body=None, **fields):
    return {"method": method, "path": path, "body": body, **fields}


def create_search(name, body, **fields):
    return create_request("POST", f"/v1/collections/{name}/search", body, **fields)


def record_keys(node):
    """Return the secrets of a key with a filter and of a revoked key."""
    grant = {"name": "portal", "actions": ["search"], "collections": ["live"], "tenants": ["acme"]}
    grant |= {"filter": {"status": "open", "priority": {"$gte": 2}}, "expires_at": 32_503_680_000}
    keys = [node.send_as_admin("POST", "/v1/keys", body) for body in (grant, {"actions": ["search"]})]
    node.send_as_admin("DELETE", f"/v1/keys/{keys[1]['id']}")
    return [key["secret"] for key in keys]


def record_segments(node):
    for first in range(0, TICKET_COUNT, 1100):
        node.send_as_admin("POST", BULK_PATH, [create_ticket(number) for number in range(first, first + 1100)])
    node.send_as_admin("POST", f"{ARTICLES}/bulk", [create_article(number) for number in range(20)])
    node.send_as_admin("POST", BULK_PATH, create_changes(0))
    node.send_as_admin("POST", f"{TICKETS}/purge", {})


def record_idempotency_chunk(node):
    """Fill an idempotency chunk, and return two requests whose outputs it has."""
    patch = {"text": {"subject": "Patched"}}
    requests = [
        create_request("POST", BULK_PATH, create_changes(10), idempotency_key="in-chunk"),
        create_request("PATCH", f"{TICKETS}/documents/empty-0?tenant=acme", patch, idempotency_key="patch"),
    ]
    for request in requests:
        node.send_recorded(request)
    failing_lines = [{"op": "patch", "tenant": "acme", "id": "none", "metadata": {"a": 1}}] * 10_000
    for number in range(30):
        node.send_recorded(create_request("POST", BULK_PATH, failing_lines, idempotency_key=str(number)))
    return requests


def record_version_2_features(node):
    """Fill chunks of deletions and external versions, store synonyms and reindex. Return requests that show them."""
    feed_path = f"{TICKETS}/changes?tenant=initech&limit=20&cursor="
    cursor = node.send_as_admin("GET", f"{feed_path}now")["cursor"]
    for operation, version in [("put", 1), ("delete", 9)]:
        line = {"op": operation, "tenant": "initech", "external_version": version}
        node.send_as_admin("POST", f"{TICKETS}/bulk", [{**line, "id": str(id)} for id in range(10_000)])
    node.send_as_admin("PUT", f"{ARTICLES}/synonyms", {"rules": [{"terms": ["bill", "invoice"]}]})
    token = node.send_as_admin("PUT", f"{ARTICLES}/documents/late", {"text": "invoice"})["token"]
    node.run_subcommand("reindex", "articles", "--shards=3")
    return [
        create_request("GET", feed_path + cursor),
        *(create_request("PUT", f"{TICKETS}/documents/{id}?tenant=initech&external_version=5", {}) for id in (0, 9999)),
        create_search("articles", {"text": "bill", "tokens": [token]}),
    ]


def list_final_requests(secrets, tokens):
    document_path = f"{TICKETS}/documents/keyed?tenant=acme"
    ticket_searches = [
        {"text": "refund word12 返金 cafe", "tokens": tokens, "limit": 20},
        {"text": "dana.reyes"},
        {"text": "reyes"},
        {"text": "invoice word7", "vector": generate_vector(7), "exact": True, "filter": {"status": "open"}},
        {"text": '"printer login" -word1', "syntax": "simple", "track_total_hits": True},
        {"text": "word1", "prefix": True, "facets": ["status", "tags"]},
        {"filter": {"customer.vip": True, "score": {"$lt": 20.5}}, "sort": [{"created": "desc"}]},
        {"filter": {"tags": {"$exists": False}}},
    ]
    return [
        create_request("PUT", document_path, {"text": "refund sent"}, idempotency_key="in-log"),
        create_request("PUT", document_path, {"text": "another body"}, idempotency_key="in-log"),
        *(create_request("GET", path) for path in (TICKETS, ARTICLES, "/v1/keys")),
        *(create_request("GET", f"{TICKETS}/documents/{id}?tenant=acme") for id in (11, 12)),
        *(create_search("live", {"tenant": "acme", "text": "word10 word30"}, api_key=secret) for secret in secrets),
        create_search("articles", {"text": "installation printer received"}),
        create_search("articles", {"vector": [3.2, 0], "exact": True}),
        *(create_search("live", {**body, "tenant": "acme"}) for body in ticket_searches),
    ]


def record_archive(version):
    with ArchiveNode(binary=get_release_binary(version)) as node:
        node.send_as_admin("PUT", TICKETS, {"dimensions": DIMENSIONS, "shards": 1, "multi_tenant": True})
        settings = {"dimensions": 2, "shards": 2, "metric": "l2", "analyzer": "english", "field_weights": {"title": 2}}
        node.send_as_admin("PUT", ARTICLES, settings)
        node.send_as_admin("PUT", "/v1/aliases/live", {"collection": "tickets"})
        secrets = record_keys(node)
        record_segments(node)
        node.run_subcommand("backup", "backup")
        requests = record_idempotency_chunk(node)
        if version >= 2:
            requests += record_version_2_features(node)
        # A purge truncates the shared WAL, which checkpoints the other collection too. Later writes stay in the log.
        node.send_as_admin("POST", f"{ARTICLES}/purge", {})
        requests += list_final_requests(secrets, node.send_as_admin("POST", BULK_PATH, create_changes(20))["tokens"])
        exchanges = [{"request": request, "response": node.send_recorded(request)} for request in requests]
        node.run_subcommand("backup", "backup")
        (node.directory / "exchanges.json").write_text(json.dumps(exchanges))
        (node.directory / "documents.json").write_text(json.dumps(node.read_documents()))
        node.stop_node(1)
        node.get_data_directory(1).rename(node.directory / "node")
        with tarfile.open(get_archive_path(version), "x:gz") as archive:
            for name in ("node", "backup", "exchanges.json", "documents.json"):
                archive.add(node.directory / name, name, filter=lambda file: None if "reserve" in file.name else file)


if __name__ == "__main__":
    record_archive(int(sys.argv[1]))
