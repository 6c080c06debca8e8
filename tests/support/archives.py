"""Archives of the data directories and backups of three nodes, one for each released format version.

`python -m support.archives VERSION` records one with that version's release. An archive is never recorded again,
because it stands for the disks of existing clusters.
"""

import json
import signal
import sys
import tarfile
from pathlib import Path

from support import version_4_collections
from support.cluster import Cluster
from support.proxy import Proxy, ProxyResponse
from support.requests import encode_json, encode_lines
from support.system import BINARY, get_release_binary, run_command, wait_until

TICKETS, ARTICLES = "/v1/collections/tickets", "/v1/collections/articles"
TENANTS = ("acme", "globex")
RESTORE_OPTIONS = ("--collection=tickets", "--as=restored")
KEY_FILTERS = [
    {"status": "open", "priority": {"$gte": 2}},
    # The rules of these differ between versions, and a stored key keeps those of its version.
    {"closed": None},
    {"created": {"$gte": "2024-03-20"}},
    {"month": {"$gte": "2024-03"}},
]


class ArchiveCluster(Cluster):
    """Three nodes with API keys, at the peer addresses that the archive of `version` stores."""

    def __init__(self, version, binary=BINARY, **options):
        super().__init__(binary=binary, use_tls=True, **options)
        self.port_blocks = [24_000 + 100 * version]
        self.archive_path = Path(__file__).parents[1] / f"archives/format-{version}.tar.xz"

    def run_backup_command(self, subcommand, *options):
        environment = {"RAFTSEARCH_API_KEY": self.admin_key, "RAFTSEARCH_CA_FILE": str(self.credentials / "ca.pem")}
        arguments = (subcommand, self.directory / "backup", *options, "--url", self.get_url())
        return run_command(*arguments, binary=self.binaries[1], environment=environment)

    def read_tickets(self, collection=TICKETS, node=1):
        return {tenant: self.read_documents(collection, node, tenant=tenant) for tenant in TENANTS}

    def read_documents(self, collection, node=1, **selection):
        return self.scroll_documents(collection, node, include_vector=True, **selection)

    def list_visible_ids(self, api_key, node=1):
        """Return the ids of the tickets that `api_key` finds, or the code of its error."""
        request = {"tenant": "acme", "text": "ticket", "limit": 1000, "timeout_ms": 20_000}
        response = self.send(node, "POST", "/v1/collections/live/search", request, api_key=api_key)
        return response.code or sorted(hit["id"] for hit in response.body["hits"])

    def send_keyed_bulk(self, lines, node=1):
        path = f"{TICKETS}/bulk?timeout_ms=20000"
        return self.send_checked(node, "POST", path, encode_lines(lines), headers={"Idempotency-Key": "tail"})

    def read_changes(self, cursor):
        """Return the changes of the tenant `acme` after `cursor`, in order of id."""
        page = self.send_checked(1, "GET", f"{TICKETS}/changes?tenant=acme&limit=1000&cursor={cursor}")
        return sorted(page["changes"], key=lambda change: change["id"])


class ExtractedCluster(ArchiveCluster):
    """Starts on the archive's directories. `expected` has what their release answered."""

    def prepare_directories(self):
        with tarfile.open(self.archive_path) as archive:
            archive.extractall(self.directory)
        self.expected = json.loads((self.directory / "expected.json").read_text())


def create_ticket(index):
    metadata = {
        "status": "open" if index % 5 == 0 else "closed",
        "priority": index % 4,
        "created": f"2024-03-{1 + index % 28:02}{'T' if index % 2 else ' '}10:00:00Z",
        "month": ("2024-02", "2024-04", "unknown")[index % 3],
        **({"closed": None} if index % 7 == 0 else {}),
    }
    text = {"subject": f"Ticket {index}", "body": f"refund 返金 café word{index % 20}"}
    tenant = TENANTS[index % 10 == 9]
    return {"tenant": tenant, "id": str(index), "text": text, "vector": [1, index], "metadata": metadata}


def create_changes(first_index):
    """Return puts, deletes and patches of enough documents to reach every shard."""
    indexes = range(first_index, first_index + 8)
    return [
        *(create_ticket(1000 + index) for index in indexes),
        *({"op": "delete", "tenant": "acme", "id": str(index)} for index in indexes),
        *({"op": "patch", "tenant": "acme", "id": str(index + 10), "metadata": {"priority": 3}} for index in indexes),
    ]


def record_keys(cluster):
    """Return the secrets of keys with each of `KEY_FILTERS`, and of a revoked one."""
    grant = {"actions": ["search"], "collections": ["live"], "tenants": ["acme"]}
    keys = [cluster.send_checked(1, "POST", "/v1/keys", {**grant, "filter": condition}) for condition in KEY_FILTERS]
    keys.append(cluster.send_checked(1, "POST", "/v1/keys", grant))
    cluster.send_checked(1, "DELETE", f"/v1/keys/{keys[-1]['id']}")
    return [key["secret"] for key in keys]


