"""Retries of requests between whose attempts an alias, a collection or the node changes."""

import base64
import zlib

import pytest
from raftsearch import ApiError, BulkError, Client, OutcomeUnknownError

from support.cluster import Cluster
from support.proxy import Proxy, ProxyResponse
from support.requests import encode_lines
from support.system import get_release_binary, run_checked_command, run_command, wait_until

IDEMPOTENCY_HEADERS = {"Idempotency-Key": "key"}
ALIAS = "/v1/collections/current"


def move_alias(cluster, name):
    cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": name})


@pytest.mark.parametrize(
    ("method", "route", "body"),
    [
        ("PATCH", "documents/1", {"append": "comment"}),
        (
            "POST",
            "bulk",
            encode_lines([{"op": "patch", "id": str(index), "append": "comment"} for index in range(200)]),
        ),
    ],
    ids=["patch", "bulk"],
)
def test_keyed_retry_applies_once_after_its_alias_moves(method, route, body):
    with Cluster() as cluster:
        responses = []
        for node, text in ((1, "subject"), (2, "subject\ncomment"), (3, "subject\ncomment")):
            collection = cluster.create_collection(f"tickets-{node}", shards=node)
            cluster.write_bulk(collection, [{"id": "1", "text": text}])
            move_alias(cluster, f"tickets-{node}")
            responses.append(cluster.send_checked(node, method, f"{ALIAS}/{route}", body, headers=IDEMPOTENCY_HEADERS))
        assert responses == [responses[0]] * 3
        assert cluster.scroll_documents(collection)["1"]["text"] == "subject\ncomment"
        cluster.send_checked(1, method, f"{ALIAS}/{route}", body, headers={"Idempotency-Key": "other"})
        documents = [cluster.scroll_documents(f"/v1/collections/tickets-{node}")["1"] for node in (1, 2, 3)]
        assert [document["text"].count("comment") for document in documents] == [1, 1, 2]


@pytest.mark.parametrize("is_bulk", [False, True])
def test_applied_write_succeeds_although_the_new_collection_of_its_alias_would_reject_it(is_bulk):
    def drop_first_response(request, forward):
        responses.append(forward(request))
        move_alias(cluster, "new")
        return responses[-1] if len(responses) > 1 else None

    responses = []
    with Cluster(1) as cluster, Proxy(cluster.get_port(1), drop_first_response) as proxy, Client(proxy.url) as client:
        cluster.create_collection("old")
        cluster.create_collection("new", dimensions=3)
        move_alias(cluster, "old")
        session = client.open_collection("current").start_session()
        if is_bulk:
            session.write_bulk([{"id": "1", "vector": [1, 0]}])
        else:
            session.put("1", vector=[1, 0])
        assert responses[1].body == responses[0].body
        assert (session.search("refund").hits, session.delete_by_query("refund")) == ([], 0)
        with pytest.raises(ApiError, match="invalid_request"):
            session.put("1", vector=[1, 0])


def test_write_that_a_proxy_repeats_is_not_reported_as_refused():
    def repeat_request(request, forward):
        forward(request)
        body = b'{"error": {"code": "no_quorum", "message": "shard 0 has no leader; the write was not applied"}}'
        return ProxyResponse(503, body, (("Server", "nginx"),))

    with Cluster(1) as cluster, Proxy(cluster.get_port(1), repeat_request) as proxy:
        collection = cluster.create_collection()
        with Client(proxy.url, retry_timeout=0) as client, pytest.raises(ApiError) as raised:
            client.open_collection("tickets").put("1", text="refund")
        assert list(cluster.scroll_documents(collection)) == ["1"]
        assert raised.value.code == "outcome_unknown"
        assert "not applied" not in raised.value.message


@pytest.mark.parametrize(
    ("method", "route", "body"),
    [
        ("PUT", "", {"dimensions": 2, "shards": 1}),
        ("PATCH", "", {"field_weights": {"subject": 2}}),
        ("POST", "/reindex", {"shards": 2}),
    ],
)
def test_retry_returns_the_first_settings_after_a_drop_and_another_creation(method, route, body):
    with Cluster(1) as cluster:
        collection = "/v1/collections/tickets"
        if method != "PUT":
            cluster.create_collection(shards=1)
        request = (1, method, collection + route, body)
        expected = cluster.send_checked(*request, headers=IDEMPOTENCY_HEADERS)
        cluster.send_checked(1, "DELETE", collection)
        assert cluster.send(*request, headers=IDEMPOTENCY_HEADERS).body == expected
        cluster.create_collection(dimensions=3)
        assert cluster.send(*request, headers=IDEMPOTENCY_HEADERS).body == expected


