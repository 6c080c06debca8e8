"""Backups and restores of unusual documents, and under faults."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import time

import pytest

from support.backups import (
    KEEP_ONLY_NEWEST,
    back_up,
    create_tickets,
    drop_collections,
    restore_backup,
    run_refused_restore,
    write_tickets,
)
from support.cluster import Cluster
from support.disks import MemoryVolume, copy_directory, flip_byte
from support.proxy import Proxy, ProxyResponse
from support.requests import encode_lines
from support.s3 import MockS3
from support.system import (
    BINARY,
    get_release_binary,
    require_programs,
    require_root,
    run_checked_command,
    run_command,
    wait_until,
)

UNPRIVILEGED_USER = 65534
SYNONYMS = {"rules": [{"terms": ["refund", "money back"], "also_finds": []}]}


@pytest.fixture
def cluster():
    with Cluster(1) as cluster:
        yield cluster


def create_error(status, code):
    return ProxyResponse(status, json.dumps({"error": {"code": code, "message": "scripted"}}).encode())


def read_contents(cluster, collection):
    return {id: document | {"version": 0} for id, document in cluster.scroll_documents(collection).items()}


def drop_and_restore(cluster, location, *options, **keywords):
    drop_collections(cluster)
    restore_backup(cluster, location, *options, **keywords)


def check_round_trip(cluster, collection, location):
    expected = read_contents(cluster, collection)
    back_up(cluster, location, *KEEP_ONLY_NEWEST)
    drop_and_restore(cluster, location)
    assert read_contents(cluster, collection) == expected


def start_hook_proxy(cluster, path_part, hook):
    """Return a proxy that calls `hook` before the first request whose path has `path_part`."""
    hooks = [hook]

    def handle(request, forward):
        if path_part in request.path and hooks:
            hooks.pop()()
        return forward(request)

    return Proxy(cluster.get_port(1), handle)


@pytest.mark.parametrize(
    ("id", "patches"),
    [
        ("values", [{"metadata": {key: [[]] * 85_000}} for key in "abcd"]),
        ("files%5CuFfFd", []),
    ],
    ids=["values", "escape"],
)
def test_every_stored_document_is_restored(cluster, tmp_path, id, patches):
    collection = create_tickets(cluster)
    cluster.send_checked(1, "PUT", f"{collection}/documents/{id}", {})
    for patch in patches:
        cluster.send_checked(1, "PATCH", f"{collection}/documents/{id}?timeout_ms=60000", patch)
    check_round_trip(cluster, collection, tmp_path)


def test_metadata_limit_does_not_count_escapes(cluster, tmp_path):
    collection, value = cluster.create_collection(), b'"%s"' % (rb"\u044f" * 200_000)
    cluster.send_checked(1, "PUT", f"{collection}/documents/1?timeout_ms=60000", b'{"metadata":{"a":%s}}' % value)
    check_round_trip(cluster, collection, tmp_path)


def test_chunks_of_documents_with_long_field_names_stay_small(cluster, tmp_path):
    write_tickets(cluster, cluster.create_collection(), {f"f{index:0255}": "" for index in range(64)}, 1000)
    back_up(cluster, tmp_path)
    manifest = json.loads(next(tmp_path.glob("manifests/*")).read_text())
    assert len(manifest["backup"]["collections"]["tickets"]["shards"][0]["chunks"]) == 3


def test_synonym_without_a_word_for_the_new_analyzer_stops_no_restore(tmp_path):
    with Cluster(1, binary=get_release_binary(1)) as cluster:
        collection = create_tickets(cluster)
        cluster.upgrade_all_nodes()
        rules = [{"terms": ["&amp;", "and"]}, {"terms": ["refund", "<br>", "money back"]}]
        cluster.send_checked(1, "PUT", f"{collection}/synonyms", {"rules": rules})
        check_round_trip(cluster, collection, tmp_path)
        assert cluster.read_json(f"{collection}/synonyms") == SYNONYMS


def test_refused_document_stops_neither_the_others_nor_later_collections(cluster, tmp_path):
    first, second = cluster.create_collection("a", metric="dot", shards=8), create_tickets(cluster, "b")
    cluster.write_bulk(first, [{"id": str(index), "vector": [index % 2, 0]} for index in range(40)])
    back_up(cluster, tmp_path)
    for collection in (first, second):
        cluster.send_checked(1, "DELETE", collection)
    cluster.create_collection("a", metric="cosine")
    result = run_command("restore", tmp_path, "--url", cluster.get_url(), "--merge", "--concurrency=1")
    assert result.returncode == 1
    assert [len(cluster.scroll_documents(collection)) for collection in (first, second)] == [20, 20]


def test_backup_after_a_return_to_a_disk_copy_has_the_new_history(cluster, tmp_path):
    collection, directory, copy = cluster.create_collection(), cluster.get_data_directory(1), cluster.directory / "copy"
    for source, destination, text in [(directory, copy, "discarded"), (copy, directory, "acknowledged")]:
        back_up(cluster, tmp_path)
        cluster.stop_node(1, signal.SIGTERM)
        copy_directory(source, destination)
        cluster.start_node(1)
        cluster.wait_until_ready()
        write_tickets(cluster, collection, text)
    check_round_trip(cluster, collection, tmp_path)


def test_backup_builds_on_no_damaged_object(cluster, tmp_path):
    collection = create_tickets(cluster)
    back_up(cluster, tmp_path)
    for path in tmp_path.glob("objects/*"):
        flip_byte(path, 20)
    check_round_trip(cluster, collection, tmp_path)


def test_incomplete_restore_does_not_replace_its_backup(cluster, tmp_path):
    collection, bulk_requests = create_tickets(cluster, shards=2), []
    back_up(cluster, tmp_path)
    cluster.send_checked(1, "DELETE", collection)

    def refuse_second_bulk(request, forward):
        bulk_requests.extend([request] if "/bulk" in request.path else [])
        return ProxyResponse(403) if len(bulk_requests) > 1 else forward(request)

    with Proxy(cluster.get_port(1), refuse_second_bulk) as proxy:
        assert run_command("restore", tmp_path, "--url", proxy.url, "--concurrency=1").returncode == 1
    create_tickets(cluster, "other")
    assert run_command("backup", tmp_path, "--url", cluster.get_url(), *KEEP_ONLY_NEWEST).returncode == 1
    assert "other" in run_checked_command("list-backups", tmp_path).stdout
    run_checked_command("restore", tmp_path, "--url", cluster.get_url(), "--merge")
    assert len(cluster.scroll_documents(collection)) == 20
    check_round_trip(cluster, collection, tmp_path)


def test_unfinished_restore_of_one_collection_selects_no_backup_for_others(cluster, tmp_path):
    dropped, other = create_tickets(cluster), create_tickets(cluster, "other")
    back_up(cluster, tmp_path)
    write_tickets(cluster, other, "new")
    back_up(cluster, tmp_path)
    cluster.send_checked(1, "DELETE", dropped)
    run_refused_restore(cluster, tmp_path, "--collection=tickets", "--backup=1")
    assert "has not finished" in run_command("restore", tmp_path, "--url", cluster.get_url(), "--merge").stderr
    cluster.send_checked(1, "DELETE", dropped)
    restore_backup(cluster, tmp_path, "--merge")
    assert cluster.scroll_documents(other)["0"]["text"] == "new"


def test_abandoned_merge_selects_no_backup_for_a_narrower_restore(cluster, tmp_path):
    collection = cluster.create_collection(multi_tenant=True)
    write_tickets(cluster, collection, tenant="acme")
    back_up(cluster, tmp_path)
    run_refused_restore(cluster, tmp_path, "--merge")
    write_tickets(cluster, collection, "new", tenant="acme")
    assert "half merged" in run_command("backup", tmp_path, "--url", cluster.get_url()).stderr
    command = ("restore", tmp_path, "--url", cluster.get_url(), "--collection=tickets", "--tenant=acme", "--merge")
    assert "--backup" in run_command(*command).stderr
    assert "--backup" in run_command(*command[:4], "--exclude-tenant=other", "--merge").stderr
    assert cluster.scroll_documents(collection, tenant="acme")["0"]["text"] == "new"
    run_checked_command(*command, "--backup=2")


def test_retention_ignores_an_unfinished_restore_to_a_replaced_collection(cluster, tmp_path):
    create_tickets(cluster)
    back_up(cluster, tmp_path)
    run_refused_restore(cluster, tmp_path, "--collection=tickets", "--as=old")
    cluster.send_checked(1, "DELETE", "/v1/collections/old")
    create_tickets(cluster, "old")
    options = ("--url", cluster.get_url(), *KEEP_ONLY_NEWEST, "--collection=tickets")
    assert "Deleted 1 older" in run_checked_command("backup", tmp_path, *options).stdout


def test_retention_spares_the_backup_of_an_unfinished_restore(cluster, tmp_path):
    collection, options = create_tickets(cluster), ("--collection=tickets", "--as=old")
    back_up(cluster, tmp_path)
    write_tickets(cluster, collection, "overwritten")
    run_refused_restore(cluster, tmp_path, *options)
    assert run_command("backup", tmp_path, "--url", cluster.get_url(), "--keep=1").returncode == 1
    back_up(cluster, tmp_path, "--keep=1", "--collection=tickets")
    run_checked_command("restore", tmp_path, "--url", cluster.get_url(), *options, "--merge")
    assert cluster.scroll_documents("/v1/collections/old")["0"]["text"] == "refund"
    back_up(cluster, tmp_path, *KEEP_ONLY_NEWEST)
    assert len(list(tmp_path.glob("manifests/*"))) == 1


def test_restore_of_a_mistyped_tenant_blocks_no_backup(cluster, tmp_path):
    write_tickets(cluster, cluster.create_collection(multi_tenant=True), tenant="acme")
    back_up(cluster, tmp_path)
    command = ("restore", tmp_path, "--url", cluster.get_url(), "--collection=tickets", "--as=old", "--merge")
    assert run_command(*command, "--tenant=amce").returncode == 1
    run_checked_command(*command, "--tenant=acme")
    back_up(cluster, tmp_path)


def test_restore_by_another_user_does_not_stop_retention(cluster):
    require_root()
    create_tickets(cluster)
    with tempfile.TemporaryDirectory() as location:
        os.chown(location, UNPRIVILEGED_USER, -1)
        options = {"user": UNPRIVILEGED_USER, "binary": f"./{BINARY.name}", "cwd": BINARY.parent}
        back_up(cluster, location, **options)
        drop_and_restore(cluster, location)
        back_up(cluster, location, *KEEP_ONLY_NEWEST, **options)


def create_stat_fault(path):
    require_programs("strace")
    return ("strace", "-f", "-o", os.devnull, "-P", path, "-e", "inject=statx:error=EIO")


def test_failed_stat_hides_no_manifest_and_no_exclusion(cluster, tmp_path):
    collection = cluster.create_collection(multi_tenant=True)
    write_tickets(cluster, collection, "first", tenant="erased")
    back_up(cluster, tmp_path)
    write_tickets(cluster, collection, "second", tenant="erased")
    fault = create_stat_fault(next(tmp_path.glob("manifests/*")))
    run_command("backup", tmp_path, "--url", cluster.get_url(), "--full", "--keep=5", prefix=fault)
    run_checked_command("check-backup", tmp_path, "--backup=1")
    run_checked_command("exclude-tenant", tmp_path, "erased")
    drop_and_restore(cluster, tmp_path, prefix=create_stat_fault(next(tmp_path.glob("excluded-tenants/*"))))
    assert not cluster.scroll_documents(collection, tenant="erased")


def test_node_that_serves_nothing_costs_neither_synonyms_nor_pages(cluster, tmp_path):
    collection = cluster.create_collection()
    write_tickets(cluster, collection, metadata={"padding": "x" * 600_000})
    cluster.send_checked(1, "PUT", f"{collection}/synonyms", SYNONYMS)

    def refuse(request, _):
        is_unknown = "synonyms" in request.path or "cursor=" in request.path
        return create_error(404, "not_found") if is_unknown else create_error(503, "no_quorum")

    with Proxy(None, refuse) as proxy:
        run_checked_command("backup", tmp_path, "--url", f"{proxy.url},{cluster.get_url()}")
    drop_and_restore(cluster, tmp_path)
    assert cluster.read_json(f"{collection}/synonyms") == SYNONYMS


def test_node_that_serves_nothing_costs_no_deleted_versions(cluster, tmp_path):
    collection = cluster.create_collection(shards=3)
    lines = [{"op": "delete", "id": str(index), "external_version": 5} for index in range(3000)]
    cluster.write_bulk(collection, lines)

    def refuse(request, _):
        return create_error(404, "not_found") if "deleted_versions" in request.path else create_error(503, "no_quorum")

    with Proxy(None, refuse) as proxy:
        run_checked_command("backup", tmp_path, "--url", f"{proxy.url},{cluster.get_url()}")
    drop_and_restore(cluster, tmp_path)
    items = cluster.send_checked(1, "POST", f"{collection}/bulk?timeout_ms=30000", encode_lines(lines))["items"]
    assert {item.get("error", {}).get("code") for item in items} == {"version_conflict"}


def test_backup_survives_a_moved_alias_and_a_dropped_collection(cluster, tmp_path):
    for name in "abc":
        create_tickets(cluster, name)
    cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "b"})

    def change_metadata():
        cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "a"})
        cluster.send_checked(1, "DELETE", "/v1/collections/c")

    with start_hook_proxy(cluster, "/b/shards", change_metadata) as proxy:
        run_checked_command("backup", tmp_path, "--url", proxy.url)
    drop_and_restore(cluster, tmp_path)
    assert cluster.read_json("/v1/aliases")["aliases"] == {"current": "b"}


def test_backup_does_not_mix_a_collection_with_its_successor(cluster, tmp_path):
    collection = create_tickets(cluster)

    def replace_collection():
        cluster.send_checked(1, "DELETE", collection)
        cluster.send_checked(1, "PUT", f"{cluster.create_collection()}/synonyms", SYNONYMS)

    with start_hook_proxy(cluster, "synonyms", replace_collection) as proxy:
        run_checked_command("backup", tmp_path, "--url", proxy.url)
    assert "holds 0 documents" in run_checked_command("check-backup", tmp_path).stdout


@pytest.mark.parametrize("uses_s3", [False, True])
def test_overlapping_backup_is_refused(cluster, tmp_path, uses_s3):
    create_tickets(cluster)
    location, results = "s3://backups/series" if uses_s3 else tmp_path, []
    with MockS3() as s3:

        def run_second_backup():
            results.append(run_command("backup", location, "--url", cluster.get_url(), environment=s3.environment))

        with start_hook_proxy(cluster, "/export", run_second_backup) as proxy:
            run_checked_command("backup", location, "--url", proxy.url, environment=s3.environment)
        assert "another backup is running" in results[0].stderr


def test_retention_spares_a_dropped_collection_whose_name_is_reused(cluster, tmp_path):
    collection = create_tickets(cluster)
    back_up(cluster, tmp_path)
    cluster.send_checked(1, "DELETE", collection)
    cluster.create_collection()
    back_up(cluster, tmp_path, *KEEP_ONLY_NEWEST)
    run_checked_command("reindex", "tickets", "--shards=2", "--url", cluster.get_url())
    back_up(cluster, tmp_path, *KEEP_ONLY_NEWEST, "--full")
    assert sorted(path.name[:6] for path in tmp_path.glob("manifests/*")) == ["000001", "000003"]


def test_retention_tells_a_reindexed_restore_from_a_reindexed_new_collection(cluster, tmp_path):
    def reindex_and_back_up():
        run_checked_command("reindex", "tickets", "--shards=2", "--url", cluster.get_url())
        back_up(cluster, tmp_path, *KEEP_ONLY_NEWEST)
        return sorted(path.name[:6] for path in tmp_path.glob("manifests/*"))

    collection = create_tickets(cluster)
    back_up(cluster, tmp_path)
    drop_and_restore(cluster, tmp_path)
    assert reindex_and_back_up() == ["000002"]
    cluster.send_checked(1, "DELETE", collection)
    cluster.create_collection()
    assert reindex_and_back_up() == ["000002", "000003"]


def test_retention_deletes_the_temporary_object_of_an_interrupted_backup(cluster, tmp_path):
    create_tickets(cluster)
    back_up(cluster, tmp_path)
    (temporary := tmp_path / "objects" / f"{'0' * 64}#1").write_text("erased")
    back_up(cluster, tmp_path, *KEEP_ONLY_NEWEST)
    assert not temporary.exists()


def test_closed_output_neither_stops_a_restore_nor_passes_for_an_export(cluster, tmp_path):
    collections = [create_tickets(cluster, name) for name in "ab"]
    back_up(cluster, tmp_path)
    reader, writer = os.pipe()
    os.close(reader)
    with open(writer, "wb") as output:
        drop_and_restore(cluster, tmp_path, stdout=output)
        assert [len(cluster.scroll_documents(collection)) for collection in collections] == [20, 20]
        assert run_command("export", "a", "--url", cluster.get_url(), stdout=output).returncode == 141


def test_limited_keys_restore_their_collection_and_write_no_empty_backup(tmp_path):
    with Cluster(1, use_tls=True) as cluster:
        create_tickets(cluster)
        cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "tickets"})

        def create_environment(name):
            grant = {"name": name, "actions": ["backup", "admin", "write"], "collections": [name]}
            secret = cluster.send_checked(1, "POST", "/v1/keys", grant)["secret"]
            return {"RAFTSEARCH_API_KEY": secret, "RAFTSEARCH_CA_FILE": str(cluster.credentials / "ca.pem")}

        result = run_command("backup", tmp_path, "--url", cluster.get_url(), environment=create_environment("absent"))
        assert "allows no existing collection" in result.stderr
        back_up(cluster, tmp_path, environment=create_environment("current"))
        assert "holds 20 documents" in run_checked_command("check-backup", tmp_path).stdout
        back_up(cluster, tmp_path, environment=create_environment("tickets"))
        drop_and_restore(cluster, tmp_path, environment=create_environment("tickets"))


def test_series_under_the_encoded_prefix_hides_no_exclusion(cluster):
    collection, location = cluster.create_collection(multi_tenant=True), "s3://backups/zürich"
    write_tickets(cluster, collection, tenant="erased")
    with MockS3() as s3:
        back_up(cluster, location, environment=s3.environment)
        encoded_series = {key.replace("ü", "%C3%BC"): content for key, content in s3.objects.items()}
        run_checked_command("exclude-tenant", location, "erased", environment=s3.environment)
        s3.objects.update(encoded_series)
        drop_and_restore(cluster, location, environment=s3.environment)
    assert not cluster.scroll_documents(collection, tenant="erased")


def test_both_releases_restore_a_backup_of_a_mixed_cluster(tmp_path):
    last_release = get_release_binary(5)
    with Cluster(binary=last_release) as cluster:
        collection = cluster.create_collection(shards=6)
        lines = encode_lines({"id": f"./{index}.md"} for index in range(60))
        cluster.send_checked(1, "POST", f"{collection}/bulk?allow_dot_segments=true&timeout_ms=30000", lines)
        cluster.replace_binary(3)
        back_up(cluster, tmp_path)
        drop_and_restore(cluster, tmp_path, binary=last_release)
        for urls in (cluster.list_urls(), cluster.list_urls()[::-1]):
            cluster.send_checked(1, "DELETE", collection)
            run_checked_command("restore", tmp_path, "--url", ",".join(urls))
            assert len(cluster.scroll_documents(collection)) == 60


def test_backup_outlasts_more_than_ten_failures_of_s3(cluster):
    create_tickets(cluster)
    failed_requests = []

    def fail_uploads(request, forward):
        if "/manifests/" not in request.path or len(failed_requests) > 10:
            return forward(request)
        failed_requests.append(request)
        return ProxyResponse(503)

    with MockS3(fail_uploads) as s3:
        back_up(cluster, "s3://backups/series", environment=s3.environment)


def test_restore_of_a_backup_without_collections_fails(tmp_path):
    with Cluster(1) as cluster:
        run_command("backup", tmp_path, "--url", cluster.get_url()).check_returncode()
        result = run_command("restore", tmp_path, "--url", cluster.get_url())
        assert result.returncode == 1 and "holds no collection" in result.stderr


def test_retention_spares_a_dropped_collection_whose_name_another_restore_takes(tmp_path):
    with Cluster(1) as cluster:
        dropped = cluster.create_collection("dropped")
        cluster.create_collection("other")
        arguments = (tmp_path, "--url", cluster.get_url())
        run_command("backup", *arguments).check_returncode()
        cluster.send_checked(1, "DELETE", dropped)
        run_command("restore", *arguments, "--collection=other", "--as=dropped").check_returncode()
        run_command("backup", *arguments, *KEEP_ONLY_NEWEST).check_returncode()
        assert run_command("check-backup", tmp_path, "--backup=1").returncode == 0


def test_backup_to_another_location_reports_an_unfinished_restore(tmp_path):
    def refuse_bulk(request, forward):
        return ProxyResponse(403) if "/bulk" in request.path else forward(request)

    with Cluster(1) as cluster, Proxy(cluster.get_port(1), refuse_bulk) as proxy:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1"}])
        run_checked_command("backup", tmp_path / "first", "--url", cluster.get_url())
        cluster.send_checked(1, "DELETE", collection)
        run_command("restore", tmp_path / "first", "--url", proxy.url)
        assert cluster.read_json("/v1/restores")["restores"]
        assert run_command("backup", tmp_path / "second", "--url", cluster.get_url()).returncode == 1
        run_checked_command("restore", tmp_path / "first", "--merge", "--url", cluster.get_url())
        run_checked_command("backup", tmp_path / "second", "--url", cluster.get_url())


@pytest.mark.parametrize("target", ["empty", "used", "reindexed"])
def test_interrupted_merge_keeps_and_continues_its_backup(tmp_path, target):
    def refuse_bulk(request, forward):
        return ProxyResponse(403) if "/bulk" in request.path else forward(request)

    with Cluster(1) as cluster, Proxy(cluster.get_port(1), refuse_bulk) as proxy:
        collection, url = cluster.create_collection(), cluster.get_url()
        cluster.write_bulk(collection, [{"id": id} for id in (["1"] if target == "empty" else ["1", "2"])])
        run_checked_command("backup", tmp_path, "--url", url)
        cluster.write_bulk(collection, [{"op": "delete", "id": "1"}])
        assert run_command("restore", tmp_path, "--merge", "--url", proxy.url).returncode == 1
        if target == "reindexed":
            run_checked_command("reindex", "tickets", "--shards=3", "--url", url)
        assert run_command("backup", tmp_path, "--keep=1", "--url", url).returncode == 1
        run_checked_command("restore", tmp_path, "--merge", "--url", url)
        assert "1" in cluster.scroll_documents(collection)
        run_checked_command("backup", tmp_path, *KEEP_ONLY_NEWEST, "--url", url)
        assert run_command("check-backup", tmp_path, "--backup=1").returncode == 1


def test_backup_key_suffices_after_an_unfinished_restore_to_another_cluster(cluster, tmp_path):
    with Cluster(1, use_tls=True) as source:
        create_tickets(source)
        secret = source.send_checked(1, "POST", "/v1/keys", {"actions": ["backup"]})["secret"]
        environment = {"RAFTSEARCH_API_KEY": secret, "RAFTSEARCH_CA_FILE": str(source.credentials / "ca.pem")}
        back_up(source, tmp_path, environment=environment)
        run_refused_restore(cluster, tmp_path)
        back_up(source, tmp_path, environment=environment)


def test_restore_succeeds_from_a_full_s3_server(cluster):
    collection, is_full = create_tickets(cluster), False

    def fail_uploads(request, forward):
        return ProxyResponse(500) if is_full and request.method == "PUT" else forward(request)

    with MockS3(fail_uploads) as s3:
        back_up(cluster, "s3://backups/series", environment=s3.environment)
        is_full = True
        drop_and_restore(cluster, "s3://backups/series", environment=s3.environment, timeout=60)
    assert len(read_contents(cluster, collection)) == 20


def test_lease_whose_upload_is_stored_late_and_fails_selects_no_backup(cluster):
    collection, delays = create_tickets(cluster), []

    def delay_upload(request, forward):
        if request.method != "PUT" or not delays:
            return forward(request)
        time.sleep(delays.pop())
        forward(request)
        return ProxyResponse(500)

    with MockS3(delay_upload) as s3:
        location, options = "s3://backups/series", {"environment": s3.environment}
        back_up(cluster, location, **options)
        delays.append(21)
        drop_and_restore(cluster, location, **options)
        wait_until(lambda: any("leases" in key for key in list(s3.objects)))
        write_tickets(cluster, collection, count=30)
        back_up(cluster, location, **options)
        cluster.send_checked(1, "DELETE", collection)
        cluster.create_collection()
        run_checked_command("restore", location, "--merge", "--url", cluster.get_url(), **options)
    assert len(read_contents(cluster, collection)) == 30


def test_restore_succeeds_from_a_directory_with_one_free_block(cluster):
    collection = create_tickets(cluster)
    with MemoryVolume(8) as volume:
        back_up(cluster, volume.path)
        volume.resize(shutil.disk_usage(volume.path).used + 4096)
        drop_and_restore(cluster, volume.path)
    assert len(read_contents(cluster, collection)) == 20


def test_backup_succeeds_if_concurrent_exports_end_each_other(cluster, tmp_path):
    collection, running_paths = create_tickets(cluster, shards=4), []

    def end_concurrent_exports(request, forward):
        if "/shards/" not in request.path:
            return forward(request)
        running_paths.append(request.path)
        time.sleep(0.2)
        is_alone = len(running_paths) == 1
        time.sleep(0.2)
        running_paths.remove(request.path)
        return forward(request) if is_alone else create_error(404, "not_found")

    with Proxy(cluster.get_port(1), end_concurrent_exports) as proxy:
        run_checked_command("backup", tmp_path, "--url", proxy.url)
    drop_and_restore(cluster, tmp_path)
    assert len(read_contents(cluster, collection)) == 20


@pytest.mark.parametrize("selection", ["--tenant=acme", "--exclude-tenant=globex"])
def test_retention_spares_the_tenants_that_a_restore_left_out(cluster, tmp_path, selection):
    collection = cluster.create_collection(multi_tenant=True)
    for tenant in ("acme", "globex"):
        write_tickets(cluster, collection, tenant=tenant)
    back_up(cluster, tmp_path)
    drop_and_restore(cluster, tmp_path, "--collection=tickets", selection)
    for _ in range(2):
        back_up(cluster, tmp_path, *KEEP_ONLY_NEWEST)
    assert len(list((tmp_path / "manifests").iterdir())) == 2
    drop_and_restore(cluster, tmp_path, "--backup=1")
    assert cluster.read_json(collection)["document_count"] == 40


def test_unfinished_restore_to_another_cluster_stops_no_backup_of_an_alias(cluster, tmp_path):
    with Cluster(1) as source:
        create_tickets(source)
        source.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "tickets"})
        back_up(source, tmp_path, "--collection=current")
        run_refused_restore(cluster, tmp_path)
        back_up(source, tmp_path, "--collection=current")


@pytest.mark.parametrize(
    "options", [(), ("--exclude-tenant=globex",), ("--collection=tickets", "--tenant=acme")], ids=str
)
def test_restore_without_a_tenant_finishes_no_restore_of_that_tenant(cluster, tmp_path, options):
    collection, location = cluster.create_collection(multi_tenant=True), tmp_path / "first"
    for tenant in ("acme", "globex"):
        write_tickets(cluster, collection, tenant=tenant)
    back_up(cluster, location)
    cluster.send_checked(1, "DELETE", collection)
    run_refused_restore(cluster, location, *options)
    command = ("restore", location, "--url", cluster.get_url(), "--merge")
    output = run_command(*command, "--exclude-tenant=acme", "--backup=1").stderr
    for target in (location, tmp_path / "second"):
        assert run_command("backup", target, "--url", cluster.get_url(), *KEEP_ONLY_NEWEST).returncode == 1
    assert "has not finished" in output
    run_checked_command(*command, *options)
    assert len(cluster.scroll_documents(collection, tenant="acme")) == 20
    back_up(cluster, location)


@pytest.mark.parametrize("is_reindexed", [False, True])
def test_retention_spares_a_dropped_collection_whose_successor_has_a_first_epoch(cluster, tmp_path, is_reindexed):
    collection = create_tickets(cluster)
    back_up(cluster, tmp_path)
    cluster.send_checked(1, "DELETE", collection)
    cluster.create_collection(first_epoch=1)
    if is_reindexed:
        run_checked_command("reindex", "tickets", "--shards=2", "--url", cluster.get_url())
    back_up(cluster, tmp_path, *KEEP_ONLY_NEWEST)
    assert "holds 20 documents" in run_command("check-backup", tmp_path, "--backup=1").stdout


@pytest.mark.parametrize("options", [(), ("--collection=tickets",)], ids=str)
def test_restore_without_a_record_in_the_location_continues_with_its_backup(cluster, tmp_path, options):
    with Cluster(1) as source:
        collection = create_tickets(source)
        back_up(source, tmp_path)
        run_refused_restore(cluster, tmp_path, *options)
        # A read-only location has no record.
        shutil.rmtree(tmp_path / "leases")
        write_tickets(source, collection, "new")
        back_up(source, tmp_path)
    run_checked_command("restore", tmp_path, "--url", cluster.get_url(), "--merge", *options)
    assert cluster.scroll_documents(collection)["0"]["text"] == "refund"


@pytest.mark.parametrize("name", ["tickets", "old"])
def test_retention_spares_the_backup_of_an_unfinished_restore_to_another_cluster(cluster, tmp_path, name):
    options = ("--collection=tickets", f"--as={name}")
    with Cluster(1) as source:
        create_tickets(source)
        back_up(source, tmp_path)
        run_refused_restore(cluster, tmp_path, *options)
        back_up(source, tmp_path, "--keep=1")
        run_checked_command("reindex", "tickets", "--shards=2", "--url", source.get_url())
        back_up(source, tmp_path, "--keep=1")
        run_checked_command("restore", tmp_path, "--url", cluster.get_url(), "--merge", *options)
        assert len(cluster.scroll_documents(f"/v1/collections/{name}")) == 20
        back_up(source, tmp_path, *KEEP_ONLY_NEWEST)
    assert len(list(tmp_path.glob("manifests/*"))) == 1


@pytest.mark.parametrize("names", [["tickets"], ["articles", "tickets"]], ids=str)
def test_continued_restore_omits_no_refused_collection(cluster, tmp_path, names):
    def refuse_writes(request, forward):
        is_refused = request.method != "GET" and "/tickets" in request.path
        return create_error(413, "too_large") if is_refused else forward(request)

    collections = [create_tickets(cluster, name) for name in names]
    back_up(cluster, tmp_path)
    for collection in collections:
        cluster.send_checked(1, "DELETE", collection)
    create_tickets(cluster, "other")
    with Proxy(cluster.get_port(1), refuse_writes) as proxy:
        assert run_command("restore", tmp_path, "--url", proxy.url).returncode == 1
    assert "left out" in run_command("backup", tmp_path, "--url", cluster.get_url(), *KEEP_ONLY_NEWEST).stderr
    command = ("restore", tmp_path, "--url", cluster.get_url(), "--merge")
    run_checked_command(*command)
    assert len(cluster.scroll_documents(collections[-1])) == 20
    cluster.send_checked(1, "DELETE", collections[-1])
    run_checked_command(*command)


def test_restore_without_an_erased_tenant_finishes_a_whole_restore(cluster, tmp_path):
    collection = cluster.create_collection(multi_tenant=True)
    for tenant in ("acme", "erased"):
        write_tickets(cluster, collection, tenant=tenant)
    back_up(cluster, tmp_path)
    run_checked_command("exclude-tenant", tmp_path, "erased")
    cluster.send_checked(1, "DELETE", collection)
    run_refused_restore(cluster, tmp_path)
    run_checked_command("restore", tmp_path, "--url", cluster.get_url(), "--merge", "--exclude-tenant=erased")
    assert cluster.read_json(collection)["restore"]["is_finished"]
    back_up(cluster, tmp_path)


def test_restore_without_a_record_in_the_location_continues_after_a_backup_has_left_it_out(cluster, tmp_path):
    collections = [cluster.create_collection("empty"), create_tickets(cluster)]
    back_up(cluster, tmp_path)
    for collection in collections:
        cluster.send_checked(1, "DELETE", collection)
    run_refused_restore(cluster, tmp_path)
    shutil.rmtree(tmp_path / "leases")
    assert "left out" in run_command("backup", tmp_path, "--url", cluster.get_url()).stderr
    run_checked_command("restore", tmp_path, "--url", cluster.get_url(), "--merge")
    assert len(cluster.scroll_documents(collections[1])) == 20


def test_restore_that_was_killed_during_creation_selects_no_backup_after_it_has_finished(cluster, tmp_path):
    def kill_after_creation(request, forward):
        response = forward(request)
        if request.method == "PUT":
            process.kill()
        return response

    collection, command = create_tickets(cluster), ("restore", tmp_path, "--url", cluster.get_url(), "--merge")
    back_up(cluster, tmp_path)
    cluster.send_checked(1, "DELETE", collection)
    with Proxy(cluster.get_port(1), kill_after_creation) as proxy:
        process = subprocess.Popen([BINARY, "restore", tmp_path, "--url", proxy.url])
        assert process.wait(120) == -signal.SIGKILL
    run_checked_command(*command)
    write_tickets(cluster, collection, "new")
    back_up(cluster, tmp_path)
    cluster.send_checked(1, "DELETE", collection)
    cluster.create_collection()
    run_checked_command(*command)
    assert cluster.scroll_documents(collection)["0"]["text"] == "new"
