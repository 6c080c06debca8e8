"""The backup and restore commands and their options, on a local directory."""

import itertools
import json
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.assertions import (
    expect_error,
    expect_invalid,
    expect_success,
    format_url_option,
    load_lines,
    read_error,
    read_output,
    search_ids,
    send_bulk,
    wait_until_converged,
)
from support.backups import KEEP_ONLY_NEWEST
from support.cluster import EPOCH_SHIFT, Cluster, ZonedCluster
from support.round_trips import (
    TENANTS,
    check_incremental_round_trip,
    create_tenant_tickets,
    create_ticket,
    read_documents,
)


@pytest.fixture
def cluster():
    with Cluster(1) as cluster:
        yield cluster


@pytest.fixture
def zoned_cluster():
    with ZonedCluster() as cluster:
        yield cluster


def test_incremental_backups_restore_to_a_cluster_of_another_size(tmp_path):
    location, sizes = tmp_path / "new", []
    check_incremental_round_trip(
        location, lambda: sizes.append(sum(path.stat().st_size for path in (location / "objects").iterdir()))
    )
    # The second backup adds at most 16 bytes per document and the changed documents.
    assert 0 <= sizes[1] - sizes[0] < 3000 * 16 + 2000 and sizes[2] < sizes[1], sizes


def test_restores_and_reindexes_in_one_epoch_share_no_version(cluster, tmp_path):
    url_option = format_url_option(cluster)
    create_tenant_tickets(cluster, 1, 1)
    read_output("backup", tmp_path, url_option)
    read_output("reindex", "tickets", "--shards=2", url_option)
    for name in ("first", "second"):
        read_output("restore", tmp_path, "--collection=tickets", "--as", name, url_option)
    paths = [f"/v1/collections/{name}/documents/0?tenant=acme" for name in ("tickets", "first", "second")]
    versions = sorted(expect_success(cluster.send(1, "PUT", path, {}))["version"] for path in paths)
    assert [version >> EPOCH_SHIFT for version in versions] == [1, 1, 1]
    assert all(later - earlier > 1000 for earlier, later in itertools.pairwise(versions)), versions


def test_restore_keeps_the_deleted_versions_of_its_tenants(tmp_path):
    id_count = 1500

    def create_lines(operation, tenant, version):
        return [{"op": operation, "tenant": tenant, "id": id, "external_version": version} for id in range(id_count)]

    def count_conflicts(collection, tenant):
        items = send_bulk(cluster, collection, create_lines("put", tenant, 5))["items"]
        return sum(item.get("error", {}).get("code") == "version_conflict" for item in items)

    with Cluster() as cluster:
        url_option = format_url_option(cluster)
        collection = cluster.create_collection(dimensions=3, shards=3, replicas=1, multi_tenant=True)
        for tenant in TENANTS:
            load_lines(cluster, collection, [*create_lines("delete", tenant, 5), {"tenant": tenant, "id": "live"}])
        read_output("reindex", "tickets", "--shards=2", url_option)
        read_output("backup", tmp_path, *KEEP_ONLY_NEWEST, url_option)
        read_output("exclude-tenant", tmp_path, "initech")
        for name, option, expected in [
            ("all", "--shards=5", [id_count, id_count, 0]),
            ("one", "--tenant=acme", [id_count, 0, 0]),
        ]:
            read_output("restore", tmp_path, "--collection=tickets", "--as", name, option, url_option)
            restored = f"/v1/collections/{name}"
            assert [count_conflicts(restored, tenant) for tenant in TENANTS] == expected
            load_lines(cluster, restored, create_lines("put", "acme", 6))


def test_retention_applies_to_each_collection_that_was_backed_up(cluster, tmp_path):
    def count_backups():
        words = re.split("[ ,]", read_output("list-backups", tmp_path))
        return [words.count("first"), words.count("second")]

    url_option = format_url_option(cluster)
    first = create_tenant_tickets(cluster, 1, 20, "first")
    create_tenant_tickets(cluster, 1, 30, "second")
    read_output("backup", tmp_path, url_option)
    read_output("backup", tmp_path, "--collection=first", url_option)
    read_output("backup", tmp_path, "--collection=second", *KEEP_ONLY_NEWEST, url_option)
    assert count_backups() == [2, 1]
    expected = read_documents(cluster, first)
    expect_success(cluster.send(1, "DELETE", first))
    read_output("backup", tmp_path, *KEEP_ONLY_NEWEST, url_option)
    assert count_backups() == [2, 1]
    assert "20 documents" in read_output("check-backup", tmp_path, "--backup=1")
    read_output("restore", tmp_path, "--collection=first", url_option)
    assert read_documents(cluster, first) == expected


