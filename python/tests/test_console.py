"""The web console, in Chromium."""

import os
import re
import shutil
import signal
import time
from collections.abc import Iterator

import httpx
import pytest
from conftest import LocalCluster
from playwright.sync_api import Page, Route, expect, sync_playwright

from raftsearch import ApiError, BulkLine, Client

MARKUP = "<img src=x onerror=alert(1)> refund"


@pytest.fixture
def page(cluster: LocalCluster) -> Iterator[Page]:
    if not (browser_path := shutil.which("chromium")):
        pytest.skip("chromium is not on PATH")
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=browser_path).new_page(base_url=cluster.urls[0])
        expect.set_options(timeout=60_000)
        errors: list[Exception] = []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        assert errors == []


def test_pages_show_the_cluster_and_the_rankings(page: Page, client: Client, name: str) -> None:
    client.create_collection(name, 2, shards=5)
    session = client.open_collection(name).start_session()
    session.write_bulk([{"id": "a", "text": MARKUP, "vector": [0, 1]}, {"id": "b", "text": "parcel", "vector": [1, 0]}])
    page.goto("/console")
    page.get_by_label("Collection").fill(name)
    expect(page.locator("#zones button.up")).to_have_count(3)
    expect(page.locator("#shards button.healthy")).to_have_count(5)
    expect(page.locator("#charts")).to_contain_text("Searches: 0/s")

    page.get_by_role("link", name="Search").click()
    page.get_by_label("Text").fill("refund")
    page.get_by_label("Vector").fill("b")
    page.get_by_role("button", name="Search").click()
    expect(page.locator("#rankings li strong")).to_have_text(["a", "b", "a", "a", "b"])
    expect(page.locator("#rankings li p").first).to_have_text(MARKUP)
    expect(page.locator("#rankings img")).to_have_count(0)

    page.get_by_label("Filter").fill('{"n": {"$like": 1}}')
    page.get_by_role("button", name="Search").click()
    expect(page.locator("#search-error")).to_contain_text("$like")


def test_map_handles_90_nodes_and_512_shards(page: Page) -> None:
    states = ["down"] + ["up"] * 89
    nodes = [{"id": id, "zone": "abc"[id % 3], "state": state} for id, state in enumerate(states)]
    shards = []
    for shard in range(512):
        members = [(shard + step) % 90 for step in range(3)]
        replicas = [{"node": id, "state": "ready" if id else "down", "applied_index": 7} for id in members]
        shards.append({"shard": shard, "leader": members[0] or None, "replicas": replicas})
    page.route("**/v1/cluster", lambda route: route.fulfill(json={"nodes": nodes}))
    page.route("**/v1/collections", lambda route: route.fulfill(json={"collections": ["large"]}))
    page.route("**/shards", lambda route: route.fulfill(json={"shards": shards}))
    page.goto("/console")
    expect(page.locator("#legend span")).to_have_text(
        ["496 healthy", "0 lagging", "0 moving", "0 splitting", "0 recovering", "10 degraded", "6 leaderless"]
    )
    page.locator("#zones button.down").click()
    expect(page.locator("#shards button:not(.dimmed)")).to_have_count(16)
    expect(page.locator("#zones button.down")).to_be_focused()


def test_page_of_another_origin_cannot_write(page: Page, cluster: LocalCluster, client: Client, name: str) -> None:
    client.create_collection(name, 2, shards=1)
    script = (
        """([url, id]) => fetch(url, {method: "POST", mode: "no-cors", body: JSON.stringify({id})}).then(() => {})"""
    )
    page.goto("/health")
    for url, id in [(cluster.urls[0], "same origin"), (cluster.urls[1], "other origin")]:
        page.evaluate(script, [f"{url}/v1/collections/{name}/bulk", id])
        assert (client.open_collection(name).get(id) is not None) == (id == "same origin")


def open_console(page: Page, collection: str, url: str = "/console") -> None:
    page.goto(url)
    page.get_by_label("Collection").fill(collection)


def submit_search(page: Page, **fields: str) -> None:
    for field, value in fields.items():
        page.locator(f"[name={field}]").fill(value)
    page.get_by_role("button", name="Search").click()


