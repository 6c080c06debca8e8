"""The estimates and allowances of disk space."""

import contextlib
import itertools
import random
import shutil
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection

from support.attachments import (
    create_attachment,
    create_attachment_lines,
    drain_beside_full_node,
    load_attachments,
    shrink_until_full,
)
from support.cluster import Cluster
from support.disks import LARGE_TEXT, MemoryVolume, fill_volume, read_file_statuses, write_large_documents
from support.requests import encode_json
from support.shard_operations import purge_collection
from support.system import poll_until, wait_until


def measure_segment_mib(cluster):
    statuses = read_file_statuses(cluster.get_data_directory(1), "data/groups/*/*.segment")
    return sum(status.st_size for status in statuses.values()) >> 20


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


def test_restarted_node_becomes_ready_beside_a_learner_without_space():
    with Cluster(4, volumes={3: MemoryVolume(512)}) as cluster:
        collection = drain_beside_full_node(cluster)

        def has_learner():
            replicas = (replica for shard in cluster.list_shards(collection) for replica in shard["replicas"])
            return any(replica["node"] == 3 and replica["state"] != "ready" for replica in replicas)

        poll_until(has_learner, 30)
        time.sleep(3)  # Node 3 stores the metadata that names its learner.
        cluster.stop_node(3)
        cluster.start_node(3)
        # Readiness waits 20 s for a shard whose data does not fit.
        assert poll_until(lambda: cluster.send(3, "GET", "/ready").status == 200, 30), cluster.send(3, "GET", "/ready")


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


def test_only_an_empty_directory_is_refused_on_a_volume_that_is_too_small():
    with Cluster(1, volumes={1: MemoryVolume(64)}) as cluster:
        cluster.volumes[1].resize(32 << 20)
        cluster.restart_node(1)
        cluster.wait_until_ready()
        cluster.stop_node(1)
        cluster.erase_directory(1)
        cluster.start_node(1)
        assert poll_until(cluster.get_exit_codes, 10)
        assert "has 33554432 bytes, but a node needs at least 67108864" in cluster.read_log(1)


def test_deletions_free_a_full_disk_whose_shard_waits_for_a_build():
    volume = MemoryVolume(256)
    with Cluster(1, volumes={1: volume}) as cluster:
        collection = cluster.create_collection()
        for id in range(100):
            small_lines = [{"id": f"{id}-{index}", "text": "refund"} for index in range(100)]
            cluster.write_bulk(collection, small_lines + create_attachment_lines([id], 400_000))
        cluster.write_bulk(collection, [{"op": "delete", "id": "0-0"}])
        purge_collection(cluster, collection)
        fill_volume(volume)
        # The rewrites of this purge do not fit into the reserve.
        cluster.write_bulk(collection, [{"op": "delete", "id": f"{id}-1"} for id in range(100)])
        cluster.send(1, "POST", f"{collection}/purge?timeout_ms=1000")
        # The oldest file keeps its documents.
        cluster.write_bulk(collection, [{"op": "delete", "id": str(id)} for id in range(30, 100)])
        assert poll_until(lambda: shutil.disk_usage(volume.path).free > 24 << 20, 15), cluster.get_health()


def test_deletions_free_a_full_disk_whose_documents_are_in_no_segment():
    volume = MemoryVolume(128)
    with Cluster(1, volumes={1: volume}) as cluster:
        collection = cluster.create_collection()
        write_large_documents(cluster, collection, range(60))
        # No checkpoint is due after this one. A running one could release the reserve to the other program.
        purge_collection(cluster, collection)
        assert not list(cluster.get_data_directory(1).glob("data/groups/*/*.segment"))
        wait_until(lambda: (cluster.get_data_directory(1) / "data/reserve").stat().st_size >= 4 << 20)
        # A node that saw its disk half filled would still build the segment.
        cluster.signal_node(1, signal.SIGSTOP)
        fill_volume(volume)
        cluster.signal_node(1, signal.SIGCONT)
        # The other program also takes the space of the log segments that the node releases.
        poll_until(lambda: fill_volume(volume), 3)
        # The remaining 2.5 MB fit into the reserve, but the estimate of their segment does not.
        cluster.write_bulk(collection, [{"op": "delete", "id": str(id)} for id in range(50)])
        assert poll_until(lambda: shutil.disk_usage(volume.path).free > 10 << 20, 15), cluster.get_health()
        cluster.restart_node(1)
        cluster.wait_until_ready()
        assert cluster.read_json(f"{collection}/documents/59")["text"] == LARGE_TEXT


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