def test_restore_recreates_unused_aliases_and_refuses_settings_that_it_cannot_apply(cluster, tmp_path):
    url_option = format_url_option(cluster)
    collection = create_tenant_tickets(cluster, 2, 30)
    create_tenant_tickets(cluster, 1, 1, "other")
    for alias in ("live", "moved"):
        expect_success(cluster.send(1, "PUT", f"/v1/aliases/{alias}", {"collection": "tickets"}))
    read_output("backup", tmp_path, "--collection=tickets", url_option)
    error = read_error("restore", tmp_path, "--merge", "--shards=48", url_option)
    assert "2 shards, which --shards 48 cannot change" in error
    expect_success(cluster.send(1, "PUT", "/v1/aliases/moved", {"collection": "other"}))
    expect_success(cluster.send(1, "DELETE", collection))
    assert '"moved" was not restored' in read_output("restore", tmp_path, url_option)
    assert expect_success(cluster.send(1, "GET", "/v1/aliases"))["aliases"] == {"live": "tickets", "moved": "other"}


def test_backup_under_writes_holds_a_prefix_of_the_shard(zoned_cluster, tmp_path):
    cluster, url_option = zoned_cluster, format_url_option(zoned_cluster)
    collection = create_tenant_tickets(cluster, 1, 6000)
    acknowledged_revision, minimum_revisions, is_done = 0, [], threading.Event()

    # A revision rewrites two tickets far apart in one entry, so a view that moves between pages shows a gap.
    def list_numbers(revision):
        return [revision % 3000, 5999 - revision % 3000]

    def write_revisions():
        nonlocal acknowledged_revision
        while not is_done.is_set():
            revision = acknowledged_revision + 1
            load_lines(cluster, collection, [create_ticket(number, revision) for number in list_numbers(revision)])
            acknowledged_revision = revision

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_revisions)
        try:
            for _ in range(3):
                minimum_revisions.append(acknowledged_revision)
                read_output("backup", tmp_path, "--collection=tickets", url_option)
        finally:
            is_done.set()
        writer.result()

    for backup_number, minimum_revision in enumerate(minimum_revisions, 1):
        name = f"restored-{backup_number}"
        read_output("restore", tmp_path, f"--backup={backup_number}", "--collection=tickets", "--as", name, url_option)
        documents = read_documents(cluster, f"/v1/collections/{name}", node=2)
        actual = {int(id): json.loads(document)["metadata"]["tags"][1] for id, document in documents.items()}
        last_revision = max(actual.values())
        assert minimum_revision <= last_revision <= acknowledged_revision
        expected = dict.fromkeys(range(6000), 0)
        for revision in range(1, last_revision + 1):
            expected |= dict.fromkeys(list_numbers(revision), revision)
        assert actual == expected, f"backup {backup_number} is no prefix of the writes"
        wait_until_converged(cluster, f"/v1/collections/{name}", 3, node=2)


def test_one_tenant_is_restored_beside_the_others(zoned_cluster, tmp_path):
    cluster, url_option = zoned_cluster, format_url_option(zoned_cluster)
    collection = create_tenant_tickets(cluster, 2, 30)
    read_output("backup", tmp_path, "--collection=tickets", url_option)
    load_lines(cluster, collection, [create_ticket(0, 1)])
    expected = read_documents(cluster, collection)
    expect_success(cluster.send(1, "DELETE", f"{collection}/tenants/globex"))
    restore = ("restore", tmp_path, "--collection=tickets", url_option)
    assert "--merge" in read_error(*restore, "--tenant=globex")
    assert "Restored 10 documents" in read_output(*restore, "--tenant=globex", "--merge")
    assert read_documents(cluster, collection) == expected
    assert 'no document of tenant "hooli"' in read_error(*restore, "--tenant=hooli", "--merge")


