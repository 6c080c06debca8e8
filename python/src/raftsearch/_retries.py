"""Failover and retries, without I/O.

A `Call` is a generator that yields an `Attempt` or a delay in seconds. The synchronous and asynchronous clients only
perform these steps, so they share all other logic.
"""

import contextlib
import email.utils
import functools
import ipaddress
import itertools
import math
import random
import re
import secrets
import ssl
import time
from collections import Counter
from collections.abc import Callable, Generator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, TypeAlias, TypeVar

import httpx

from ._encoding import decode_json
from ._errors import (
    ERROR_CODES,
    REJECTION_CODES,
    ApiError,
    CertificateError,
    OutcomeUnknownError,
    ProxyError,
    RaftsearchError,
    UnavailableError,
    parse_error,
)
from ._types import Json, WriteResult

CONNECT_TIMEOUT = 1.0
_TRANSFER_TIMEOUT = 1.0
_NODE_COOLDOWN = 5.0
_INITIAL_DELAY = 0.02
_MAX_DELAY = 1.0
# How many seconds a shard remembers an idempotency key at least.
_KEY_RETENTION = 600.0
_NOT_SENT_ERRORS = (httpx.ConnectError, httpx.ConnectTimeout, httpx.PoolTimeout, httpx.ProxyError)
# Another attempt of a write with this rejection may fit another collection of its alias.
_FIRST_BASE64_VERSION = 4
_FIRST_BODY_CURSOR_VERSION = 5
_DIRECT_EXTENSION = "raftsearch_is_direct"
_PROXY_CODES = {401: "unauthenticated", 403: "forbidden", 413: "too_large", 429: "overloaded"}


@dataclass(frozen=True)
class Request:
    """A request that any node can answer. `timeout` is how many seconds the node may work on it.

    `resource` is the kind of thing that a DELETE removes. A node refuses the request if its path names another kind.
    `pin` is a token that the collection must have issued.
    If `has_explicit_timeout` is true, a search that has run for all of `timeout` is not repeated.
    """

    method: str
    path: str
    timeout: float
    body: bytes = b""
    parameters: Mapping[str, Any] = field(default_factory=dict)
    idempotency_key: str | None = None
    resource: str | None = None
    pin: str | None = None
    has_explicit_timeout: bool = False

    def __post_init__(self) -> None:
        key = self.idempotency_key
        if key is not None and (key != key.strip(" ") or re.search(r"[\x00-\x1f\x7f]", key)):
            raise ValueError(f"`idempotency_key` is {key!r}, but a header has no control character or outer space")


@dataclass
class Attempt:
    """A request for one node, which is selected only once a connection is free. It is not sent after `expiry_time`."""

    request: Request
    select_url: Callable[["Attempt"], str]
    expiry_time: float = math.inf
    _url: str = ""

    def get_url(self) -> str:
        """Return the node's URL."""
        self._url = self._url or self.select_url(self)
        return self._url

    def build_request(self, http: httpx.Client | httpx.AsyncClient) -> httpx.Request:
        """Return the HTTP request."""
        if time.time() >= self.expiry_time:
            raise httpx.PoolTimeout("the idempotency key expired while the retry waited for a connection")
        request = self.request
        headers = {
            "Idempotency-Key": request.idempotency_key,
            "Raftsearch-Resource": request.resource,
            "Raftsearch-Pin": request.pin,
        }
        return http.build_request(
            request.method,
            self.get_url() + request.path,
            params={name: value for name, value in request.parameters.items() if value is not None} or None,
            content=request.body,
            headers={name.encode(): value.encode() for name, value in headers.items() if value is not None},
            timeout=httpx.Timeout(request.timeout + _TRANSFER_TIMEOUT, connect=CONNECT_TIMEOUT),
        )


T = TypeVar("T")
Reply: TypeAlias = httpx.Response | Exception | None
Call: TypeAlias = Generator[Attempt | float, Reply, T]
Outcome: TypeAlias = WriteResult | RaftsearchError


