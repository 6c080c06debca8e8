"""Advances the time of shards with libfaketime."""

import glob

from support.system import wait_until

FAKETIME_PATTERN = "/usr/lib/*/faketime/libfaketimeMT.so.1"


def advance_log_time(cluster, collection, minute_count, ids=("clock",)):
    """Step the nodes' clocks, by 1 minute for each write of `ids` because a shard limits larger steps."""
    offset_path = cluster.directory / "offset"
    offset_path.write_text("+000m\n")
    for node in cluster.nodes:
        cluster.environments[node] = {
            "LD_PRELOAD": glob.glob(FAKETIME_PATTERN)[0],
            "FAKETIME_TIMESTAMP_FILE": str(offset_path),
            "FAKETIME_NO_CACHE": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "0",
        }
        cluster.restart_node(node)
    for minute in range(minute_count):
        with open(offset_path, "r+") as file:
            file.write(f"+{minute:03}m\n")
        for id in ids:
            wait_until(lambda id=id: cluster.send(1, "PUT", f"{collection}/documents/{id}", {}).status == 200)
    for node in cluster.nodes:
        cluster.environments[node] = {}
        cluster.restart_node(node)
