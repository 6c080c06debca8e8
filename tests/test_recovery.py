"""Plans that use another node's metadata, and the return of a lost node."""

import base64
import shutil
import signal
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from raftsearch import ApiError, Client, CursorExpiredError, reembed_documents

from support.cluster import Cluster
from support.disks import inject_fault
from support.network import PartitionableCluster, list_cut_links
from support.proxy import Proxy, ProxyResponse
from support.requests import encode_json, encode_lines
from support.system import BINARY, get_release_binary, poll_until, run_checked_command, run_command, wait_until


def test_no_shard_is_founded_on_the_disks_that_a_recovery_has_named_as_lost():
    with Cluster() as cluster:
        collection = cluster.create_collection()
        for node in (2, 3):
            cluster.stop_node(node)
            shutil.rmtree(cluster.get_data_directory(node))
        cluster.force_recovery(1, [2, 3])
        requests = [
            ("PUT", "/v1/collections/articles", {"dimensions": 2}),
            ("POST", f"{collection}/reindex", {"shards": 2}),
        ]
        for method, path, body in requests:
            response = cluster.send(1, method, path, body, timeout=40)
            assert response.status == 503 and "without the nodes [2, 3]" in str(response.body), response
        cluster.send_checked(1, "PATCH", cluster.create_collection("notes", replicas=1), {"replicas": 3})
        for node in (2, 3):
            cluster.start_node(node)
        for method, path, body in requests:
            wait_until(
                partial(lambda *request: cluster.send(1, *request, timeout=40).status == 200, method, path, body)
            )
        cluster.wait_until_green()


def test_running_reindex_waits_for_the_nodes_that_a_recovery_has_named_as_lost():
    with Cluster() as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": str(id)} for id in range(300)])
        cluster.send_checked(1, "POST", f"{collection}/reindex", {"shards": 2, "max_documents_per_second": 30})
        for node in (2, 3):
            cluster.stop_node(node)
            shutil.rmtree(cluster.get_data_directory(node))
        cluster.force_recovery(1, [2, 3])
        assert not poll_until(lambda: "the reindex is cancelled" in cluster.read_log(1), 3)
        for node in (2, 3):
            cluster.start_node(node)
        wait_until(lambda: cluster.read_json(collection).get("shards") == 2, 180)


def test_recreated_shards_begin_at_the_cluster_version():
    with Cluster() as cluster:
        collection = cluster.create_collection(shards=6, replicas=1)
        cluster.write_bulk(collection, [{"id": str(index)} for index in range(30)])
        cluster.stop_node(3)
        # Among equally new inventories, the plan uses that of the highest node id.
        cluster.force_recovery(1, [3])
        nodes = wait_until(lambda: cluster.read_json("/v1/cluster/upgrade"))["nodes"]
        assert [node["versions"]["outdated_replicas"] for node in nodes[:2]] == [0, 0]


def test_recovery_accepts_a_lost_node_whose_drain_it_completes():
    with Cluster(4) as cluster:
        cluster.create_collection(shards=4, replicas=1)
        cluster.wait_until_green()
        cluster.stop_node(4)
        wait_until(lambda: cluster.send(1, "DELETE", "/v1/cluster/nodes/4").status == 200)
        command = ("recover", "--lost-nodes=4", "--accept-data-loss", "--url", cluster.get_url())
        wait_until(lambda: "tickets" in run_command(*command).stdout)
        wait_until(lambda: len(cluster.read_json("/v1/cluster").get("nodes", [])) == 3)
        run_checked_command(*command)


def test_recover_prints_the_groups_of_an_attempt_that_failed():
    message = (
        "the recovery is incomplete: node 2 did not answer; repeat the request; "
        "shard 0 of notes is recovered, and may have lost the versions above 7"
    )
    error = {"code": "outcome_unknown", "reason": "recovered_groups", "message": message}
    responses = [ProxyResponse(504, encode_json({"error": error}))]

    def fail_once(request, forward):
        return responses.pop() if responses and request.method == "POST" else forward(request)

    with Cluster(1) as cluster, Proxy(cluster.get_port(1), fail_once) as proxy:
        result = run_command("recover", "--accept-data-loss", "--url", proxy.url)
        assert (result.returncode, "notes is recovered" in result.stdout) == (0, True)