class _Backoff:
    """Exponential backoff with jitter. While nodes fail to respond, each other node is first tried at once.

    `retry_timeout` starts at the first failure, so the wait for a free connection does not use it up.
    """

    def __init__(self, retry_timeout: float, node_count: int) -> None:
        self.retry_after = 0.0
        self.attempt_counts: Counter[str] = Counter()
        self._retry_timeout = retry_timeout
        self._deadline: float | None = None
        self._delay = _INITIAL_DELAY
        self._failover_count = node_count - 1

    def compute_delay(self, error: RaftsearchError) -> float | None:
        """Return the seconds until the next attempt after `error`, or None if there is none."""
        self._deadline = self._deadline or time.monotonic() + self._retry_timeout
        if isinstance(error, UnavailableError) and self._failover_count > 0:
            self._failover_count -= 1
            return 0.0
        delay = self.retry_after + self._delay * random.uniform(0.5, 1)
        self._delay = min(2 * self._delay, _MAX_DELAY)
        return delay if error.is_transient and time.monotonic() + delay <= self._deadline else None


class Cluster:
    """Sends requests to a cluster's nodes in turn."""

    def __init__(self, urls: str | Sequence[str], retry_timeout: float) -> None:
        urls = urls.split(",") if isinstance(urls, str) else urls
        self._urls = [("" if "://" in url else "http://") + url.strip().rstrip("/") for url in urls]
        if not self._urls:
            raise ValueError("`urls` is empty, but it must name a node")
        self._retry_timeout = retry_timeout
        # Whether the last successful response has shown that every node accepts base64 vectors.
        self.accepts_base64 = False
        self.accepts_cursor_in_body = False
        self._counter = itertools.count()
        # The attempts that each node has not answered yet. Threads may share a set without a lock.
        self._pending_attempts: dict[str, set[int]] = {url: set() for url in self._urls}
        self._skipped_until = dict.fromkeys(self._urls, 0.0)
        # Whether each node's last response was a transient refusal.
        self._has_refused = dict.fromkeys(self._urls, False)

    def send_idempotent(self, request: Request) -> Call[Json]:
        """Send a request that is safe to repeat."""
        backoff = _Backoff(self._retry_timeout, len(self._urls))
        while True:
            reply, _ = yield from self._send_once(request, backoff)
            if not isinstance(reply, RaftsearchError):
                return reply
            if request.has_explicit_timeout and isinstance(reply, ApiError) and reply.reason == "search_timeout":
                raise reply
            if (delay := backoff.compute_delay(reply)) is None:
                raise reply
            yield delay

    def send_mutation(self, request: Request) -> Call[Json]:
        """Send a change of the metadata or a mass deletion under a new idempotency key.

        It is refused only if no attempt can have applied, and succeeds only if no attempt can apply later.
        """
        request = replace(request, idempotency_key=secrets.token_hex(16))
        backoff = _Backoff(self._retry_timeout, len(self._urls))
        was_unknown = False
        while True:
            reply, response = yield from self._send_once(request, backoff)
            if not isinstance(reply, RaftsearchError):
                return reply
            if isinstance(response, httpx.Response) and "Raftsearch-Recorded" in response.headers:
                raise reply
            was_unknown |= isinstance(_mark_outcome_unknown(reply), OutcomeUnknownError)
            if (delay := backoff.compute_delay(reply)) is None:
                if was_unknown and not isinstance(reply, OutcomeUnknownError):
                    raise _create_unknown_error(reply) from reply
                raise reply
            yield delay

    def send_write(self, request: Request, count: int, parse: Callable[[Json], list[Outcome]]) -> Call[list[Outcome]]:
        """Send `count` operations under one idempotency key until each has a final outcome or the retries end."""
        backoff = _Backoff(self._retry_timeout, len(self._urls))
        known: list[Outcome] = [UnavailableError("the write was not sent")] * count
        key_expiry = float("inf")
        # Unlike the monotonic clock, the wall clock advances while the machine is suspended.
        while (start := time.time()) < key_expiry:
            reply, response = yield from self._send_once(request, backoff, key_expiry)
            attempt = [_mark_outcome_unknown(reply)] * count if isinstance(reply, RaftsearchError) else parse(reply)
            attempt = [_convert_indirect_refusal(outcome, response) for outcome in attempt]
            if _has_lost_key(known, attempt) and not isinstance(reply, RaftsearchError):
                known = [_revoke_outcome(old, new) for old, new in zip(known, attempt, strict=True)]
            # A refusal speaks of its own attempt alone, so it never hides an earlier result.
            known = [max(new, old, key=_rank_outcome) for new, old in zip(attempt, known, strict=True)]
            errors = (outcome for outcome in known if isinstance(outcome, RaftsearchError) and outcome.is_transient)
            error = reply if isinstance(reply, RaftsearchError) else next(errors, None)
            if error is None or (delay := backoff.compute_delay(error)) is None:
                break
            if any(_rank_outcome(outcome) > 1 for outcome in attempt):
                key_expiry = min(key_expiry, start + _KEY_RETENTION)
            yield delay
        return known

    def _select_url(self, attempt_counts: Counter[str], attempt: Attempt) -> str:
        """Prefer a node that responds, then one that the call has tried least, then one with few pending attempts.

        So a silent node cannot take every connection. One that refuses has none pending, and gets only its turn.
        """
        start, now = next(self._counter) % len(self._urls), time.monotonic()

        def rank_url(url: str) -> tuple[bool, int, float, bool, int]:
            skipped_until = max(self._skipped_until[url], now)
            awaits_turn = self._has_refused[url] and url != self._urls[start]
            return (
                skipped_until > now,
                attempt_counts[url],
                skipped_until,
                awaits_turn,
                len(self._pending_attempts[url]),
            )

        url = min(self._urls[start:] + self._urls[:start], key=rank_url)
        attempt_counts[url] += 1
        self._pending_attempts[url].add(id(attempt))
        # A node that has failed gets one request at a time until it responds.
        if self._skipped_until[url]:
            self._skipped_until[url] = now + attempt.request.timeout + _NODE_COOLDOWN
        return url

    def _send_once(
        self, request: Request, backoff: _Backoff, expiry_time: float = math.inf
    ) -> Call[tuple[Json | RaftsearchError, Reply]]:
        """Return the decoded reply and the response."""
        attempt = Attempt(request, functools.partial(self._select_url, backoff.attempt_counts), expiry_time)
        try:
            response = yield attempt
            url = attempt.get_url()
        finally:
            for attempts in self._pending_attempts.values():
                attempts.discard(id(attempt))
        reply, backoff.retry_after = _parse_reply(url, response), _parse_retry_after(response)
        if isinstance(response, httpx.Response) and response.is_success:
            version = response.headers.get("Raftsearch-Cluster-Version", "")
            self.accepts_base64 = version.isdecimal() and int(version) >= _FIRST_BASE64_VERSION
            self.accepts_cursor_in_body = version.isdecimal() and int(version) >= _FIRST_BODY_CURSOR_VERSION
        self._skipped_until[url] = time.monotonic() + _NODE_COOLDOWN if isinstance(reply, UnavailableError) else 0.0
        self._has_refused[url] = isinstance(reply, ApiError) and reply.is_transient
        return (reply if request.idempotency_key is None else _convert_indirect_refusal(reply, response)), response