def expect_unknown_state(page: Page) -> None:
    expect(page.locator("#health")).to_contain_text("Status unknown")
    expect(page.locator(".green, #zones button, #shards button")).to_have_count(0)
    expect(page.locator("#shard-details")).to_be_hidden()
    expect(page.locator("#charts")).not_to_contain_text(re.compile(r": \d"))


def test_state_is_unknown_while_the_node_is_paused_or_dead(page: Page, private_cluster: LocalCluster) -> None:
    page.goto(f"{private_cluster.urls[0]}/console")
    expect(page.locator("#health")).to_contain_text("Green")
    expect(page.get_by_text("No collections yet")).to_be_visible()
    Client(private_cluster.urls).create_collection("tickets", 2, shards=3)
    expect(page.locator("#shards button.healthy")).to_have_count(3)
    expect(page.get_by_text("No collections yet")).to_be_hidden()

    os.kill(private_cluster.process_ids[0], signal.SIGSTOP)
    try:
        expect_unknown_state(page)
    finally:
        os.kill(private_cluster.process_ids[0], signal.SIGCONT)
    expect(page.locator(".green, #zones .up, #shards .healthy")).to_have_count(7)

    os.kill(private_cluster.process_ids[0], signal.SIGKILL)
    expect_unknown_state(page)
    expect(page.locator("#health")).to_contain_text("does not respond")


def test_health_covers_all_collections_and_a_pinned_shard_stays_current(
    page: Page, private_cluster: LocalCluster
) -> None:
    client = Client(private_cluster.urls)
    client.create_collection("replicated", 2, shards=3)
    client.create_collection("unreplicated", 2, shards=3, replicas=1)
    open_console(page, "replicated", f"{private_cluster.urls[0]}/console")
    page.get_by_label("Shard number").fill("3")
    expect(page.locator("#shard-details")).to_have_text("There is no shard 3.")
    page.locator("#shards button").nth(2).click()
    page.locator("#shards button").nth(0).hover()
    os.kill(private_cluster.process_ids[2], signal.SIGKILL)
    expect(page.locator("#shard-details")).to_have_text(re.compile(r"Shard 2: .*node 3 \(down\)"))
    expect(page.locator("#health.red")).to_contain_text("unreplicated")


def test_failed_searches_and_a_dropped_collection_are_shown(page: Page, client: Client, name: str) -> None:
    client.create_collection(name, 2, shards=2)
    open_console(page, name)
    expect(page.locator("#shards button.healthy")).to_have_count(2)
    successes, failures = (page.locator("#charts h3").nth(index) for index in range(2))
    expect(failures).to_have_text("Failed searches: 0/s peak 0/s")
    for _ in range(6):
        with pytest.raises(ApiError):
            client.open_collection(name).search(vector=[1])
    expect(failures).not_to_contain_text("peak 0/s")
    expect(successes).to_have_text("Searches: 0/s peak 0/s")

    client.drop_collection(name)
    expect(page.locator("#shards-error")).to_contain_text(name)
    expect(page.locator("#shards button")).to_have_count(0)
    expect(page.locator("#zones button.up")).to_have_count(3)


def test_hits_have_field_names_exact_integers_a_total_and_pages(page: Page, client: Client, name: str) -> None:
    client.create_collection(name, 2, shards=1)
    client.open_collection(name).write_bulk(
        BulkLine(id=f"{n:02}", text={"subject": "refund"}, metadata={"order": 2**63 + n}) for n in range(12)
    )
    open_console(page, name, "/console#search")
    submit_search(page, text="refund")
    expect(page.locator("#rankings h2")).to_contain_text("10 of 12")
    expect(page.locator("#rankings li p").first).to_have_text("subject: refund")
    page.get_by_role("button", name="Next").click()
    expect(page.locator("#rankings strong")).to_have_text(["10", "11"])
    expect(page.get_by_role("button", name="Next")).to_be_disabled()

    submit_search(page, text="", filter=f'{{"order": {2**63 + 1}}}')
    expect(page.locator("#rankings li")).to_contain_text([f'{{"order":{2**63 + 1}}}'])
    submit_search(page, filter="status: open")
    expect(page.locator("#search-error")).to_contain_text("Filter must be a JSON object")