def test_repeated_recover_names_the_collections_that_it_deletes():
    # A node responds so after an interrupted attempt has recovered every group.
    response = ProxyResponse(200, encode_json({"executed": True, "groups": [], "deleted_collections": ["notes"]}))

    def replace_report(request, forward):
        return response if request.method == "POST" else forward(request)

    with Cluster(1) as cluster, Proxy(cluster.get_port(1), replace_report) as proxy:
        assert "notes" in run_checked_command("recover", "--accept-data-loss", "--url", proxy.url).stdout


def test_plan_omits_the_shards_that_a_reindex_is_creating():
    with Cluster(4) as cluster:
        collection = cluster.create_collection()

        def check_plan_until_switch():
            response = cluster.send(1, "POST", "/v1/cluster/recovery", {})
            # Only the new generation would continue in this epoch.
            assert [group for group in response.body.get("groups", []) if group["epoch"] == reindex_count + 1] == []
            return not cluster.read_json(collection).get("reindex")

        for reindex_count in range(1, 21):
            request = (2, "POST", f"{collection}/reindex", {"shards": 24 + reindex_count % 2})
            wait_until(lambda request=request: cluster.send(*request).status == 200)
            wait_until(check_plan_until_switch)


def is_dropped(cluster, node, collection):
    """Request the drop, which ends as 504 until `node` knows the recovered shard's leader."""
    return cluster.send(node, "DELETE", collection).status in (200, 404)


def test_returning_lost_node_does_not_write_to_a_dropped_collection():
    with Cluster() as cluster:
        for round_index in range(5):
            name = f"tickets-{round_index}"
            collection = cluster.create_collection(name, replicas=1)
            cluster.write_bulk(collection, [{"id": "old"}])
            cluster.wait_until_green()
            lost_node = cluster.list_shards(collection)[0]["leader"]
            survivor = lost_node % 3 + 1
            cluster.stop_node(lost_node, signal.SIGTERM)
            cluster.force_recovery(survivor, [lost_node])
            wait_until(partial(is_dropped, cluster, survivor, collection))
            cluster.create_collection(name, survivor, replicas=1)
            cluster.write_bulk(collection, [{"op": "delete", "id": "new"}], survivor)
            cluster.start_node(lost_node)
            # Without a pause, because the local metadata is outdated for only a few milliseconds.
            responses = (cluster.send(lost_node, "PUT", f"{collection}/documents/new", {}) for _ in range(100_000))
            assert any(response.status == 200 for response in responses)
            assert list(cluster.scroll_documents(collection, survivor)) == ["new"]


def test_lost_node_serves_no_dropped_collection_while_the_metadata_has_no_leader():
    with Cluster(5) as cluster:
        collection = cluster.create_collection(replicas=1)
        cluster.write_bulk(collection, [{"id": "old", "text": "refund"}])
        cluster.wait_until_green()
        lost_node = cluster.list_shards(collection)[0]["leader"]
        survivor = 4 if lost_node == 5 else 5
        cluster.stop_node(lost_node, signal.SIGTERM)
        cluster.force_recovery(survivor, [lost_node])
        wait_until(partial(is_dropped, cluster, survivor, collection))
        cluster.create_collection(node=survivor, replicas=3)
        for node in set(cluster.processes) - {survivor}:
            cluster.stop_node(node)
        cluster.start_node(lost_node)
        requests = [("PUT", "documents/new", {}), ("GET", "documents/old", None)]

        def is_served():
            hits = cluster.send(lost_node, "POST", f"{collection}/search", {"text": "refund"})
            responses = [cluster.send(lost_node, it[0], f"{collection}/{it[1]}", it[2]) for it in requests]
            return any(response.status == 200 for response in [hits, *responses])

        assert not poll_until(is_served, 6)
        assert not cluster.get_exit_codes()