def _parse_reply(url: str, reply: Reply) -> Json | RaftsearchError:
    if not isinstance(reply, httpx.Response):
        if _is_certificate_error(reply):
            return CertificateError(f"the certificate of {url} is not trusted; check the URL and `ca_file`: {reply}")
        message = f"no response from {url}: {reply!r}"
        # The message of a refused CONNECT begins with the proxy's status.
        if isinstance(reply, httpx.ProxyError) and (status := str(reply)[:3]).isdecimal():
            return _create_proxy_error(int(status), message, was_sent=False)
        return UnavailableError(message, not isinstance(reply, _NOT_SENT_ERRORS))
    with contextlib.suppress(ValueError, KeyError, TypeError):
        body: Json = decode_json(reply.content)
        if reply.is_success:
            return body
        # Gateways use this layout too, with codes of their own.
        if body["error"]["code"] in ERROR_CODES:
            return parse_error(body["error"])
    message = f"{url} gave status {reply.status_code} with the body {reply.text!r:.200}"
    return _create_proxy_error(reply.status_code, message, was_sent=True)


def _create_proxy_error(status: int, message: str, *, was_sent: bool) -> RaftsearchError:
    if 300 <= status < 500 and status != httpx.codes.REQUEST_TIMEOUT:
        return ProxyError(_PROXY_CODES.get(status, "invalid_request"), message)
    return UnavailableError(message, was_sent)


