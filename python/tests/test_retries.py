"""Retries against scripted responses."""

import base64
import json
import time
from email.utils import formatdate
from typing import Any

import httpx
import pytest

from raftsearch import ApiError, Client, Collection, OutcomeUnknownError, ProxyError, UnavailableError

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
        if isinstance(step, httpx.Response):
            return step
        return httpx.Response(503 if "error" in step else 200, json=step)

    client = Client(["first.invalid", "second.invalid"], retry_timeout=retry_timeout)
    client._http = httpx.Client(transport=httpx.MockTransport(respond))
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
