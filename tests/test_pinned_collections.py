"""Calls of several requests whose API key may name only an alias, which moves."""

import pytest
from raftsearch import Client, OutcomeUnknownError

from support.cluster import Cluster
from support.proxy import Proxy, ProxyResponse
from support.system import run_command


def move_alias(cluster, name):
    cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": name})


def hide_aliases(request, forward):
    return ProxyResponse(403) if request.path == "/v1/aliases" else forward(request)


@pytest.mark.parametrize("caller", ["client", "command"])
def test_wait_for_a_reindex_reports_nothing_of_the_new_collection_of_its_alias(caller):
    def move_after_start(request, forward):
        response = hide_aliases(request, forward)
        if request.path.endswith("/reindex"):
            move_alias(cluster, "new")
        return response

    with Cluster(1) as cluster, Proxy(cluster.get_port(1), move_after_start) as proxy, Client(proxy.url) as client:
        cluster.create_collection("new", shards=3)
        cluster.create_collection("old", shards=1)
        move_alias(cluster, "old")
        if caller == "client":
            with pytest.raises(OutcomeUnknownError, match="names another collection"):
                client.reindex("current", shards=3)
        else:
            result = run_command("reindex", "current", "--shards=3", "--url", proxy.url)
            assert (result.returncode, "names another collection" in result.stderr) == (1, True)


def test_export_fails_if_its_alias_moves_and_returns_around_the_list_of_tenants():
    def move_during_request(request, forward):
        move_alias(cluster, "new" if "/tenants" in request.path else "old")
        return hide_aliases(request, forward)

    with Cluster(1) as cluster, Proxy(cluster.get_port(1), move_during_request) as proxy:
        for name, tenants in (("old", "ab"), ("new", "a")):
            lines = [{"id": "1", "tenant": tenant} for tenant in tenants]
            cluster.write_bulk(cluster.create_collection(name, multi_tenant=True), lines)
        result = run_command("export", "current", "--url", proxy.url)
        assert (result.returncode, result.stdout, "the alias moved" in result.stderr) == (1, "", True)


def test_pin_of_an_admin_key_outlasts_a_reindex_but_not_a_move_of_the_alias():
    with Cluster(1, use_tls=True) as cluster:
        for name in ("new", "old"):
            cluster.create_collection(name)
        move_alias(cluster, "old")
        grant, alias = {"actions": ["admin"], "collections": ["current"]}, "/v1/collections/current"
        secret = cluster.send_checked(1, "POST", "/v1/keys", grant)["secret"]
        path = f"{alias}/resolve_tokens?pin_collection=true"
        [token] = cluster.send_checked(1, "POST", path, {"tokens": []}, api_key=secret)["tokens"]
        options = {"api_key": secret, "headers": {"Raftsearch-Pin": token}}
        with Client(cluster.get_url(), ca_file=cluster.credentials / "ca.pem", api_key=secret) as client:
            assert client.reindex("current", shards=3).shards == 3
        assert cluster.send_checked(1, "GET", alias, **options)["shards"] == 3
        move_alias(cluster, "new")
        assert cluster.send(1, "POST", f"{alias}/reindex", {"shards": 2}, **options).code == "invalid_token"
