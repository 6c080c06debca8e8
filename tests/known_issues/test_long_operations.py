"""Open bugs of long operations that make no progress, or stop another tenant's."""

import contextlib
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.backups import back_up, restore_backup
from support.cluster import Cluster
from support.system import poll_until
from support.tenants import ROUTED, list_span


@pytest.mark.xfail(raises=AssertionError, reason="each attempt scans the shard from its first id")
def test_repeated_deletion_by_text_continues_its_scan():
    generator = random.Random(1)
    words = ["".join(chr(0xAC00 + 7 * generator.randrange(400)) for _ in range(6)) for _ in range(220)]
    with Cluster(1, arguments=("--cores", "1")) as cluster:
        collection = cluster.create_collection()
        for start in range(0, 6000, 1000):
            cluster.write_bulk(collection, [{"id": id, "text": " ".join(words)} for id in range(start, start + 1000)])
        cluster.write_bulk(collection, [{"id": "last", "text": "from jo@example.com"}])
        path, request = f"{collection}/delete_by_query", {"text": "jo@example.com"}

        def measure_scan_ms():
            """Return CPU time, which other processes on the machine do not inflate."""
            initial_ticks = cluster.read_cpu_ticks(1)
            cluster.send_checked(1, "POST", path, {**request, "dry_run": True}, timeout=120)
            return 10 * (cluster.read_cpu_ticks(1) - initial_ticks)

        request["timeout_ms"] = min(measure_scan_ms() for _ in range(3)) // 5
        responses = (cluster.send(1, "POST", path, request) for _ in range(20))
        assert any(response.status == 200 for response in responses), cluster.send(1, "POST", path, request)
        assert cluster.send(1, "GET", f"{collection}/documents/last").status == 404


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="random jitter of searches shrinks the bulk budget")
def test_light_load_does_not_stall_restores(tmp_path):
    with Cluster() as cluster, ThreadPoolExecutor(4) as executor:
        collection, is_finished = cluster.create_collection(shards=32, **ROUTED), threading.Event()
        cluster.write_bulk(collection, [{"id": id, "tenant": f"t{id % 300}", "text": "card"} for id in range(9000)])
        back_up(cluster, tmp_path)

        def write_and_search(id):
            while not is_finished.wait(0.04):
                write = cluster.send(1, "PUT", f"{collection}/documents/{id}?tenant=t1", {"text": "refund"})
                if write.status == 200:
                    search = {"tenant": "t1", "text": "refund", "tokens": [write.body["token"]]}
                    cluster.send(1, "POST", f"{collection}/search", search)

        def restore_copies(names, timeout):
            deadline = time.monotonic() + timeout
            with contextlib.suppress(subprocess.TimeoutExpired):
                for name in names:
                    options = ("--collection=tickets", f"--as={name}")
                    restore_backup(cluster, tmp_path, *options, timeout=deadline - time.monotonic())
            return timeout - (deadline - time.monotonic())

        max_seconds = min(10 * restore_copies(["a", "b"], 120) + 5, 30)
        try:
            for id in range(4):
                executor.submit(write_and_search, id)
            time.sleep(3)
            assert restore_copies(["c", "d"], max_seconds) < max_seconds
        finally:
            is_finished.set()


@pytest.mark.xfail(raises=AssertionError, reason="a shard has one expiry position for the deletions of all tenants")
def test_tenant_deletion_keeps_the_feed_cursor_of_another_tenant():
    generator = random.Random(1)
    with Cluster(1) as cluster:
        collection = cluster.create_collection(shards=256, **ROUTED)  # Each shard keeps 256 KiB of deletions.
        span, names = list_span(cluster, collection, "leaving"), map("tenant{}".format, range(5000))
        tenant = next(name for name in names if list_span(cluster, collection, name) == span)
        lines = [{"tenant": "leaving", "id": generator.randbytes(16).hex()} for _ in range(20_000)]
        cluster.write_bulk(collection, [{"tenant": tenant, "id": "1"}, *lines])
        path = f"{collection}/changes"
        cursor = cluster.send_checked(1, "POST", path, {"tenant": tenant, "cursor": "now"})["cursor"]
        cluster.send_checked(1, "POST", f"{collection}/delete_tenant?tenant=leaving")
        request = {"tenant": tenant, "cursor": cursor}
        assert not poll_until(lambda: cluster.send(1, "POST", path, request).status == 410, 20)
        cluster.send_checked(1, "POST", path, request)
