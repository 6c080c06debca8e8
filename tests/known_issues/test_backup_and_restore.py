"""Open bugs of `backup` and `restore`."""

import pytest

from support.backups import (
    KEEP_ONLY_NEWEST,
    create_tickets,
)
from support.cluster import Cluster
from support.proxy import ProxyResponse
from support.s3 import MockS3
from support.system import run_command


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
