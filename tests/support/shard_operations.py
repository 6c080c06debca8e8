"""Splits, purges and drains as steps of a set-up, which never raise `AssertionError`."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from support.disks import inject_fault
from support.system import wait_until


def create_filled_collection(cluster, document_count=1000, name="tickets", **settings):
    """Return the path of a collection whose documents have the ids 0 to `document_count` - 1."""
    collection = cluster.create_collection(name, **settings)
    cluster.write_bulk(collection, [{"id": str(id), "text": "late parcel " * 25} for id in range(document_count)])
    return collection


def send_split(cluster, collection, shard=0, node=1):
    return cluster.send(node, "POST", f"{collection}/shards/{shard}/split", timeout=120)


def split_shards(cluster, collection, shards=(0,)):
    for shard in shards:
        send_split(cluster, collection, shard).require_success()


def purge_collection(cluster, collection):
    """A purge writes a checkpoint of every replica, and waits for the release of each split's parent."""
    wait_until(lambda: cluster.send(1, "POST", f"{collection}/purge", timeout=70).status == 200, 180)


def drain_node(cluster, drained_node, node=1):
    cluster.send_checked(node, "DELETE", f"/v1/cluster/nodes/{drained_node}")


def has_left_cluster(cluster, drained_node, node=1):
    members = cluster.read_json("/v1/cluster", node).get("nodes")
    return members and all(member["id"] != drained_node for member in members)


def get_replica_states(cluster, collection, node=1):
    """Return the states of the first shard's replicas by node, with the leader first."""
    shard = cluster.list_shards(collection, node)[0]
    replicas = sorted(shard["replicas"], key=lambda replica: replica["node"] != shard["leader"])
    return {replica["node"]: replica["state"] for replica in replicas}


def count_documents(cluster, collection, node=1, timeout_ms=1000):
    """Return None if the request fails."""
    response = cluster.send(node, "POST", f"{collection}/count", {"timeout_ms": timeout_ms}, timeout=120)
    return response.body["count"] if response.status == 200 else None


def count_damaged_replicas(cluster):
    return sum(cluster.read_metric(node, "raftsearch_raft_damaged_replicas_total") for node in cluster.nodes)


def stall_checkpoints(cluster, nodes):
    """Block each `fsync` of `nodes` until the context ends. The log uses `fdatasync`, and so keeps working."""
    return inject_fault(cluster, nodes, "fsync", "delay_enter=300s")


@contextlib.contextmanager
def stall_split(cluster, collection, nodes):
    """Split shard 0 through `nodes[0]`. In the context, the parent is fenced and `nodes` cannot derive its children."""
    executor = ThreadPoolExecutor()
    with stall_checkpoints(cluster, nodes):
        split = executor.submit(send_split, cluster, collection, node=nodes[0])
        executor.shutdown(wait=False)
        trace = cluster.directory / f"node{nodes[0]}.trace"
        wait_until(lambda: split.done() or "fsync" in trace.read_text())  # The parent's checkpoint has begun.
        wait_until(lambda: split.done() or count_documents(cluster, collection, nodes[0], 500) is None)
        yield split