@pytest.mark.parametrize("held_version", [3, 4, 5])
def test_metadata_that_missed_the_raise_of_the_version_and_a_reindex_keeps_the_new_shards(held_version):
    # A release serves clients at its own version and the previous one.
    binary = get_release_binary(held_version + 1) if held_version < 5 else BINARY
    environment = {"RAFTSEARCH_HOLD_CLUSTER_VERSION": str(held_version)}
    with PartitionableCluster(5, binary=binary, environment=environment) as cluster:
        collection = cluster.create_collection(replicas=5)
        cluster.wait_until_green()
        # Node 1 leads the metadata unless it stalls. Node 2 stops before a relay can deliver the raise.
        cluster.set_link_faults(list_cut_links([1], [2]))
        wait_until(lambda: cluster.send(4, "POST", "/v1/cluster/upgrade").status == 200)
        cluster.stop_node(2)
        cluster.set_link_faults([])
        # Each majority then includes node 4.
        cluster.stop_node(5)
        run_checked_command("reindex", "tickets", "--shards=2", "--url", cluster.get_url(4))
        if held_version == 3:
            # The recovered metadata needs version 4 to route to the children.
            for shard in range(2):
                wait_until(
                    lambda shard=shard: cluster.send(4, "POST", f"{collection}/shards/{shard}/split").status == 200
                )
        cluster.write_bulk(collection, [{"id": "new"}], 4)
        for node in (1, 3):
            cluster.stop_node(node)
        if held_version < 5:
            for node in (2, 4):
                cluster.binaries[node], cluster.environments[node] = BINARY, {}
            cluster.stop_node(4)
            cluster.start_node(4)
        cluster.start_node(2)
        request = {"lost_nodes": [1, 3, 5], "source_node": 2, "accept_data_loss": True, "accept_repeated_writes": True}
        wait_until(lambda: cluster.send(4, "POST", "/v1/cluster/recovery", request).status == 200)
        if held_version == 3:
            # The recovery reaches version 4, and the cluster serves once the replaced nodes let it rise.
            for node in (1, 3, 5):
                cluster.erase_directory(node)
                cluster.binaries[node], cluster.environments[node] = BINARY, {}
                cluster.start_node(node)
            cluster.wait_until_upgraded()
        assert list(cluster.scroll_documents(collection, 4)) == ["new"]


def recover_only_replica(cluster, collection):
    """Stop the node of `collection`'s only replica, and recover the shard. Return that node and another."""
    lost_node = wait_until(lambda: cluster.list_shards(collection)[0]["leader"])
    survivor = lost_node % 3 + 1
    cluster.stop_node(lost_node, signal.SIGTERM)
    cluster.force_recovery(survivor, [lost_node])
    return lost_node, survivor


def test_token_from_before_a_recovery_does_not_resolve_while_its_shard_has_no_leader():
    with Cluster() as cluster:
        collection = cluster.create_collection(replicas=1)
        request = {"tokens": [cluster.write_bulk(collection, [{"id": "1"}])[0]["token"]]}
        lost_node, _ = recover_only_replica(cluster, collection)
        cluster.erase_directory(lost_node)
        cluster.start_node(lost_node)
        cluster.wait_until_ready()
        cluster.wait_until_green()
        leader = wait_until(lambda: cluster.list_shards(collection)[0]["leader"])
        cluster.stop_node(leader, signal.SIGTERM)
        path = f"{collection}/resolve_tokens"
        wait_until(lambda: cluster.send(leader % 3 + 1, "POST", path, request).code == "invalid_token", 30)


def test_token_beyond_the_log_does_not_resolve_when_its_shard_is_dropped():
    with ThreadPoolExecutor() as executor, Cluster() as cluster:
        collection = cluster.create_collection(replicas=1)
        token = cluster.write_bulk(collection, [{"id": "1"}])[0]["token"]
        # A token ends with its log index, which has one byte here, and a CRC-32.
        payload = base64.urlsafe_b64decode(f"{token}==")[:-5] + bytes([127])
        token = base64.urlsafe_b64encode(payload + zlib.crc32(payload).to_bytes(4, "little")).decode().rstrip("=")
        leader = wait_until(lambda: cluster.list_shards(collection)[0]["leader"])
        node = leader % 3 + 1
        resolve = partial(cluster.send, node, "POST", f"{collection}/resolve_tokens", {"tokens": [token]})
        assert "rollback" in resolve().body["error"]["message"]
        cluster.stop_node(leader, signal.SIGTERM)
        future = executor.submit(resolve)
        assert not poll_until(future.done, 1)
        executor.submit(cluster.send, node, "DELETE", collection)
        wait_until(lambda: cluster.send(node, "GET", collection).status == 404)
        cluster.signal_node(node, signal.SIGSTOP)
        cluster.start_node(leader)
        wait_until(lambda: cluster.read_json("/v1/collections", leader).get("collections") == [])
        time.sleep(2)
        cluster.signal_node(node, signal.SIGCONT)
        assert future.result().status in (400, 404, 503)


