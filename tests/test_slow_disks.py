"""Leadership and writes beside a disk whose reads or syncs take seconds."""

import random
import time

from support.cluster import Cluster
from support.disks import attach_strace, inject_fault
from support.system import poll_until, wait_until


def test_idle_shard_serves_documents_while_the_reads_of_its_leader_hang():
    generator = random.Random(1)
    with Cluster(arguments=("--cores", "2", "--max-cache-mib", "2")) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": id, "text": generator.randbytes(500).hex()} for id in range(8000)])
        cluster.send_checked(1, "POST", f"{collection}/purge?timeout_ms=60000")
        leader = wait_until(lambda: cluster.list_shards(collection)[0]["leader"])

        def read_documents():
            ids = generator.sample(range(8000), 30)
            return all(cluster.read_json(f"{collection}/documents/{id}", leader % 3 + 1) for id in ids)

        with inject_fault(cluster, [leader], "pread64", "delay_enter=15s"):
            assert poll_until(read_documents, 8)


def test_slow_save_of_the_identity_files_delays_no_write():
    with Cluster() as cluster:
        collection = cluster.create_collection()
        cluster.wait_until_green()
        cluster.stop_node(3)
        path = f"{collection}/documents/1?timeout_ms=4000"
        wait_until(lambda: cluster.send(1, "PUT", path, {"text": "refund"}).status == 200)
        identity_file = cluster.get_data_directory(2) / "identity-a"
        with attach_strace(cluster, 2, f"-P{identity_file}", "-einject=fsync,fdatasync:delay_enter=20s") as trace:
            # A node saves these files once its log has been idle for 250 ms.
            for _ in range(3):
                assert cluster.send(1, "PUT", path, {"text": "refund"}).status == 200
                time.sleep(0.7)
            wait_until(lambda: "sync(" in trace.read_text())
            assert cluster.send(1, "PUT", path, {"text": "refund"}).status == 200