def test_slow_response_does_not_replace_a_later_one(page: Page, client: Client, name: str) -> None:
    client.create_collection(name, 2, shards=1, multi_tenant=True)
    client.open_collection(name).write_bulk(BulkLine(id=id, tenant=id, text="refund") for id in ["slow", "fast"])
    held_routes: list[Route] = []
    page.route("**/search", lambda route: held_routes.append(route), times=1)
    open_console(page, name, "/console#search")
    with page.expect_request("**/search"):
        submit_search(page, text="refund", tenant="slow")
    submit_search(page, tenant="fast")
    expect(page.locator("#rankings strong")).to_have_text(["fast"])
    held_routes[0].fulfill(response=held_routes[0].fetch())
    page.wait_for_timeout(500)
    expect(page.locator("#rankings strong")).to_have_text(["fast"])
    expect(page.locator("#search-scope")).to_contain_text("tenant fast")


def test_key_is_sent_only_over_https(page: Page, cluster: LocalCluster) -> None:
    sent_keys: set[tuple[str, str]] = set()

    def require_key(route: Route) -> None:
        scheme, _, target = route.request.url.partition(":")
        if key := route.request.headers.get("authorization"):
            sent_keys.add((scheme, key))
        if key or "/console" in target:
            route.fulfill(response=route.fetch(url=f"http:{target}"))
        else:
            route.fulfill(status=401, json={"error": {"code": "unauthenticated", "message": "scripted"}})

    page.route("**/*", require_key)
    page.goto("/console")
    expect(page.locator("#https-notice")).to_be_visible()
    expect(page.get_by_label("API key")).to_be_hidden()
    # A password manager may fill a hidden field.
    page.get_by_label("API key").evaluate("input => input.value = 'secret'")
    with page.expect_response("**/v1/cluster/health"):
        pass
    page.locator("#https-link").click()
    page.get_by_label("API key").fill("secret")
    expect(page.locator("#zones button.up")).to_have_count(3)
    expect(page.locator("#first-steps .credentials:not([hidden])").last).to_contain_text("Authorization")
    page.unroute_all(behavior="ignoreErrors")
    assert sent_keys == {("https", "Bearer secret")}


def test_fused_pages_continue_past_the_rank_window(page: Page, client: Client, name: str) -> None:
    client.create_collection(name, 2, shards=1)
    client.open_collection(name).write_bulk(
        BulkLine(id=str(index), text="parcel" if index else "refund", vector=[60, index]) for index in range(70)
    )
    open_console(page, name, "/console#search")
    submit_search(page, text="refund", vector="[1, 0]")
    fused = page.locator("#rankings section", has_text="Fused")
    for start in (11, 21, 31, 41):
        fused.get_by_role("button", name="Next").click()
        fused.locator(f"ol[start='{start}']").wait_for()
    assert fused.get_by_role("button", name="Next").is_enabled()


@pytest.mark.parametrize("change", ["key", "drop", "replacement"])
def test_outdated_hits_are_cleared(page: Page, client: Client, name: str, change: str) -> None:
    client.create_collection(name, 2, shards=1)
    client.open_collection(name).write_bulk([BulkLine(id="1", text="refund")])
    open_console(page, name, "/console#search")
    submit_search(page, text="refund")
    page.locator("#rankings li").wait_for()
    if change == "key":
        # The field is hidden on a cluster without credentials.
        page.get_by_label("API key").evaluate("input => input.value = 'another'")
        for event in ("input", "change"):
            page.get_by_label("API key").dispatch_event(event)
    elif change == "drop":
        client.drop_collection(name)
    else:
        page.route("**/v1/collections/**", lambda route: route.abort())
        client.drop_collection(name)
        client.create_collection(name, 2, shards=1)
        page.unroute_all()
    expect(page.locator("#rankings li")).to_have_count(0, timeout=5000)


def test_next_page_is_refused_after_the_alias_moves(page: Page, client: Client, name: str) -> None:
    for suffix in ("old", "new"):
        client.create_collection(f"{name}-{suffix}", 2, shards=1)
        lines = [BulkLine(id=f"{suffix}-{index:02}", text="refund") for index in range(12)]
        client.open_collection(f"{name}-{suffix}").write_bulk(lines)
    client.set_alias(name, f"{name}-old")
    # The periodic check would clear the hits before the click.
    page.route("**/resolve_tokens", lambda route: route.abort())
    open_console(page, name, "/console#search")
    submit_search(page, text="refund")
    expect(page.locator("#rankings strong").first).to_contain_text("old")
    client.set_alias(name, f"{name}-new")
    page.get_by_role("button", name="Next").click()
    page.locator("#search-error:not(:empty), ol[start='11']").wait_for()
    assert "new" not in page.inner_text("#rankings")
    expect(page.locator("#search-error")).to_contain_text("Search again")
    submit_search(page)
    expect(page.locator("#rankings strong").first).to_contain_text("new")


