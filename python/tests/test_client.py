"""The clients against a real cluster."""

import asyncio
import json
import os
import signal
import ssl
import subprocess
from datetime import UTC, date, datetime, timedelta, timezone
from pathlib import Path

import httpx
import numpy as np
import pytest
from conftest import BINARY, LocalCluster

from raftsearch import (
    ApiError,
    AsyncClient,
    BulkError,
    BulkLine,
    CertificateError,
    Client,
    Document,
    VersionConflictError,
)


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


@pytest.mark.parametrize("tenant", ["acme", "acme/eu #1"])
def test_deleting_a_tenant_removes_its_synonyms(client: Client, name: str, tenant: str) -> None:
    client.create_collection(name, 2, shards=1, multi_tenant=True)
    collection = client.open_collection(name)
    collection.set_synonyms([{"terms": ["refund", "repayment"]}], tenant=tenant)
    collection.delete_tenant(tenant)
    assert collection.get_synonyms(tenant=tenant) == []


def test_integers_are_accepted_as_ids_and_tenants(client: Client, name: str) -> None:
    client.create_collection(name, 2, shards=1, multi_tenant=True)
    session = client.open_collection(name).start_session()
    session.put(0, tenant=7, text="refund", vector=[1, 0])
    session.write_bulk([{"id": np.int64(1), "tenant": 7, "vector": [1, 1]}])
    assert [(hit.tenant, hit.id) for hit in session.search("refund", tenant=7).hits] == [("7", "0")]
    assert session.search(similar_to=0, tenant=7).hits[0].id == "1"
    documents = session.get_many(range(10_001, -1, -1), tenant=7)
    assert documents == [None] * 10_000 + [session.get(1, tenant=7), session.get(0, tenant=7)]
    assert (session.count(tenant=7), session.delete_tenant(7)) == (2, 2)
    with pytest.raises(ValueError, match=r"`tenant` is 7\.0"):
        session.put("1", tenant=7.0)


async def test_many_concurrent_searches_share_few_connections(cluster: LocalCluster, name: str) -> None:
    in_progress_counts = [0]

    async def record_event(event: httpx.Request | httpx.Response) -> None:
        in_progress_counts.append(in_progress_counts[-1] + (1 if isinstance(event, httpx.Request) else -1))

    async with AsyncClient(cluster.urls) as client:
        await client.create_collection(name, 2, shards=1)
        session = client.open_collection(name).start_session()
        await session.put("1", text="ticket")
        await client.aclose()
        client._pool._options["event_hooks"] = {"request": [record_event], "response": [record_event]}
        results = await asyncio.gather(*(session.search("ticket", timeout_ms=60_000) for _ in range(500)))
    assert ([len(result.hits) for result in results], max(in_progress_counts)) == ([1] * 500, 16)


async def test_untrusted_certificate_is_not_retried(tmp_path: Path) -> None:
    subprocess.run([BINARY, "create-credentials", tmp_path], check=True)
    context, handshakes = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), []
    context.load_cert_chain(tmp_path / "node/http.pem", tmp_path / "node/http-key.pem")
    context.sni_callback = lambda *arguments: handshakes.append(arguments)
    async with await asyncio.start_server(lambda *_: None, "127.0.0.1", 0, ssl=context) as server:
        url = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        with pytest.raises(CertificateError, match="`ca_file`"):
            await AsyncClient(url).open_collection("tickets").put("1")
        with pytest.raises(CertificateError, match="`ca_file`"):
            await asyncio.to_thread(Client(url).list_collections)
        result = await asyncio.to_thread(
            subprocess.run, [BINARY, "search", "c", "a", "--url", url], capture_output=True
        )
    assert b"certificate" in result.stderr and len(handshakes) == 3


