"""Rolling upgrades from the previous release, and upgrades of older clusters by a restart of all nodes."""

import itertools
import signal
import time
import tomllib
from pathlib import Path

import pytest
from raftsearch import Client, RaftsearchError

from support.cluster import Cluster
from support.proxy import Proxy
from support.requests import encode_lines
from support.system import BINARY, REPOSITORY, get_release_binary, run_command, wait_until

WIDE_INTEGER = 89014103211118510720


def test_upgrade_completes_and_keeps_tokens_and_keyed_results():
    with Cluster(binary=get_release_binary(5)) as cluster:
        collection = cluster.create_collection(shards=3)
        other_collection = cluster.create_collection("articles", shards=1)
        lines = [{"id": str(index), "text": {"body": "new"}} for index in range(800)]
        body = encode_lines([*lines, {"op": "patch", "id": "799", "text": {"body": "patched"}}])

        def send_keyed_bulk():
            return cluster.send_checked(1, "POST", f"{collection}/bulk", body, headers={"Idempotency-Key": "key"})

        response = wait_until(lambda: (result := send_keyed_bulk())["errors"] is False and result)
        for node in (1, 2):
            cluster.replace_binary(node)
        assert send_keyed_bulk() == response

        text = "revision " * 150
        cluster.write_bulk(collection, [{"op": "patch", "id": str(index % 400), "text": text} for index in range(7200)])
        # A purge makes every group checkpoint.
        cluster.write_bulk(other_collection, [{"id": "1"}])
        cluster.send_checked(1, "POST", f"{other_collection}/purge")
        cluster.replace_binary(3)
        cluster.wait_until_upgraded()
        assert send_keyed_bulk() == response
        search = {"text": "patched", "tokens": response["tokens"]}
        assert [hit["id"] for hit in cluster.send_checked(3, "POST", f"{collection}/search", search)["hits"]] == ["799"]


@pytest.mark.parametrize("version", [1, 2, 3, 4])
def test_old_cluster_keeps_documents_and_keyed_results_although_nodes_are_killed_during_its_upgrade(version):
    with Cluster(binary=get_release_binary(version)) as cluster:
        collection = cluster.create_collection(shards=3)
        body = encode_lines({"id": str(index), "text": "new"} for index in range(800))

        def send_keyed_bulk():
            path = f"{collection}/bulk?timeout_ms=30000"
            return cluster.send_checked(1, "POST", path, body, headers={"Idempotency-Key": "key"})

        response = wait_until(lambda: (result := send_keyed_bulk())["errors"] is False and result)
        # The first release writes a row for each patch, and so seals a segment that the later ones lack.
        text = "revision " * 150
        cluster.write_bulk(collection, [{"op": "patch", "id": str(index % 400), "text": text} for index in range(7200)])
        expected = cluster.scroll_documents(collection)
        cluster.stop_all_nodes()
        cluster.binaries = dict.fromkeys(cluster.nodes, BINARY)
        for node in cluster.nodes:
            cluster.start_node(node)
        for step, node in enumerate(cluster.nodes * 3):
            time.sleep(0.1 + step / 20)
            cluster.stop_node(node)
            cluster.start_node(node)
        cluster.wait_until_upgraded()
        cluster.wait_until_green()
        assert send_keyed_bulk() == response
        for node in cluster.nodes:
            assert cluster.scroll_documents(collection, node, tokens=response["tokens"]) == expected


@pytest.mark.parametrize("line", [{"id": "a/../b"}, {"id": "2", "metadata": {"iccid": WIDE_INTEGER}}, {"id": 2}])
def test_keyed_retry_applies_no_line_twice_although_the_first_release_parsed_it_differently(line):
    with Cluster(1, binary=get_release_binary(1)) as cluster:
        collection = cluster.create_collection(shards=1)
        request = (1, "POST", f"{collection}/bulk?timeout_ms=30000", encode_lines([{"id": "1"}, line]))
        cluster.send_checked(*request, headers={"Idempotency-Key": "key"})
        cluster.upgrade_all_nodes()
        expected = cluster.scroll_documents(collection)
        assert cluster.send(*request, headers={"Idempotency-Key": "key"}).status < 500
        assert "1" in expected and cluster.scroll_documents(collection) == expected


