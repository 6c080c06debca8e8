"""Open bugs of `recover`."""

import signal

import pytest

from support.cluster import Cluster
from support.network import PartitionableCluster
from support.system import poll_until, run_checked_command, wait_until


def recover_only_replica(cluster, collection):
    """Stop the node of `collection`'s only replica, and recover the shard. Return that node and another."""
    lost_node = wait_until(lambda: cluster.list_shards(collection)[0]["leader"])
    survivor = lost_node % 3 + 1
    cluster.stop_node(lost_node, signal.SIGTERM)
    cluster.force_recovery(survivor, [lost_node])
    return lost_node, survivor


@pytest.mark.xfail(raises=AssertionError, reason="only its peers tell the lost node of the new epoch")
def test_lost_node_acknowledges_no_write_to_a_recovered_shard_of_one_replica():
    with PartitionableCluster() as cluster:
        collection = cluster.create_collection(replicas=1)
        lost_node = wait_until(lambda: cluster.list_shards(collection)[0]["leader"])
        cluster.write_bulk(collection, [{"id": "1"}], lost_node)
        cluster.isolate_node(lost_node)
        cluster.force_recovery(lost_node % 3 + 1, [lost_node])
        assert not poll_until(lambda: cluster.send(lost_node, "PUT", f"{collection}/documents/2", {}).status == 200, 10)


@pytest.mark.xfail(raises=AssertionError, reason="a forced recovery begins at the first index of its epoch")
def test_recovered_restores_of_one_backup_share_no_version(tmp_path):
    with Cluster() as cluster:
        collection, versions = cluster.create_collection(replicas=1), []
        run_checked_command("backup", tmp_path, "--url", cluster.get_url())
        for _ in range(2):
            cluster.send_checked(1, "DELETE", collection)
            run_checked_command("restore", tmp_path, "--url", cluster.get_url())
            lost_node, survivor = recover_only_replica(cluster, collection)
            versions.append({cluster.write_bulk(collection, [{"id": "1"}], survivor)[0]["version"] for _ in range(30)})
            cluster.erase_directory(lost_node)
            cluster.start_node(lost_node)
            cluster.wait_until_ready()
            cluster.wait_until_green()
        assert not versions[0] & versions[1]


@pytest.mark.xfail(raises=AssertionError, reason="the lost nodes are a majority of an earlier list of members")
def test_revocation_returns_after_a_recovery_and_joins():
    with Cluster(use_tls=True) as cluster:
        key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search"]})
        for node in (2, 3):
            cluster.stop_node(node)
        cluster.force_recovery(1, [2, 3])
        for node in (4, 5, 6):
            cluster.join_node(node)
        cluster.wait_until_ready()
        assert cluster.send(1, "DELETE", f"/v1/keys/{key['id']}", timeout=10).status == 200
