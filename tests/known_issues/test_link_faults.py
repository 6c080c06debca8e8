"""Open bugs of links that are slow, or drop some or all packets."""

import random
import subprocess

import pytest

from support.cluster import FIRST_GROUP_ID
from support.network import PartitionableCluster, list_cut_links, run_nft
from support.system import poll_until, require_programs, wait_until


def create_collection_led_by_node_2(cluster):
    """Node 1 leads the metadata group and the first collection's shard."""
    cluster.create_collection("first")
    collection = cluster.create_collection()
    wait_until(lambda: cluster.list_shards(collection)[0]["leader"] == 2)
    cluster.write_bulk(collection, [{"id": "1"}], node=3)
    cluster.wait_until_green(3)
    return collection


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a leader that receives no proposal notices no stall")
def test_write_succeeds_while_the_leader_loses_large_packets():
    with PartitionableCluster() as cluster:
        path = f"{create_collection_led_by_node_2(cluster)}/documents/1?timeout_ms=3000"
        body = {"text": random.Random(1).randbytes(2000).hex()}
        cluster.set_link_faults(list_cut_links([2], [1, 3], "mtu"))
        assert poll_until(lambda: cluster.send(3, "PUT", path, body).status == 200, 8)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="health counts only the reports of connected nodes")
def test_health_is_not_red_for_a_writable_shard_behind_a_cut_link():
    with PartitionableCluster() as cluster:
        collection = create_collection_led_by_node_2(cluster)
        cluster.set_link_faults(list_cut_links([2], [3]))
        cluster.write_bulk(collection, [{"id": "2"}], node=3)
        assert poll_until(lambda: cluster.get_health(3).get("status") == "yellow", 5), cluster.get_health(3)


def limit_peer_egress(cluster, rate):
    """Limit what each node sends to all its peers to `rate`, in the syntax of `tc`."""
    commands = ["ip link set lo mtu 1500 gso_max_size 1500", "tc qdisc add dev lo root handle 1: htb"]
    rules = ["add chain inet faults rates { type filter hook output priority 0; }"]
    ports = ",".join(str(cluster.get_peer_port(node)) for node in cluster.nodes)
    for node in cluster.nodes:
        commands.append(f"tc class add dev lo parent 1: classid 1:{node} htb rate {rate} quantum 1500")
        commands.append(f"tc qdisc add dev lo parent 1:{node} pfifo limit 40")
        for field in ("sport", "dport"):
            condition = f"meta skgid {FIRST_GROUP_ID + node} tcp {field} {{ {ports} }}"
            rules.append(f"add rule inet faults rates {condition} meta priority set 1:{node}")
    for command in commands:
        subprocess.run(command.split(), check=True)
    run_nft(rules)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="each leader resigns before the entry has arrived")
def test_large_write_commits_over_slow_links():
    require_programs("tc")
    with PartitionableCluster() as cluster:
        path = f"{cluster.create_collection()}/documents/1?timeout_ms=55000"
        cluster.wait_until_green()
        limit_peer_egress(cluster, "8mbit")
        response = cluster.send(1, "PUT", path, {"text": random.Random(1).randbytes(1_600_000).hex(" ", 16)})
        assert response.status == 200, response
