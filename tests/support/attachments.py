"""Incompressible documents that fill volumes."""

import base64
import random
import shutil
import subprocess
import time

from support.requests import encode_lines
from support.system import wait_until


def create_attachment(id, byte_count=40_000):
    """Return a document body. Its metadata key `group` divides consecutive values of `id` into ten groups."""
    content = base64.b64encode(random.Random(id).randbytes(byte_count * 3 // 4)).decode()
    return {"metadata": {"group": id % 10, "attachment": content}}


def create_attachment_lines(ids, byte_count=40_000):
    return [{"id": str(id), **create_attachment(id, byte_count)} for id in ids]


def load_attachments(cluster, collection, document_count):
    for start in range(0, document_count, 50):
        cluster.write_bulk(collection, create_attachment_lines(range(start, start + 50)))


def put_attachment(cluster, collection, id, byte_count=40_000):
    """Return whether the write succeeded. Unlike a bulk request, it does so beside a minority of full disks."""
    return cluster.send(1, "PUT", f"{collection}/documents/{id}", create_attachment(id, byte_count)).status == 200


def put_attachments(cluster, collection, ids, byte_count=40_000):
    for id in ids:
        wait_until(lambda id=id: put_attachment(cluster, collection, id, byte_count))


def fill_with_attachments(cluster, collection):
    """Write documents until a node refuses them for its full disk."""
    for start in range(0, 100_000, 50):
        body = encode_lines(create_attachment_lines(range(start, start + 50)))
        if "disk_full" in str(cluster.send(1, "POST", f"{collection}/bulk?timeout_ms=2000", body).body):
            return
    raise RuntimeError("no disk is full after 100,000 documents")


def delete_groups(cluster, collection, group_count):
    cluster.send_checked(1, "POST", f"{collection}/delete_by_query", {"filter": {"group": {"$lt": group_count}}})


def shrink_until_full(cluster, node, free_mib=1):
    """Leave `free_mib` free on the `MemoryVolume` of `node`, until the node has no headroom."""

    def shrink_volume():
        volume = cluster.volumes[node]
        try:
            volume.resize(shutil.disk_usage(volume.path).used + (free_mib << 20))
        except subprocess.CalledProcessError:
            return False  # The node has meanwhile written more than `free_mib`.
        time.sleep(0.5)  # The node measures its disk, and may free space.
        return cluster.read_metric(node, "raftsearch_disk_headroom_bytes") < 0

    wait_until(shrink_volume)