def test_first_write_through_a_moved_alias_applies_although_the_old_collection_knows_its_key():
    with Cluster(1) as cluster:
        for name in ("old", "new"):
            cluster.create_collection(name)
            cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": name})
        for name in ("old", "current"):
            cluster.send_checked(1, "PUT", f"/v1/collections/{name}/documents/1", {}, headers=IDEMPOTENCY_HEADERS)
        assert list(cluster.scroll_documents("/v1/collections/current")) == ["1"]


def put_keyed_document(cluster, name):
    headers = {**IDEMPOTENCY_HEADERS, "Raftsearch-Client-Version": None}
    return cluster.send_checked(1, "PUT", f"/v1/collections/{name}/documents/1", {}, headers=headers)


@pytest.mark.parametrize("first_name", ["previous", "old"])
def test_first_write_through_a_moved_alias_applies_although_its_key_was_used_before_a_reindex(first_name):
    with Cluster(1) as cluster:
        for name in ("old", "new"):
            cluster.create_collection(name)
            move_alias(cluster, name)
        cluster.send_checked(1, "PUT", "/v1/aliases/previous", {"collection": "old"})
        put_keyed_document(cluster, first_name)
        run_checked_command("reindex", "old", "--shards", "2", "--url", cluster.get_url())
        put_keyed_document(cluster, "current")
        assert list(cluster.scroll_documents(ALIAS)) == ["1"]


def test_first_write_through_a_moved_alias_applies_although_another_alias_used_its_key():
    with Cluster(1) as cluster:
        for name in ("old", "new"):
            cluster.create_collection(name, shards=4)
            move_alias(cluster, name)
        cluster.send_checked(1, "PUT", "/v1/aliases/previous", {"collection": "old"})
        for name in ("previous", "current"):
            put_keyed_document(cluster, name)
        assert list(cluster.scroll_documents(ALIAS)) == ["1"]


@pytest.mark.parametrize("release", [3, 4, 5])
def test_keyed_retry_returns_the_first_result_after_an_upgrade_and_a_move(release):
    with Cluster(1, binary=get_release_binary(release)) as cluster:
        for name in ("new", "old"):
            cluster.create_collection(name)
        move_alias(cluster, "old")
        responses = [put_keyed_document(cluster, name) for name in ("old", "current")]
        cluster.upgrade_all_nodes()
        cluster.wait_until_upgraded()
        move_alias(cluster, "new")
        assert put_keyed_document(cluster, "current") == responses[0]
        assert not cluster.scroll_documents(ALIAS)


@pytest.mark.parametrize("scopes", [("a", "ab", "ab"), ("b", "ab", "a"), ("ab", "a", "b"), ("a", "b", "ab")])
def test_bulk_retry_applies_each_line_once_whichever_lines_its_api_key_permits(scopes):
    # More documents than one entry patches, so that the request is committed in parts.
    keys = [{"id": str(index), "tenant": tenant} for index in range(1100) for tenant in "ab"]
    body = encode_lines({"op": "patch", "append": "comment", **key} for key in keys)
    with Cluster(1, use_tls=True) as cluster:
        collection, first_items = cluster.create_collection(multi_tenant=True, shards=1), {}
        cluster.write_bulk(collection, [{"text": "subject", **key} for key in keys])
        for tenants in scopes:
            grant = {"actions": ["write"], "tenants": list(tenants)}
            secret = cluster.send_checked(1, "POST", "/v1/keys", grant)["secret"]
            path = f"{collection}/bulk?timeout_ms=30000"
            items = cluster.send_checked(1, "POST", path, body, api_key=secret, headers=IDEMPOTENCY_HEADERS)["items"]
            for index, (key, item) in enumerate(zip(keys, items, strict=True)):
                if key["tenant"] in tenants:
                    assert "error" not in item
                    assert item == first_items.setdefault(index, item)
                else:
                    assert item["error"]["code"] == "forbidden"
        for tenant in "ab":
            documents = cluster.scroll_documents(collection, tenant=tenant).values()
            assert {document["text"] for document in documents} == {"subject\ncomment"}


def test_bulk_request_that_two_collections_applied_keeps_its_results_after_a_move_back_and_a_drop():
    request = (1, "POST", f"{ALIAS}/bulk", encode_lines([{"id": "1"}, {"id": "2", "vector": [1, 0, 0]}]))
    with Cluster(1) as cluster:
        old_collection, responses = cluster.create_collection("old"), []
        cluster.create_collection("new", dimensions=3)
        for name in ("old", "new", "old", "new"):
            move_alias(cluster, name)
            responses.append(cluster.send_checked(*request, headers=IDEMPOTENCY_HEADERS))
        assert responses[1] == responses[2] == responses[3]
        cluster.send_checked(1, "DELETE", old_collection)
        response = cluster.send_checked(*request, headers=IDEMPOTENCY_HEADERS)
        assert not response["errors"]
        assert response["items"][1] == responses[1]["items"][1]


