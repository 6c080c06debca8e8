"""Retries against scripted responses."""

import base64
import enum
import json
import time
from email.utils import formatdate
from types import SimpleNamespace
from typing import Any

import httpx
import pytest

from raftsearch import (
    ApiError,
    BulkInterruptedError,
    Client,
    Collection,
    OutcomeUnknownError,
    ProxyError,
    RaftsearchError,
    UnavailableError,
)
from raftsearch._pools import Pool
from raftsearch._retries import Attempt, Cluster, Request

COMMITTED = {"token": "t", "shard": 0, "version": 5, "result": "deleted"}
REFUSED = {"error": {"code": "no_quorum", "message": "scripted"}}


def open_collection(
    script: list[dict[str, Any] | httpx.Response | Exception], retry_timeout: float
) -> tuple[Collection, list[httpx.Request]]:
    requests: list[httpx.Request] = []

    def respond(request: httpx.Request) -> httpx.Response:
        requests.append(request)
        step = script.pop(0)
        if isinstance(step, Exception):
            raise step
        if not isinstance(step, httpx.Response):
            step = httpx.Response(503 if "error" in step else 200, json=step)
        step.headers.setdefault("Raftsearch-Client-Address", "[::1]:5000")
        step.extensions["network_stream"] = SimpleNamespace(get_extra_info={"client_addr": ("::1", 5000, 0, 0)}.get)
        return step

    client = Client(["first.invalid", "second.invalid"], retry_timeout=retry_timeout)
    client._pool = Pool(1, transport=httpx.MockTransport(respond))
    return client.open_collection("tickets"), requests


def test_attempts_share_one_key_and_skip_a_failed_node() -> None:
    collection, requests = open_collection([httpx.ReadTimeout("scripted"), REFUSED, COMMITTED], 60)
    assert collection.delete("1").version == 5
    assert [request.url.host for request in requests] == ["first.invalid", "second.invalid", "second.invalid"]
    assert len({request.headers["Idempotency-Key"] for request in requests}) == 1


@pytest.mark.parametrize(
    ("script", "expected"),
    [
        ([httpx.ReadTimeout("scripted"), REFUSED], OutcomeUnknownError),
        ([httpx.ReadTimeout("scripted"), httpx.Response(413)], OutcomeUnknownError),
        ([httpx.Response(413)], ProxyError),
        ([httpx.Response(503, json=REFUSED, headers={"Raftsearch-Client-Address": "[::1]:1"})], OutcomeUnknownError),
        ([httpx.ConnectError("scripted"), REFUSED], ApiError),
        ([httpx.ConnectError("scripted"), httpx.ConnectError("scripted")], UnavailableError),
    ],
)
def test_write_is_refused_only_if_no_attempt_can_have_applied(script: list[Any], expected: type[Exception]) -> None:
    collection, _ = open_collection(script, 0)
    with pytest.raises(expected) as raised:
        collection.delete("1")
    assert raised.type is expected


def test_bulk_keeps_the_results_of_earlier_attempts() -> None:
    collection, _ = open_collection([{"items": [COMMITTED, REFUSED]}, {"items": [REFUSED, COMMITTED]}], 60)
    assert collection.write_bulk([{"id": "1"}, {"id": "2"}]).errors == {}


def test_bulk_discards_the_results_of_a_dropped_collection() -> None:
    rejected = {"error": {"code": "invalid_request", "message": "scripted"}}
    collection, _ = open_collection([{"items": [COMMITTED, REFUSED]}, {"items": [rejected, COMMITTED]}], 60)
    assert list(collection.write_bulk([{"id": "1"}, {"id": "2"}], raise_on_error=False).errors) == [0]


def test_bulk_reports_no_committed_line_as_refused_after_another_shard_has_lost_its_key() -> None:
    first, last = [COMMITTED, REFUSED, COMMITTED], [COMMITTED | {"version": 6}, COMMITTED, REFUSED]
    collection, _ = open_collection([{"items": first}, {"items": last}, httpx.Response(403)], 60)
    errors = collection.write_bulk([{"id": id} for id in "123"], raise_on_error=False).errors
    assert {index: error.code for index, error in errors.items()} == {2: "outcome_unknown"}


def encode_token(shard: int, version: int) -> str:
    """Return a token of collection 7 whose checksum, which the client does not read, is zero."""
    return base64.urlsafe_b64encode(bytes([1, 7, shard, version, 0, 0, 0, 0])).decode().rstrip("=")