def test_recovered_restores_of_one_backup_share_no_version(tmp_path):
    with Cluster() as cluster:
        collection, versions = cluster.create_collection(replicas=1), []
        run_checked_command("backup", tmp_path, "--url", cluster.get_url())
        for _ in range(2):
            cluster.send_checked(1, "DELETE", collection)
            run_checked_command("restore", tmp_path, "--url", cluster.get_url())
            lost_node, survivor = recover_only_replica(cluster, collection)
            versions.append({cluster.write_bulk(collection, [{"id": "1"}], survivor)[0]["version"] for _ in range(30)})
            cluster.erase_directory(lost_node)
            cluster.start_node(lost_node)
            cluster.wait_until_ready()
            cluster.wait_until_green()
        assert not versions[0] & versions[1]


def test_restore_notices_the_loss_of_its_writes(tmp_path):
    is_recovered = False

    def recover_after_bulk(request, forward):
        nonlocal is_recovered
        response = forward(request)
        if "/bulk" in request.path and not is_recovered:
            is_recovered = True
            cluster.stop_node(3, signal.SIGTERM)
            cluster.force_recovery(1, [3])
        return response

    with Cluster() as cluster:
        collection, url = cluster.create_collection(shards=1), cluster.get_url()
        cluster.write_bulk(collection, [{"id": str(index)} for index in range(100)])
        run_checked_command("backup", tmp_path, "--url", url)
        command = ("restore", tmp_path, "--collection=tickets", "--as=copy", "--shards=6", "--replicas=1")
        with Proxy(cluster.get_port(1), recover_after_bulk) as proxy:
            run_checked_command(*command, "--url", proxy.url)
        assert is_recovered
        assert len(cluster.scroll_documents("/v1/collections/copy")) == 100


def test_restore_notices_the_loss_of_an_earlier_collection(tmp_path):
    def recover_before_write(request, forward):
        if request.method != "GET" and "/tickets" in request.path and 3 in cluster.processes:
            cluster.stop_node(3, signal.SIGTERM)
            cluster.force_recovery(1, [3])
        return forward(request)

    with Cluster(1) as source, Cluster() as cluster:
        collection = source.create_collection("articles", shards=6)
        source.write_bulk(collection, [{"id": str(index)} for index in range(100)])
        source.write_bulk(source.create_collection(), [{"id": "1"}])
        run_checked_command("backup", tmp_path, "--url", source.get_url())
        with Proxy(cluster.get_port(1), recover_before_write) as proxy:
            run_checked_command("restore", tmp_path, "--url", proxy.url)
        assert 3 not in cluster.processes
        assert len(cluster.scroll_documents(collection)) == 100


def test_restore_imports_the_deleted_versions_that_a_recovery_lost(tmp_path):
    is_recovered = False

    def recover_before_bulk(request, forward):
        nonlocal is_recovered
        if "/bulk" in request.path and not is_recovered:
            is_recovered = True
            cluster.stop_node(3, signal.SIGTERM)
            cluster.force_recovery(1, [3])
        return forward(request)

    deletions = [{"op": "delete", "id": f"deleted-{index}", "external_version": 5} for index in range(100)]
    with Cluster() as cluster:
        collection = cluster.create_collection(shards=1)
        cluster.write_bulk(collection, [*deletions, *({"id": str(index)} for index in range(100))])
        run_checked_command("backup", tmp_path, "--url", cluster.get_url())
        options = ("--collection=tickets", "--as=copy", "--shards=6", "--replicas=1")
        with Proxy(cluster.get_port(1), recover_before_bulk) as proxy:
            run_checked_command("restore", tmp_path, *options, "--url", proxy.url)
        path = "/v1/collections/copy/bulk?timeout_ms=30000"
        items = cluster.send_checked(1, "POST", path, encode_lines(deletions))["items"]
        assert {item.get("error", {}).get("code") for item in items} == {"version_conflict"}


