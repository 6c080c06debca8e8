"""A follower between two clusters, and promotions."""

import re
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import pytest
import raftsearch

from support.assertions import expect_error, expect_success, load_lines, send_bulk, send_search
from support.cluster import Cluster
from support.standby import (
    COLLECTION,
    read_documents,
    read_failure,
    read_progress,
    read_success,
    run_follower,
    wait_until_replicated,
)
from support.system import BINARY, REPOSITORY, run_command, wait_until

ERASED_TEXT = "zyxwvuerased"


@pytest.fixture
def source():
    with Cluster(1, use_tls=True) as cluster:
        cluster.create_collection(shards=3, multi_tenant=True)
        load_lines(cluster, COLLECTION, generate_lines("acme") + generate_lines("globex"))
        yield cluster


@pytest.fixture
def standby():
    with Cluster(1, use_tls=True) as cluster:
        yield cluster


@pytest.fixture
def checkpoint(tmp_path):
    return tmp_path / "checkpoint.json"


def generate_lines(tenant, text="refund", count=20):
    return [{"id": str(it), "tenant": tenant, "text": f"{text} {it}", "vector": [1, it / 7]} for it in range(count)]


def create_key(cluster, **grant):
    return cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search", "write"], **grant})


def get_key_status(cluster, key, collection=COLLECTION):
    return cluster.send(1, "GET", f"{collection}/documents/1?tenant=acme", api_key=key["secret"]).status


def list_key_ids(cluster):
    return {key["id"] for key in cluster.read_json("/v1/keys")["keys"]}


def list_files_with(cluster, text):
    paths = [path for node in cluster.nodes for path in cluster.get_data_directory(node).rglob("*")]
    return [path for path in paths if path.is_file() and text.encode() in path.read_bytes()]


def restart_from_copy(cluster, copy):
    """Return node 1 to the state of `copy`, or save that state if it does not exist."""
    directory = cluster.get_data_directory(1)
    cluster.stop_node(1)
    if copy.exists():
        shutil.rmtree(directory)
        shutil.copytree(copy, directory)
        cluster.adopt_directory(1)
    else:
        shutil.copytree(directory, copy)
    cluster.start_node(1)
    cluster.wait_until_ready()


def test_standby_survives_a_paused_follower_and_the_loss_of_its_source(checkpoint):
    with Cluster(use_tls=True) as source, Cluster(use_tls=True) as standby:
        source.create_collection(shards=3, multi_tenant=True, field_weights={"notes": 0})
        chunks = [{"id": "c", "text": "comment", "vector": [0.1, 2]}]
        ticket = {"id": "../7", "tenant": "acme", "external_version": 5, "chunks": chunks}
        source.send_checked(1, "POST", f"{COLLECTION}/bulk?allow_dot_segments=true", ticket)
        source.write_bulk(COLLECTION, generate_lines("acme") + generate_lines("leaver", ERASED_TEXT))
        source.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "tickets"})
        key, revoked_key = create_key(source, tenants=["acme"]), create_key(source)
        with run_follower(source, standby, checkpoint) as follower:
            wait_until_replicated(standby)
            assert read_documents(standby) == read_documents(source)
            assert list_files_with(standby, ERASED_TEXT) != []
            wait_until(lambda: list_key_ids(standby) == {key["id"], revoked_key["id"]})

            follower.send_signal(signal.SIGSTOP)
            source.send_checked(1, "POST", f"{COLLECTION}/shards/0/split")
            source.send_checked(1, "DELETE", f"{COLLECTION}/documents/3?tenant=acme&external_version=9")
            read_success(None, source, "reindex", "tickets", "--shards=2", "--vector-type=f16")
            source.send_checked(1, "DELETE", f"{COLLECTION}/tenants/leaver")
            source.send_checked(1, "POST", f"{COLLECTION}/purge", timeout=90)
            rules = {"rules": [{"terms": ["refund", "repayment"], "also_finds": []}]}
            source.send_checked(1, "PUT", f"{COLLECTION}/synonyms?tenant=acme", rules)
            source.send_checked(1, "PATCH", COLLECTION, {"field_weights": {"private": 0}})
            source.send_checked(1, "DELETE", f"/v1/keys/{revoked_key['id']}")
            [last_write] = source.write_bulk(COLLECTION, [{"id": "last", "tenant": "acme", "text": "edited"}])
            follower.send_signal(signal.SIGCONT)

            assert wait_until_replicated(standby, field="purged_until")["repair_count"] >= 22
            assert list_files_with(standby, ERASED_TEXT) == []
            wait_until(lambda: list_key_ids(standby) == {key["id"]})
            expected, last_progress = read_documents(source), read_progress(standby)
            for node in source.nodes:
                source.stop_node(node)
            assert "1 imported API keys are refused" in read_success(None, standby, "promote", "--accept-data-loss")
            assert get_key_status(standby, key) == 403
            output = read_success(None, standby, "promote", "--accept-data-loss", "--confirm-keys")
            assert follower.wait(60) == 0

        printed_time = datetime.fromisoformat(re.search(r"replicated_until (\S+),", output)[1])
        assert round(printed_time.timestamp() * 1000) >= last_progress["replicated_until"]
        assert read_documents(standby) == expected
        assert (get_key_status(standby, key, "/v1/collections/current"), get_key_status(standby, revoked_key)) == (
            200,
            401,
        )
        description = standby.read_json(COLLECTION)
        assert (description["shards"], description["field_weights"]) == (2, {"private": 0})
        assert standby.read_json(f"{COLLECTION}/synonyms?tenant=acme") == rules
        search = {"tenant": "acme", "text": "edited", "tokens": [last_write["token"]]}
        expect_error(send_search(standby, COLLECTION, search), 400, "invalid_token")
        for query in (f"last?if_version={last_write['version']}", "3?external_version=8"):
            response = standby.send(1, "PUT", f"{COLLECTION}/documents/{query}&tenant=acme", {"text": "late"})
            expect_error(response, 409, "version_conflict")


