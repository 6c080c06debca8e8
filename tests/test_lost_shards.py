"""Tokens and cursors of the splits, reindexes and collections that a rollback has lost."""

import contextlib

import pytest
from raftsearch import ApiError, Client, CursorExpiredError, reembed_documents

from support.cluster import Cluster
from support.disks import copy_stopped_directory
from support.proxy import Proxy
from support.requests import encode_lines
from support.system import run_command

TENANTS = [f"tenant{number}" for number in range(20)]


@contextlib.contextmanager
def roll_back(cluster, directory):
    """Lose the changes that the block makes."""
    copy_stopped_directory(cluster, cluster.get_data_directory(1), directory / "copy")
    yield
    copy_stopped_directory(cluster, directory / "copy", cluster.get_data_directory(1))


def create_tenant_collection(client):
    """Return a collection of two shards, and a tenant of each."""
    client.create_collection("tickets", 2, shards=2, multi_tenant=True, routing="tenant")
    tickets = client.open_collection("tickets")
    tenants = {tickets.put("1", tenant=tenant, text="open").shard: tenant for tenant in TENANTS}
    return tickets, tenants[0], tenants[1]


def test_token_and_cursor_of_a_lost_child_are_refused_after_another_split(tmp_path):
    with Cluster(1) as cluster, Client([cluster.get_url(1)]) as client:
        tickets, tenant, _ = create_tenant_collection(client)
        session = tickets.start_session()
        with roll_back(cluster, tmp_path):
            client.split_shard("tickets", 0)
            session.put("1", tenant=tenant, text="closed")
            cursor = tickets.read_changes(tenant=tenant).cursor
        client.split_shard("tickets", 1)
        with pytest.raises(ApiError, match="rollback"):
            session.search("open closed", tenant=tenant)
        with pytest.raises(CursorExpiredError):
            tickets.read_changes(cursor, tenant=tenant)


def test_search_of_another_tenant_does_not_make_a_session_forget_a_lost_write_to_a_child(tmp_path):
    with Cluster(1) as cluster, Client([cluster.get_url(1)]) as client:
        tickets, tenant, other_tenant = create_tenant_collection(client)
        client.split_shard("tickets", 0)
        session = tickets.start_session()
        with roll_back(cluster, tmp_path):
            session.put("1", tenant=tenant, text="closed")
        for _ in range(10):
            session.put("2", tenant=tenant, text="later")
        session.search("open", tenant=other_tenant)
        with pytest.raises(ApiError, match="rollback"):
            session.search("open closed", tenant=tenant)


def test_alias_session_forgets_only_the_writes_that_another_collection_has_or_had(tmp_path):
    with Cluster(1) as cluster, Client([cluster.get_url(1)]) as client:

        def write_through_alias(name):
            client.set_alias("tickets", name)
            session = client.open_collection("tickets").start_session()
            session.put("1", text="closed")
            return session

        for name in ("dropped", "earlier", "later", "current"):
            client.create_collection(name, 2, shards=1, multi_tenant=False)
        kept_sessions = [write_through_alias(name) for name in ("dropped", "earlier", "current")]
        client.reindex("dropped", shards=2)
        client.drop_collection("dropped")
        with roll_back(cluster, tmp_path):
            client.reindex("current", shards=2)
            client.create_collection("lost", 2, shards=1, multi_tenant=False)
            lost_sessions = [write_through_alias(name) for name in ("current", "later", "lost")]
        assert [len(session.search("closed").hits) for session in kept_sessions] == [1] * 3
        for session in lost_sessions:
            with pytest.raises(ApiError) as error:
                session.search("closed")
            assert error.value.code == "invalid_token"


@pytest.mark.parametrize("change", ["split", "reindex"])
def test_reembedding_cursor_expires_after_a_rollback_of_a_change_of_its_target(tmp_path, change):
    with Cluster(1) as cluster, Client([cluster.get_url(1)]) as client:

        def copy_documents(cursor=None):
            return reembed_documents(source, target, lambda documents: [[1, 0]] * len(documents), cursor=cursor)

        for name in ("source", "target"):
            client.create_collection(name, 2, shards=1, multi_tenant=False)
        source, target = client.open_collection("source"), client.open_collection("target")
        source.put("kept", text="ticket")
        cursor = copy_documents()
        with roll_back(cluster, tmp_path):
            client.split_shard("target", 0) if change == "split" else client.reindex("target", shards=2)
            source.put("lost", text="ticket")
            cursor = copy_documents(cursor)
        with pytest.raises(CursorExpiredError):
            copy_documents(cursor)


def test_import_fails_after_a_rollback_to_before_a_split(tmp_path):
    with Cluster(1) as cluster, contextlib.ExitStack() as rollback:

        def roll_back_before_last_batch(request, forward):
            if b'"id":"99"' in request.body:
                rollback.close()
            return forward(request)

        collection, path = cluster.create_collection(), tmp_path / "rows.jsonl"
        path.write_bytes(encode_lines([{"id": str(index)} for index in range(100)]))
        rollback.enter_context(roll_back(cluster, tmp_path))
        cluster.send_checked(1, "POST", f"{collection}/shards/0/split")
        with Proxy(cluster.get_port(1), roll_back_before_last_batch) as proxy:
            result = run_command("import", "tickets", path, "--batch-size=10", "--concurrency=1", "--url", proxy.url)
        assert result.returncode != 0
        assert "import the file again" in result.stderr
