"""Open bugs of the estimates and allowances of disk space."""

import itertools
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.attachments import create_attachment, create_attachment_lines, load_attachments, shrink_until_full
from support.cluster import Cluster
from support.disks import MemoryVolume
from support.shard_operations import purge_collection
from support.system import poll_until


def measure_segment_mib(cluster):
    paths = cluster.get_data_directory(1).glob("data/groups/*/*.segment")
    return sum(path.stat().st_size for path in paths) >> 20


@pytest.mark.xfail(raises=AssertionError, reason="garbage is estimated from the share of deleted rows")
def test_deleting_a_few_large_documents_frees_a_full_disk():
    with Cluster(1, volumes={1: MemoryVolume(512)}) as cluster:
        collection = cluster.create_collection()
        for id in range(150):
            small_lines = [{"id": f"{id}-{index}", "text": "refund"} for index in range(100)]
            cluster.write_bulk(collection, small_lines + create_attachment_lines([id], 400_000))
        purge_collection(cluster, collection)
        shrink_until_full(cluster, 1, free_mib=8)
        cluster.send_checked(1, "POST", f"{collection}/delete_by_query", {"filter": {"group": {"$gte": 0}}})
        assert poll_until(lambda: measure_segment_mib(cluster) < 20, 15), cluster.get_health()


@pytest.mark.xfail(raises=AssertionError, reason="without any chunk vector, each row gets the space of a vector")
def test_deleting_the_last_chunk_vector_does_not_enlarge_a_segment():
    with Cluster(1) as cluster:
        collection = cluster.create_collection(dimensions=3072)
        lines = [{"id": "manual", "chunks": [{"id": "1", "text": "manual", "vector": [1] * 3072}]}]
        cluster.write_bulk(collection, lines + [{"id": id, "text": "refund"} for id in range(2000)])
        purge_collection(cluster, collection)
        initial_mib = measure_segment_mib(cluster)
        cluster.send_checked(1, "DELETE", f"{collection}/documents/manual")
        purge_collection(cluster, collection)
        assert measure_segment_mib(cluster) <= initial_mib + 1


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="the tenants race for the node's one write allowance")
def test_busy_tenant_leaves_write_allowance_for_a_quiet_one():
    with Cluster(1, volumes={1: MemoryVolume(320)}) as cluster, ThreadPoolExecutor(4) as executor:
        collection, deadline = cluster.create_collection(multi_tenant=True), time.monotonic() + 15

        def write_documents(tenant, ids, byte_count, interval_seconds):
            statuses = Counter()
            for id in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.cycle(ids)):
                path = f"{collection}/documents/{id}?tenant={tenant}"
                statuses[cluster.send(1, "PUT", path, create_attachment(id, byte_count)).status] += 1
                time.sleep(interval_seconds)
            return statuses

        for first_id in range(4):
            executor.submit(write_documents, "busy", range(first_id, 3000, 4), 50_000, 0.002)
        statuses = write_documents("quiet", range(10), 8000, 0.1)
        assert statuses[429] <= 0.05 * statuses.total(), statuses


@pytest.mark.xfail(raises=AssertionError, reason="a snapshot that does not fit does not make a disk count as full")
def test_health_names_the_disk_of_a_follower_without_space_for_a_snapshot():
    with Cluster(volumes={3: MemoryVolume(1024)}) as cluster:
        collection = cluster.create_collection()
        load_attachments(cluster, collection, 2500)  # The shard takes about 200 MiB.
        purge_collection(cluster, collection)
        cluster.stop_node(3)
        cluster.erase_directory(3)
        cluster.volumes[3].resize(160 << 20)
        cluster.start_node(3)
        assert poll_until(lambda: "disk_full" in str(cluster.get_health()), 15), cluster.get_health()
