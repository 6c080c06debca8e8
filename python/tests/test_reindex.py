"""Changes of a collection's settings, and sessions across them."""

import asyncio
from unittest import mock

import pytest
from conftest import LocalCluster

from raftsearch import ApiError, AsyncClient, BulkLine, Client


def test_session_survives_a_reindex_and_the_move_of_an_alias(client: Client, name: str) -> None:
    for suffix in ["new", "old"]:
        client.create_collection(f"{name}-{suffix}", 2, shards=1)
        client.set_alias(name, f"{name}-{suffix}")
    session = client.open_collection(name).start_session()
    session.write_bulk(BulkLine(id=n, text="refunds") for n in range(200))

    status = client.reindex(name, shards=3, max_documents_per_second=1, wait=False).reindex
    assert status and (status.phase, status.shards, status.max_documents_per_second) == ("copying", 3, 1)
    client.cancel_reindex(name)
    info = client.reindex(name, shards=2, analyzer="english")
    assert (info.shards, info.analyzer, info.reindex, session.count("refund")) == (2, "english", None, 200)

    client.set_alias(name, f"{name}-new")
    token = session.put("1", text="refund").token
    failure = mock.patch.object(session, "_send_token_resolution", side_effect=ApiError("no_quorum", "no leader"))
    with failure, pytest.raises(ApiError, match="no leader"):
        session.search("refund")
    assert ([hit.id for hit in session.search("refund").hits], session.tokens) == (["1"], [token])
    with pytest.raises(ApiError, match="not from collection"):
        client.open_collection(f"{name}-old").start_session([token]).search("refund")


def test_asynchronous_client_changes_settings(cluster: LocalCluster, name: str) -> None:
    async def change_settings() -> None:
        async with AsyncClient(cluster.urls) as client:
            await client.create_collection(name, 2, shards=1)
            await client.update_settings(name, replicas=2, field_weights={"subject": 3})
            info = await client.reindex(name, shards=2)
            assert (info.shards, info.replicas, info.field_weights) == (2, 2, {"subject": 3})

    asyncio.run(change_settings())


def test_session_survives_conversions_of_the_routing(client: Client, name: str) -> None:
    sizes = {"large": 300, "small": 3}
    info = client.create_collection(name, 2, shards=3, multi_tenant=True, routing="tenant", tenant_sizes=sizes)
    assert (info.routing, [len(client.get_shards(name, tenant=tenant)) for tenant in sizes]) == ("tenant", [3, 1])
    session = client.open_collection(name).start_session()
    session.write_bulk(BulkLine(id=n, tenant=tenant, text="refund") for tenant in sizes for n in range(sizes[tenant]))
    for routing, shard_count in [("hash", 3), ("tenant", 1)]:
        assert client.reindex(name, routing=routing).routing == routing
        result = session.search("refund", tenant="small")
        assert (len(result.hits), result.total_shards) == (3, shard_count)
