"""Leadership beside a disk whose reads take seconds."""

import random

from support.cluster import Cluster
from support.disks import inject_fault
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