def test_first_collection_is_not_inserted_into_the_focused_field(page: Page) -> None:
    names: list[str] = []
    page.route("**/v1/collections", lambda route: route.fulfill(json={"collections": names}))
    page.goto("/console")
    page.get_by_label("Collection").focus()
    names.append("tickets")
    expect(page.locator("#collections option")).to_have_count(1)
    assert page.get_by_label("Collection").input_value() == ""


def test_map_is_not_dimmed_after_the_selected_node_leaves(page: Page) -> None:
    nodes = [{"id": id, "zone": "a", "state": "up"} for id in (1, 2)]
    shard = {"shard": 0, "leader": 1, "replicas": [{"node": 1, "state": "ready", "applied_index": 7}]}
    page.route("**/v1/cluster", lambda route: route.fulfill(json={"nodes": nodes}))
    page.route("**/v1/collections", lambda route: route.fulfill(json={"collections": ["tickets"]}))
    page.route("**/shards", lambda route: route.fulfill(json={"shards": [shard]}))
    page.goto("/console")
    page.locator("#zones button").nth(1).dispatch_event("click")
    page.locator("#shards .dimmed").wait_for()
    nodes.pop()
    page.locator("#zones button").nth(1).wait_for(state="detached")
    expect(page.locator("#shards .dimmed")).to_have_count(0, timeout=3000)


def test_click_survives_a_refresh_of_the_map(page: Page, client: Client, name: str) -> None:
    client.create_collection(name, 2, shards=2)
    open_console(page, name)
    expect(page.locator("#shard-summary")).to_contain_text(name)
    page.locator("#shards button").nth(1).hover()
    page.mouse.down()
    for _ in range(2):
        with page.expect_response("**/shards"):
            pass
    page.mouse.up()
    assert page.get_by_label("Shard number").input_value() == "1"


def test_failed_listing_of_collections_shows_its_cause(page: Page) -> None:
    error = {"error": {"code": "unavailable", "message": "no majority"}}
    page.route("**/v1/collections", lambda route: route.fulfill(status=503, json=error))
    page.goto("/console")
    expect(page.locator("#cluster-page")).to_contain_text("no majority")


def test_key_outside_ascii_is_named_as_the_cause(page: Page) -> None:
    page.goto("/console")
    page.get_by_label("API key").evaluate("input => input.value = 'secret\\u2026'")
    expect(page.locator("#health")).to_contain_text("The API key has a character")


@pytest.mark.parametrize("text", ["refund", ""])
def test_next_page_skips_no_hit_after_a_deletion(page: Page, client: Client, name: str, text: str) -> None:
    client.create_collection(name, 2, shards=1)
    client.open_collection(name).write_bulk(BulkLine(id=f"{index:02}", text="refund") for index in range(12))
    open_console(page, name, "/console#search")
    submit_search(page, text=text)
    expect(page.locator("#rankings li")).to_have_count(10)
    client.open_collection(name).delete("00")
    page.get_by_role("button", name="Next").click()
    expect(page.locator("#rankings strong")).to_have_text(["10", "11"], timeout=10_000)
    page.get_by_role("button", name="Previous").click()
    expect(page.locator("#rankings strong").first).to_have_text("01")


def test_tenant_key_is_not_told_that_the_cluster_is_empty(page: Page) -> None:
    error = {"error": {"code": "forbidden", "message": "scripted"}}
    page.route("**/v1/cluster/health", lambda route: route.fulfill(status=403, json=error))
    page.route("**/v1/collections", lambda route: route.fulfill(json={"collections": []}))
    page.goto("/console")
    expect(page.locator("#collections-error")).to_contain_text("Enter a name", timeout=10_000)
    expect(page.get_by_text("No collections yet")).to_be_hidden()