def test_damage_to_any_file_is_detected_and_a_new_backup_does_not_inherit_a_missing_one(cluster, tmp_path):
    url_option = format_url_option(cluster)
    create_tenant_tickets(cluster, 2, 30)
    read_output("backup", tmp_path, "--collection=tickets", url_option)
    objects = list((tmp_path / "objects").iterdir())
    for index, path in enumerate([*(tmp_path / "manifests").iterdir(), *objects]):
        content = path.read_bytes()
        flipped_content = bytearray(content)
        flipped_content[len(content) // 2] ^= 1
        for damaged_content in (flipped_content, content[:-1]):
            path.write_bytes(damaged_content)
            assert "damaged" in read_error("check-backup", tmp_path), path
        error = read_error("restore", tmp_path, "--collection=tickets", f"--as=restored-{index}", url_option)
        assert "damaged" in error, path
        path.write_bytes(content)
    for path in objects:
        path.unlink()
    assert "is missing" in read_error("check-backup", tmp_path)
    read_output("backup", tmp_path, "--collection=tickets", url_option)
    assert "30 documents" in read_output("check-backup", tmp_path)


def test_export_refuses_wrong_arguments_and_ends_with_its_node(tmp_path):
    with Cluster() as cluster:
        collection, other = create_tenant_tickets(cluster, 1, 3000), create_tenant_tickets(cluster, 1, 1, "other")
        wait_until_converged(cluster, collection, 3)
        expect_invalid(cluster.send(1, "GET", f"{collection}/shards/1/export"), "`shard` is 1")
        expect_invalid(cluster.send(1, "GET", f"{collection}/shards/0/export?cursor=1-2"), "`cursor`")
        cursor = expect_success(cluster.send(1, "GET", f"{collection}/shards/0/export"))["next"]
        assert isinstance(cursor, str)
        next_page = f"/shards/0/export?cursor={cursor}"
        expect_error(cluster.send(1, "GET", other + next_page), 404, "not_found")
        peer_page, page = (expect_success(cluster.send(node, "GET", collection + next_page)) for node in (2, 1))
        assert peer_page == page
        cluster.stop_node(1)
        expect_error(cluster.send(2, "GET", collection + next_page), 404, "not_found")
        assert "3001" in read_output("backup", tmp_path, format_url_option(cluster))


def test_a_restore_leaves_out_excluded_tenants(zoned_cluster, tmp_path):
    cluster, url_option = zoned_cluster, format_url_option(zoned_cluster)
    restore = ("restore", tmp_path, "--collection=tickets", url_option)

    def restore_tenants(name, *options):
        output = read_output(*restore, "--as", name, *options)
        entries = expect_success(cluster.send(1, "GET", f"/v1/collections/{name}/tenants"))["tenants"]
        return [entry["tenant"] for entry in entries], output

    create_tenant_tickets(cluster, 2, 30)
    assert "has no backup" in read_error("exclude-tenant", tmp_path, "acme")
    read_output("backup", tmp_path, "--collection=tickets", url_option)
    read_output("exclude-tenant", tmp_path, "acme")
    read_output("backup", tmp_path, "--collection=tickets", *KEEP_ONLY_NEWEST, url_option)
    assert restore_tenants("first")[0] == ["globex", "initech"]
    tenants, output = restore_tenants("second", "--exclude-tenant=initech")
    assert tenants == ["globex"] and "Restored 10 " in output and "Left out 20 " in output
    assert "is excluded" in read_error(*restore, "--as=third", "--tenant=acme")
    read_output("exclude-tenant", tmp_path, "acme", "--undo")
    assert "is not excluded" in read_error("exclude-tenant", tmp_path, "acme", "--undo")
    assert restore_tenants("fourth")[0] == TENANTS


def test_synonyms_of_all_restored_tenants_come_back_after_a_prune(cluster, tmp_path):
    def create_rules(tenant):
        pairs = [[f"{tenant}x{number}", f"{tenant}x{number + 1}"] for number in range(0, 1000, 2)]
        return {"rules": [{"terms": terms, "also_finds": ["ticket"]} for terms in pairs]}

    url_option = format_url_option(cluster)
    collection = create_tenant_tickets(cluster, 2, 3)
    # They fill several pages of the export.
    tenants = [*TENANTS, *(f"t{number}" for number in range(50))]
    for tenant in tenants:
        expect_success(cluster.send(1, "PUT", f"{collection}/synonyms?tenant={tenant}", create_rules(tenant)))
    assert isinstance(expect_success(cluster.send(1, "GET", f"{collection}/synonyms/export"))["next"], str)
    for _ in range(2):
        read_output("backup", tmp_path, *KEEP_ONLY_NEWEST, url_option)
    read_output("check-backup", tmp_path)
    for option, restored_tenants in [("--exclude-tenant=globex", {*tenants} - {"globex"}), ("--tenant=acme", {"acme"})]:
        expect_success(cluster.send(1, "DELETE", collection))
        read_output("restore", tmp_path, "--collection=tickets", option, url_option)
        for tenant in tenants:
            expected = create_rules(tenant) if tenant in restored_tenants else {"rules": []}
            assert expect_success(cluster.send(1, "GET", f"{collection}/synonyms?tenant={tenant}")) == expected, tenant
        search = {"tenant": "acme", "text": "acmex7", "consistency": "linearizable"}
        assert search_ids(cluster, collection, search) == ["0"]