def test_dates_select_documents_and_a_dry_run_deletes_none(client: Client, name: str) -> None:
    client.create_collection(name, 2, shards=1)
    collection = client.open_collection(name)
    collection.put(1, metadata={"created": datetime(2024, 3, 16, 2, tzinfo=timezone(timedelta(hours=5.5)))})
    collection.put(2, metadata={"created": np.datetime64("2024-03-16T10:00", "ns")})
    for bound in (date(2024, 3, 15), datetime(2024, 3, 15, 20, 30), np.datetime64("2024-03-16T09:59")):
        assert collection.delete_by_query(filter={"created": {"$lte": bound}}, dry_run=True) == 1
    assert collection.delete_by_query(filter={"created": {"$lt": datetime.now(UTC)}}) == 2


@pytest.mark.parametrize("id", ["1", "a/b"])
def test_none_removes_a_text_field(client: Client, name: str, id: str) -> None:
    client.create_collection(name, 2, shards=1)
    collection = client.open_collection(name)
    collection.put(id, text={"subject": "jam", "draft": "tray"})
    collection.patch(id, text={"draft": None, "comments": "fixed"})
    assert collection.scroll().documents[0].text == {"subject": "jam", "comments": "fixed"}


def test_integers_beyond_64_bits_stay_exact_in_the_client_and_the_commands(
    cluster: LocalCluster, client: Client, name: str
) -> None:
    def run_command(command: str, *arguments: str, input: str = "") -> str:
        return subprocess.check_output(
            [BINARY, command, name, *arguments, "--url", cluster.urls[0]], input=input, text=True
        )

    client.create_collection(name, 2, shards=1)
    number = 89014103211118510721
    run_command(
        "import", "-", input=json.dumps([{"id": n, "text": ["cut \ud83d"], "sim": number - n} for n in range(2)])
    )
    [document] = client.open_collection(name).scroll(filter={"sim": number}).documents
    assert (document.text, document.metadata) == ("cut \ufffd", {"sim": number})
    option = f"--filter={json.dumps(document.metadata)}"
    [hit] = json.loads(run_command("search", "cut", option, "--json", "--consistency=linearizable"))["hits"]
    assert hit["metadata"] == json.loads(run_command("export", option))["metadata"] == document.metadata


def test_search_takes_boosts_groups_buckets_and_a_shared_tenant(client: Client, name: str) -> None:
    client.create_collection(name, dimensions=2, multi_tenant=True)
    session = client.open_collection(name).start_session()
    session.write_bulk(
        BulkLine(id=str(n), tenant=tenant, text="refund", metadata={"ticket": n // 2, "day": f"2024-03-0{n + 1}"})
        for tenant, count in [("acme", 4), ("7", 1), ("other", 5)]
        for n in range(count)
    )
    result = session.search(
        "refund",
        tenant="acme",
        shared_tenant=7,
        group_by="ticket",
        boosts=[{"recency": "day", "half_life": "1d", "origin": "2024-03-05"}],
        facets=[{"key": "day", "interval": "week"}],
    )
    assert [(hit.tenant, hit.id) for hit in result.hits] == [("acme", "3"), ("acme", "1"), ("7", "0")]
    weeks = [{"value": "2024-02-26T00:00:00Z", "count": 4}, {"value": "2024-03-04T00:00:00Z", "count": 1}]
    assert result.facets == {"day": weeks}


def test_synonyms_and_languages(cluster: LocalCluster, name: str) -> None:
    # Only the node that stores synonyms is certain to use them at once.
    with Client(cluster.urls[:1]) as client:
        client.create_collection(name, 2, shards=1, multi_tenant=True, analyzer="multilingual")
        session = client.open_collection(name).start_session()
        session.put("1", tenant="a&b", text="Rechnungen", metadata={"language": "de"})
        session.set_synonyms([{"terms": ["Faktura", "Rechnung"]}], tenant="a&b")
        assert session.get_synonyms(tenant="a&b") == [{"terms": ["Faktura", "Rechnung"], "also_finds": []}]
        assert [hit.id for hit in session.search("Faktura", tenant="a&b", language="de").hits] == ["1"]
        assert session.count("Faktura", tenant="a&b", language="de", synonyms=False) == 0


def test_unknown_route_is_no_absent_document(cluster: LocalCluster) -> None:
    with Client(f"{cluster.urls[0]}/v1") as client, pytest.raises(ApiError, match="no route"):
        client.open_collection("tickets").get("1")
