"""The stages of searches in responses, logs and metrics, and the end of a comparison of digests."""

import base64
import json
import socket
import time
import zlib

import pytest
from raftsearch import Client

from support.assertions import expect_error, expect_invalid
from support.cluster import Cluster
from support.system import get_release_binary, wait_until

SEARCH = {"text": "refund", "vector": [1, 0], "timeout_ms": 20_000}
TRACE_PARENT = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"


def load_tickets(cluster, **settings):
    collection = cluster.create_collection(**settings)
    cluster.write_bulk(collection, [{"id": str(id), "text": "refund", "vector": [1, id]} for id in range(300)])
    return collection


def check_profile(profile, nodes):
    """The stages add up, and each of `nodes` has answered a call for candidates."""
    stages = profile["stages"]
    assert sum(stages.values()) == pytest.approx(profile["total_ms"], abs=0.001 * len(stages))
    assert stages["gather"] > 0 and stages["confirm"] > 0
    calls = [call for call in profile["nodes"] if call["stage"] == "gather" and call["answered"]]
    assert {call["node"] for call in calls} == set(nodes)
    assert all(0 < call["round_trip_ms"] <= stages["gather"] for call in calls)
    return calls


def create_future_token(token):
    """Return `token` with a far later log index. That is its last field before the checksum, and takes one byte."""
    content = base64.urlsafe_b64decode(token + "==")[:-5] + b"\xff\x7f"
    return base64.urlsafe_b64encode(content + zlib.crc32(content).to_bytes(4, "little")).decode().rstrip("=")


def test_profile_has_the_stages_and_the_call_to_each_node():
    with Cluster() as cluster, Client(cluster.list_urls()) as client:
        collection = load_tickets(cluster, shards=3, replicas=1)
        search = SEARCH | {"consistency": "linearizable"}
        plain, profiled = (
            cluster.send_checked(1, "POST", f"{collection}/search", search | {"profile": flag})
            for flag in (False, True)
        )
        assert "profile" not in plain and profiled["hits"] == plain["hits"]
        profile = profiled["profile"]
        calls = check_profile(profile, cluster.nodes)
        assert profile["total_ms"] == profiled["took_ms"] and profile["stages"]["read_index"] > 0
        assert all(0 < call["run_ms"] <= profile["cpu_ms"] for call in calls)

        tickets = client.open_collection("tickets")
        check_profile(tickets.search(**SEARCH, profile=True).profile, cluster.nodes)
        assert tickets.search(**SEARCH).profile is None
        expect_invalid(cluster.send(1, "POST", f"{collection}/count", {"profile": True}), "unknown field `profile`")


def test_profile_works_beside_the_previous_release():
    with Cluster(2, binary=get_release_binary(5)) as cluster:
        collection = load_tickets(cluster, shards=2, replicas=1)
        cluster.replace_binary(1)
        request = (1, "POST", f"{collection}/search", SEARCH | {"profile": True})
        check_profile(wait_until(lambda: cluster.send(*request).body.get("profile")), cluster.nodes)


def test_key_that_hides_documents_or_fields_gets_no_profile():
    with Cluster(1, use_tls=True) as cluster:
        path = load_tickets(cluster) + "/search"

        def send_search(grant, has_profile):
            key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search"], **grant})["secret"]
            return cluster.send(1, "POST", path, SEARCH | {"profile": has_profile}, api_key=key)

        check_profile(send_search({}, True).require_success()["profile"], [1])
        for grant in ({"filter": {"status": "open"}}, {"hidden_fields": ["text.note"]}):
            assert "`profile`" in expect_error(send_search(grant, True), 403, "forbidden")
            send_search(grant, False).require_success()


def test_log_and_histogram_have_the_stages_of_a_search_that_has_failed():
    with Cluster(1, arguments=["--cores=2", "--log-format=json", "--slow-search-ms=0"]) as cluster:
        collection = load_tickets(cluster)
        token = cluster.write_bulk(collection, [{"id": "last"}])[0]["token"]
        search = {"text": "secret", "filter": {"owner": "secret"}, "facets": ["status"], "consistency": "local"}
        search |= {"tokens": [create_future_token(token)], "timeout_ms": 1500}
        response = cluster.send(1, "POST", f"{collection}/search", search, headers={"traceparent": TRACE_PARENT})
        assert response.code == "token_not_reached"

        line = wait_until(lambda: next((it for it in cluster.read_log(1).splitlines() if "slow search" in it), None))
        entry = json.loads(line)
        stages = {name: float(value) for name, value in (it.split("=") for it in entry["stages_ms"].split())}
        assert max(stages, key=stages.get) == "gather" and "confirm" not in stages
        assert entry["traceparent"] == TRACE_PARENT and entry["slowest_call"].startswith("node=1 stage=gather")
        assert {"text_bytes=6", "tokens=1", "consistency=local", "filter", "facets"} <= set(entry["options"].split())
        assert "secret" not in cluster.read_log(1)

        def read_stage(series, stage):
            return cluster.read_metric(1, f'raftsearch_search_stage_seconds_{series}{{stage="{stage}"}}')

        assert (read_stage("count", "gather"), read_stage("count", "confirm")) == (1, 0)
        assert read_stage("sum", "gather") * 1000 == pytest.approx(stages["gather"], abs=0.001)


def test_digests_stop_on_every_node_once_their_client_has_left():
    def count_cancelled_digests(node):
        return cluster.read_metric(node, 'raftsearch_digests_total{outcome="cancelled"}')

    def abandon_request():
        with socket.create_connection(("127.0.0.1", cluster.get_port(1))) as connection:
            connection.sendall(f"GET {collection}/shards?digest=true HTTP/1.1\r\nHost: node\r\n\r\n".encode())
            time.sleep(0.02)
        return all(map(count_cancelled_digests, cluster.nodes))

    with Cluster(2) as cluster:
        collection = cluster.create_collection(replicas=2)
        text = " ".join(f"word{number}" for number in range(200))
        for first_id in range(0, 30_000, 5000):
            cluster.write_bulk(collection, [{"id": str(first_id + id), "text": text} for id in range(5000)])
        # A request that is abandoned before or after its digests cancels none, so it is repeated.
        wait_until(abandon_request)

        def list_equal_digests():
            replicas = cluster.send_checked(1, "GET", f"{collection}/shards?digest=true")["shards"][0]["replicas"]
            return replicas[0]["digest"] and replicas[0]["digest"] == replicas[1]["digest"]

        wait_until(list_equal_digests)
