"""A restore yields to searches, but keeps a share of the cluster."""

import contextlib
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support.backups import back_up, restore_backup
from support.cluster import Cluster
from support.tenants import ROUTED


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
