"""Open bugs of purges."""

import random

import pytest

from support.cluster import Cluster
from support.disks import MemoryVolume
from support.system import wait_until


@pytest.mark.xfail(raises=AssertionError, reason="a full follower applies no purge entry until a snapshot fits")
def test_purge_succeeds_beside_a_full_follower_of_its_collection():
    with Cluster(volumes={3: MemoryVolume(64)}) as cluster:
        collection = cluster.create_collection(shards=4)
        body = {"text": "refund " + "".join(random.Random(1).choices("!#$%()*+,-./:;=?@[]^{|}~", k=250_000))}
        for path in (f"{collection}/documents/{index}" for index in range(280)):
            wait_until(lambda path=path: cluster.send(1, "PUT", path, body).status == 200)
        cluster.write_bulk(collection, [{"op": "delete", "id": "0"}])
        assert cluster.send(1, "POST", f"{collection}/purge?timeout_ms=20000").status == 200
