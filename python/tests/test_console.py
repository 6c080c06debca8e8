"""The web console, in Chromium."""

import shutil
from collections.abc import Iterator

import pytest
from conftest import LocalCluster
from playwright.sync_api import Page, expect, sync_playwright

from raftsearch import Client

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
        ["496 healthy", "0 lagging", "0 moving", "10 degraded", "6 leaderless"]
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
