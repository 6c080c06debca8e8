"""A deletion judges whole documents, refuses texts with two readings, and stays within a node's memory."""

import base64
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from support.assertions import expect_error, expect_invalid, send_bulk
from support.cluster import Cluster
from support.system import get_release_binary

COLLECTION = "/v1/collections/tickets"


@pytest.fixture
def cluster():
    with Cluster(1) as cluster:
        assert cluster.create_collection(shards=3, multi_tenant=True) == COLLECTION
        yield cluster


def write_documents(cluster, tenant, documents):
    cluster.write_bulk(COLLECTION, [{"tenant": tenant, "id": id, **content} for id, content in documents.items()])


def send_deletion(cluster, tenant, **selection):
    return cluster.send(1, "POST", f"{COLLECTION}/delete_by_query", {"tenant": tenant, **selection})


def create_chunks(text):
    return [{"id": "1", "field": "note", "text": text}]


def delete_during_patches(cluster, tenant, content, patch, **selection):
    """Return the ids of the documents whose patch was acknowledged, and those of the remaining documents."""
    ids, patched_ids, has_patched = [str(index) for index in range(3000)], set(), Event()
    write_documents(cluster, tenant, dict.fromkeys(ids, content))

    def send_patches(first_index):
        for start in range(first_index, len(ids), 40):
            lines = [{"op": "patch", "tenant": tenant, "id": id, **patch} for id in ids[start : start + 10]]
            items = send_bulk(cluster, COLLECTION, lines)["items"]
            patched_ids.update(
                line["id"] for line, item in zip(lines, items, strict=True) if item.get("result") == "updated"
            )
            has_patched.set()

    with ThreadPoolExecutor() as pool:
        writers = pool.map(send_patches, range(0, 40, 10))
        assert has_patched.wait(60)
        send_deletion(cluster, tenant, **selection).require_success()
        list(writers)
    return patched_ids, set(cluster.scroll_documents(COLLECTION, tenant=tenant))


def test_changed_document_is_judged_with_its_chunks(cluster):
    patch = {"put_chunks": create_chunks("legal hold")}
    held_ids, ids = delete_during_patches(cluster, "a", {"text": "spam"}, patch, text="spam -hold", syntax="simple")
    assert len(held_ids ^ ids) == 0
    content, patch = {"chunks": create_chunks("from jo@example.com")}, {"metadata": {"status": "closed"}}
    assert len(delete_during_patches(cluster, "b", content, patch, text="jo@example.com")[1]) == 0


def test_ambiguous_bound_is_refused_if_the_text_is_in_a_chunk(cluster):
    metadata = {"closed": "19.03.2025", "iccid": 8.901410321111851e19}
    write_documents(cluster, "a", {"1": {"chunks": create_chunks("refund"), "metadata": metadata}})
    for condition, reason in [
        ({"closed": {"$lt": "2024"}}, "a bound of four digits"),
        ({"iccid": {"$nin": [89014103211118510720]}}, "an integer beyond 64 bits"),
    ]:
        expect_invalid(send_deletion(cluster, "a", filter={**condition, "$text": "refund"}), reason)


def test_exclusion_never_deletes_what_it_describes(cluster):
    documents = {
        "open": {"text": "spam - not keep, legal hold 12345", "metadata": {"status": "open", "Team": {"Name": "vip"}}},
        "quoting": {"text": "my search status:open team.name:vip"},
        "other": {"text": "spam"},
    }
    write_documents(cluster, "a", documents)
    for text in ("spam -vip, keep", "spam - keep", "spam not keep", 'spam !"legal hold"', "spam -12345,67890"):
        expect_invalid(send_deletion(cluster, "a", text=text, syntax="simple"), "If it is text, write")
    expect_invalid(send_deletion(cluster, "a", filter={"$not": {"$text": "keep vip"}}), "several words")
    for selection in (
        {"text": "spam -Status:open", "syntax": "simple"},
        {"filter": {"$not": {"$text": "status:open"}}},
    ):
        expect_invalid(send_deletion(cluster, "a", **selection), "which is a metadata key")
    result = send_deletion(cluster, "a", text="spam -team.name:vip", syntax="simple").require_success()
    assert (result["deleted"], result["undecided_ids"]) == (1, ["open"])


def test_match_in_the_metadata_or_in_another_encoding_is_undecided(cluster):
    documents = {
        "key": {"metadata": {"votes": {"jo@example.com": 1}}},
        "link": {"text": "https://shop.example/u?email=jo%40example.com"},
        "other": {"text": "Hi", "metadata": {"from": "al@example.com", "phone": 2025550143}},
        "value": {"text": "Hi", "metadata": {"cc": [{"address": "Jo@example.com"}]}},
        "written": {"text": "from jo@example.com", "metadata": {"from": "jo@example.com"}},
    }
    write_documents(cluster, "a", documents)
    for text, expected_ids in [
        ("hi -jo@example.com", ["value"]),
        ("hi -al", ["other"]),
        ("hi -exam", []),
        ("email -jo@example.com", ["link"]),
    ]:
        result = send_deletion(cluster, "a", text=text, syntax="simple", dry_run=True).require_success()
        assert result["undecided_ids"] == expected_ids, text
    for text, expected in [("jo@example.com", (1, ["key", "link", "value"])), ("202-555-0143", (0, ["other"]))]:
        result = send_deletion(cluster, "a", text=text).require_success()
        assert (result["deleted"], result["undecided_ids"]) == expected


