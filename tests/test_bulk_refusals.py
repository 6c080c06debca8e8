"""Errors of bulk lines whose shard has no majority."""

import signal

from support.cluster import Cluster
from support.requests import encode_lines
from support.shard_operations import get_replica_states


def test_no_quorum_for_a_bulk_line_also_refuses_the_later_lines_of_its_shard():
    body = encode_lines([{"id": "1", "vector": [1, 0, 0]}, {"id": "1", "text": "valid"}])
    with Cluster() as cluster:
        collection = cluster.create_collection()
        for _ in range(10):  # An attempt shows nothing if the leader has already noticed the pause.
            cluster.wait_until_green()
            cluster.write_bulk(collection, [{"id": "0"}])
            leader, *followers = get_replica_states(cluster, collection)
            for node in followers:
                cluster.signal_node(node, signal.SIGSTOP)
            response = cluster.send(leader, "POST", f"{collection}/bulk?timeout_ms=200", body)
            for node in followers:
                cluster.signal_node(node, signal.SIGCONT)
            if response.status == 200:
                first_code, second_code = (item.get("error", {}).get("code") for item in response.body["items"])
                assert first_code != "no_quorum" or second_code == "no_quorum"
