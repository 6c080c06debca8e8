"""Deletions, elections, repairs and purges on full disks."""

import contextlib
import functools
import os
import random
import shutil
import signal

from support.cluster import Cluster
from support.disks import MemoryVolume, fill_volume, find_files_containing, flip_byte
from support.requests import encode_lines
from support.system import poll_until, wait_until


def test_purge_succeeds_beside_a_full_follower_of_its_collection():
    volume = MemoryVolume(64)
    with Cluster(volumes={3: volume}) as cluster:
        collection = cluster.create_collection(shards=4)
        cluster.write_bulk(collection, [{"id": "deleted", "text": "zqsecret"}])
        body = {"text": "refund " + "".join(random.Random(1).choices("!#$%()*+,-./:;=?@[]^{|}~", k=250_000))}
        for path in (f"{collection}/documents/{index}" for index in range(280)):
            wait_until(lambda path=path: cluster.send(1, "PUT", path, body).status == 200)
        cluster.write_bulk(collection, [{"op": "delete", "id": "deleted"}])
        assert cluster.send(1, "POST", f"{collection}/purge?timeout_ms=20000").status == 200
        assert not any(find_files_containing(cluster.get_data_directory(node), "zqsecret") for node in cluster.nodes)
        assert cluster.send(1, "POST", f"{collection}/purge?timeout_ms=20000").status == 200
        volume.resize(1 << 30)
        wait_until(lambda: cluster.get_health().get("status") == "green")


def test_quarantine_leaves_space_to_rebuild_one_of_two_replicas():
    volume = MemoryVolume(1024)
    with Cluster(2, volumes={2: volume}) as cluster:
        collection = cluster.create_collection(shards=12)
        for start in range(0, 1000, 50):
            lines = [{"id": id, "text": "refund".ljust(100_000)} for id in range(start, start + 50)]
            cluster.write_bulk(collection, lines)
        cluster.send_checked(1, "POST", f"{collection}/purge?timeout_ms=60000")
        cluster.stop_node(2, signal.SIGTERM)
        volume.resize(shutil.disk_usage(volume.path).used + (10 << 20))
        for path in cluster.get_data_directory(2).glob("data/wal/*.wal"):
            flip_byte(path, 530)
        cluster.start_node(2)
        wait_until(lambda: list(cluster.get_data_directory(2).glob("quarantine-*")))
        assert poll_until(lambda: cluster.send(2, "GET", "/ready").status == 200, 15), cluster.get_health()
