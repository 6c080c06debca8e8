"""The data directories and backups of each release open whole."""

import pytest

from support.archives import ARTICLES, RESTORE_OPTIONS, TICKETS, ExtractedCluster
from support.assertions import check_json_is_equal
from support.system import wait_until
from support.version_4_collections import read_collection

RELEASED_VERSIONS = [1, 2, 3, 4, 5]


def remove_versions(tickets):
    return {
        f"{tenant}/{id}": {**ticket, "version": None} for tenant in tickets for id, ticket in tickets[tenant].items()
    }


def check_replicas_are_equal(cluster, collection):
    def list_converged_shards():
        shards = [
            shard["replicas"] for shard in cluster.read_json(f"{collection}/shards?digest=true").get("shards", [])
        ]
        states = [{(replica["state"], replica.get("applied_index")) for replica in replicas} for replicas in shards]
        return all(len(state) == 1 and state.pop()[0] == "ready" for state in states) and shards

    for replicas in wait_until(list_converged_shards):
        assert [replica["digest"] for replica in replicas] == [replicas[0]["digest"]] * 3


def check_documents_and_keys(cluster):
    expected = cluster.expected
    for node in cluster.nodes:
        check_json_is_equal(cluster.read_tickets(node=node), expected["tickets"])
        check_json_is_equal(cluster.read_documents(ARTICLES, node), expected["articles"])
        for name, content in expected.get("collections", {}).items():
            check_json_is_equal(read_collection(cluster, name, expected["tokens"][name], node), content, name)
        assert {key: cluster.list_visible_ids(key, node) for key in expected["visible_ids"]} == expected["visible_ids"]
        search = {"tenant": "acme", "text": "1080", "tokens": expected["keyed_response"]["tokens"]}
        hits = cluster.send_checked(node, "POST", f"{TICKETS}/search", {**search, "timeout_ms": 20_000})["hits"]
        assert [hit["id"] for hit in hits] == ["1080"]
    if "feed_cursor" in expected:
        check_json_is_equal(cluster.read_changes(expected["feed_cursor"]), expected["changes"])
    for collection in (TICKETS, ARTICLES):
        check_replicas_are_equal(cluster, collection)


def check_restore(cluster, name, *options):
    result = cluster.run_backup_command("restore", *options)
    assert result.returncode == 0, result.stderr
    restored_tickets = cluster.read_tickets(f"/v1/collections/{name}")
    check_json_is_equal(remove_versions(restored_tickets), remove_versions(cluster.expected["backup_tickets"]))


def check_version_4_collections(cluster, version):
    """The unfinished splits end, and the backup has every collection."""
    shard_counts = {"floats": 3, "halves": 3, "bytes": 2, "unreplicated": 4 if version == 4 else 3}
    for name, shard_count in shard_counts.items():
        path = f"/v1/collections/{name}"
        wait_until(lambda path=path, shard_count=shard_count: cluster.read_json(path).get("shards") == shard_count)
        cluster.send_checked(1, "POST", f"{path}/purge", timeout=120)
        result = cluster.run_backup_command("restore", f"--collection={name}", f"--as={name}-copy")
        assert result.returncode == 0, result.stderr
        contents = (read_collection(cluster, f"{name}-copy"), cluster.expected["backup_collections"][name])
        documents = ({tenant: part["documents"] for tenant, part in content.items()} for content in contents)
        check_json_is_equal(*map(remove_versions, documents), name)


# An archive has fixed ports, so it has only one test.
@pytest.mark.parametrize("version", RELEASED_VERSIONS)
def test_archive_opens_whole_and_finishes_its_jobs(version):
    with ExtractedCluster(version) as cluster:
        check_documents_and_keys(cluster)
        responses = (cluster.send_keyed_bulk(cluster.expected["keyed_lines"], 3), cluster.expected["keyed_response"])
        actual, expected = ([(item.get("result"), item.get("version")) for item in it["items"]] for it in responses)
        assert actual == expected
        cluster.wait_until_upgraded()

        if version >= 2:
            assert cluster.read_json(ARTICLES)["reindex"]["phase"] == "copying"
            cluster.send_checked(1, "POST", f"{ARTICLES}/reindex", {"shards": 3})
            wait_until(lambda: cluster.read_json(ARTICLES).get("shards") == 3)
        if version >= 3:
            check_restore(cluster, "restored", *RESTORE_OPTIONS, "--merge")
        check_restore(cluster, "copy", "--collection=tickets", "--as=copy")
        if version >= 4:
            check_version_4_collections(cluster, version)
        result = cluster.run_backup_command("backup")
        assert result.returncode == 0, result.stderr

        cluster.stop_all_nodes()
        cluster.start_all_nodes()
        check_documents_and_keys(cluster)