def test_refused_bulk_lines_count_as_failed_writes(page: Page, client: Client, name: str) -> None:
    client.create_collection(name, 2, shards=1)
    open_console(page, name)
    failures = page.locator("#charts h3", has_text="Failed writes")
    expect(failures).to_have_text("Failed writes: 0/s peak 0/s")
    assert page.request.post(f"/v1/collections/{name}/bulk", data='{"id": "1", "vector": [1]}\n' * 20).ok
    expect(failures).not_to_contain_text("peak 0/s", timeout=15_000)


def test_id_of_a_document_with_only_chunk_vectors_finds_neighbors(page: Page, client: Client, name: str) -> None:
    client.create_collection(name, 2, shards=1)
    client.open_collection(name).write_bulk(
        [{"id": "a", "chunks": [{"id": "1", "text": "refund", "vector": [1, 0]}]}, {"id": "b", "vector": [1, 1]}]
    )
    open_console(page, name, "/console#search")
    submit_search(page, vector="a")
    page.locator("#search-error:not(:empty), #rankings section").wait_for()
    assert page.inner_text("#search-error") == ""
    assert "b" in [text.strip() for text in page.locator("#rankings strong").all_inner_texts()]


def test_polls_of_the_page_do_not_count_as_searches(page: Page, client: Client, name: str) -> None:
    client.create_collection(name, 2, shards=1)
    open_console(page, name, "/console#search")
    submit_search(page, text="refund")
    page.locator("#rankings section").wait_for()

    def count_searches() -> int:
        pattern = r'^raftsearch_http_requests_total\{operation="search".* (\d+)$'
        return sum(map(int, re.findall(pattern, page.request.get("/metrics").text(), re.MULTILINE)))

    initial_count = count_searches()
    for _ in range(4):
        with page.expect_response("**/metrics"):
            pass
    assert count_searches() == initial_count


def test_vector_without_brackets_gets_a_message_on_vectors(page: Page, client: Client, name: str) -> None:
    client.create_collection(name, 2, shards=1)
    open_console(page, name, "/console#search")
    submit_search(page, vector="0.1, 0.2")
    assert "vector" in page.locator("#search-error:not(:empty)").inner_text().lower()


def test_full_last_page_has_no_next_page(page: Page, client: Client, name: str) -> None:
    client.create_collection(name, 2, shards=1)
    client.open_collection(name).write_bulk(BulkLine(id=str(index), text="refund") for index in range(10))
    open_console(page, name, "/console#search")
    submit_search(page, text="refund")
    page.locator("#rankings h2", has_text="10 of 10").wait_for()
    assert page.get_by_role("button", name="Next").is_disabled()


def test_reload_keeps_the_selected_collection(page: Page) -> None:
    page.route("**/v1/collections", lambda route: route.fulfill(json={"collections": ["articles", "tickets"]}))
    open_console(page, "tickets")
    page.reload()
    page.locator("#collections option").first.wait_for(state="attached")
    assert page.get_by_label("Collection").input_value() == "tickets"


def test_path_with_a_trailing_slash_opens_the_page(page: Page) -> None:
    assert page.request.get("/console/").status == 200


def test_recovering_replica_of_a_restarted_node_is_not_shown_as_moving(page: Page) -> None:
    states = {1: "ready", 2: "ready", 3: "recovering"}
    replicas = [{"node": node, "state": state, "applied_index": 7} for node, state in states.items()]
    page.route("**/v1/collections", lambda route: route.fulfill(json={"collections": ["tickets"]}))
    page.route(
        "**/shards", lambda route: route.fulfill(json={"shards": [{"shard": 0, "leader": 1, "replicas": replicas}]})
    )
    page.goto("/console")
    page.locator("#shards button").wait_for()
    assert "1 moving" not in page.inner_text("#legend")
    assert "1 recovering" in page.inner_text("#legend")


