"""API keys whose grant the cluster cannot prove."""

import signal

import pytest
from raftsearch import Client

from support.cluster import Cluster
from support.system import BINARY, get_release_binary, wait_until


def create_key(cluster, **grant):
    return cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search"], **grant})


def count_documents(cluster, key, node=1):
    return cluster.send(node, "POST", "/v1/collections/tickets/count", {}, api_key=key["secret"])


def list_statuses(cluster, keys, node):
    return [cluster.send(node, "GET", "/v1/collections", api_key=key["secret"]).status for key in keys]


def test_key_whose_revocation_a_recovery_lost_reads_nothing():
    with Cluster(use_tls=True) as cluster:
        cluster.write_bulk(cluster.create_collection(), [{"id": "1"}])
        revoked, valid, admin = create_key(cluster), create_key(cluster), create_key(cluster, actions=["admin"])
        cluster.stop_node(1, signal.SIGTERM)
        wait_until(lambda: cluster.send(2, "DELETE", f"/v1/keys/{revoked['id']}").status in (200, 404))
        for node in (2, 3):
            cluster.stop_node(node)
            cluster.erase_directory(node)
        cluster.start_node(1)
        cluster.force_recovery(1, [2, 3])
        response = count_documents(cluster, revoked)
        assert response.status == 403 and "forced recovery" in response.body["error"]["message"]
        assert count_documents(cluster, {"secret": revoked["secret"] + "0"}).status == 401
        assert cluster.send(1, "POST", f"/v1/keys/{admin['id']}/confirm", api_key=admin["secret"]).status == 403
        assert cluster.send(1, "POST", "/v1/keys/unknown/confirm").status == 404
        created = create_key(cluster)
        assert cluster.send(1, "POST", f"/v1/keys/{valid['id']}/confirm", api_key=created["secret"]).status == 403
        for node in (2, 3):
            cluster.join_node(node)
        cluster.wait_until_ready()

        with Client(cluster.get_url(), api_key=cluster.admin_key, ca_file=cluster.credentials / "ca.pem") as client:
            client.confirm_key(valid["id"])
            assert [count_documents(cluster, valid, node).status for node in (3, 2, 1)] == [200] * 3
            causes = {key["id"]: key["unconfirmed"] for key in client.list_keys() if "unconfirmed" in key}
            assert causes == {key["id"]: ["forced_recovery"] for key in (revoked, admin)}
            cluster.restart_node(2)
            assert [count_documents(cluster, key, 2).status for key in (revoked, valid, created)] == [403, 200, 200]
            client.revoke_key(revoked["id"])
        assert count_documents(cluster, revoked).status == 401


@pytest.mark.parametrize("is_held", [False, True])
def test_revoked_key_is_refused_after_a_recovery_during_an_upgrade(is_held):
    with Cluster(binary=get_release_binary(3), use_tls=True) as cluster:
        revoked, valid = (create_key(cluster, actions=["monitor"]) for _ in range(2))
        cluster.stop_node(1)
        wait_until(lambda: cluster.send(2, "DELETE", f"/v1/keys/{revoked['id']}").status in (200, 404))
        cluster.stop_all_nodes()
        cluster.binaries[1] = BINARY
        cluster.environments[1] = {"RAFTSEARCH_HOLD_CLUSTER_VERSION": "5"} if is_held else {}
        cluster.start_node(1)
        cluster.force_recovery(1, [2, 3])
        for node in (2, 3):
            wait_until(lambda node=node: cluster.send(1, "DELETE", f"/v1/cluster/nodes/{node}").status == 200)
        cluster.wait_until_ready([1])
        response = cluster.send(1, "GET", "/v1/collections", api_key=revoked["secret"])
        assert response.status == 403 and "forced recovery" in response.body["error"]["message"]
        cluster.send_checked(1, "POST", f"/v1/keys/{valid['id']}/confirm")
        keys = [revoked, valid, create_key(cluster, actions=["monitor"])]

        def check_keys():
            statuses = [cluster.send(1, "GET", "/v1/collections", api_key=key["secret"]).status for key in keys]
            assert statuses == [403, 200, 200]
            causes = {key["id"]: key.get("unconfirmed") for key in cluster.send_checked(1, "GET", "/v1/keys")["keys"]}
            assert causes == {key["id"]: ["forced_recovery"] if key is revoked else None for key in keys}

        check_keys()
        cluster.environments[1] = {}
        cluster.restart_node(1)
        cluster.wait_until_upgraded()
        check_keys()


