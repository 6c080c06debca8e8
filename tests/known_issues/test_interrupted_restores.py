"""Open bugs of restores that continue with `--merge`."""

import shutil

import pytest

from support.cluster import Cluster
from support.proxy import Proxy, ProxyResponse
from support.requests import encode_lines
from support.system import run_checked_command, run_command


def run_refused_restore(cluster, refused_path_part, *arguments):
    def refuse_request(request, forward):
        return ProxyResponse(403) if refused_path_part in request.path else forward(request)

    with Proxy(cluster.get_port(1), refuse_request) as proxy:
        run_command("restore", *arguments, "--url", proxy.url)


@pytest.mark.xfail(raises=AssertionError, reason="only the location records a collection that was not created")
def test_continued_restore_from_a_read_only_location_omits_no_refused_collection(tmp_path):
    with Cluster(1) as cluster:
        arguments = (tmp_path, "--url", cluster.get_url())
        collections = [cluster.create_collection(name) for name in ("articles", "tickets")]
        run_checked_command("backup", *arguments)
        for collection in collections:
            cluster.send_checked(1, "DELETE", collection)
        run_refused_restore(cluster, "/tickets", tmp_path)
        # A read-only location has no record.
        shutil.rmtree(tmp_path / "unfinished-restores")
        run_checked_command("backup", *arguments)
        result = run_command("restore", *arguments, "--merge")
        assert result.returncode == 1 or "tickets" in cluster.read_json("/v1/collections")["collections"]


@pytest.mark.xfail(raises=AssertionError, reason="the record looks like that of a collection that the source dropped")
def test_retention_spares_the_backup_of_a_restore_beside_another_collection_of_its_name(tmp_path):
    with Cluster(1) as source, Cluster(1) as target:
        source.write_bulk(source.create_collection(), [{"id": "1"}])
        target.create_collection()
        run_checked_command("backup", tmp_path, "--url", source.get_url())
        run_refused_restore(target, "/bulk", tmp_path, "--collection=tickets", "--as=old")
        run_checked_command("backup", tmp_path, "--url", source.get_url(), "--keep=1")
        assert run_command("check-backup", tmp_path, "--backup=1").returncode == 0


@pytest.mark.xfail(raises=AssertionError, reason="retention reads only the location's records")
def test_retention_spares_the_backup_of_a_read_only_restore_under_another_name(tmp_path):
    with Cluster(1) as cluster:
        cluster.write_bulk(cluster.create_collection(), [{"id": "1"}])
        run_checked_command("backup", tmp_path, "--url", cluster.get_url())
        run_refused_restore(cluster, "/bulk", tmp_path, "--collection=tickets", "--as=old")
        shutil.rmtree(tmp_path / "unfinished-restores")
        run_command("backup", tmp_path, "--url", cluster.get_url(), "--keep=1")
        assert run_command("check-backup", tmp_path, "--backup=1").returncode == 0


@pytest.mark.xfail(raises=AssertionError, reason="the record of a whole restore identifies no cluster")
@pytest.mark.parametrize("command", [("backup", "--keep=1"), ("restore", "--merge", "--collection=tickets")], ids=str)
def test_continued_restore_mixes_no_backups_after_a_command_on_its_source(tmp_path, command):
    with Cluster(1) as source, Cluster(1) as target:
        collection = source.create_collection("articles")
        source.create_collection()
        source.write_bulk(collection, [{"id": "old"}])
        run_checked_command("backup", tmp_path, "--url", source.get_url())
        run_refused_restore(target, "/tickets", tmp_path)
        source.write_bulk(collection, [{"op": "delete", "id": "old"}, {"id": "new"}])
        run_checked_command("backup", tmp_path, "--url", source.get_url())
        run_checked_command(*command, tmp_path, "--url", source.get_url())
        run_command("restore", tmp_path, "--url", target.get_url(), "--merge")
        assert len(target.scroll_documents(collection)) == 1


@pytest.mark.xfail(raises=AssertionError, reason="a dropped collection's record looks like that of a third cluster")
def test_retention_resumes_after_a_restore_to_another_cluster_has_started_over(tmp_path):
    with Cluster(1) as source, Cluster(1) as target:
        collection = source.create_collection()
        source.write_bulk(collection, [{"id": "1"}])
        run_checked_command("backup", tmp_path, "--url", source.get_url())
        run_refused_restore(target, "/bulk", tmp_path)
        target.send_checked(1, "DELETE", collection)
        run_checked_command("restore", tmp_path, "--url", target.get_url())
        run_checked_command("backup", tmp_path, "--url", source.get_url(), "--keep=1")
        assert len(list(tmp_path.glob("manifests/*"))) == 1


@pytest.mark.xfail(raises=AssertionError, reason="only the tokens of documents reveal a recovery")
def test_restore_without_documents_notices_the_loss_of_deleted_versions(tmp_path):
    def recover_after_import(request, forward):
        response = forward(request)
        if "/import_deleted_versions" in request.path and 3 in target.processes:
            target.stop_node(3)
            target.force_recovery(1, [3])
        return response

    deletions = [{"op": "delete", "id": str(index), "external_version": 5} for index in range(100)]
    with Cluster(1) as source, Cluster() as target:
        collection = source.create_collection(shards=6)
        source.write_bulk(collection, deletions)
        run_checked_command("backup", tmp_path, "--url", source.get_url())
        with Proxy(target.get_port(1), recover_after_import) as proxy:
            result = run_command("restore", tmp_path, "--url", proxy.url)
        items = target.send_checked(1, "POST", f"{collection}/bulk?timeout_ms=30000", encode_lines(deletions))["items"]
        assert result.returncode == 1 or all("error" in item for item in items)
