"""A collection of three tenants, and the check that its incremental backups restore whole."""

import json

from support.assertions import (
    expect_error,
    expect_success,
    format_url_option,
    load_lines,
    read_error,
    read_output,
    send_search,
)
from support.cluster import Cluster, ZonedCluster

TENANTS = ["acme", "globex", "initech"]


def create_ticket(number, revision):
    return {
        "tenant": TENANTS[number % 3],
        "id": str(number),
        "text": {"subject": f'ticket {number} 返金\n"{revision}"', "body": f"{number:x} " * 300},
        "vector": [0.1 + number, 1e-30, revision],
        "metadata": {"number": number, "large": 2**63 - 1, "tags": ["a", revision]},
    }


def create_tenant_tickets(cluster, shard_count, ticket_count, name="tickets"):
    """Return the collection's path."""
    settings = {"dimensions": 3, "shards": shard_count, "multi_tenant": True, "field_weights": {"subject": 2}}
    collection = cluster.create_collection(name, **settings)
    load_lines(cluster, collection, (create_ticket(number, 0) for number in range(ticket_count)))
    return collection


def read_documents(cluster, collection, node=1):
    """Return every document without its version, by id. It is JSON text, in which 1, 1.0 and true differ."""
    documents = {}
    for tenant in TENANTS:
        request = {"tenant": tenant, "limit": 10_000, "include_vector": True, "timeout_ms": 60_000}
        page = expect_success(cluster.send(node, "POST", f"{collection}/scroll", request, timeout=120))
        for document in page["documents"]:
            del document["version"]
            documents[document["id"]] = json.dumps(document, sort_keys=True)
    return documents


def check_incremental_round_trip(location, after_backup=lambda: None):
    """Take three backups to `location`, and restore two of them to a cluster of another size."""

    def back_up():
        options = ("--collection=tickets", "--keep=2", "--grace-hours=0")
        read_output("backup", location, *options, format_url_option(source))
        after_backup()
        return read_documents(source, collection)

    def read_version(cluster):
        return expect_success(cluster.send(1, "GET", f"{collection}/documents/0?tenant=acme"))["version"]

    with ZonedCluster() as source, Cluster(1) as target:
        collection = create_tenant_tickets(source, 4, 3000)
        first_documents = back_up()
        changes = [
            create_ticket(0, 1),
            create_ticket(5000, 1),
            {"op": "delete", "tenant": "globex", "id": "1"},
            {"op": "patch", "tenant": "initech", "id": "2", "metadata": {"number": None, "closed": True}},
            {"op": "delete", "tenant": "acme", "id": "3"},
            {"tenant": "acme", "id": "3"},
        ]
        old_tokens = load_lines(source, collection, changes)
        second_documents = back_up()
        assert "3000 documents" in read_output("check-backup", location)

        read_output("restore", location, "--backup=1", "--collection=tickets", "--as=first", format_url_option(target))
        assert read_documents(target, "/v1/collections/first") == first_documents
        # The third backup deletes the first, whose chunks the later ones still need.
        back_up()
        assert "has no backup 1" in read_error("check-backup", location, "--backup=1")
        assert read_output("list-backups", location).count("tickets") == 2
        read_output("restore", location, "--shards=7", format_url_option(target))
        assert read_documents(target, collection) == second_documents
        settings = expect_success(target.send(1, "GET", collection))
        assert json.dumps([settings["shards"], settings["field_weights"]["subject"]]) == "[7, 2.0]"

        search = {"tenant": "acme", "text": "ticket", "tokens": old_tokens}
        expect_error(send_search(target, collection, search), 400, "invalid_token")
        assert read_version(target) > read_version(source)