def replace_token_shard(token, shard):
    """Return the token of log index 1 in `shard` of the collection of `token`. `shard` must be from 128 to 4095."""
    data = base64.urlsafe_b64decode(token + "==")
    issuer_end = next(index for index in range(1, len(data)) if data[index] < 128) + 1
    body = data[:issuer_end] + bytes([shard % 128 + 128, shard // 128, 1])
    return base64.urlsafe_b64encode(body + zlib.crc32(body).to_bytes(4, "little")).decode().rstrip("=")


def test_session_searches_with_the_tokens_of_9000_earlier_shards():
    with Cluster(1) as cluster, Client(cluster.get_url()) as client:
        cluster.create_collection()
        move_alias(cluster, "tickets")
        tokens = []
        for _ in range(9):
            collection = cluster.create_collection("dropped")
            token = cluster.send_checked(1, "PUT", f"{collection}/documents/1", {})["token"]
            tokens += [replace_token_shard(token, shard) for shard in range(128, 1128)]
            cluster.send_checked(1, "DELETE", collection)
        session = client.open_collection("current").start_session(tokens)
        token = session.put("1", text="refund").token
        assert [hit.id for hit in session.search(text="refund").hits] == ["1"]
        assert session.tokens == [token]


def test_partial_search_of_a_session_omits_no_copy_of_its_write_after_its_alias_moves():
    with Cluster() as cluster, Client(cluster.get_url(), retry_timeout=0) as client:
        cluster.create_collection("old")
        move_alias(cluster, "old")
        lines = [{"id": str(index), "text": "refund"} for index in range(30)]
        tokens = [item["token"] for item in cluster.write_bulk(ALIAS, lines)]
        session = client.open_collection("current").start_session(tokens)
        cluster.write_bulk(cluster.create_collection("new", shards=3, replicas=1), lines)
        move_alias(cluster, "new")
        assert len(session.search("refund", limit=30, allow_partial=True).hits) == 30
        cluster.stop_node(3)
        wait_until(lambda: cluster.send(1, "GET", "/v1/aliases").status == 200)
        with pytest.raises(ApiError, match="shards_unreachable"):
            session.search("refund", limit=30, allow_partial=True)


@pytest.mark.parametrize("is_bulk", [False, True])
def test_rejection_through_an_alias_does_not_deny_an_earlier_attempt(is_bulk):
    replies = [ProxyResponse(504)]
    with (
        Cluster(1) as cluster,
        Proxy(cluster.get_port(1), lambda request, forward: replies.pop() if replies else forward(request)) as proxy,
        # The second URL gets an attempt whatever the timeout.
        Client([proxy.url, cluster.get_url()], retry_timeout=0) as client,
    ):
        cluster.create_collection()
        move_alias(cluster, "tickets")
        collection, codes = client.open_collection("current"), []
        for _ in range(2):
            with pytest.raises((ApiError, BulkError)) as raised:
                collection.write_bulk([{"id": "1", "vector": [1]}]) if is_bulk else collection.put("1", vector=[1])
            codes.append((raised.value.result.errors[0] if is_bulk else raised.value).code)
        assert codes == ["outcome_unknown", "invalid_request"]


def test_applied_write_is_not_reported_as_invalid_after_its_alias_moves():
    def drop_response_and_move_alias(request, forward):
        response = forward(request)
        if cluster.read_json("/v1/aliases")["aliases"]["current"] == "new":
            return response
        cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "new"})
        return None

    with (
        Cluster(1) as cluster,
        Proxy(cluster.get_port(1), drop_response_and_move_alias) as proxy,
        Client(proxy.url) as client,
    ):
        cluster.write_bulk(cluster.create_collection("old"), [{"id": "1"}])
        cluster.create_collection("new", dimensions=3)
        cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "old"})
        assert client.open_collection("current").put("1", vector=[1, 0]).result == "updated"


def test_collection_with_the_name_of_a_removed_alias_does_not_inherit_its_keys():
    with Cluster(1) as cluster:
        cluster.create_collection()
        move_alias(cluster, "tickets")
        put_keyed_document(cluster, "current")
        cluster.send_checked(1, "DELETE", "/v1/aliases/current")
        collection = cluster.create_collection("current")
        put_keyed_document(cluster, "current")
        assert list(cluster.scroll_documents(collection)) == ["1"]