def test_unbounded_entries_of_version_1_are_replayed_in_little_memory():
    options = {"binary": get_release_binary(3), "environment": {"RAFTSEARCH_HOLD_CLUSTER_VERSION": "1"}}
    with Cluster(1, arguments=("--cores", "2", "--memory-limit", "512MiB"), **options) as cluster:
        collection, many_keys = cluster.create_collection(dimensions=3072), {f"k{key}": 1 for key in range(80_000)}
        cluster.write_bulk(collection, [{"id": "long", "metadata": {"notes": "x" * 1_000_000}}])
        cluster.write_bulk(collection, [{"id": "wide", "metadata": many_keys}])
        numbers = range(10_000)
        cluster.write_bulk(collection, [{"op": "patch", "id": "long", "metadata": {"views": it}} for it in numbers])
        cluster.write_bulk(collection, [{"op": "patch", "id": "wide", "text": f"a{it}"} for it in numbers])
        cluster.binaries[1], cluster.environments[1] = BINARY, {}
        cluster.restart_node(1, signal.SIGKILL)
        documents = cluster.scroll_documents(collection)
        assert documents["long"]["metadata"]["views"] == 9999
        assert (documents["wide"]["text"], documents["wide"]["metadata"]) == ("a9999", many_keys)
        assert cluster.read_memory_mib(1, "VmHWM") <= 256


def test_keyed_patches_of_many_documents_apply_once_through_both_releases():
    with Cluster(binary=get_release_binary(5)) as cluster:
        collection = cluster.create_collection(shards=1)
        # An entry ends after 2,048 of these patches.
        cluster.write_bulk(collection, [{"id": str(index), "text": "new".ljust(2000)} for index in range(5000)])
        cluster.replace_binary(1)
        body = encode_lines({"op": "patch", "id": str(index), "text": "patched"} for index in range(5000))

        def send_patches(node, key):
            def send():
                path = f"{collection}/bulk?timeout_ms=30000"
                return cluster.send_checked(node, "POST", path, body, headers={"Idempotency-Key": key})

            return wait_until(lambda: (result := send())["errors"] is False and result["items"])

        for key, first_node, retry_node in (("old first", 2, 1), ("new first", 1, 2)):
            items = send_patches(first_node, key)
            assert send_patches(retry_node, key) == items
            page = cluster.send_checked(
                1, "POST", f"{collection}/mget", {"ids": list(range(5000)), "timeout_ms": 30_000}
            )
            assert [document["version"] for document in page["documents"]] == [item["version"] for item in items]


def test_repeated_reindex_request_sets_the_rate_after_the_upgrade():
    with Cluster(1, binary=get_release_binary(2)) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": str(index), "text": "open"} for index in range(3000)])
        request = {"analyzer": "english"}
        cluster.send_checked(1, "POST", f"{collection}/reindex", {**request, "max_documents_per_second": 1})
        cluster.replace_binary(1)
        cluster.wait_until_upgraded()
        assert cluster.send(1, "POST", f"{collection}/reindex", {"analyzer": "standard"}).code == "already_exists"
        assert cluster.send(1, "POST", f"{collection}/reindex", request).status == 200
        wait_until(lambda: cluster.read_json(collection).get("analyzer") == "english")


def test_repeated_deletions_do_not_read_a_file_of_versions_for_each_line():
    with Cluster(1, binary=get_release_binary(2)) as cluster:
        collection = cluster.create_collection()
        lines = [{"op": "delete", "id": str(index), "external_version": 5} for index in range(20_000)]
        cluster.write_bulk(collection, lines)
        cluster.send_checked(1, "POST", f"{collection}/purge")
        cluster.replace_binary(1)
        cluster.wait_until_upgraded()
        cluster.send_checked(1, "POST", f"{collection}/purge")

        def count_read_bytes():
            return int(Path(f"/proc/{cluster.processes[1].pid}/io").read_text().split()[1])

        initial_bytes = count_read_bytes()
        items = cluster.send_checked(1, "POST", f"{collection}/bulk?timeout_ms=50000", encode_lines(lines[::10]))[
            "items"
        ]
        assert {item["error"]["code"] for item in items} == {"version_conflict"}
        assert count_read_bytes() - initial_bytes < 50 << 20