def test_revoked_key_is_refused_after_a_recovery_by_the_previous_release():
    with Cluster(5, binary=get_release_binary(5), use_tls=True) as cluster:
        key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["monitor"]})
        for node in (1, 2):
            cluster.send_checked(node, "GET", "/v1/collections", api_key=key["secret"])
            cluster.stop_node(node)
        wait_until(lambda: cluster.send(3, "DELETE", f"/v1/keys/{key['id']}").status in (200, 404))
        cluster.stop_all_nodes()
        cluster.binaries[1] = BINARY
        for node in (1, 2):
            cluster.start_node(node)
        request = {"lost_nodes": [3, 4, 5], "accept_data_loss": True}
        wait_until(lambda: cluster.send(2, "POST", "/v1/cluster/recovery", request).status == 200)
        wait_until(lambda: cluster.send(1, "GET", "/v1/keys").status == 200)
        assert cluster.send(1, "GET", "/v1/collections", api_key=key["secret"]).status in (401, 403)


def test_only_keys_from_before_an_earlier_recovery_need_a_confirmation():
    with Cluster(binary=get_release_binary(3), use_tls=True) as cluster:
        revoked, valid = (create_key(cluster, actions=["admin"]) for _ in range(2))
        cluster.stop_node(1, signal.SIGTERM)
        wait_until(lambda: cluster.send(2, "DELETE", f"/v1/keys/{revoked['id']}").status in (200, 404))
        for node in (2, 3):
            cluster.stop_node(node)
            cluster.erase_directory(node)
        cluster.start_node(1)
        request = {"lost_nodes": [2, 3], "accept_data_loss": True}
        wait_until(lambda: cluster.send(1, "POST", "/v1/cluster/recovery", request).status == 200)
        for node in (2, 3):
            cluster.join_node(node)
        cluster.wait_until_ready()
        created = create_key(cluster, actions=["monitor"])
        cluster.upgrade_all_nodes()
        assert [list_statuses(cluster, [revoked, valid, created], node) for node in (1, 2, 3)] == [[403, 403, 200]] * 3
        cluster.send_checked(1, "POST", f"/v1/keys/{valid['id']}/confirm")
        cluster.wait_until_upgraded()
        assert [list_statuses(cluster, [revoked, valid, created], node) for node in (1, 2, 3)] == [[403, 200, 200]] * 3


def test_key_created_through_the_previous_release_after_a_recovery_works():
    with Cluster(binary=get_release_binary(5), use_tls=True) as cluster:
        earlier = create_key(cluster, actions=["monitor"])
        cluster.stop_all_nodes()
        cluster.binaries[1] = BINARY
        cluster.environments[1] = {"RAFTSEARCH_HOLD_CLUSTER_VERSION": "5"}
        cluster.start_node(1)
        cluster.force_recovery(1, [2, 3])
        for node in (2, 3):
            cluster.erase_directory(node)
            cluster.join_node(node)
        cluster.wait_until_ready()
        created = cluster.send_checked(2, "POST", "/v1/keys", {"actions": ["monitor"]})
        assert list_statuses(cluster, [earlier, created], 1) == [403, 200]
        cluster.environments[1] = {}
        for node in (1, 2, 3):
            cluster.binaries[node] = BINARY
            cluster.restart_node(node)
            cluster.wait_until_ready()
            assert list_statuses(cluster, [earlier, created], node) == [403, 200]
        cluster.wait_until_upgraded()
        assert [list_statuses(cluster, [earlier, created], node) for node in (1, 2, 3)] == [[403, 200]] * 3


@pytest.mark.parametrize("releases", [(1, 2), (1, 2, 3), (1, 3), (2,)], ids=str)
def test_api_key_gains_no_document_through_upgrades(releases):
    with Cluster(1, binary=get_release_binary(releases[0]), use_tls=True) as cluster:
        lines = [{"id": "visible", "metadata": {"owner": None, "team": "a"}}, {"id": "hidden"}]
        cluster.write_bulk(cluster.create_collection(), lines)
        key, unambiguous = (create_key(cluster, filter=filter) for filter in ({"owner": None}, {"team": "a"}))
        expected = count_documents(cluster, key).require_success()["count"]
        for binary in [*map(get_release_binary, releases[1:]), BINARY]:
            cluster.upgrade_all_nodes(binary)
            cluster.wait_until_upgraded()
        assert count_documents(cluster, unambiguous).require_success()["count"] == 1
        if releases[:2] == (1, 2):
            response = count_documents(cluster, key)
            assert response.status == 403 and "`filter`" in response.body["error"]["message"]
            cluster.send_checked(1, "POST", f"/v1/keys/{key['id']}/confirm")
            expected = len(lines)
        assert count_documents(cluster, key).require_success()["count"] == expected
