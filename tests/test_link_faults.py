"""Links that are slow, or drop some or all packets."""

import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from support.attachments import load_attachments
from support.cluster import FIRST_GROUP_ID
from support.network import PartitionableCluster, list_cut_links, run_nft
from support.shard_operations import purge_collection
from support.system import get_release_binary, poll_until, require_programs, wait_until

FAILURE_DETECTION_SECONDS = 2


def create_collection_led_by_node_2(cluster):
    """Node 1 leads the metadata group and the first collection's shard."""
    cluster.create_collection("first")
    collection = cluster.create_collection()
    wait_until(lambda: cluster.list_shards(collection)[0]["leader"] == 2)
    cluster.write_bulk(collection, [{"id": "1"}], node=3)
    cluster.wait_until_green(3)
    return collection


def test_write_succeeds_while_the_leader_loses_large_packets():
    with PartitionableCluster() as cluster:
        path = f"{create_collection_led_by_node_2(cluster)}/documents/1?timeout_ms=3000"
        body = {"text": random.Random(1).randbytes(2000).hex()}
        cluster.set_link_faults(list_cut_links([2], [1, 3], "mtu"))
        assert poll_until(lambda: cluster.send(3, "PUT", path, body).status == 200, 8)


def test_health_is_not_red_for_a_writable_shard_behind_a_cut_link():
    with PartitionableCluster() as cluster:
        collection = create_collection_led_by_node_2(cluster)
        cluster.set_link_faults(list_cut_links([2], [3]))
        cluster.write_bulk(collection, [{"id": "2"}], node=3)
        assert poll_until(lambda: cluster.get_health(3).get("status") == "yellow", 5), cluster.get_health(3)
        assert poll_until(lambda: any(cluster.read_metric(node, "raftsearch_relayed_peers") for node in (2, 3)), 5)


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


def assert_large_write_commits_at_8_mbit(cluster, collection):
    cluster.wait_until_green()
    limit_peer_egress(cluster, "8mbit")
    path = f"{collection}/documents/1?timeout_ms=55000"
    response = cluster.send(1, "PUT", path, {"text": random.Random(1).randbytes(1_600_000).hex(" ", 16)})
    assert response.status == 200, response


def test_large_write_commits_over_slow_links():
    require_programs("tc")
    with PartitionableCluster() as cluster:
        assert_large_write_commits_at_8_mbit(cluster, cluster.create_collection())


def test_emptied_node_receives_its_snapshots_over_slow_links():
    require_programs("tc")
    with PartitionableCluster() as cluster:
        collection = cluster.create_collection(shards=6)
        load_attachments(cluster, collection, 200)
        purge_collection(cluster, collection)
        cluster.stop_node(3)
        cluster.erase_directory(3)
        limit_peer_egress(cluster, "1600kbit")
        cluster.start_node(3)
        assert poll_until(lambda: cluster.send(3, "GET", "/ready").status == 200, 120)
        cluster.wait_until_green(timeout=120)


def test_write_through_alias_succeeds_with_cut_link():
    with PartitionableCluster() as cluster:
        cluster.create_collection()
        cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "tickets"})

        def write_through_all_nodes():
            path = "/v1/collections/current/documents/1?timeout_ms=1000"
            return all(cluster.send(node, "PUT", path, {"text": "open"}).status == 200 for node in cluster.nodes)

        # At least one of these links ends at the metadata leader.
        for peer in (2, 3):
            cluster.set_link_faults(list_cut_links([1], [peer]))
            time.sleep(FAILURE_DETECTION_SECONDS)
            assert poll_until(write_through_all_nodes, 5)


def test_large_write_succeeds_with_link_that_drops_large_packets():
    with PartitionableCluster() as cluster:
        collection = cluster.create_collection()
        cluster.wait_until_green()
        leader = cluster.list_shards(collection)[0]["leader"]
        follower = leader % 3 + 1
        cluster.set_link_faults(list_cut_links([leader], [follower], "mtu"))
        path, document = f"{collection}/documents/1?timeout_ms=2000", {"text": "open " * 4000}
        assert poll_until(lambda: cluster.send(follower, "PUT", path, document).status == 200, 8)


def test_node_without_a_link_to_the_metadata_leader_learns_of_a_new_collection():
    with PartitionableCluster() as cluster:
        # Node 1 founds the metadata group, and leads it unless it stalls.
        cluster.set_link_faults(list_cut_links([1], [3]))
        request = (3, "PUT", f"{cluster.create_collection(node=2)}/documents/1?timeout_ms=2000", {})
        assert poll_until(lambda: cluster.send(*request).status == 200, 8), cluster.send(*request)


def test_large_write_commits_over_slow_links_to_the_previous_release():
    require_programs("tc")
    with PartitionableCluster(binary=get_release_binary(5)) as cluster:
        collection = cluster.create_collection()
        cluster.replace_binary(1)
        wait_until(lambda: cluster.list_shards(collection)[0]["leader"] == 1)
        assert_large_write_commits_at_8_mbit(cluster, collection)


def test_lanes_stop_stalling_on_a_link_that_drops_large_packets_in_one_direction():
    with PartitionableCluster() as cluster:
        collection = cluster.create_collection(shards=6)
        cluster.set_link_faults([(3, 1, "mtu")])

        def write_and_count_stalls():
            for id in range(12):
                cluster.send(3, "PUT", f"{collection}/documents/{id}", {"text": "open " * 4000})
            return sum(cluster.read_log(node).count("a lane has stalled") for node in (1, 3))

        assert not poll_until(lambda: write_and_count_stalls() > 3, 25)


def test_reads_succeed_while_the_large_packets_of_their_leader_are_lost():
    with PartitionableCluster() as cluster, ThreadPoolExecutor(2) as pool:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1", "text": " ".join(map(str, range(1000)))}])
        cluster.wait_until_green()
        leader = cluster.list_shards(collection)[0]["leader"]
        followers = set(cluster.nodes) - {leader}
        cluster.set_link_faults([(leader, node, "mtu") for node in followers])
        assert set(pool.map(lambda node: cluster.send(node, "GET", f"{collection}/documents/1").status, followers)) == {
            200
        }


def test_node_that_loses_packets_hands_over_its_leadership_and_is_named():
    with PartitionableCluster() as cluster:
        collection = create_collection_led_by_node_2(cluster)
        cluster.set_link_faults(list_cut_links([2], [1, 3], "loss"))

        def list_loss_messages():
            cluster.write_bulk(collection, [{"id": "1"}], node=3)
            return [it["message"] for it in cluster.get_health(3).get("reasons", []) if "lose packets" in it["message"]]

        assert wait_until(list_loss_messages) == ["the nodes [2] lose packets on most of their links"]
        assert poll_until(lambda: cluster.list_shards(collection)[0]["leader"] in (1, 3), 5)