def test_session_reembedding_and_import_notice_the_loss_of_one_shard(tmp_path):
    def refuse_last_batch(request, forward):
        return ProxyResponse(403) if b'"id":"99"' in request.body else forward(request)

    def embed_documents(documents):
        return [None] * len(documents)

    lines = [{"id": str(index)} for index in range(100)]
    (tmp_path / "rows.jsonl").write_bytes(encode_lines(lines))
    command = ["import", "tickets", tmp_path / "rows.jsonl", "--checkpoint", tmp_path / "checkpoint", "--batch-size=50"]
    with Cluster() as cluster, Client(cluster.list_urls(), retry_timeout=60) as client:
        collection = cluster.create_collection(shards=3, replicas=1)
        cluster.write_bulk(cluster.create_collection("source"), lines)
        source, target = client.open_collection("source"), client.open_collection("tickets")
        cursor = reembed_documents(source, target, embed_documents)
        session = target.start_session()
        session.write_bulk(lines)
        with Proxy(cluster.get_port(1), refuse_last_batch) as proxy:
            run_command(*command, "--url", proxy.url)

        _, survivor = recover_only_replica(cluster, collection)
        request = (survivor, "POST", f"{collection}/resolve_tokens", {"tokens": session.tokens})
        assert cluster.send(*request).code == "invalid_token"
        session.write_bulk(lines[:30])
        with pytest.raises(ApiError, match="forced recovery"):
            session.count()
        with pytest.raises(CursorExpiredError):
            reembed_documents(source, target, embed_documents, cursor=cursor)
        assert "forced recovery" in run_command(*command, "--url", cluster.get_url(survivor)).stderr


def test_health_names_a_drop_that_waits_for_a_lost_shard():
    with Cluster() as cluster:
        collection = cluster.create_collection(replicas=1)
        cluster.write_bulk(collection, [{"id": "1"}])
        cluster.wait_until_green()
        lost_node = cluster.list_shards(collection)[0]["leader"]
        survivor = lost_node % 3 + 1
        cluster.stop_node(lost_node, signal.SIGTERM)
        cluster.erase_directory(lost_node)

        def is_drop_reported():
            cluster.send(survivor, "DELETE", collection, timeout=1)
            return any("drop of" in reason["message"] for reason in cluster.get_health(survivor).get("reasons", []))

        assert poll_until(is_drop_reported, 20)
        cluster.force_recovery(survivor, [lost_node])
        cluster.start_node(lost_node)
        cluster.wait_until_green(survivor)


def test_replica_is_recovered_after_read_errors_in_an_earlier_attempt():
    with Cluster() as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": str(id), "text": f"ticket {id} " * 100} for id in range(500)])
        cluster.send_checked(1, "POST", f"{collection}/purge")
        for node in (2, 3):
            cluster.stop_node(node)
        request = (1, "POST", "/v1/cluster/recovery", {"lost_nodes": [2, 3], "accept_data_loss": True})
        with inject_fault(cluster, [1], "pread64"):
            wait_until(lambda: "damaged" in str(cluster.send(*request).body))

        def is_recovered():
            cluster.send(*request)
            return cluster.read_json(collection).get("document_count") == 500

        assert poll_until(is_recovered, 40)


def test_recovery_finishes_with_a_source_node_that_missed_a_drop():
    with Cluster(5) as cluster:
        collection = cluster.create_collection(shards=10)
        cluster.write_bulk(collection, [{"id": id} for id in range(100)])
        cluster.wait_until_green()
        cluster.stop_node(1, signal.SIGTERM)
        wait_until(lambda: cluster.send(2, "DELETE", collection).status in (200, 404))
        wait_until(lambda: not any(cluster.get_data_directory(2).glob("data/groups/[1-9]*")))
        for node in (3, 4, 5):
            cluster.stop_node(node)
        cluster.start_node(1)
        path, request = "/v1/cluster/recovery", {"lost_nodes": [3, 4, 5], "source_node": 1}
        wait_until(lambda: cluster.send(2, "POST", path, request).status == 200)
        assert poll_until(lambda: cluster.send(2, "POST", path, request | {"accept_data_loss": True}).status == 200, 30)
        wait_until(lambda: cluster.send(2, "GET", collection).status == 200)
        cluster.send_checked(2, "DELETE", collection)
        for node in (3, 4, 5):
            cluster.erase_directory(node)
            cluster.start_node(node)
        cluster.wait_until_green()


