"""Known bugs of the clients and of `import`."""

import pytest
from raftsearch import ApiError, Client

from support.cluster import Cluster
from support.proxy import Proxy, ProxyResponse
from support.requests import encode_lines
from support.system import get_release_binary, run_command


@pytest.mark.xfail(raises=AssertionError, reason="the parts of a batch, and so their keys, depend on the proxy's limit")
def test_resumed_append_applies_once_after_the_body_limit_changes(tmp_path):
    rows, part_count, is_limited = tmp_path / "rows", 0, True
    rows.write_bytes(encode_lines({"op": "patch", "id": id, "append": "b" * 1000} for id in "12"))

    def limit_request(request, forward):
        nonlocal part_count
        if not (is_limited and request.body):
            return forward(request)
        if len(request.body) > 2000:
            return ProxyResponse(413)
        part_count += 1
        return forward(request) if part_count == 1 else None

    with Cluster(1) as cluster, Proxy(cluster.get_port(1), limit_request) as proxy:
        path = cluster.create_collection()
        cluster.write_bulk(path, [{"id": id, "text": "a"} for id in "12"])
        options = ["--checkpoint", tmp_path / "checkpoint", "--retry-timeout", 0, "--url", proxy.url]
        run_command("import", "tickets", rows, *options)
        is_limited = False
        run_command("import", "tickets", rows, *options).check_returncode()
        assert [document["text"].count("\n") for document in cluster.scroll_documents(path).values()] == [1, 1]


@pytest.mark.xfail(raises=AssertionError, reason="a rejection by the alias's new collection counts for all attempts")
def test_applied_write_is_not_reported_as_invalid_after_its_alias_moves():
    def move_alias(request, forward):
        response = forward(request)
        if response.status != 200:
            return response
        cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "new"})
        return None

    with Cluster(1) as cluster, Proxy(cluster.get_port(1), move_alias) as proxy, Client(proxy.url) as client:
        cluster.write_bulk(cluster.create_collection("old"), [{"id": "1"}])
        cluster.create_collection("new", dimensions=3)
        cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "old"})
        with pytest.raises(ApiError) as raised:
            client.open_collection("current").put("1", vector=[1, 0])
        assert raised.value.code == "outcome_unknown"


@pytest.mark.xfail(raises=AssertionError, reason="earlier releases lack the route that takes any tenant name")
def test_tenant_with_a_space_is_deleted_through_an_earlier_release():
    with Cluster(1, binary=get_release_binary(2)) as cluster, Client(cluster.get_url()) as client:
        cluster.write_bulk(cluster.create_collection(multi_tenant=True), [{"id": "1", "tenant": "Acme Corp"}])
        try:
            outcome = client.open_collection("tickets").delete_tenant("Acme Corp")
        except ApiError as error:
            outcome = error
        assert outcome == 1
