"""Open bugs of failing, damaged and full disks."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import Cluster
from support.disks import MemoryVolume, fill_volume
from support.system import run_command, wait_until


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