def test_recovery_takes_no_new_collection_for_the_reindex_of_a_dropped_one():
    with Cluster(5) as cluster:
        collection = cluster.create_collection(replicas=5)
        cluster.write_bulk(collection, [{"id": "old"}])
        cluster.wait_until_green()
        cluster.send_checked(1, "POST", f"{collection}/purge")  # Every replica then has the document.
        cluster.stop_node(1, signal.SIGTERM)
        wait_until(lambda: cluster.send(2, "DELETE", collection).status in (200, 404))
        wait_until(lambda: not any(cluster.get_data_directory(2).glob("data/groups/[1-9]*")))
        cluster.create_collection(node=2, replicas=4)
        cluster.write_bulk(collection, [{"id": "new"}], 2)
        run_checked_command("reindex", "tickets", "--shards=2", "--url", cluster.get_url(2))
        for node in (3, 4, 5):
            cluster.stop_node(node)
        cluster.start_node(1)
        request = {"lost_nodes": [3, 4, 5], "source_node": 1, "accept_data_loss": True}
        wait_until(lambda: cluster.send(2, "POST", "/v1/cluster/recovery", request).status == 200)
        assert poll_until(lambda: cluster.read_json(f"{collection}/documents/old"), 20)


def test_recovery_keeps_the_live_shards_instead_of_their_unfinished_copy():
    with Cluster(5) as cluster:
        collection = cluster.create_collection(replicas=5)
        cluster.write_bulk(collection, [{"id": str(number)} for number in range(5000)])
        cluster.write_bulk(collection, [{"id": f"kept-{number}"} for number in range(90)])
        cluster.wait_until_green()
        cluster.stop_node(1, signal.SIGTERM)
        run_checked_command("reindex", "tickets", "--shards=2", "--url", cluster.get_url(2))
        cluster.send_checked(2, "POST", f"{collection}/reindex", {"shards": 3, "max_documents_per_second": 100})
        wait_until(lambda: cluster.read_json(collection, 2)["reindex"]["copied_documents"] >= 100)
        cluster.send_checked(2, "POST", f"{collection}/reindex", {"shards": 3, "max_documents_per_second": 1})
        # The copy then has more documents than the live shards, and needs 90 s to reach the deletions.
        cluster.write_bulk(collection, [{"id": str(number), "op": "delete"} for number in range(5000)], 2)
        wait_until(lambda: len(cluster.scroll_documents(collection, 2)) == 90)
        for node in (3, 4, 5):
            cluster.stop_node(node)
        cluster.start_node(1)
        request = {"lost_nodes": [3, 4, 5], "source_node": 1, "accept_data_loss": True, "accept_repeated_writes": True}
        wait_until(lambda: cluster.send(2, "POST", "/v1/cluster/recovery", request).status == 200)
        assert wait_until(lambda: cluster.read_json(collection, 2))["shards"] == 2


def test_second_recovery_of_a_shard_begins_a_new_epoch():
    with Cluster(5) as cluster:
        collection = cluster.create_collection()
        cluster.wait_until_green()
        survivor, *lost_nodes = [replica["node"] for replica in cluster.list_shards(collection)[0]["replicas"]]
        observer = next(node for node in cluster.nodes if node not in (survivor, *lost_nodes))
        for node in lost_nodes:
            cluster.stop_node(node)
        wait_until(lambda: cluster.send(observer, "PUT", "/v1/aliases/live", {"collection": "tickets"}).status == 200)
        cluster.force_recovery(survivor, lost_nodes)
        cluster.stop_node(survivor)
        cluster.force_recovery(observer, [survivor, *lost_nodes])
        path = f"{collection}/documents/1"
        wait_until(lambda: cluster.send(observer, "PUT", path, {}).status == 200)
        assert cluster.read_json(path, observer)["version"] >> 40 == 2