def test_session_sends_the_newest_token_of_each_shard() -> None:
    positions = [(0, 5), (0, 4), (1, 5)]
    newest, _, other = tokens = [encode_token(shard, version) for shard, version in positions]
    writes = [
        COMMITTED | {"token": token, "shard": shard, "version": version}
        for token, (shard, version) in zip(tokens, positions, strict=True)
    ]
    collection, requests = open_collection([{"items": writes}, REFUSED], 0)
    session = collection.start_session()
    session.write_bulk([{"id": "1"}] * 3)
    with pytest.raises(ApiError):
        session.search("a", tokens=["own"])
    assert json.loads(requests[1].content)["tokens"] == ["own", newest, other]
    assert collection.tokens == []


def test_retry_after_sets_the_delay(monkeypatch: pytest.MonkeyPatch) -> None:
    delays: list[float] = []
    monkeypatch.setattr(time, "sleep", delays.append)
    monkeypatch.setattr(time, "time", lambda: 1e9)
    overloaded = {"error": {"code": "overloaded", "message": "scripted"}}
    script: list[Any] = [
        httpx.Response(429, json=overloaded, headers={"Retry-After": "3"}),
        httpx.Response(429, headers={"Retry-After": formatdate(1e9 + 7, usegmt=True)}),
        REFUSED,
        httpx.Response(429, json=overloaded, headers={"Retry-After": "3600"}),
    ]
    with pytest.raises(ApiError, match="overloaded"):
        open_collection(script, 60)[0].delete("1")
    assert [int(delay) for delay in delays] == [3, 7, 0]


MUTATIONS = [
    lambda collection: collection.delete_tenant("acme"),
    lambda collection: collection.delete_by_query("refund"),
    lambda collection: collection.set_synonyms([]),
    lambda collection: get_client(collection).drop_collection("tickets"),
    lambda collection: get_client(collection).set_alias("current", "tickets"),
    lambda collection: get_client(collection).cancel_reindex("tickets"),
]


def get_client(collection: Collection) -> Client:
    client = Client()
    client._pool, client._cluster = collection._pool, collection._cluster
    return client


@pytest.mark.parametrize("mutate", MUTATIONS)
@pytest.mark.parametrize("last_step", [httpx.ConnectError("scripted"), {"error": {"code": "not_found", "message": ""}}])
def test_mutation_is_refused_only_if_no_attempt_can_have_applied(mutate: Any, last_step: Any) -> None:
    with pytest.raises(OutcomeUnknownError):
        mutate(open_collection([httpx.ReadTimeout("scripted"), last_step], 0)[0])
    with pytest.raises(RaftsearchError) as raised:
        mutate(open_collection([httpx.ConnectError("scripted"), last_step], 0)[0])
    assert raised.type is not OutcomeUnknownError


@pytest.mark.parametrize("code", [504, "GatewayTimeout"])
def test_json_error_of_a_gateway_is_no_refusal(code: object) -> None:
    timeout = httpx.Response(504, json={"error": {"code": code, "message": "scripted"}})
    assert open_collection([timeout, COMMITTED], 60)[0].delete("1").version == 5


LARGE_TEXT = "x" * (3 << 20)
UNKNOWN = {"error": {"code": "outcome_unknown", "message": "scripted"}}


@pytest.mark.parametrize("failure", [REFUSED, UNKNOWN])
def test_bulk_line_does_not_overtake_an_unsettled_line_of_its_document(failure: Any) -> None:
    collection, requests = open_collection([{"items": [failure]}, {"items": [COMMITTED]}], 0)
    lines = [{"id": 1, "text": LARGE_TEXT}, {"id": "2", "text": LARGE_TEXT}, {"op": "delete", "id": "1"}]
    errors = collection.write_bulk(lines, raise_on_error=False).errors
    assert {index: error.code for index, error in errors.items()} == {0: failure["error"]["code"], 2: "not_sent"}
    assert b"delete" not in requests[1].content


