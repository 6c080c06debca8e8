"""Open bugs of `backup` and `restore`."""

import shutil

import pytest

from support.backups import (
    KEEP_ONLY_NEWEST,
    back_up,
    create_tickets,
    read_texts_after_delayed_write,
    run_refused_restore,
)
from support.cluster import Cluster
from support.proxy import ProxyResponse
from support.s3 import MockS3
from support.system import get_release_binary, run_command


@pytest.mark.xfail(raises=AssertionError, reason="S3 cannot make a deletion depend on the lock")
def test_delayed_deletion_damages_no_later_backup():
    def delay_deletion(request, forward):
        if request.method == "POST" and b"/objects/" in request.body:
            deletions.append(request)
            return ProxyResponse(403)  # Ends the backup without the minute of a takeover.
        return forward(request)

    location, deletions = "s3://backups/series", []
    with Cluster(1) as cluster, MockS3(delay_deletion) as s3:
        collection = create_tickets(cluster)
        # The third backup has the same object of synonyms as the first, which the second deletes.
        for term, options in [("credit", ()), ("return", KEEP_ONLY_NEWEST), ("credit", ())]:
            cluster.send_checked(1, "PUT", f"{collection}/synonyms", {"rules": [{"terms": ["refund", term]}]})
            result = run_command("backup", location, "--url", cluster.get_url(), *options, environment=s3.environment)
        s3.forward_request(deletions[0])
        assert result.returncode == 1 or run_command("check-backup", location, environment=s3.environment).stderr == ""


@pytest.mark.xfail(raises=AssertionError, reason="only the node that receives a write checks its job", strict=False)
def test_delayed_write_of_a_replaced_merge_overwrites_no_later_edit(tmp_path):
    assert read_texts_after_delayed_write(tmp_path, is_merge=True) == {"edited"}


@pytest.mark.xfail(raises=AssertionError, reason="version 3 cannot mark a collection that exists")
def test_interrupted_merge_from_a_read_only_location_continues_with_its_backup_at_version_3(tmp_path):
    with Cluster(1, binary=get_release_binary(3)) as cluster:
        collection = create_tickets(cluster, shards=2)
        back_up(cluster, tmp_path)
        cluster.write_bulk(collection, [{"op": "delete", "id": str(index)} for index in range(20)])
        run_refused_restore(cluster, tmp_path, "--merge", accepted_count=1)
        shutil.rmtree(tmp_path / "unfinished-restores", ignore_errors=True)
        run_command("backup", tmp_path, "--url", cluster.get_url())
        result = run_command("restore", tmp_path, "--url", cluster.get_url(), "--merge")
        assert result.returncode == 1 or len(cluster.scroll_documents(collection)) == 20
