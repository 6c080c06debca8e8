"""Requests without retries, and assertions on responses, commands and replicas."""

import json

from support.requests import encode_lines
from support.system import run_checked_command, run_command, wait_until

TIMEOUT_MS = 60_000


def expect_success(response):
    """Return the body."""
    assert response.status == 200, response
    return response.body


def expect_error(response, status, code):
    """Return the error's message."""
    assert (response.status, response.code, response.content_type) == (status, code, "application/json"), response
    assert isinstance(response.error["message"], str)
    return response.error["message"]


def expect_invalid(response, fragment):
    assert fragment in expect_error(response, 400, "invalid_request")


def wait_for_success(send):
    """Call `send` until its response has status 200, and return the body."""
    return wait_until(lambda: (response := send()).status == 200 and response).body


def read_output(*arguments, **options):
    """Return the standard output of a subcommand that must succeed."""
    return run_checked_command(*arguments, **options).stdout


def read_error(*arguments):
    """Return the standard error of a subcommand that must fail."""
    result = run_command(*arguments)
    assert result.returncode != 0, result.stdout
    return result.stderr


def format_url_option(cluster):
    return f"--url={','.join(cluster.list_urls())}"


def generate_tickets(count):
    return [{"id": f"{number:03}", "text": "ticket", "vector": [1, number]} for number in range(count)]


def send_bulk(cluster, collection, lines, node=1):
    """Return the body of the response to one bulk request, whose lines may fail."""
    path = f"{collection}/bulk?timeout_ms={TIMEOUT_MS}"
    return expect_success(cluster.send(node, "POST", path, encode_lines(lines), timeout=120))


def load_lines(cluster, collection, lines, node=1):
    """Write `lines` in one bulk request that must succeed entirely, and return its tokens."""
    body = send_bulk(cluster, collection, lines, node)
    assert body["errors"] is False, f"{body!s:.2000}"
    return body["tokens"]


def send_search(cluster, collection, request, node=1):
    return cluster.send(node, "POST", f"{collection}/search", {"timeout_ms": TIMEOUT_MS, **request}, timeout=120)


def search_ids(cluster, collection, request, node=1):
    return [hit["id"] for hit in expect_success(send_search(cluster, collection, request, node))["hits"]]


def wait_until_converged(cluster, collection, replica_count, node=1):
    """Wait until each shard has a leader and `replica_count` ready replicas at one index, and compare their digests."""

    def has_converged(shard):
        states = [(replica["state"], replica.get("applied_index")) for replica in shard["replicas"]]
        is_complete = shard.get("leader") is not None and len(states) == replica_count
        return is_complete and set(states) == {("ready", states[0][1])}

    def list_converged_shards():
        shards = cluster.read_json(f"{collection}/shards?digest=true", node).get("shards", [])
        return all(map(has_converged, shards)) and shards

    for shard in wait_until(list_converged_shards):
        digests = [replica["digest"] for replica in shard["replicas"]]
        assert isinstance(digests[0], str) and len(set(digests)) == 1, shard


def check_json_is_equal(actual, expected, description=""):
    """Compare the JSON texts, in which 1, 1.0 and true differ."""
    actual, expected = (json.dumps(value, sort_keys=True) for value in (actual, expected))
    is_equal = actual == expected  # pytest would take minutes to compute the difference of long texts.
    assert is_equal, f"{description!s:.500}\nexpected {expected:.3000}\nactual {actual:.3000}"