def test_time_with_a_small_negative_offset_in_a_segment_of_version_2_matches_from_the_first_answer_on():
    with Cluster(1, binary=get_release_binary(2)) as cluster:
        collection = cluster.create_collection()
        metadata = {"date": "Mon, 01 Jan 2024 10:00:00 -0030"}
        cluster.write_bulk(collection, [{"id": str(index), "metadata": metadata} for index in range(20_000)])
        cluster.write_bulk(collection, [{"op": "delete", "id": "0"}])
        cluster.send_checked(1, "POST", f"{collection}/purge")
        cluster.stop_node(1)
        cluster.binaries[1] = BINARY
        cluster.start_node(1)

        def count_documents(condition):
            request = (1, "POST", f"{collection}/count", {"filter": condition, "timeout_ms": 20_000})
            return wait_until(lambda: (response := cluster.send(*request)).status == 200 and response.body)["count"]

        assert count_documents({"date": {"$gt": "2024-01-01T10:00:00Z"}}) == count_documents(metadata) == 19_999


def test_cancelled_reindex_to_the_new_analyzer_version_is_reported():
    with Cluster(1, binary=get_release_binary(2)) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": str(index)} for index in range(5000)])
        cluster.replace_binary(1)
        cluster.wait_until_upgraded()

        def cancel_reindex(request, forward):
            if request.method == "GET":
                cluster.send(1, "POST", f"{collection}/reindex/cancel")
            return forward(request)

        with Proxy(cluster.get_port(1), cancel_reindex) as proxy, Client(proxy.url) as client:
            options = ("--analyzer=standard", "--max-documents-per-second=1", "--url", proxy.url)
            assert "was cancelled" in run_command("reindex", "tickets", *options).stderr
            with pytest.raises(RaftsearchError, match="was cancelled"):
                client.reindex("tickets", analyzer="standard", max_documents_per_second=1)


def test_deletion_is_refused_if_it_depends_on_an_integer_that_the_first_release_rounded():
    with Cluster(1, binary=get_release_binary(1)) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "rounded", "metadata": {"iccid": WIDE_INTEGER}}])
        cluster.replace_binary(1)
        cluster.wait_until_upgraded()

        def delete_documents(condition):
            return cluster.send(1, "POST", f"{collection}/delete_by_query", {"filter": {"iccid": condition}}).status

        assert [delete_documents({operator: [WIDE_INTEGER]}) for operator in ("$nin", "$in")] == [400, 400]
        for operator in ("$gt", "$gte", "$lt", "$lte"):
            assert [delete_documents({operator: WIDE_INTEGER + offset}) for offset in (-1, 1)] == [400, 400], operator
        cluster.write_bulk(collection, [{"id": "other", "metadata": {"iccid": 1}}])
        assert delete_documents({"$nin": [WIDE_INTEGER, float(WIDE_INTEGER)]}) == 200
        assert list(cluster.scroll_documents(collection)) == ["rounded"]
        values = {"rounded": WIDE_INTEGER, "neighbor": int(float(WIDE_INTEGER))}
        cluster.write_bulk(collection, [{"id": id, "metadata": {"iccid": value}} for id, value in values.items()])
        assert delete_documents({"$nin": [WIDE_INTEGER]}) == 200
        assert list(cluster.scroll_documents(collection)) == ["rounded"]


def check_no_client_is_served(cluster, collection, version):
    wait_until(lambda: cluster.read_json("/v1/cluster/upgrade").get("cluster_version") == version)
    for request in (("PUT", f"{collection}/documents/2", {}), ("POST", f"{collection}/count", {}), ("GET", collection)):
        response = cluster.send(1, *request)
        assert response.code == "no_quorum" and "cluster version is below 5" in response.error["message"], response
    health = cluster.get_health()
    assert health["status"] == "red" and "upgrade_required" in [reason["code"] for reason in health["reasons"]]
    assert cluster.read_metric(1, "raftsearch_upgrade_required") == 1
    assert cluster.send(1, "GET", "/ready").status == 503