def test_planned_promotion_and_fail_back_lose_no_write_and_revive_no_key(source, standby, tmp_path):
    key, kept_key = create_key(source), create_key(source, actions=["search"], filter={"status": {"$exists": False}})
    has_written, acknowledged_ids = threading.Event(), set()

    def write_until_refused():
        for number in range(1 << 30):
            path = f"{COLLECTION}/documents/new{number}?tenant=acme&timeout_ms=50000"
            if (response := source.send(1, "PUT", path, {"text": "new"})).status != 200:
                return response
            acknowledged_ids.add(f"new{number}")
            has_written.set()

    with run_follower(source, standby, tmp_path / "out.json") as follower, ThreadPoolExecutor() as pool:
        wait_until_replicated(standby)
        writer = pool.submit(write_until_refused)
        has_written.wait(60)
        read_success(source, standby, "promote")
        expect_error(writer.result(), 409, "not_primary")
        assert follower.wait(60) == 0
    assert read_documents(standby) == read_documents(source)
    assert {id for _, id in read_documents(standby) if id.startswith("new")} == acknowledged_ids
    assert get_key_status(standby, key) == 200

    standby.send_checked(1, "DELETE", f"/v1/keys/{key['id']}")
    standby.send_checked(1, "DELETE", f"{COLLECTION}/documents/2?tenant=acme")
    read_success(source, standby, "promote")
    assert get_key_status(standby, key) == 401
    with run_follower(standby, source, tmp_path / "back.json"):
        assert wait_until_replicated(source)["repair_count"] == 1
        read_success(standby, source, "promote")
    assert read_documents(source) == read_documents(standby)
    assert (get_key_status(source, key), get_key_status(source, kept_key)) == (401, 200)


def test_promotion_without_its_follower_reverts_the_demotion(source, standby, checkpoint):
    with run_follower(source, standby, checkpoint):
        wait_until_replicated(standby)
    assert "accepts writes again" in read_failure(source, standby, "promote", "--timeout=1")
    load_lines(source, COLLECTION, generate_lines("acme", "edited"))
    wait_until(lambda: [it["code"] for it in standby.get_health()["reasons"]].count("standby_lagging"))
    assert standby.read_metric(1, "raftsearch_standby_lag_seconds") > 10
    with run_follower(source, standby, checkpoint):
        assert wait_until_replicated(standby)["repair_count"] == 0
    assert read_documents(standby) == read_documents(source)


def test_follower_stops_when_its_source_is_rolled_back(source, standby, checkpoint, tmp_path):
    restart_from_copy(source, tmp_path / "copy")
    load_lines(source, COLLECTION, generate_lines("acme", "only copy"))
    with run_follower(source, standby, checkpoint):
        wait_until_replicated(standby)
    expected = read_documents(standby)
    restart_from_copy(source, tmp_path / "copy")
    for _ in range(10):
        source.write_bulk(COLLECTION, generate_lines("globex", "edited"))
    assert "only copy" in read_failure(source, standby, "follow", f"--checkpoint={checkpoint}")
    assert (read_progress(standby)["state"], read_documents(standby)) == ("diverged", expected)
    assert "diverged" in read_failure(source, standby, "promote")
    read_success(None, standby, "demote", "--all")
    with run_follower(source, standby, checkpoint):
        wait_until_replicated(standby)
    assert read_documents(standby) == read_documents(source) != expected