def mark_direct_response(response: httpx.Response) -> None:
    """Record whether the node got the request from the socket of `response`, which must still be open."""
    host, _, port = response.headers.get("Raftsearch-Client-Address", "").rpartition(":")
    stream = response.extensions.get("network_stream")
    with contextlib.suppress(OSError, ValueError):
        if host and stream and (local := stream.get_extra_info("client_addr")):
            is_same_host = ipaddress.ip_address(host.strip("[]")) == ipaddress.ip_address(local[0])
            response.extensions[_DIRECT_EXTENSION] = is_same_host and int(port) == local[1]


def _convert_indirect_refusal(outcome: T, response: Reply) -> T | OutcomeUnknownError:
    """Make a node's transient refusal an unknown outcome if a proxy may have sent the request to another node first."""
    if not isinstance(outcome, ApiError) or isinstance(outcome, ProxyError | OutcomeUnknownError):
        return outcome
    if not outcome.is_transient or (
        isinstance(response, httpx.Response) and response.extensions.get(_DIRECT_EXTENSION)
    ):
        return outcome
    cause = re.sub("; (the write|it) was not applied", "", str(outcome))
    message = f"a proxy may have sent the write to another node before this refusal: {cause}"
    return OutcomeUnknownError("outcome_unknown", message, outcome.unreachable_shards)


def _has_lost_key(earlier: list[Outcome], later: list[Outcome]) -> bool:
    """Return whether `later` has evaluated a committed line again.

    Another collection has then taken the name, or a forced recovery has lost the writes of some shards.
    """
    pairs = zip(earlier, later, strict=True)
    return any(isinstance(old, WriteResult) and _rank_outcome(new) >= 3 and new != old for old, new in pairs)


def _revoke_outcome(old: Outcome, new: Outcome) -> Outcome:
    """Return what is known after a lost key. The write of an `old` outcome may remain although `new` is a refusal."""
    may_remain = _rank_outcome(old) in (2, 4) and _rank_outcome(new) < 2
    return _create_unknown_error(new) if may_remain and isinstance(new, RaftsearchError) else new


def _is_certificate_error(error: BaseException | None) -> bool:
    while error is not None and not isinstance(error, OSError):
        error = error.__cause__ or error.__context__
    return isinstance(error, ssl.SSLCertVerificationError)


def _parse_retry_after(reply: Reply) -> float:
    """Return the seconds that the `Retry-After` header asks for, as a number or as a date."""
    if not isinstance(reply, httpx.Response) or reply.is_success:
        return 0.0
    header = reply.headers.get("Retry-After", "")
    if date := email.utils.parsedate_tz(header):
        return max(email.utils.mktime_tz(date) - time.time(), 0.0)
    return float(header) if header.isdecimal() else 0.0


def _mark_outcome_unknown(error: RaftsearchError) -> Outcome:
    return _create_unknown_error(error) if isinstance(error, UnavailableError) and error.was_sent else error


def _create_unknown_error(cause: RaftsearchError) -> OutcomeUnknownError:
    return OutcomeUnknownError("outcome_unknown", f"the write may have been applied: {cause}")


def _rank_outcome(outcome: Outcome) -> int:
    """Return how much `outcome` says about the write: not sent < refused < unknown < rejected < committed."""
    if isinstance(outcome, WriteResult):
        return 4
    if isinstance(outcome, ProxyError):
        return 1
    if isinstance(outcome, ApiError):
        is_final = outcome.code in REJECTION_CODES and outcome.reason != "alias_target"
        return 3 if is_final else 2 if outcome.code == "outcome_unknown" else 1
    return 0
