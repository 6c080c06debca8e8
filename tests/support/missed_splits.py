"""A cluster whose shard needs a node that has missed its split, and whose disk cannot hold that shard twice."""

import contextlib
import os

from support.cluster import Cluster
from support.disks import MemoryVolume, read_file_statuses
from support.shard_operations import purge_collection, send_split
from support.system import poll_until, wait_until


@contextlib.contextmanager
def run_cluster_after_missed_split(disk_mib, awaits_rewrites):
    """Split a shard of 80 MiB without node 3, then stop node 1 and start node 3. Yield the cluster and the collection.

    With `awaits_rewrites`, the children have replaced the parent's files before node 1 stops.
    """
    volumes = {1: MemoryVolume(400), 2: MemoryVolume(400), 3: MemoryVolume(disk_mib)}
    with Cluster(volumes=volumes, arguments=("--cores", "2", "--memory-limit", "2GiB")) as cluster:
        collection, groups = cluster.create_collection(), cluster.get_data_directory(2) / "data/groups"
        for start in range(0, 8000, 250):
            ids = range(start, start + 250)
            cluster.write_bulk(collection, [{"id": id, "metadata": {"padding": os.urandom(2500).hex()}} for id in ids])
        purge_collection(cluster, collection)
        parent_files = {path.name for path in groups.glob("1/*.segment")}
        cluster.stop_node(3)
        wait_until(lambda: send_split(cluster, collection).status == 200)
        wait_until(lambda: not (groups / "1").exists())

        def count_parent_files():
            return len(parent_files & {path.name for path in read_file_statuses(groups, "*/*.segment")})

        if awaits_rewrites and not poll_until(lambda: count_parent_files() == 0, 15):
            # An idle child writes no checkpoint just to remove its last replaced file. A purge does, although it fails
            # without node 3. A file with the documents of only one child may stay.
            cluster.send(1, "POST", f"{collection}/purge?timeout_ms=5000")
            wait_until(lambda: count_parent_files() <= 1)
        cluster.stop_node(1)
        cluster.start_node(3)
        wait_until(lambda: cluster.send(2, "GET", "/v1/aliases").status == 200)
        yield cluster, collection


def can_read_documents(cluster, collection):
    return all(cluster.send(2, "GET", f"{collection}/documents/{id}").status == 200 for id in range(20))
