"""The clients against a real cluster."""

import asyncio
import os
import signal
from datetime import UTC, datetime

import numpy as np
import pytest
from conftest import LocalCluster

from raftsearch import ApiError, AsyncClient, BulkError, BulkLine, Client, Document, VersionConflictError


@pytest.mark.parametrize("id", ["1", "...", "a/b?c=%20 é"])
def test_documents_round_trip(client: Client, name: str, id: str) -> None:
    client.create_collection(name, 2, shards=1, multi_tenant=True)
    collection, tenant = client.open_collection(name), "a&b +c"
    metadata = {"count": np.int64(2**53 + 1), "at": datetime(2024, 1, 31, tzinfo=UTC), "old": True}
    first = collection.put(id, tenant=tenant, text="a", vector=np.array([0.5, 2], np.float32), metadata=metadata)
    second = collection.patch(id, tenant=tenant, metadata={"old": None}, if_version=first.version)
    assert collection.get(id, tenant=tenant) == Document(
        id=id,
        tenant=tenant,
        version=second.version,
        text="a",
        vector=[0.5, 2.0],
        metadata={"count": 2**53 + 1, "at": "2024-01-31T00:00:00+00:00"},
    )
    with pytest.raises(VersionConflictError):
        collection.delete(id, tenant=tenant, if_version=first.version)
    assert collection.delete(id, tenant=tenant).result == "deleted"
    assert collection.get(id, tenant=tenant) is None


def test_collections_are_described_and_dropped(client: Client, name: str) -> None:
    assert client.create_collection(name, 2, metric="l2").shards == 4 * len(client.get_nodes())
    client.open_collection(name).put("1")
    assert (client.get_collection(name).document_count, len(client.get_shards(name, digest=True))) == (1, 12)
    client.drop_collection(name)
    assert name not in client.list_collections()
    with pytest.raises(ApiError, match="collection_not_found"):
        client.open_collection(name).get("1")


def test_bulk_splits_requests_and_reports_failed_lines(client: Client, name: str) -> None:
    client.create_collection(name, 2, shards=2)
    session = client.open_collection(name).start_session()
    lines = [BulkLine(id=str(number), text="ticket " + "." * 100_000, vector=[1, number]) for number in range(60)]
    lines[50]["vector"] = [1]
    with pytest.raises(BulkError, match="1 of 60 lines failed, first at index 50") as raised:
        session.write_bulk(iter(lines))
    assert raised.value.result.errors[50].code == "invalid_request"
    assert len(session.tokens) == 2
    assert len(session.search("ticket", limit=100).hits) == 59


def test_search_options_and_data_calls(client: Client, name: str) -> None:
    client.create_collection(name, 2, shards=3, multi_tenant=True, field_weights={"subject": 2})
    client.set_alias(f"{name}-alias", name)
    assert client.list_aliases()[f"{name}-alias"] == name
    session = client.open_collection(f"{name}-alias").start_session()
    session.write_bulk(
        BulkLine(id=str(n), tenant="acme", text={"subject": "late refund"}, metadata={"n": n % 2}) for n in range(5)
    )
    result = session.search(
        "refu", tenant="acme", prefix=True, highlight=True, facets=["n"], sort=[{"n": "desc"}], limit=1
    )
    assert (result.hits[0].id, result.hits[0].highlights) == ("1", {"subject": ["late <em>refund</em>"]})
    assert result.facets == {"n": [{"value": 0, "count": 3}, {"value": 1, "count": 2}]}
    last_page = session.scroll(tenant="acme", search_after=session.scroll(tenant="acme", limit=4).cursor)
    assert (session.get_many(["absent", "4"], tenant="acme"), last_page.cursor) == ([None, *last_page.documents], None)
    assert session.list_tenants() == {"acme": 5}

    old_tokens = session.tokens
    assert session.delete_by_query(tenant="acme", filter={"n": 1}) == 2
    assert session.tokens != old_tokens and len(session.tokens) == 3
    assert sorted(session.start_session(session.tokens + old_tokens).tokens) == sorted(session.tokens)
    assert (session.count(tenant="acme"), session.delete_tenant("acme")) == (3, 3)
    session.purge()
    client.remove_alias(f"{name}-alias")


async def test_async_session_reads_its_concurrent_writes(cluster: LocalCluster, name: str) -> None:
    async with AsyncClient(cluster.urls, retry_timeout=60) as client:
        await client.create_collection(name, 2, shards=3)
        session = client.open_collection(name).start_session()
        await asyncio.gather(*(session.put(str(number), text="ticket", vector=[1, number]) for number in range(20)))
        result = await session.search("ticket", vector=np.array([1.0, 0.0]), limit=50, consistency="local")
    assert len(result.hits) == 20
    assert (result.hits[0].id, result.hits[0].vector_score, result.unreachable_shards) == ("0", 1.0, [])


def test_client_fails_over_when_a_node_dies(private_cluster: LocalCluster, name: str) -> None:
    with Client(private_cluster.urls, retry_timeout=60) as client:
        client.create_collection(name, 2, shards=3)
        session = client.open_collection(name).start_session()
        for number in range(20):
            if number == 5:
                os.kill(private_cluster.process_ids[0], signal.SIGKILL)
            assert session.put(str(number), text="ticket", if_version=0).result == "created"
            assert len(session.search("ticket", limit=50).hits) == number + 1