def test_import_that_only_skipped_rows_does_not_resume_in_another_collection(tmp_path):
    def refuse_last_batch(request, forward):
        return ProxyResponse(403) if b'"id":"3"' in request.body else forward(request)

    lines = [{"id": str(index)} for index in range(4)]
    (tmp_path / "rows.jsonl").write_bytes(encode_lines(lines))
    command = ["import", "tickets", tmp_path / "rows.jsonl", "--checkpoint", tmp_path / "checkpoint"]
    command += ["--batch-size=2", "--no-overwrite", "--url"]
    with Cluster(1) as cluster, Proxy(cluster.get_port(1), refuse_last_batch) as proxy:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, lines)
        run_command(*command, proxy.url)
        cluster.send_checked(1, "DELETE", collection)
        cluster.create_collection()
        assert "another collection" in run_command(*command, cluster.get_url()).stderr


def test_import_does_not_resume_after_its_alias_has_moved_to_more_shards(tmp_path):
    def move_alias_and_refuse_last_batch(request, forward):
        if b'"id":"10"' in request.body:
            move_alias(cluster, "new")
        return ProxyResponse(403) if b'"id":"20"' in request.body else forward(request)

    (tmp_path / "rows.jsonl").write_bytes(encode_lines({"id": str(index)} for index in range(30)))
    command = ["import", "current", tmp_path / "rows.jsonl", "--checkpoint", tmp_path / "checkpoint"]
    command += ["--batch-size=10", "--concurrency=1", "--url"]
    with Cluster(1) as cluster, Proxy(cluster.get_port(1), move_alias_and_refuse_last_batch) as proxy:
        cluster.create_collection("old")
        cluster.create_collection("new", shards=4)
        move_alias(cluster, "old")
        run_command(*command, proxy.url)
        assert "another collection" in run_command(*command, cluster.get_url()).stderr


def test_import_without_progress_starts_over_in_another_collection(tmp_path):
    def refuse_writes(request, forward):
        return ProxyResponse(403) if b'"id"' in request.body else forward(request)

    (tmp_path / "rows.jsonl").write_bytes(encode_lines([{"id": "1"}]))
    command = ["import", "tickets", tmp_path / "rows.jsonl", "--checkpoint", tmp_path / "checkpoint", "--url"]
    with Cluster(1) as cluster, Proxy(cluster.get_port(1), refuse_writes) as proxy:
        collection = cluster.create_collection()
        run_command(*command, proxy.url)
        cluster.send_checked(1, "DELETE", collection)
        cluster.create_collection()
        run_checked_command(*command, cluster.get_url())
        assert list(cluster.scroll_documents(collection)) == ["1"]


def test_retry_of_a_refused_deletion_follows_its_alias():
    request = (1, "POST", f"{ALIAS}/delete_by_query", {"filter": {"status": {"$ne": "open"}}})
    with Cluster(1) as cluster:
        old_collection = cluster.create_collection("old")
        cluster.write_bulk(old_collection, [{"id": "1"}])
        lines = [{"id": status, "metadata": {"status": status}} for status in ("open", "closed")]
        cluster.write_bulk(cluster.create_collection("new"), lines)
        move_alias(cluster, "old")
        assert cluster.send(*request, headers=IDEMPOTENCY_HEADERS).code == "invalid_request"
        move_alias(cluster, "new")
        assert cluster.send_checked(*request, headers=IDEMPOTENCY_HEADERS)["deleted"] == 1
        assert [list(cluster.scroll_documents(path)) for path in (old_collection, ALIAS)] == [["1"], ["open"]]


@pytest.mark.parametrize("change", ["alias", "reindex"])
def test_import_fails_only_if_its_rows_went_to_several_collections(tmp_path, change):
    def change_collection(request, forward):
        if b'"id":"1"' in request.body and change == "alias":
            move_alias(cluster, "new")
        elif b'"id":"1"' in request.body:
            run_checked_command("reindex", "old", "--shards=3", "--url", cluster.get_url())
        return forward(request)

    (tmp_path / "rows.jsonl").write_bytes(encode_lines([{"id": "0"}, {"id": "1"}]))
    with Cluster(1) as cluster, Proxy(cluster.get_port(1), change_collection) as proxy:
        for name in ("new", "old"):
            cluster.create_collection(name)
        move_alias(cluster, "old")
        options = ["--batch-size=1", "--concurrency=1", "--url", proxy.url]
        result = run_command("import", "current", tmp_path / "rows.jsonl", *options)
        assert (result.returncode, "another collection" in result.stderr) == (change == "alias", change == "alias")


