"""Open bugs of damaged and full disks."""

import contextlib
import random
import shutil
import signal

import pytest

from support.attachments import load_attachments, put_attachment
from support.cluster import Cluster
from support.disks import MemoryVolume, attach_strace, fill_volume, write_large_documents
from support.shard_operations import purge_collection
from support.system import BINARY, get_release_binary, poll_until, wait_until


@pytest.mark.xfail(raises=AssertionError, reason="0.1.0 keeps no space for the checkpoint that would shorten its log")
def test_deletions_free_a_disk_that_the_first_release_has_filled():
    volume, generator = MemoryVolume(1024), random.Random(1)
    with Cluster(1, binary=get_release_binary(1), volumes={1: volume}) as cluster:
        collection = cluster.create_collection()
        lines = [{"id": str(id), "metadata": {"value": generator.randbytes(10_000).hex()}} for id in range(800)]
        cluster.write_bulk(collection, lines)
        cluster.stop_node(1)
        volume.resize(shutil.disk_usage(volume.path).used + (1 << 20))
        cluster.binaries[1] = BINARY
        cluster.start_node(1)
        cluster.wait_until_ready()
        cluster.write_bulk(collection, [{"op": "delete", "id": str(id)} for id in range(600)])
        assert poll_until(lambda: shutil.disk_usage(volume.path).free > 4 << 20, 10), cluster.get_health()


@pytest.mark.xfail(raises=AssertionError, reason="the reserve must hold a segment that was built for a larger disk")
def test_snapshot_from_a_larger_disk_leaves_headroom():
    volume = MemoryVolume(128)
    with Cluster(volumes={3: volume}) as cluster:
        collection = cluster.create_collection()
        cluster.wait_until_green()
        cluster.stop_node(3)
        write_large_documents(cluster, collection, range(340))

        def has_large_segment(node):
            paths = cluster.get_data_directory(node).glob("data/groups/1/*.segment")
            with contextlib.suppress(FileNotFoundError):
                return any(path.stat().st_size > 44 << 20 for path in paths)

        assert poll_until(lambda: has_large_segment(1) and has_large_segment(2), 60)
        cluster.erase_directory(3)
        cluster.start_node(3)
        assert poll_until(lambda: cluster.send(3, "GET", "/ready").status == 200 and has_large_segment(3), 30)
        assert not poll_until(lambda: cluster.read_metric(3, "raftsearch_disk_full"), 60)


@pytest.mark.xfail(raises=AssertionError, reason="an export keeps the files that overwrites replace")
def test_overwrites_that_fit_succeed_beside_an_unfinished_export():
    with Cluster(1, volumes={1: MemoryVolume(256)}) as cluster:
        collection = cluster.create_collection()
        load_attachments(cluster, collection, 1800)  # The shard takes about 145 MiB.
        cluster.write_bulk(collection, [{"op": "delete", "id": "0"}])
        purge_collection(cluster, collection)
        cluster.send_checked(1, "GET", f"{collection}/shards/0/export")
        for id in range(1800):
            assert poll_until(lambda id=id: put_attachment(cluster, collection, id), 10), cluster.get_health()


@pytest.mark.xfail(raises=AssertionError, reason="another program can take the reserve that a checkpoint has released")
def test_deletions_free_a_disk_that_was_filled_during_a_checkpoint():
    volume = MemoryVolume(128)
    with Cluster(1, volumes={1: volume}) as cluster:
        collection = cluster.create_collection()
        write_large_documents(cluster, collection, range(60))
        purge_collection(cluster, collection)
        reserve = cluster.get_data_directory(1) / "data/reserve"
        wait_until(lambda: reserve.stat().st_size >= 4 << 20)
        cluster.send_checked(1, "PUT", f"{collection}/documents/60", {})
        # The node stops at its first release of the reserve.
        with attach_strace(cluster, 1, "-e", "trace=ftruncate", "-e", "inject=ftruncate:signal=STOP", f"-P{reserve}"):
            # The next state file of 15 MB fits only with most of the reserve.
            volume.resize(shutil.disk_usage(volume.path).used + (12 << 20))
            cluster.send(1, "POST", f"{collection}/purge?timeout_ms=1000", timeout=2)
            assert poll_until(lambda: reserve.stat().st_size < 2 << 20, 60)
            fill_volume(volume)
        cluster.signal_node(1, signal.SIGCONT)
        cluster.write_bulk(collection, [{"op": "delete", "id": str(id)} for id in range(50)])
        assert poll_until(lambda: shutil.disk_usage(volume.path).free > 10 << 20, 10), cluster.get_health()
