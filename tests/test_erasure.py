"""Removed data and access do not remain: in files, in a running deletion, or in the chunks of a hit."""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.assertions import expect_success, search_ids, send_search
from support.cluster import Cluster
from support.disks import Ext4Volume, copy_directory, find_files_containing
from support.system import require_programs, wait_until

MARKER = "zqerasedvalue"


def write_marked_documents(cluster, collection, count):
    metadata = {"email": MARKER, "padding": "." * 300}
    cluster.write_bulk(
        collection, [{"id": str(index), "text": "refund", "metadata": metadata} for index in range(count)]
    )


def list_marked_files(cluster, node=1):
    return find_files_containing(cluster.get_data_directory(node), MARKER)


def wait_for_temporary_segment(cluster):
    wait_until(lambda: list(cluster.get_data_directory(1).glob("data/groups/*/*.building")))


@pytest.mark.parametrize("successor", ["tickets", "other"])
def test_purge_covers_the_shards_that_an_alias_retains_of_a_dropped_collection(successor):
    with Cluster() as cluster:
        collection = cluster.create_collection()
        cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "tickets"})
        cluster.write_bulk(collection, [{"id": str(index), "text": MARKER + "." * 300} for index in range(20_000)])
        time.sleep(4)  # An idle shard builds a segment, which stays temporary until a checkpoint.
        assert cluster.send_checked(1, "GET", f"{collection}/shards/0/export")["next"]
        cluster.send_checked(1, "DELETE", collection)
        cluster.send_checked(1, "POST", f"{cluster.create_collection(successor)}/purge")
        assert find_files_containing(cluster.directory, MARKER) == []


def test_purge_fails_while_the_combined_index_of_a_dropped_collection_remains():
    def list_combined_directories():
        send_search(cluster, collection, {"text": "refund"})
        directories = (cluster.get_data_directory(1) / "data/groups").iterdir()
        return [path for path in directories if int(path.name) > 2**63 and find_files_containing(path, MARKER)]

    require_programs("chattr")
    with Cluster(1, volumes={1: Ext4Volume(1024)}) as cluster:
        collection = cluster.create_collection(shards=56)
        write_marked_documents(cluster, collection, 30_000)
        directories = wait_until(list_combined_directories)
        subprocess.run(["chattr", "+a", *directories], check=True)
        cluster.send_checked(1, "DELETE", collection)
        cluster.create_collection()
        assert cluster.send(1, "POST", f"{collection}/purge?timeout_ms=3000").status != 200
        subprocess.run(["chattr", "-a", *directories], check=True)
        cluster.send_checked(1, "POST", f"{collection}/purge")
        assert list_marked_files(cluster) == []


def test_purge_ends_although_the_settings_change_meanwhile():
    with Cluster(1) as cluster, ThreadPoolExecutor() as executor:
        collection = cluster.create_collection()
        write_marked_documents(cluster, collection, 20_000)
        wait_for_temporary_segment(cluster)
        cluster.write_bulk(collection, [{"op": "delete", "id": "0"}])
        # A reader of the change feed makes the purge wait before its rewrites.
        cluster.send_checked(1, "GET", f"{collection}/changes?cursor=now")
        purge = executor.submit(cluster.send, 1, "POST", f"{collection}/purge?timeout_ms=40000")
        for weight in range(2, 6):
            send_search(cluster, collection, {"text": "refund"})
            cluster.send_checked(1, "PATCH", collection, {"field_weights": {"subject": weight}})
        expect_success(purge.result())


def test_drop_removes_the_files_of_an_interrupted_transfer():
    with Cluster(2) as cluster:
        collection = cluster.create_collection(replicas=1)
        # Node 1 or node 2 has no replica, like a node that has not yet received all of its snapshot.
        directories = [cluster.get_data_directory(node) / "data/incoming/1" for node in cluster.nodes]
        for directory in directories:
            directory.mkdir(exist_ok=True)
            (directory / "partial.segment").write_text(MARKER)
        cluster.send_checked(1, "DELETE", collection)
        wait_until(lambda: not any(directory.exists() for directory in directories), 20)