def test_import_keeps_its_checkpoint_until_it_has_checked_its_collections(tmp_path):
    def refuse_check(request, forward):
        if b'"id":"1"' in request.body:
            run_checked_command("reindex", "tickets", "--shards=3", "--url", cluster.get_url())
        return ProxyResponse(503) if request.path.endswith("/resolve_tokens") else forward(request)

    (tmp_path / "rows.jsonl").write_bytes(encode_lines({"op": "patch", "id": id, "append": "b"} for id in "01"))
    command = ["import", "tickets", tmp_path / "rows.jsonl", "--checkpoint", tmp_path / "checkpoint", "--batch-size=1"]
    with Cluster(1) as cluster, Proxy(cluster.get_port(1), refuse_check) as proxy:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": id, "text": "a"} for id in "01"])
        assert run_command(*command, "--concurrency=1", "--retry-timeout=0", "--url", proxy.url).returncode == 1
        run_checked_command(*command, "--url", cluster.get_url())
        assert [document["text"] for document in cluster.scroll_documents(collection).values()] == ["a\nb"] * 2


def test_resumed_import_remembers_the_rows_that_went_to_another_collection(tmp_path):
    def move_and_interrupt(request, forward):
        move_alias(cluster, "new" if b'"id":"1"' in request.body else "old")
        return ProxyResponse(403) if b'"id":"2"' in request.body else forward(request)

    (tmp_path / "rows.jsonl").write_bytes(encode_lines({"id": id} for id in "012"))
    command = ["import", "current", tmp_path / "rows.jsonl", "--checkpoint", tmp_path / "checkpoint", "--batch-size=1"]
    with Cluster(1) as cluster, Proxy(cluster.get_port(1), move_and_interrupt) as proxy:
        for name in ("new", "old"):
            cluster.create_collection(name)
        assert run_command(*command, "--concurrency=1", "--url", proxy.url).stdout.startswith("2 rows imported")
        result = run_command(*command, "--url", cluster.get_url())
        assert (result.returncode, "another collection" in result.stderr) == (1, True)


@pytest.mark.parametrize("caller", ["client", "command"])
def test_wait_for_a_reindex_stays_with_its_collection_when_the_alias_moves(caller):
    def move_after_start(request, forward):
        response = forward(request)
        if request.path.endswith("/reindex"):
            move_alias(cluster, "new")
        return response

    with Cluster(1) as cluster, Proxy(cluster.get_port(1), move_after_start) as proxy, Client(proxy.url) as client:
        cluster.create_collection("new", shards=2)
        cluster.write_bulk(cluster.create_collection("old", shards=1), [{"id": "1"}])
        move_alias(cluster, "old")
        if caller == "client":
            assert client.reindex("current", shards=3).name == "current"
        else:
            run_checked_command("reindex", "current", "--shards=3", "--url", proxy.url)
        assert client.get_collection("old").shards == 3


def test_reindex_works_behind_a_proxy_that_has_no_route_for_aliases():
    def hide_aliases(request, forward):
        return ProxyResponse(404) if request.path == "/v1/aliases" else forward(request)

    with Cluster(1) as cluster, Proxy(cluster.get_port(1), hide_aliases) as proxy, Client(proxy.url) as client:
        cluster.create_collection()
        assert client.reindex("tickets", shards=3).shards == 3


def test_outage_during_the_wait_for_a_reindex_leaves_its_outcome_unknown():
    def refuse_polls(request, forward):
        return ProxyResponse(503) if request.path.endswith("/tickets") else forward(request)

    with Cluster(1) as cluster, Proxy(cluster.get_port(1), refuse_polls) as proxy:
        cluster.write_bulk(cluster.create_collection(), [{"id": str(index)} for index in range(1000)])
        with Client(proxy.url, retry_timeout=0) as client, pytest.raises(OutcomeUnknownError, match="has begun"):
            client.reindex("tickets", shards=3, max_documents_per_second=1)


def test_session_searches_while_its_alias_returns_and_leaves_again():
    targets = ["new", "old", "new"]

    def move_alias(request, forward):
        if request.method == "POST" and targets:
            cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": targets.pop()})
        return forward(request)

    with Cluster(1) as cluster, Proxy(cluster.get_port(1), move_alias) as proxy, Client(proxy.url) as client:
        for name in ("new", "old"):
            cluster.create_collection(name)
        client.set_alias("current", "old")
        session = client.open_collection("current").start_session()
        session.put("1", text="refund")
        assert session.count() == 0
