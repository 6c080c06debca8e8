"""Open bugs of damaged and full disks."""

import contextlib
import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection

import pytest

from support.cluster import Cluster
from support.disks import LARGE_TEXT, MemoryVolume, fill_volume, write_large_documents
from support.requests import encode_json
from support.system import BINARY, get_release_binary, poll_until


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


@pytest.mark.xfail(raises=AssertionError, reason="an export keeps the replaced files of its shard")
def test_deletions_free_a_full_disk_beside_an_unfinished_export():
    volume = MemoryVolume(256)
    with Cluster(1, volumes={1: volume}) as cluster:
        collection = cluster.create_collection()
        write_large_documents(cluster, collection, range(161))
        cluster.write_bulk(collection, [{"op": "delete", "id": "160"}])
        cluster.send_checked(1, "POST", f"{collection}/purge?timeout_ms=60000")
        cluster.send_checked(1, "GET", f"{collection}/shards/0/export")
        fill_volume(volume)
        cluster.write_bulk(collection, [{"op": "delete", "id": str(id)} for id in range(160)])
        assert poll_until(lambda: shutil.disk_usage(volume.path).free > 24 << 20, 10)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="writes below 4 KiB race with the builds for space")
def test_small_overwrites_do_not_fill_a_small_disk():
    with Cluster(1, volumes={1: MemoryVolume(64)}) as cluster, ThreadPoolExecutor(32) as executor:
        collection = cluster.create_collection()
        body = encode_json({"text": LARGE_TEXT[:3900]})

        def overwrite_documents(seed):
            # A new connection for each request is too slow.
            connection = HTTPConnection("127.0.0.1", cluster.get_port(1), timeout=60)
            with contextlib.closing(connection), contextlib.suppress(OSError):
                for id in random.Random(seed).choices(range(4000), k=1500):
                    connection.request("PUT", f"{collection}/documents/{id}", body)
                    connection.getresponse().read()

        list(executor.map(overwrite_documents, range(32)))
        assert poll_until(lambda: cluster.send(1, "PUT", f"{collection}/documents/0", {}).status == 200, 10)
