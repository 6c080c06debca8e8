"""One table of retry cases for the Python, Rust and TypeScript clients, behind a faulty proxy of a real node."""

import itertools
import json
import subprocess
import uuid

import pytest
from raftsearch import ApiError, Client, UnavailableError

from support.cluster import Cluster
from support.proxy import Proxy, ProxyResponse
from support.system import BINARY
from support.typescript import require_package

# The long timeout is for the cases that end by a final response.
SHORT_TIMEOUT_MS, LONG_TIMEOUT_MS = 150, 30_000
# Each case has the faults of the attempts, of which the last repeats, the outcome of a change, whether the change is
# applied, and the outcome of a search.
CASES = [
    (["forward"], "ok", True, "ok"),
    (["drop_request", "forward"], "ok", True, "ok"),
    (["drop_response", "drop_response", "forward"], "ok", True, "ok"),
    (["gateway_error", "forward"], "ok", True, "ok"),
    (["invalid_body", "forward"], "ok", True, "ok"),
    (["direct_refusal", "forward"], "ok", True, "ok"),
    (["proxy_rate_limit", "forward"], "ok", True, "ok"),
    (["direct_refusal"], "overloaded", False, "overloaded"),
    (["indirect_refusal"], "outcome_unknown", False, "overloaded"),
    (["drop_response", "direct_refusal"], "outcome_unknown", True, "overloaded"),
    (["drop_response", "proxy_refusal"], "outcome_unknown", True, "forbidden"),
    (["proxy_refusal", "forward"], "forbidden", False, "forbidden"),
    (["long_retry_after", "forward"], "overloaded", False, "overloaded"),
    ([], "not_sent", False, "not_sent"),
]


def apply_fault(fault, request, forward):
    refusal = json.dumps({"error": {"code": "overloaded", "message": "the node is busy"}}).encode()
    client_address = ("Raftsearch-Client-Address", "{}:{}".format(*request.client_address))
    response = forward(request) if fault in ("forward", "drop_response", "gateway_error", "invalid_body") else None
    return {
        "forward": response,
        "drop_request": None,
        "drop_response": None,
        "gateway_error": ProxyResponse(502, b'{"error": {"code": "bad_gateway", "message": ""}}'),
        "invalid_body": ProxyResponse(200, b"<html>"),
        "direct_refusal": ProxyResponse(429, refusal, (client_address,)),
        "indirect_refusal": ProxyResponse(429, refusal, (("Raftsearch-Client-Address", "127.0.0.1:1"),)),
        "long_retry_after": ProxyResponse(429, refusal, (client_address, ("Retry-After", 3600))),
        "proxy_rate_limit": ProxyResponse(429, b"Too Many Requests"),
        "proxy_refusal": ProxyResponse(403, b"Forbidden"),
    }[fault]


def run_python_call(urls, retry_timeout_ms, call, name, id):
    with Client(urls, retry_timeout=retry_timeout_ms / 1000) as client:
        collection, filter = client.open_collection(name), {"$id": id}
        line = {"op": "patch", "id": id, "append": "reply"}
        try:
            result = {
                "write": lambda: collection.patch(id, append="reply"),
                "bulk": lambda: collection.write_bulk([line], raise_on_error=False).items[0],
                "deletion": lambda: collection.delete_by_query(filter=filter),
                "search": lambda: collection.search(filter=filter),
            }[call]()
        except ApiError as error:
            result = error
        except UnavailableError:
            return "not_sent"
    return result.code if isinstance(result, ApiError) else "ok"


@pytest.fixture(params=["python", "rust", "typescript"])
def run_call(request):
    """A function that makes one call with a new client, and returns `ok`, `not_sent` or an error code."""
    if request.param == "python":
        return run_python_call
    command = [BINARY.parent / "examples/retry_driver"]
    if request.param == "typescript":
        command = ["node", require_package() / "test/retry-driver.js"]
    elif not command[0].exists():
        pytest.skip(f"{command[0]} is missing; run `cargo build --examples`")
    return lambda *arguments: subprocess.check_output([*command, *map(str, arguments)], text=True, timeout=90).strip()


@pytest.fixture
def cluster():
    with Cluster(1) as cluster:
        yield cluster


@pytest.mark.parametrize("call", ["write", "bulk", "deletion", "search"])
def test_retry_cases(cluster, run_call, call):
    collection = cluster.create_collection()
    for faults, change_outcome, is_applied, search_outcome in CASES:
        id, keys = uuid.uuid4().hex, set()
        remaining_faults = itertools.chain(faults, itertools.cycle(faults[-1:]))

        def handle_request(request, forward, keys=keys, remaining_faults=remaining_faults):
            keys.update(value for name, value in request.headers.items() if name.lower() == "idempotency-key")
            return apply_fault(next(remaining_faults), request, forward)

        cluster.send_checked(1, "PUT", f"{collection}/documents/{id}", {"text": "ticket"})
        with Proxy(cluster.get_port(1), handle_request) as proxy:
            # Node 2 does not exist, so each call begins with a failover.
            urls = ",".join([cluster.get_url(2), *([proxy.url] if faults else [])])
            outcome = run_call(urls, LONG_TIMEOUT_MS if "forward" in faults else SHORT_TIMEOUT_MS, call, "tickets", id)
        assert outcome == (search_outcome if call == "search" else change_outcome), faults
        assert len(keys) == (bool(faults) and call != "search"), faults
        applied_text = {"deletion": None, "search": "ticket"}.get(call, "ticket\nreply")
        text = cluster.send(1, "GET", f"{collection}/documents/{id}").body.get("text")
        assert text == (applied_text if is_applied else "ticket"), faults
