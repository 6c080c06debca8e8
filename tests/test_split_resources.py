"""A split is admitted with the disk space and the memory that it needs, and needs no hard links."""

import time

from support.attachments import delete_groups, fill_with_attachments, load_attachments, put_attachment
from support.cluster import Cluster
from support.disks import MemoryVolume, inject_fault
from support.shard_operations import (
    count_damaged_replicas,
    count_documents,
    create_filled_collection,
    purge_collection,
    send_split,
)
from support.system import poll_until, wait_until


def test_deletions_free_a_full_disk_after_a_split():
    with Cluster(1, volumes={1: MemoryVolume(512)}) as cluster:
        collection = cluster.create_collection()
        fill_with_attachments(cluster, collection)
        send_split(cluster, collection)  # A refusal is correct too.
        time.sleep(5)  # The children begin their rewrites.
        delete_groups(cluster, collection, 3)
        purge = cluster.send(1, "POST", f"{collection}/purge?timeout_ms=15000")
        assert purge.status == 200, purge
        assert poll_until(lambda: put_attachment(cluster, collection, 0), 10)


def test_splits_stay_below_a_shard_count_that_a_creation_refuses():
    with Cluster(1, arguments=("--cores", "2", "--memory-limit", "256MiB")) as cluster:
        settings = {"dimensions": 4096, "shards": 40}
        wait_until(lambda: cluster.send(1, "PUT", "/v1/collections/refused", settings).status == 413)
        collection = create_filled_collection(cluster, dimensions=4096, shards=20)
        for shard in range(20):
            if (response := send_split(cluster, collection, shard)).status != 413:
                response.require_success()
        assert len(cluster.list_shards(collection)) < 40


def test_shard_serves_after_a_split_whose_links_fail():
    with Cluster(1) as cluster:
        collection = create_filled_collection(cluster)
        with inject_fault(cluster, [1], "link,linkat", "error=ENOSYS"):
            send_split(cluster, collection)  # A refusal is correct too.
            assert poll_until(lambda: count_documents(cluster, collection) == 1000, 10)


def test_split_reports_no_damage_of_an_intact_parent():
    with Cluster(1) as cluster:
        collection = create_filled_collection(cluster)
        # link(2) returns ENOENT if a checkpoint renames a new file onto its source during the call.
        with inject_fault(cluster, [1], "link,linkat", "error=ENOENT:when=1"):
            send_split(cluster, collection)
            wait_until(lambda: "INJECTED" in (cluster.directory / "node1.trace").read_text())
        wait_until(lambda: count_documents(cluster, collection) == 1000)
        assert count_damaged_replicas(cluster) == 0


def test_split_whose_copies_do_not_fit_is_aborted():
    with Cluster(1, volumes={1: MemoryVolume(256)}) as cluster:
        collection = cluster.create_collection()
        load_attachments(cluster, collection, 800)
        purge_collection(cluster, collection)
        with inject_fault(cluster, [1], "link,linkat", "error=EACCES"):
            response = send_split(cluster, collection)
        assert (response.status, "node 1 cannot give" in str(response.body)) == (507, True), response
        assert len(cluster.list_shards(collection)) == 1
        assert poll_until(lambda: send_split(cluster, collection).status == 200, 20)
        assert count_documents(cluster, collection, timeout_ms=20_000) == 800