def test_large_selection_stays_within_the_memory_limit():
    with Cluster(2) as cluster:
        cluster.create_collection(shards=64, replicas=1, multi_tenant=True)
        write_documents(cluster, "a", {str(index): {"text": "refund", "metadata": {"n": 0}} for index in range(200)})
        words = " ".join(f"w{index}" for index in range(100))
        response = send_deletion(cluster, "a", filter={"$or": [{"$text": words}] * 1000}, dry_run=True)
        expect_error(response, 413, "too_large")
        peaks = {node: cluster.read_memory_mib(node, "VmHWM") for node in (1, 2)}
        condition = {"$text": "refund", "n": {"$in": [0] * 190_000}}
        assert send_deletion(cluster, "a", filter=condition, dry_run=True).require_success()["matched"] == 200
        assert all(cluster.read_memory_mib(node, "VmHWM") - peak < 200 for node, peak in peaks.items())


@pytest.mark.parametrize("weight", [None, 0, 2], ids=["list", "zero_weights", "other_weights"])
def test_concurrent_large_selections_stay_within_the_memory_limit(weight):
    selection = {"text": "x", "filter": {"n": {"$in": [index % 60 for index in range(190_000)]}}}
    if weight is not None:
        weights = {f"f{index}" + "x" * 200: weight for index in range(63)}
        selection = {"field_weights": weights, "filter": {"$or": [{"$text": f"w{index}"} for index in range(600)]}}
    with Cluster(1, arguments=("--cores", "2", "--memory-limit", "512MiB")) as cluster, ThreadPoolExecutor(64) as pool:
        cluster.create_collection(shards=32, multi_tenant=True)
        write_documents(cluster, "a", {str(index): {"text": "x y"} for index in range(200)})
        responses = pool.map(lambda _: send_deletion(cluster, "a", dry_run=True, **selection), range(64))
        assert {response.status for response in responses} <= {200, 429}
        assert cluster.read_memory_mib(1, "VmHWM") < 512
        assert send_deletion(cluster, "a", dry_run=True, **selection).require_success()["matched"] == 0


def test_long_metadata_list_stays_within_the_memory_limit():
    with Cluster(1, arguments=("--cores", "2", "--memory-limit", "512MiB")) as cluster:
        cluster.create_collection(multi_tenant=True)
        log = {"text": "log", "metadata": {"samples": [0] * 500_000}}
        write_documents(cluster, "a", {"log": log, "jo@example.com": {}, "target": {"text": "jo@example.com"}})
        for text, expected_counts in [("jo@example.com", (1, 1)), ("0", (0, 1)), ("log -hold", (1, 0))]:
            result = send_deletion(cluster, "a", text=text, syntax="simple").require_success()
            assert (result["deleted"], result["undecided"]) == expected_counts


def test_replica_of_the_previous_release_decides_deletions_and_presence_alike():
    cluster = Cluster(3)
    cluster.binaries[3] = get_release_binary(5)
    with cluster:
        cluster.create_collection(shards=6, replicas=1, multi_tenant=True)
        documents = {f"held{index}": {"text": "spam", "metadata": {"tags": ["hold"]}} for index in range(60)}
        write_documents(cluster, "a", documents | {f"other{index}": {"text": "spam"} for index in range(60)})

        def count_matches(text):
            request = {"tenant": "a", "text": text, "syntax": "query", "consistency": "linearizable"}
            return cluster.send_checked(1, "POST", f"{COLLECTION}/count", request)["count"]

        def run_deletion(**options):
            result = send_deletion(cluster, "a", text="spam -hold", syntax="simple", **options).require_success()
            return result.get("matched", result.get("deleted")), result["undecided"]

        assert (count_matches("tags:*"), count_matches("text:*")) == (60, 120)
        assert run_deletion(dry_run=True) == run_deletion() == (60, 60)
        cluster.binaries[3] = cluster.binaries[1]
        cluster.restart_node(3)
        cluster.wait_until_upgraded()
        assert (count_matches("text:*"), run_deletion()) == (60, (0, 60))


def test_large_text_with_nested_encodings_fits_the_memory_and_is_read():
    escapes = "<p>log \\\\n a=3Db %2525252540 \\x40 (0) &amp; </p> "
    attachment = base64.b64encode(b"forwarded by jo@example.com").decode()
    words = " ".join(f"word{index % 999}" for index in range(200_000))
    text = escapes + base64.encodebytes(f"{escapes}{words} {attachment}".encode()).decode()
    with Cluster(1, arguments=["--cores=2", "--memory-limit=512MiB"]) as cluster:
        cluster.create_collection(multi_tenant=True)
        write_documents(cluster, "acme", {"large": {"text": text}, "small": {"text": "from jo@example.com"}})
        # One decoding for each address would take minutes.
        addresses = " ".join(["jo@example.com", *(f"absent{index}@example.com" for index in range(100))])
        body = send_deletion(cluster, "acme", text=addresses, operator="or", timeout_ms=58_000).require_success()
        assert (body["deleted"], body["undecided_ids"]) == (1, ["large"])