def test_drained_node_deletes_its_quarantined_data(tmp_path):
    with Cluster() as cluster:
        collection = cluster.create_collection(shards=3, replicas=2)
        write_marked_documents(cluster, collection, 30)
        cluster.stop_node(3)
        copy_directory(cluster.get_data_directory(3), tmp_path / "copy")
        cluster.start_node(3)
        cluster.wait_until_ready()
        cluster.stop_node(3)
        copy_directory(tmp_path / "copy", cluster.get_data_directory(3))
        cluster.start_node(3)
        wait_until(lambda: list(cluster.get_data_directory(3).glob("quarantine-*")))
        cluster.wait_until_green()
        cluster.send_checked(1, "DELETE", "/v1/cluster/nodes/3")
        assert cluster.processes[3].wait(60) == 0
        assert list_marked_files(cluster, 3) == []


def test_deletion_stops_when_its_key_expires():
    with Cluster(use_tls=True) as cluster, ThreadPoolExecutor() as executor:
        collection = cluster.create_collection(multi_tenant=True, replicas=1)
        # The shard's node pauses, so that the deletion has its first page only after the expiry.
        shard_node = cluster.list_shards(collection)[0]["replicas"][0]["node"]
        node = shard_node % 3 + 1
        cluster.write_bulk(collection, [{"tenant": "acme", "id": "1"}], node)
        expiry = int(time.time()) + 8
        secret = cluster.send_checked(node, "POST", "/v1/keys", {"actions": ["write"], "expires_at": expiry})["secret"]
        time.sleep(max(0, expiry - 1 - time.time()))
        cluster.signal_node(shard_node, signal.SIGSTOP)
        deletion = executor.submit(cluster.send, node, "DELETE", f"{collection}/tenants/acme", api_key=secret)
        time.sleep(max(0, expiry + 0.1 - time.time()))
        cluster.signal_node(shard_node, signal.SIGCONT)
        assert deletion.result().status != 200
        cluster.wait_until_green()
        assert list(cluster.scroll_documents(collection, node, tenant="acme")) == ["1"]


def test_search_uses_only_the_chunks_of_included_and_weighted_fields():
    def list_chunks(**request):
        request = {"text": "refund", "include_chunks": 1, **request}
        return [chunk["id"] for chunk in send_search(cluster, collection, request).body["hits"][0].get("chunks", [])]

    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        public = {"id": "public", "text": "We will look into the refund soon", "vector": [0, 1]}
        note = {"id": "internal", "field": "note", "text": "Refund", "vector": [1, 0]}
        cluster.write_bulk(collection, [{"id": "1", "chunks": [public, note]}, {"id": "2", "vector": [1, 1]}])
        assert list_chunks() == list_chunks(include_fields=["text"]) == ["internal"]
        assert list_chunks(include_fields=["text.subject", "text.chunks"]) == ["public"]
        assert list_chunks(include_fields=[]) == []
        assert list_chunks(vector=[1, 0], field_weights={"note": 0}) == ["public"]
        assert search_ids(cluster, collection, {"vector": [1, 0]}) == ["1", "2"]
        cluster.send_checked(1, "PATCH", collection, {"field_weights": {"note": 0}})
        assert search_ids(cluster, collection, {"vector": [1, 0]}) == ["2", "1"]


def test_purge_waits_for_a_node_that_is_stopped_and_started_during_it():
    with Cluster() as cluster, ThreadPoolExecutor(1) as pool:
        collection = cluster.create_collection(shards=2)
        for delay in (0.005, 0.02, 0.05, 0.1):
            cluster.write_bulk(collection, [{"id": id, "text": f"ticket {id}"} for id in range(3000)])
            purge = pool.submit(cluster.send, 1, "POST", f"{collection}/purge")
            time.sleep(delay)
            cluster.restart_node(3, signal.SIGTERM)
            assert purge.result().status == 200, purge.result()
            cluster.wait_until_green()