def test_map_shows_a_split_without_an_alarm_and_with_a_steady_total(page: Page) -> None:
    def create_shard(shard: int, state: str = "ready", **fields: object) -> dict[str, object]:
        replicas = [{"node": node, "state": state, "applied_index": 7} for node in (1, 2, 3)]
        size = {"leader": 1, "documents": 10, "bytes": 1 << 20, "load": 0} if state == "ready" else {"leader": None}
        return {"shard": shard, "replicas": replicas, **size, **fields}

    shards = [create_shard(0), create_shard(1, transition="moving")]
    page.route("**/shards", lambda route: route.fulfill(json={"shards": shards}))
    open_console(page, "tickets")
    expect(page.locator("#shard-loads")).to_contain_text("In total: 2.0 MiB")
    shards[:1] = [create_shard(shard, "recovering", transition="splitting") for shard in (2, 3)]
    expect(page.locator("#shards button")).to_have_count(3)
    expect(page.locator("#shards button")).to_have_class(
        [re.compile(it) for it in ["splitting"] * 2 + ["moving"]], timeout=5000
    )
    expect(page.locator("#shard-loads")).to_contain_text("In total before the split: 2.0 MiB")
    shards[:2] = [create_shard(2, "down", transition="splitting"), create_shard(3, "recovering")]
    expect(page.locator("#shards .leaderless")).to_have_count(2)
    expect(page.locator("#shard-loads")).to_contain_text("Without the 2 shards that report no size: 1.0 MiB")


def test_banner_and_total_follow_the_map_after_splits(page: Page, private_cluster: LocalCluster) -> None:
    def has_total_of_shards(expected_shards: list[int]) -> bool:
        shards = httpx.get(f"{private_cluster.urls[0]}/v1/collections/tickets/shards", timeout=60).json()["shards"]
        if [shard["shard"] for shard in shards if "bytes" in shard] != expected_shards:
            return False
        total = page.locator("#shard-loads", has_text="In total: ").inner_text(timeout=60_000)
        return float(total.split()[2]) == pytest.approx(sum(shard["bytes"] for shard in shards) / 2**20, abs=0.06)

    def wait_for_total(expected_shards: list[int]) -> None:
        """The sizes change in the background, while memtables grow in steps and free their replaced buffers."""
        deadline = time.monotonic() + 60
        while not has_total_of_shards(expected_shards):
            assert time.monotonic() < deadline, page.locator("#shard-loads").inner_text()
            page.wait_for_timeout(100)

    client = Client(private_cluster.urls, retry_timeout=60)
    client.create_collection("tickets", 512, shards=1)
    client.open_collection("tickets").write_bulk(BulkLine(id=str(id), vector=[id + 1] * 512) for id in range(2000))
    open_console(page, "tickets", f"{private_cluster.urls[0]}/console")
    wait_for_total([0])
    client.split_shard("tickets", client.split_shard("tickets", 0)[0])
    expect(page.locator("#shards .healthy")).to_have_count(3)
    wait_for_total([2, 3, 4])
    os.kill(private_cluster.process_ids[2], signal.SIGKILL)
    expect(page.locator("#shards .degraded")).to_have_count(3)
    expect(page.locator("#health.yellow")).to_contain_text('3 shards of collection "tickets", starting with [2, 3, 4]')


def test_charts_count_the_written_and_the_failed_lines_of_a_bulk(page: Page, client: Client, name: str) -> None:
    client.create_collection(name, 2, shards=1)
    open_console(page, name)
    writes, failures = (page.locator("#charts h3").nth(index) for index in (3, 4))
    expect(failures).to_have_text("Failed writes: 0/s peak 0/s")
    assert page.request.post(f"/v1/collections/{name}/bulk", data='{"id": "1"}\n' * 70 + '{"id": []}\n' * 30).ok
    for heading in (writes, failures):
        expect(heading).not_to_contain_text("peak 0/s", timeout=15_000)
    expect(writes).to_contain_text("Writes")


@pytest.mark.parametrize(("document_count", "last_page_start"), [(10, 1), (20, 11), (21, 21)])
def test_each_ranking_ends_with_its_last_hit(
    page: Page, client: Client, name: str, document_count: int, last_page_start: int
) -> None:
    client.create_collection(name, 2, shards=1)
    lines = [BulkLine(id=str(id), text="refund", vector=[9, id]) for id in range(document_count)]
    client.open_collection(name).write_bulk([*lines, {"id": "a", "chunks": [{"id": "1", "vector": [1, 0]}]}])
    open_console(page, name, "/console/#search")
    submit_search(page, text="refund", vector="a")
    expect(page.locator("#rankings section")).to_have_count(3, timeout=15_000)
    for section in page.locator("#rankings section").all():
        for start in range(11, last_page_start + 1, 10):
            section.get_by_role("button", name="Next").click()
            section.locator(f"ol[start='{start}']").wait_for()
        assert section.get_by_role("button", name="Next").is_disabled()
