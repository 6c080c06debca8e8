"""Moves whose destination dies, and replicas that are removed while they are in use."""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from support.attachments import load_attachments
from support.cluster import Cluster
from support.disks import attach_strace
from support.shard_operations import (
    count_damaged_replicas,
    create_filled_collection,
    drain_node,
    get_replica_states,
    has_left_cluster,
    purge_collection,
    stall_checkpoints,
)
from support.system import poll_until, require_programs, require_root, wait_until


def set_replica_count(cluster, collection, replica_count):
    wait_until(lambda: cluster.send(1, "PATCH", collection, {"replicas": replica_count}).status == 200)


def test_drain_ends_for_a_node_that_died_while_it_received_a_second_replica():
    with Cluster(4) as cluster:
        collection = create_filled_collection(cluster, replicas=1)
        purge_collection(cluster, collection)
        cluster.wait_until_green()
        [leader] = get_replica_states(cluster, collection)
        with stall_checkpoints(cluster, set(cluster.nodes) - {leader}):
            set_replica_count(cluster, collection, 2)
            [learner] = wait_until(lambda: list(get_replica_states(cluster, collection, leader))[1:])
            time.sleep(3)  # The leader reports its learner to the metadata group.
            cluster.signal_node(learner, signal.SIGSTOP)
        cluster.stop_node(learner)
        wait_until(lambda: cluster.send(leader, "PUT", f"{collection}/documents/1", {"text": "closed"}).status == 200)
        drain_node(cluster, learner, leader)
        assert poll_until(lambda: has_left_cluster(cluster, learner, leader), 15)


def test_removed_replica_leaves_the_snapshot_of_its_successor():
    require_root()
    require_programs("strace")
    with Cluster() as cluster:
        collection = create_filled_collection(cluster, 20_000)
        purge_collection(cluster, collection)
        [directory] = {path.parent for path in cluster.get_data_directory(3).glob("data/groups/*/*.segment")}
        cluster.stop_node(3)
        wait_until(lambda: "node_down" in str(cluster.get_health()))
        set_replica_count(cluster, collection, 2)
        wait_until(lambda: 3 not in get_replica_states(cluster, collection))
        cluster.prefixes[3] = ["strace", "-Df", "-o/dev/null", "-emkdir,mkdirat", f"-P{directory}"]
        cluster.prefixes[3] += ["-einject=mkdir,mkdirat:delay_enter=3s"]  # The removed replica opens slowly.
        cluster.start_node(3)
        set_replica_count(cluster, collection, 3)
        wait_until(lambda: get_replica_states(cluster, collection).get(3) == "ready", 120)
        assert count_damaged_replicas(cluster) == 0


def test_feed_read_reports_no_damage_of_a_removed_replica():
    with Cluster() as cluster, ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
        collection, ids = cluster.create_collection(), [f"{id}-{'x' * 100}" for id in range(5000)]
        cluster.write_bulk(collection, [{"id": id} for id in ids])
        cursor = cluster.send_checked(1, "POST", f"{collection}/changes", {"cursor": "now"})["cursor"]
        cluster.write_bulk(collection, [{"op": "delete", "id": id} for id in ids])

        def list_deletion_files(node):
            return list(cluster.get_data_directory(node).glob("data/groups/*/deletions-*"))

        load_attachments(cluster, collection, 2500)  # These writes cause a checkpoint, which stores the deletions.
        wait_until(lambda: all(map(list_deletion_files, cluster.nodes)))
        time.sleep(2)  # The checkpoint ends.
        for node in cluster.nodes:
            options = ["-eopenat", "-einject=openat:delay_enter=1s", *map("-P{}".format, list_deletion_files(node))]
            stack.enter_context(attach_strace(cluster, node, *options))
        path, request = f"{collection}/changes", {"cursor": cursor, "limit": 5000, "timeout_ms": 20_000}
        pages = [executor.submit(cluster.send, node, "POST", path, request) for node in cluster.nodes]
        time.sleep(0.3)
        set_replica_count(cluster, collection, 2)
        wait_until(lambda: all(page.done() for page in pages), 90)
        assert not poll_until(lambda: count_damaged_replicas(cluster), 3)
