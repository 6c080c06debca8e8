"""Open bugs of keyed writes through an alias that has moved."""

import time
from concurrent.futures import ThreadPoolExecutor
from uuid import uuid4

import pytest

from support.cluster import Cluster
from support.requests import encode_lines

ALIAS_PATH = "/v1/collections/current"


def move_alias_to_new_collection(cluster, name):
    cluster.create_collection(name, shards=4)
    cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": name})


@pytest.mark.xfail(raises=AssertionError, reason="the record of an idempotency key does not name its alias")
def test_first_write_through_a_moved_alias_applies_although_another_alias_used_its_key():
    with Cluster(1) as cluster:
        for name in ("old", "new"):
            move_alias_to_new_collection(cluster, name)
        cluster.send_checked(1, "PUT", "/v1/aliases/previous", {"collection": "old"})
        for name in ("previous", "current"):
            cluster.send_checked(1, "PUT", f"/v1/collections/{name}/documents/1", {}, headers={"Idempotency-Key": "1"})
        assert list(cluster.scroll_documents(ALIAS_PATH)) == ["1"]


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a lookup that a drop interrupts fails its write")
def test_keyed_writes_through_an_alias_succeed_while_its_old_collection_is_dropped():
    body, errors = encode_lines({"id": str(id)} for id in range(9)), []
    with Cluster() as cluster, ThreadPoolExecutor(7) as pool:

        def replace_collections():
            for index in range(100):
                move_alias_to_new_collection(cluster, f"tickets{index + 1}")
                time.sleep(0.2)  # Writes that began before the move end meanwhile.
                cluster.send_checked(1, "DELETE", f"/v1/collections/tickets{index}")
                if errors:
                    return

        def write_until_done(node):
            while not replacement.done():
                headers = {"Idempotency-Key": uuid4().hex}
                items = cluster.send_checked(node, "POST", f"{ALIAS_PATH}/bulk", body, headers=headers)["items"]
                errors.extend(item["error"] for item in items if "error" in item)

        move_alias_to_new_collection(cluster, "tickets0")
        replacement = pool.submit(replace_collections)
        list(pool.map(write_until_done, cluster.nodes * 2))
        replacement.result()
        assert not errors
