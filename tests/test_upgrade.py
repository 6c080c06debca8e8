"""Rolling upgrades from each earlier release."""

import json
from pathlib import Path

import pytest
from raftsearch import Client, RaftsearchError

from support.cluster import Cluster
from support.proxy import Proxy
from support.requests import encode_lines
from support.system import BINARY, get_release_binary, run_command, wait_until

WIDE_INTEGER = 89014103211118510720


@pytest.mark.parametrize("version", [1, 2])
def test_upgrade_completes_and_keeps_tokens_and_keyed_results(version):
    with Cluster(binary=get_release_binary(version)) as cluster:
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

        # The first release writes a row for each patch, and so seals a segment that the later ones lack.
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


@pytest.mark.parametrize("version", [1, 2])
def test_keyed_patches_of_many_documents_apply_once_through_both_releases(version):
    with Cluster(binary=get_release_binary(version)) as cluster:
        collection = cluster.create_collection(shards=1)
        # The second release ends an entry after about 3,600 of these patches, and this one after 2,048.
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


def test_keyed_patch_of_named_fields_has_one_result_through_both_releases():
    with Cluster(binary=get_release_binary(1)) as cluster:
        collection = cluster.create_collection(shards=1)
        cluster.write_bulk(collection, [{"id": "1", "text": {"body": "new"}}])
        cluster.replace_binary(1)
        patch = {"text": {"body": "patched"}}

        def send_keyed(node, key, method="PATCH", path="documents/1", body=patch):
            def send():
                return cluster.send(node, method, f"{collection}/{path}", body, headers={"Idempotency-Key": key})

            return wait_until(lambda: (response := send()).status < 500 and response)

        assert send_keyed(2, "applied").require_success() == send_keyed(1, "applied").body
        assert send_keyed(1, "refused").code == "invalid_request"
        for node in (1, 2):
            response = send_keyed(node, "bulk", "POST", "bulk", encode_lines([{"op": "patch", "id": "1", **patch}]))
            assert response.body["items"][0]["error"]["code"] == "invalid_request"
        for node in (2, 3):
            cluster.replace_binary(node)
        cluster.wait_until_upgraded()
        assert send_keyed(1, "refused").require_success() == send_keyed(2, "refused").body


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


def test_time_with_a_small_negative_offset_equals_itself_in_a_segment_of_version_2():
    with Cluster(1, arguments=("--cores", "2", "--hold-cluster-version=2")) as cluster:
        collection = cluster.create_collection()
        metadata = {"date": "Mon, 01 Jan 2024 10:00:00 -0030"}
        cluster.write_bulk(collection, [{"id": str(index), "metadata": metadata} for index in range(20_000)])
        cluster.write_bulk(collection, [{"op": "delete", "id": "0"}])
        cluster.send_checked(1, "POST", f"{collection}/purge")
        request = {"filter": metadata, "timeout_ms": 20_000}
        assert cluster.send_checked(1, "POST", f"{collection}/count", request)["count"] == 19_999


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


@pytest.mark.parametrize("line", [{"id": "a/../b"}, {"id": "2", "text": {"body": None}}])
def test_keyed_retry_of_a_line_that_only_one_release_accepts_returns_the_first_result(line):
    with Cluster(1, binary=get_release_binary(1)) as cluster:
        request = (1, "POST", f"{cluster.create_collection(shards=1)}/bulk", encode_lines([{"id": "1"}, line]))
        expected = cluster.send_checked(*request, headers={"Idempotency-Key": "key"})
        cluster.replace_binary(1)
        wait_until(lambda: cluster.read_json("/v1/cluster/upgrade").get("cluster_version") == 3)
        assert cluster.send(*request, headers={"Idempotency-Key": "key"}).body == expected


def list_outcomes(response):
    return [item.get("error", {}).get("code") or item for item in response.body.get("items", [response.body])]


@pytest.mark.parametrize("version", [1, 3])
def test_keyed_retry_returns_the_first_results_although_the_first_release_accepted_other_lines(version):
    unknown_lines = [
        {"id": "null", "text": {"body": None}},
        {"id": 1},
        {"id": "surrogate", "text": "\ud83d"},
        {"id": "versioned", "external_version": 1},
    ]
    bodies = [[{"id": "a/../b"}], *([{"id": "plain"}, line] for line in [{"id": "c/./d"}, *unknown_lines])]
    bodies.append([*unknown_lines, *({"id": f"{index}{'/..' * (index % 2)}"} for index in range(100, 200))])
    with Cluster(1, binary=get_release_binary(1)) as cluster:
        collection = cluster.create_collection(shards=1)
        requests = [("POST", f"{collection}/bulk", "\n".join(map(json.dumps, lines)).encode()) for lines in bodies]
        requests.append(("PUT", f"{collection}/documents/e%2F..%2Ff", {}))

        def send_request(index, key):
            return list_outcomes(cluster.send(1, *requests[index], headers={"Idempotency-Key": str(key)}))

        expected = [send_request(index, index) for index in range(len(requests))]
        assert expected[0][0]["result"] == expected[-1][0]["result"] == "created"
        cluster.environments[1]["RAFTSEARCH_HOLD_CLUSTER_VERSION"] = str(version)
        cluster.replace_binary(1, BINARY)
        wait_until(lambda: cluster.read_json("/v1/cluster/upgrade").get("cluster_version") == version)
        documents = cluster.scroll_documents(collection)
        assert [send_request(index, index) for index in range(len(requests))] == expected
        # Neither a new key, its repetition nor the key of another body lets a dot segment through.
        for index, key in [(0, "new"), (0, "new"), (0, 1), (-1, "new"), (-1, "new")]:
            assert send_request(index, key) == ["invalid_request"]
        assert send_request(1, 0) == ["idempotency_conflict"]
        assert cluster.scroll_documents(collection) == documents


@pytest.mark.parametrize("version", [1, 2, 3])
def test_keyed_retry_of_an_integer_that_the_first_release_rounded_returns_the_first_result(version):
    with Cluster(1, binary=get_release_binary(1)) as cluster:
        collection, content = cluster.create_collection(), {"metadata": {"iccid": WIDE_INTEGER}}
        requests = [
            (1, "PUT", f"{collection}/documents/1", content),
            (1, "POST", f"{collection}/bulk", encode_lines([{"id": "2", **content}])),
        ]
        headers = {"Idempotency-Key": "key"}
        expected = [cluster.send_checked(*request, headers=headers) for request in requests]
        cluster.environments[1]["RAFTSEARCH_HOLD_CLUSTER_VERSION"] = str(version)
        for binary in [get_release_binary(2), BINARY] if version == 2 else [BINARY]:
            cluster.replace_binary(1, binary)
            wait_until(lambda: cluster.read_json("/v1/cluster/upgrade").get("cluster_version") == version)
        assert [cluster.send(*request, headers=headers).body for request in requests] == expected
        new_request = (1, "PUT", f"{collection}/documents/3", content)
        assert cluster.send(*new_request, headers=headers).status == (400 if version == 1 else 200)
        cluster.send_checked(1, "POST", "/v1/cluster/upgrade")
        cluster.send_checked(*new_request, headers=headers)
        assert cluster.read_json(f"{collection}/documents/3")["metadata"] == content["metadata"]
