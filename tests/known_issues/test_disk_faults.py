"""Open bugs of failing, damaged and full disks."""

import contextlib
import functools
import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import Cluster
from support.disks import MemoryVolume, find_files_containing, flip_byte
from support.requests import encode_lines
from support.system import poll_until, run_command, wait_until


def fill_volume(volume):
    with open(volume.path / "filler", "ab", buffering=0) as file:
        with contextlib.suppress(OSError):
            os.posix_fallocate(file.fileno(), file.tell(), shutil.disk_usage(volume.path).free)
        with contextlib.suppress(OSError):
            while True:
                file.write(bytes(1 << 20))


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a WAL batch above the reserve cannot be withdrawn")
def test_delete_succeeds_behind_a_large_write_on_a_disk_that_just_filled():
    volume = MemoryVolume(256)
    with Cluster(1, volumes={1: volume}) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "old"}])
        body = encode_lines({"id": id, "text": "refund".ljust(500_000)} for id in range(16))
        fill_volume(volume)
        cluster.send(1, "POST", f"{collection}/bulk?timeout_ms=1000", body)
        assert cluster.send(1, "DELETE", f"{collection}/documents/old").status == 200


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a vote needs space in the WAL")
def test_shard_elects_a_leader_while_every_disk_is_full():
    with Cluster(volumes={node: MemoryVolume(256) for node in (1, 2, 3)}) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1"}])
        leader = wait_until(lambda: cluster.list_shards(collection)[0]["leader"])

        def is_deletion_blocked(line_count):
            for volume in cluster.volumes.values():
                fill_volume(volume)
            body = encode_lines({"op": "delete", "id": f"{index:0200}"} for index in range(line_count))
            response = cluster.send(leader, "POST", f"{collection}/bulk?timeout_ms=1000", body)
            return response.status != 200 or response.body["errors"]

        request = (1, "GET", f"{collection}/documents/1?timeout_ms=1000")
        for line_count in (2000, 100, 1):
            poll_until(functools.partial(is_deletion_blocked, line_count), 8)
            cluster.stop_all_nodes()
            for node, volume in cluster.volumes.items():
                fill_volume(volume)
                cluster.start_node(node)
            assert poll_until(lambda: cluster.send(*request).status == 200, 10), cluster.send(*request)




@pytest.mark.xfail(strict=False, raises=AssertionError, reason="only the copier's log has the cause")
def test_reindex_that_a_full_disk_cancels_names_the_cause():
    volume = MemoryVolume(256)
    with ThreadPoolExecutor() as pool, Cluster(1, volumes={1: volume}) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": id, "text": "refund"} for id in range(3000)])
        arguments = ("tickets", "--shards=2", "--max-documents-per-second=100", "--url", cluster.get_url())
        future = pool.submit(run_command, "reindex", *arguments)
        wait_until(lambda: cluster.read_json(collection).get("reindex"))
        fill_volume(volume)
        assert "disk" in future.result().stderr