def test_follower_repairs_a_standby_that_is_rolled_back(source, standby, checkpoint, tmp_path):
    with run_follower(source, standby, checkpoint):
        wait_until_replicated(standby)
        restart_from_copy(standby, tmp_path / "copy")
        source.send_checked(1, "DELETE", f"{COLLECTION}/tenants/globex")
        wait_until_replicated(standby)
        restart_from_copy(standby, tmp_path / "copy")
        wait_until(lambda: read_documents(standby) == read_documents(source))


def test_follower_replaces_no_primary_and_no_other_follower(source, standby, checkpoint, tmp_path):
    other_option = f"--checkpoint={tmp_path / 'other.json'}"
    with run_follower(source, standby, checkpoint) as follower:
        wait_until_replicated(standby)
        assert "whose checkpoint this is not" in read_failure(source, standby, "follow", other_option)
        assert "the target is a primary" in read_failure(standby, source, "follow", other_option)
        read_success(None, standby, "demote", "tickets")
        assert follower.wait(60) == 1
    read_success(None, source, "demote", "tickets")
    assert "needs a primary" in read_failure(source, standby, "follow", other_option)
    expect_success(standby.send(1, "PUT", f"{COLLECTION}/role", {"role": "standby", "follower": "f1"}))
    assert "first copy" in read_failure(None, standby, "promote", "--accept-data-loss")


def test_tenant_moves_with_its_keys_to_a_collection_with_other_shards(source, standby, checkpoint):
    standby.create_collection(shards=2, multi_tenant=True, routing="tenant")
    load_lines(standby, COLLECTION, generate_lines("globex", "another") + generate_lines("acme", "outdated", 30))
    key, other_key = create_key(source, tenants=["acme"]), create_key(source, tenants=["acme", "globex"])
    expected = read_documents(source, tenant="acme") | read_documents(standby, tenant="globex")
    read_success(None, standby, "demote", "tickets", "--tenant=acme")
    with run_follower(source, standby, checkpoint, "tickets", "--tenant=acme") as follower:
        wait_until_replicated(standby, "?tenant=acme")
        read_success(source, standby, "promote", "tickets", "--tenant=acme")
        assert follower.wait(60) == 0
    source.send_checked(1, "DELETE", f"{COLLECTION}/tenants/acme")
    assert read_documents(standby) == expected
    assert (get_key_status(standby, key), get_key_status(standby, other_key)) == (200, 401)
    items = send_bulk(source, COLLECTION, [{"id": "1", "tenant": "acme"}, {"id": "1", "tenant": "globex"}])["items"]
    assert [item.get("error", {}).get("code") for item in items] == ["not_primary", None]


def test_python_client_copies_pages_of_keys_with_their_restrictions(source, standby):
    source_client, standby_client = (
        raftsearch.Client(it.list_urls(), api_key=it.admin_key, ca_file=it.credentials / "ca.pem")
        for it in (source, standby)
    )
    key = create_key(source, actions=["search"], hidden_fields=["metadata.email"], filter={"n": {"$gt": 1 << 70}})
    expect_error(source.send(1, "POST", "/v1/export_keys", {}, api_key=key["secret"]), 403, "forbidden")
    with source_client, standby_client:
        [exported] = source_client.export_keys()["keys"]
        source_client.import_keys([{**exported, "id": f"{number:016x}"} for number in range(600)], confirm=True)
        standby_client.import_keys(source_client.export_keys()["keys"], confirm=True)
        assert standby_client.list_keys() == source_client.list_keys()
        with pytest.raises(raftsearch.ApiError, match="another secret"):
            standby_client.import_keys([{**exported, "secret_hash": "A" * 43}])


def test_examples_of_the_manual_run(source, standby, tmp_path):
    blocks = re.findall(r"^```sh\n(.*?)^```", (REPOSITORY / "docs/standby.md").read_text(), re.DOTALL | re.MULTILINE)
    for name, cluster in {"east": source, "west": standby}.items():
        (tmp_path / f"{name}.key").write_text(cluster.admin_key)
        shutil.copy(cluster.credentials / "ca.pem", tmp_path / f"{name}.pem")
    script = f'PATH={BINARY.parent}:$PATH; trap "kill \\$(jobs -p) 2>/dev/null || true" EXIT\n' + "\n".join(blocks)
    environment = {"EAST": source.get_url(), "WEST": standby.get_url()}
    result = run_command(
        "-euo", "pipefail", "-c", script, binary="bash", environment=environment, cwd=tmp_path, timeout=300
    )
    assert result.returncode == 0, result.stdout + result.stderr