def record_unfinished_restore(cluster, version):
    """Leave a restore that has failed after 100 documents."""
    written_lines = []

    def interrupt_bulk(request, _forward):
        if "/bulk" not in request.path:
            response = cluster.send(1, request.method, request.path, request.body or None, headers=request.headers)
            return ProxyResponse(response.status, encode_json(response.body))
        if lines := request.body.splitlines()[: 100 - len(written_lines)]:
            written_lines.extend(lines)
            cluster.send_checked(1, "POST", request.path, encode_lines(lines))
        return ProxyResponse(403)

    with Proxy(cluster.get_port(1), interrupt_bulk) as proxy:
        arguments = ("restore", cluster.directory / "backup", *RESTORE_OPTIONS, "--url", proxy.url)
        assert run_command(*arguments, binary=cluster.binaries[1]).returncode == 1
    if version >= 4:
        assert written_lines and len(cluster.read_json("/v1/restores")["restores"]) == 1
        return
    counts = [cluster.read_json(path)["document_count"] for path in ("/v1/collections/restored", TICKETS)]
    assert 0 < counts[0] < counts[1], counts


def record_log_tails(cluster, secrets):
    """Leave node 3 without acknowledged entries, and node 1 with entries that no other node has."""
    cluster.write_bulk(TICKETS, create_changes(40))
    cluster.stop_node(3)
    cluster.write_bulk(TICKETS, create_changes(60))
    cluster.write_bulk(ARTICLES, [{"id": "late", "text": "Installing printers"}, {"op": "delete", "id": "0"}])
    wait_until(lambda: cluster.send(1, "PUT", "/v1/aliases/live", {"collection": "tickets"}).status == 200)
    lines = create_changes(80)
    return {
        "keyed_lines": lines,
        "keyed_response": cluster.send_keyed_bulk(lines),
        "tickets": cluster.read_tickets(),
        "articles": cluster.read_documents(ARTICLES),
        "visible_ids": {secret: cluster.list_visible_ids(secret) for secret in secrets},
    }


def record_uncommitted_entries(cluster):
    cluster.signal_node(2, signal.SIGSTOP)
    body = encode_lines({"tenant": "undecided", "id": str(index)} for index in range(20))
    response = cluster.send(1, "POST", f"{TICKETS}/bulk?timeout_ms=300", body)
    assert "outcome_unknown" in str(response.body), response


def record_archive(version):
    with ArchiveCluster(version, get_release_binary(version)) as cluster:
        cluster.create_collection(shards=3, multi_tenant=True)
        cluster.create_collection("articles", shards=2, analyzer="english")
        cluster.write_bulk(TICKETS, [*map(create_ticket, range(300)), *create_changes(0)])
        cluster.write_bulk(ARTICLES, [{"id": str(index), "text": f"Invoices {index}"} for index in range(200)])
        secrets = record_keys(cluster)
        tokens = version_4_collections.record_finished_splits(cluster) if version >= 4 else {}
        # A purge writes segments and checkpoints. Later writes stay in the log.
        cluster.send_checked(1, "POST", f"{TICKETS}/purge")
        assert cluster.run_backup_command("backup").returncode == 0
        cluster.write_bulk(TICKETS, create_changes(20))
        assert cluster.run_backup_command("backup").returncode == 0
        expected = {"backup_tickets": cluster.read_tickets()}
        if version >= 4:
            contents = {name: version_4_collections.read_collection(cluster, name) for name in tokens}
            expected |= {"backup_collections": contents, "tokens": tokens}
        if version >= 2:
            expected["feed_cursor"] = cluster.read_json(f"{TICKETS}/changes?tenant=acme&cursor=now")["cursor"]
            cluster.send_checked(1, "POST", f"{ARTICLES}/reindex", {"shards": 3, "max_documents_per_second": 1})
            wait_until(lambda: cluster.read_json(ARTICLES)["reindex"]["copied_documents"] > 0)
        if version >= 3:
            record_unfinished_restore(cluster, version)
        expected |= record_log_tails(cluster, secrets)
        if version >= 2:
            expected["changes"] = cluster.read_changes(expected["feed_cursor"])
            assert cluster.read_json(ARTICLES)["reindex"]["phase"] == "copying"
        if version >= 4:
            version_4_collections.record_unfinished_splits(cluster, tokens, version)
            expected["collections"] = contents | {"bytes": version_4_collections.read_collection(cluster, "bytes")}
        record_uncommitted_entries(cluster)
        cluster.stop_all_nodes()
        (cluster.directory / "expected.json").write_text(json.dumps(expected))
        with tarfile.open(cluster.archive_path, "x:xz") as archive:
            for name in ("node1", "node2", "node3", "backup", "expected.json"):
                archive.add(
                    cluster.directory / name, name, filter=lambda file: None if "reserve" in file.name else file
                )


if __name__ == "__main__":
    record_archive(int(sys.argv[1]))
