"""A node on the data directory of each release gives the responses that the release gave."""

import base64
import json
import shutil
import zlib

import pytest

from support.assertions import (
    check_json_is_equal,
    expect_success,
    load_lines,
    search_ids,
    send_search,
    wait_for_success,
)
from support.cluster import Cluster
from support.single_node_archives import ARCHIVE_DIRECTORY, ARTICLES, TICKETS, ArchiveNode, generate_vector
from support.system import BINARY, get_release_binary

RELEASED_VERSIONS = [1, 2, 3, 4, 5]


def list_ids(response):
    return [hit["id"] for hit in response["hits"]]


def extend_body(request, **fields):
    return {**request, "body": {**request["body"], **fields}}


def remove_fields(hits, is_removed):
    """Return `hits` in order of id, without the fields whose names `is_removed` accepts."""
    hits = sorted(hits, key=lambda hit: hit["id"])
    return [{name: value for name, value in hit.items() if not is_removed(name)} for hit in hits]


def remove_ranks(response, names=("hits",)):
    """Remove the order and the scores that version 4 changes from the lists of hits under `names`."""
    hits = {name: remove_fields(response[name], lambda field: field in ("score", "keyword_score")) for name in names}
    return response | hits


def decode_feed_positions(cursor):
    """Return the fields of a `FeedCursor` that precede its histories. They are in the postcard format."""
    content = base64.urlsafe_b64decode(cursor + "==")
    assert content[0] == 1 and zlib.crc32(content[:-4]).to_bytes(4, "little") == content[-4:], cursor
    remaining_bytes = iter(content[1:-4])

    def read_integer():
        byte = next(remaining_bytes)
        return byte if byte < 128 else byte - 128 + 128 * read_integer()

    def read_optional(read_value):
        return read_value() if next(remaining_bytes) else None

    return {
        "collection": read_integer(),
        "first_group": read_integer(),
        "tenant": read_optional(lambda: [next(remaining_bytes) for _ in range(read_integer())]),
        "next_shard": read_integer(),
        "positions": [(read_integer(), read_optional(read_integer), read_integer()) for _ in range(read_integer())],
    }


def search_with_key_filter(node, request):
    """Releases before version 3 score a key's search as one that has the key's filter in its body.

    Return the response to that one, after checking that the key finds the same documents.
    """
    key_filter = node.send_as_admin("GET", "/v1/keys")["keys"][0]["filter"]
    filtered = extend_body(request, filter=key_filter) | {"api_key": None}

    def send_both(**fields):
        return [node.send_recorded(extend_body(search, **fields)) for search in (request, filtered)]

    actual, expected = send_both(sort=[{"score": "asc"}], track_total_hits=True)
    assert isinstance(actual["hits"], list)
    check_json_is_equal(actual, expected, request)
    responses = send_both(limit=expected["total_hits"])
    actual, expected = (remove_fields(body["hits"], lambda name: name.endswith("score")) for body in responses)
    check_json_is_equal(actual, expected, request)
    return node.send_recorded(filtered)


def replace_feed_cursor(node, request, actual, expected):
    """Feed cursors have the same positions, but the histories of a longer log. Both must continue the feed."""
    path, cursors = request["path"].partition("cursor=")[0], (actual["cursor"], expected["cursor"])
    changes, recorded_changes = (node.send_as_admin("GET", f"{path}cursor={cursor}")["changes"] for cursor in cursors)
    check_json_is_equal(changes, recorded_changes, request)
    assert decode_feed_positions(actual["cursor"]) == decode_feed_positions(expected["cursor"])
    actual["cursor"] = expected["cursor"]


def replace_hit_cursors(node, request, actual, expected):
    """A cursor is opaque, so the recorded one and the new one must both continue the recorded page."""
    recorded_ids = list_ids(expected)
    for index, (hit, recorded_hit) in enumerate(zip(actual["hits"], expected["hits"], strict=True)):
        if "cursor" in hit and hit["cursor"] != recorded_hit["cursor"]:
            cursors = (recorded_hit["cursor"], hit["cursor"])
            recorded_page, page = (node.send_recorded(extend_body(request, search_after=cursor)) for cursor in cursors)
            check_json_is_equal(page, recorded_page, f"{request} after {cursors[0]}")
            ids, earlier_ids, later_ids = list_ids(page), recorded_ids[: index + 1], recorded_ids[index + 1 :]
            assert ids[: len(later_ids)] == later_ids and set(ids).isdisjoint(earlier_ids), (index, recorded_ids)
            hit["cursor"] = recorded_hit["cursor"]