@pytest.mark.parametrize("last_value", [1, float("nan")])
def test_interrupted_bulk_reports_the_lines_that_were_sent(last_value: float) -> None:
    collection, _ = open_collection([{"items": [COMMITTED, REFUSED]}, *[httpx.ConnectError("scripted")] * 2], 0)
    lines = [{"id": 0}, {"id": 1, "text": LARGE_TEXT}, {"id": 2, "text": LARGE_TEXT}]
    with pytest.raises(BulkInterruptedError, match="from index 2") as raised:
        collection.write_bulk([*lines, {"id": 3, "metadata": {"rating": last_value}}])
    assert (len(raised.value.result.items), list(raised.value.result.errors)) == (2, [1])


@pytest.mark.parametrize("id", ["4#1", "4?", "4;1", "4 ", "4\n"])
def test_id_with_a_delimiter_is_sent_in_a_body(id: str) -> None:
    collection, requests = open_collection([{"items": [COMMITTED]}], 0)
    collection.delete(id)
    assert json.loads(requests[0].content)["id"] == id


def test_string_enumeration_stands_for_its_value() -> None:
    collection, requests = open_collection([COMMITTED], 0)
    collection.delete("1", tenant=enum.Enum("Tenant", {"ACME": "acme"}, type=str).ACME)
    assert requests[0].url.params["tenant"] == "acme"


def test_partial_count_names_the_unreachable_shards() -> None:
    with pytest.raises(ApiError) as raised:
        open_collection([{"count": 1, "unreachable_shards": [3]}], 0)[0].count(allow_partial=True)
    assert raised.value.unreachable_shards == [3]


def test_reindex_that_another_replaced_is_reported_as_cancelled() -> None:
    settings = {"name": "tickets", "dimensions": 2, "metric": "dot", "replicas": 1, "multi_tenant": False}
    settings |= {"shards": 1, "analyzer": "standard", "field_weights": {}}
    status = {"phase": "copying", "analyzer": "standard", "copied_documents": 0, "total_documents": 0}
    status |= {"aborted_switches": 0, "max_documents_per_second": None}
    script = [*(settings | {"reindex": status | {"shards": shards}} for shards in (8, 2)), settings | {"shards": 2}]
    with pytest.raises(RaftsearchError, match="was cancelled"):
        get_client(open_collection([{"aliases": {}}, {"tokens": ["pin"]}, *script], 0)[0]).reindex("tickets", shards=8)


def test_get_many_divides_a_request_whose_documents_exceed_the_response_limit() -> None:
    def respond(request: httpx.Request) -> httpx.Response:
        ids = json.loads(request.content)["ids"]
        if len(ids) > 3 or "oversized" in ids:
            return httpx.Response(413, json={"error": {"code": "too_large", "message": "scripted"}})
        return httpx.Response(200, json={"documents": [{"id": id, "version": 1} for id in ids]})

    collection, ids = open_collection([], 0)[0], [str(id) for id in range(11)]
    collection._pool = Pool(1, transport=httpx.MockTransport(respond))
    assert [document and document.id for document in collection.get_many(ids)] == ids
    with pytest.raises(ApiError, match="scripted"):
        collection.get_many(["1", "oversized"])


def test_repeated_search_sends_only_resolved_tokens() -> None:
    def respond(request: httpx.Request) -> httpx.Response:
        if request.url.path.endswith("resolve_tokens"):
            session._session.add_tokens([encode_token(0, 6)])
            return httpx.Response(200, json={"tokens": []})
        if json.loads(request.content)["tokens"]:
            return httpx.Response(400, json={"error": {"code": "invalid_token", "message": "scripted"}})
        return httpx.Response(200, json={"count": 1})

    session = open_collection([], 0)[0].start_session([encode_token(0, 5)])
    session._pool = Pool(1, transport=httpx.MockTransport(respond))
    assert session.count() == 1


def test_session_resolves_again_if_its_alias_moves_back_during_a_search() -> None:
    def respond(request: httpx.Request) -> httpx.Response:
        tokens = json.loads(request.content)["tokens"]
        if request.url.path.endswith("resolve_tokens"):
            return httpx.Response(200, json={"tokens": tokens[1:]})
        if tokens:
            return httpx.Response(400, json={"error": {"code": "invalid_token", "message": "scripted"}})
        return httpx.Response(200, json={"count": 1})

    session = open_collection([], 0)[0].start_session([encode_token(0, 5), encode_token(1, 5)])
    session._pool = Pool(1, transport=httpx.MockTransport(respond))
    assert session.count() == 1


