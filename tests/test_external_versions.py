"""The external versions of deletions outlast memory pressure and restarts, equally on all replicas."""

import glob

import pytest

from support.clocks import FAKETIME_PATTERN, advance_log_time
from support.cluster import TRANSIENT_CODES, Cluster
from support.requests import encode_lines
from support.system import poll_until, wait_until

# The second release trimmed within this many seconds of memory pressure.
TRIM_DELAY = 6


def create_deletes(ids):
    return [{"op": "delete", "id": str(id), "external_version": 10} for id in ids]


def put_lower_version(cluster, node, path):
    """Return the status of the first attempt with a known outcome."""

    def send_put():
        response = cluster.send(node, "PUT", f"{path}?external_version=5", {"text": "late"})
        return response.code not in TRANSIENT_CODES and response.status

    return wait_until(send_put)


@pytest.mark.skipif(not glob.glob(FAKETIME_PATTERN), reason="needs libfaketime")
@pytest.mark.parametrize(("old_count", "filler_shard_count", "new_count"), [(100, 24, 6000), (50_000, 18, 80_000)])
def test_restarted_followers_reject_the_same_puts_as_their_leader(old_count, filler_shard_count, new_count):
    with Cluster(arguments=("--cores", "2", "--memory-limit", "256MiB")) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, create_deletes(f"old{index}" for index in reversed(range(old_count))))
        advance_log_time(cluster, collection, 75)
        filler = cluster.create_collection("filler", dimensions=4096, shards=filler_shard_count)
        for start in range(0, new_count, 10_000):
            body = encode_lines(create_deletes(range(start, min(start + 10_000, new_count))))
            if cluster.send(1, "POST", f"{collection}/bulk", body).body.get("errors", True):
                break
        poll_until(lambda: put_lower_version(cluster, 1, f"{collection}/documents/old0") == 200, TRIM_DELAY)
        cluster.send_checked(1, "DELETE", filler)
        # A purge makes every replica write a checkpoint.
        cluster.send_checked(1, "POST", f"{collection}/purge?timeout_ms=60000")
        leader = wait_until(lambda: cluster.list_shards(collection)[0]["leader"])
        for node in set(cluster.nodes) - {leader}:
            cluster.restart_node(node)
            cluster.wait_until_green(node)
        path = f"{collection}/documents/old1"
        status = put_lower_version(cluster, leader, path)
        is_absent = poll_until(lambda: all(cluster.send(node, "GET", path).status == 404 for node in cluster.nodes), 30)
        assert (status, is_absent) == (409, True)
        assert set(cluster.scroll_documents(collection)) == {"clock"}