def check_exchange(node, request, expected, is_purged):
    actual = node.send_recorded(request)
    if not isinstance(expected, dict):
        assert actual == expected, request
        return
    # A purge expires a feed cursor only for a reader that lacks a deletion and asks for it.
    if is_purged and expected.get("changes") and expected["changes"][0]["op"] == "delete":
        assert actual == "cursor_expired"
        assert node.send_as_admin("GET", f"{request['path']}&include_deletions=false")["changes"] == []
        return
    if node.version < 3 and request.get("api_key") and "hits" in expected:
        actual = search_with_key_filter(node, request)
    assert isinstance(actual, dict), request
    # Later releases may add fields to a response.
    actual = {name: value for name, value in actual.items() if name in expected}
    if "changes" in expected and actual["cursor"] != expected["cursor"]:
        replace_feed_cursor(node, request, actual, expected)
    if "hits" in expected:
        replace_hit_cursors(node, request, actual, expected)
        # Version 3 is the last one with the recorded scores.
        if node.version < 4 and isinstance(request["body"].get("text"), str):
            actual, expected = (remove_ranks(response) | {"cursor": None} for response in (actual, expected))
    check_json_is_equal(actual, expected, request)


def check_recorded_responses(node, is_purged):
    for exchange in node.read_recording("exchanges.json"):
        check_exchange(node, exchange["request"], exchange["response"], is_purged)
    check_json_is_equal(node.read_documents(), node.read_recording("documents.json"))


@pytest.mark.parametrize("is_held", [True, False])
@pytest.mark.parametrize("version", RELEASED_VERSIONS)
def test_node_gives_the_recorded_responses_before_and_after_a_rewrite(version, is_held):
    with ArchiveNode(version, is_held=is_held) as node:
        check_recorded_responses(node, is_purged=False)
        for collection in (TICKETS, ARTICLES):
            node.send_as_admin("POST", f"{collection}/purge", {})
        node.stop_node(1)
        node.start_all_nodes()
        check_recorded_responses(node, is_purged=True)


@pytest.mark.parametrize("version", [1, 2, 3])
def test_archive_of_an_earlier_ranking_has_the_scores_that_the_previous_release_gives_it(version):
    def list_hits(binary):
        with ArchiveNode(version, binary=binary) as node:
            node.wait_until_upgraded()
            requests = [it["request"] for it in node.read_recording("exchanges.json") if "hits" in it["response"]]
            requests = [it for it in requests if "search_after" not in it["body"]]
            return [node.send_recorded(request)["hits"] for request in requests]

    expected = list_hits(get_release_binary(4))
    assert any(expected)
    check_json_is_equal(list_hits(BINARY), expected)


@pytest.mark.parametrize("version", RELEASED_VERSIONS)
def test_approximate_search_finds_the_neighbors_in_vector_lists(version):
    def search_neighbors(seed, is_exact):
        request = {"tenant": "acme", "vector": generate_vector(seed), "exact": is_exact}
        return set(list_ids(node.send_as_admin("POST", f"{TICKETS}/search", request)))

    with ArchiveNode(version) as node:
        seeds = range(10_000, 10_020)
        found_count = sum(len(search_neighbors(seed, True) & search_neighbors(seed, False)) for seed in seeds)
        assert found_count >= 190, f"{found_count} of 200"


@pytest.mark.parametrize("version", RELEASED_VERSIONS)
def test_backup_restores_and_takes_an_increment(version):
    with ArchiveNode(version) as source:
        source.run_subcommand("backup", "backup")
        for option in ("--backup=2", "--backup=3"):
            with ArchiveNode() as target:
                target.run_subcommand("restore", source.directory / "backup", option)
                check_json_is_equal(target.read_documents(), source.read_recording("documents.json"), option)


class FirstReleaseNode(Cluster):
    def prepare_directories(self):
        shutil.copytree(ARCHIVE_DIRECTORY / "directory-1/node", self.get_data_directory(1))


def test_directory_of_format_version_1_gives_its_recorded_answers():
    tenants = ("acme", "globex")

    def search_tenant(tenant):
        request = {"tenant": tenant, "text": "refund 返金 7", "vector": [1, 4], "filter": {"priority": {"$ne": 1}}}
        request |= {"limit": 50, "include_vector": True}
        return wait_for_success(lambda: send_search(node, TICKETS, request))["hits"]

    def collect_answers():
        answers = {tenant: search_tenant(tenant) for tenant in tenants}
        return answers | {"document_count": expect_success(node.send(1, "GET", TICKETS))["document_count"]}

    expected = json.loads((ARCHIVE_DIRECTORY / "directory-1/answers.json").read_bytes())
    with FirstReleaseNode(1) as node:
        # The first release had other scores.
        check_json_is_equal(remove_ranks(collect_answers(), tenants), remove_ranks(expected, tenants))
        tokens = load_lines(node, TICKETS, [{"tenant": "acme", "id": "new", "text": "upgrade"}])
        assert search_ids(node, TICKETS, {"tenant": "acme", "text": "upgrade", "tokens": tokens}) == ["new"]
