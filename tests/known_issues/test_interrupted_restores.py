"""Open bugs of restores that continue with `--merge`."""

import shutil

import pytest

from support.cluster import Cluster
from support.proxy import Proxy, ProxyResponse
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
