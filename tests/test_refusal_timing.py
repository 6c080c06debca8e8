"""Requests that a node cannot serve end in time, and get no other request refused."""

import contextlib
import time

from support.cluster import Cluster
from support.network import PartitionableCluster, list_cut_links
from support.requests import NO_RESPONSE, NOT_SENT, encode_json, open_requests
from support.shard_operations import create_filled_collection
from support.system import require_programs, require_root, wait_until


def test_starting_node_with_a_slow_disk_answers_by_the_deadline():
    require_root()
    require_programs("strace")
    with Cluster() as cluster:
        collection = create_filled_collection(cluster, 1)
        cluster.stop_node(3)
        cluster.prefixes[3] = ["strace", "-Df", "-o/dev/null", "-efsync,fdatasync"]
        cluster.prefixes[3] += ["-einject=fsync,fdatasync:delay_enter=2s"]
        cluster.start_node(3)

        def send_count():
            response = cluster.send(3, "POST", f"{collection}/count", {"timeout_ms": 200}, timeout=3)
            return response.status != NOT_SENT and response

        assert wait_until(send_count, 120).status != NO_RESPONSE


def test_searches_of_a_lost_shard_leave_memory_for_other_connections():
    with Cluster(3, arguments=["--cores=2", "--memory-limit=2GiB"]) as cluster, contextlib.ExitStack() as stack:
        collection = cluster.create_collection(dimensions=768, shards=3, replicas=1, multi_tenant=True)
        cluster.stop_node(3)
        time.sleep(2)  # Node 1 notices the failure.
        search = {"vector": [1 / 3] * 768, "timeout_ms": 60_000}
        for tenant in range(12):
            body = encode_json({**search, "tenant": str(tenant)})
            open_requests(stack, cluster, 60, f"{collection}/search", len(body), body)
            time.sleep(0.2)  # The searches stop counting toward the limit of requests.
        body = encode_json({**search, "tenant": "other", "allow_partial": True})
        for connection in open_requests(stack, cluster, 30, f"{collection}/search", len(body), body):
            assert b" 200 " in connection.recv(100)


def test_health_names_a_founder_that_never_started():
    with Cluster() as cluster:
        for node in cluster.nodes:
            cluster.stop_node(node)
            cluster.erase_directory(node)
        for node in (1, 2):
            cluster.start_node(node)
        wait_until(lambda: cluster.send(1, "GET", "/health").status == 200)
        for path in ("/v1/cluster/health", "/v1/cluster"):
            response = cluster.send(1, "GET", path, timeout=20)
            assert response.status == 503 and "founding nodes [3]" in response.body["error"]["message"], response
        cluster.start_node(3)
        cluster.wait_until_green()


@contextlib.contextmanager
def stall_only_majority():
    """Yield a cluster, its leader, the follower behind a link that drops large packets, and a document's path."""
    with PartitionableCluster() as cluster:
        collection = create_filled_collection(cluster, 1)
        cluster.wait_until_green()
        leader = cluster.list_shards(collection)[0]["leader"]
        follower, stopped_node = (node for node in cluster.nodes if node != leader)
        cluster.stop_node(stopped_node)
        cluster.set_link_faults(list_cut_links([leader], [follower], "mtu"))
        path = f"{collection}/documents/1"
        assert cluster.send(leader, "PUT", f"{path}?timeout_ms=2000", {"text": "refund " * 1000}).status == 504
        yield cluster, leader, follower, path


def test_majority_behind_a_link_that_drops_large_packets_holds_no_write():
    with stall_only_majority() as (cluster, leader, follower, path):
        for node in [leader, follower] * 10:
            if node == follower:  # The next test covers the time before the connection closes.
                wait_until(lambda: f"disconnected from a peer peer={leader}" in cluster.read_log(follower))
            response = cluster.send(node, "PUT", f"{path}?timeout_ms=20000", {"text": "refund"})
            assert response.status == 503 and response.seconds < 10, response
            time.sleep(0.1)


def test_write_that_is_forwarded_over_a_stalled_link_is_not_held():
    with stall_only_majority() as (cluster, _, follower, path):
        response = cluster.send(follower, "PUT", f"{path}?timeout_ms=12000", {"text": "refund"})
        assert response.status in (503, 504) and response.seconds < 10, response
