"""Open bugs of followers that have fallen behind on a full disk."""

import signal
import time

import pytest

from support.cluster import Cluster
from support.disks import MemoryVolume, fill_volume, write_large_documents
from support.system import poll_until, wait_until


@pytest.mark.xfail(raises=AssertionError, reason="only a replica that has applied the deletions requests a rewrite")
def test_lagging_follower_resumes_after_deletions_without_a_purge():
    with Cluster(volumes={3: MemoryVolume(600)}) as cluster:
        collection = cluster.create_collection()
        write_large_documents(cluster, collection, range(300))
        cluster.send_checked(1, "POST", f"{collection}/purge?timeout_ms=50000")
        fill_volume(cluster.volumes[3])
        wait_until(lambda: "[3] have full disks" in str(cluster.get_health()))
        write_large_documents(cluster, collection, range(300, 360))

        def is_follower_ready():
            return cluster.list_shards(collection)[0]["replicas"][2]["state"] == "ready"

        wait_until(lambda: not is_follower_ready())
        cluster.write_bulk(collection, [{"op": "delete", "id": str(id)} for id in range(360) if id % 10])
        assert poll_until(is_follower_ready, 20)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="two concurrent discards count each other's files")
def test_concurrent_discards_leave_the_files_of_three_of_five_replicas():
    with Cluster(5, volumes={3: MemoryVolume(600), 4: MemoryVolume(600), 5: MemoryVolume(64)}) as cluster:
        collection = cluster.create_collection(replicas=5)
        write_large_documents(cluster, collection, range(500))
        cluster.send_checked(1, "POST", f"{collection}/purge?timeout_ms=50000")
        for node in (3, 4):
            fill_volume(cluster.volumes[node])
        wait_until(lambda: "[3, 4] have full disks" in str(cluster.get_health()))
        write_large_documents(cluster, collection, range(500, 560))
        cluster.write_bulk(collection, [{"op": "delete", "id": str(id)} for id in range(0, 560, 2)])
        cluster.send(1, "POST", f"{collection}/purge?timeout_ms=2000")
        directories = [cluster.get_data_directory(node) / "data/groups/1" for node in (3, 4)]
        for _ in range(6):
            # Both checks wait for node 5, which they ask last.
            cluster.signal_node(5, signal.SIGSTOP)
            time.sleep(2.4)
            cluster.signal_node(5, signal.SIGCONT)
            assert not poll_until(lambda: not any(any(path.glob("*.segment")) for path in directories), 0.2)