@pytest.mark.parametrize(
    ("version", "remedy"),
    [(1, "drain"), (1, "replace"), *itertools.product([2, 3, 4], ["drain", "recover"])],
)
def test_old_cluster_serves_no_client_while_a_lost_member_keeps_its_version_from_rising(version, remedy):
    with Cluster(4 if remedy == "drain" else 3, binary=get_release_binary(version)) as cluster:
        collection = cluster.create_collection(shards=4)
        cluster.write_bulk(collection, [{"id": "1"}])
        cluster.send_checked(1, "POST", f"{collection}/purge")
        cluster.stop_all_nodes()
        cluster.binaries = dict.fromkeys(cluster.nodes, BINARY)
        lost_nodes = [2, 3] if remedy == "recover" else [3]
        for node in set(cluster.nodes) - set(lost_nodes):
            cluster.start_node(node)
        check_no_client_is_served(cluster, collection, version)

        if remedy == "recover":
            cluster.force_recovery(1, lost_nodes)
        if remedy == "drain":
            wait_until(lambda: cluster.send(1, "DELETE", "/v1/cluster/nodes/3").status == 200)
        else:
            for node in lost_nodes:
                cluster.erase_directory(node)
                cluster.start_node(node)
        cluster.wait_until_upgraded()
        assert list(cluster.scroll_documents(collection)) == ["1"]


@pytest.mark.parametrize("version", [1, 2, 3, 4])
def test_single_upgraded_node_of_an_old_cluster_names_the_procedure_and_can_be_rolled_back(version):
    with Cluster(binary=get_release_binary(version)) as cluster:
        collection = cluster.create_collection()
        cluster.stop_node(1, signal.SIGTERM)
        cluster.binaries[1] = BINARY
        cluster.start_node(1)
        wait_until(lambda: "stop all nodes" in cluster.read_log(1))
        check_no_client_is_served(cluster, collection, version)
        cluster.write_bulk(collection, [{"id": "1"}], 2)
        cluster.binaries[1] = get_release_binary(version)
        cluster.restart_node(1)
        assert list(cluster.scroll_documents(collection)) == ["1"]
        assert not list(cluster.get_data_directory(1).glob("quarantine-*"))


def test_old_cluster_that_is_held_at_version_5_accepts_an_empty_node_of_the_previous_release():
    with Cluster(binary=get_release_binary(1), environment={"RAFTSEARCH_HOLD_CLUSTER_VERSION": "5"}) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1"}])
        cluster.upgrade_all_nodes()
        cluster.stop_node(3)
        cluster.erase_directory(3)
        cluster.binaries[3] = get_release_binary(5)
        cluster.start_node(3)
        cluster.wait_until_ready()
        assert list(cluster.scroll_documents(collection, 3)) == ["1"]


def test_upgraded_node_serves_once_the_previous_release_ends_its_hold_of_version_4():
    hold = "RAFTSEARCH_HOLD_CLUSTER_VERSION"
    with Cluster(binary=get_release_binary(5), environment={hold: "4"}) as cluster:
        collection = cluster.create_collection(shards=6, replicas=1)
        cluster.write_bulk(collection, [{"id": str(index), "text": "refund"} for index in range(60)])
        cluster.stop_node(1, signal.SIGTERM)
        cluster.binaries[1], cluster.environments[1] = BINARY, {}
        cluster.start_node(1)
        check_no_client_is_served(cluster, collection, 4)
        search = ("POST", f"{collection}/search", {"text": "refund", "limit": 100})
        assert len(wait_until(lambda: cluster.send(2, *search).body.get("hits"))) == 60
        run_command("upgrade", "--finish", "--url", cluster.get_url(2))
        assert len(wait_until(lambda: cluster.send(1, *search).body.get("hits"))) == 60


def test_version_below_5_cannot_be_held():
    result = run_command("node", "--hold-cluster-version=4")
    assert result.returncode == 2 and "serves no client below cluster version 5" in result.stderr


def test_binary_and_python_client_have_the_number_of_the_latest_cluster_version():
    version = tomllib.loads((REPOSITORY / "python/pyproject.toml").read_text())["project"]["version"]
    assert run_command("--version").stdout.split() == ["raftsearch", version]
    with Cluster(1) as cluster:
        assert version.startswith(f"0.{cluster.read_json('/v1/cluster/upgrade')['cluster_version']}.")