def test_session_reads_linearizably_after_it_has_dropped_tokens() -> None:
    def respond(request: httpx.Request) -> httpx.Response:
        if request.url.path.endswith("resolve_tokens"):
            return httpx.Response(200, json={"tokens": []})
        body = json.loads(request.content)
        code = "invalid_token" if body["tokens"] else "forbidden"
        return httpx.Response(400, json={"error": {"code": code, "message": body.get("consistency", "")}})

    session = open_collection([], 0)[0].start_session([encode_token(0, 5)])
    session._pool = Pool(1, transport=httpx.MockTransport(respond))
    for _ in range(2):
        with pytest.raises(ApiError, match="forbidden: linearizable"):
            session.search("refund")


def test_write_is_not_retried_after_its_key_may_have_expired(monkeypatch: pytest.MonkeyPatch) -> None:
    collection, requests = open_collection([httpx.ReadTimeout("scripted"), COMMITTED], 60)
    monkeypatch.setattr(time, "time", lambda: 1e9 + 900 * len(requests))
    with pytest.raises(OutcomeUnknownError):
        collection.delete("1")


def test_retry_is_not_sent_if_its_key_expires_in_the_queue(monkeypatch: pytest.MonkeyPatch) -> None:
    collection, requests = open_collection([httpx.ReadTimeout("scripted"), COMMITTED], 0)
    send_attempt, later_time = Pool.send_attempt, time.time() + 601

    def delay_retry(pool: Pool, attempt: Any) -> Any:
        if requests:
            monkeypatch.setattr(time, "time", lambda: later_time)
        return send_attempt(pool, attempt)

    monkeypatch.setattr(Pool, "send_attempt", delay_retry)
    with pytest.raises(OutcomeUnknownError):
        collection.delete("1")
    assert len(requests) == 1


@pytest.mark.parametrize(
    ("status", "expected"), [("407 Proxy Authentication Required", ProxyError), ("502 Bad Gateway", UnavailableError)]
)
def test_refused_tunnel_is_no_unknown_outcome(status: str, expected: type[Exception]) -> None:
    collection, _ = open_collection([httpx.ProxyError(status)] * 2, 0)
    with pytest.raises(expected, match=status):
        collection.delete("1")


def test_idempotency_key_is_sent_as_utf8_or_refused() -> None:
    collection, requests = open_collection([COMMITTED], 0)
    for key in (" a", "a ", "a\nb"):
        with pytest.raises(ValueError, match="idempotency_key"):
            collection.delete("1", idempotency_key=key)
    collection.delete("1", idempotency_key="é 鍵")
    assert (b"Idempotency-Key", "é 鍵".encode()) in requests[0].headers.raw


def send_attempts(cluster: Cluster, replies: list[Any]) -> tuple[list[str], Any]:
    """Return the URLs of a call that gets `replies`, and that call, whose last attempt is pending."""
    call: Any = cluster.send_idempotent(Request("GET", "/", 60))
    urls = [next(call).get_url()]
    for reply in replies:
        assert not isinstance(call.send(reply), Attempt)
        urls.append(next(call).get_url())
    return urls, call


def test_retry_after_a_refusal_goes_to_a_node_with_a_slow_call() -> None:
    cluster = Cluster("busy,isolated", 60)
    _, _slow_call = send_attempts(cluster, [])
    assert send_attempts(cluster, [httpx.Response(503, json=REFUSED)])[0] == ["http://isolated", "http://busy"]


def test_retry_goes_to_a_node_whose_probe_was_cancelled() -> None:
    cluster = Cluster("recovered,dead", 60)
    urls, probe = send_attempts(cluster, [httpx.ConnectError("scripted")] * 2)
    probe.close()
    assert urls[-1] == "http://recovered"
    assert send_attempts(cluster, [httpx.ConnectError("scripted")])[0] == ["http://dead", "http://recovered"]


def test_search_that_has_used_its_explicit_timeout_is_not_repeated() -> None:
    unreachable = {"error": {"code": "shards_unreachable", "message": "scripted"}}
    timed_out = {"error": unreachable["error"] | {"reason": "search_timeout"}}
    collection, requests = open_collection([unreachable, timed_out, timed_out, {"count": 3}], 60)
    with pytest.raises(ApiError) as failure:
        collection.search("refund", timeout_ms=50)
    assert (failure.value.reason, len(requests)) == ("search_timeout", 2)
    assert collection.count("refund") == 3
