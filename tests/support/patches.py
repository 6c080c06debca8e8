"""Checkpoints whose metadata patches are in no segment."""

import signal

from support.disks import fail_builds, read_file_statuses
from support.shard_operations import purge_collection
from support.system import wait_until

PATCH_COUNT = 155
LARGE_NOTE = "a" * 1_000_000


def stop_with_large_state_file(cluster, collection):
    """Kill the only node once its checkpoint has over 135 MiB of patches, and return the state file's size in MiB."""

    def list_state_sizes_mib():
        statuses = read_file_statuses(cluster.get_data_directory(1), "data/groups/1/*.state")
        return [status.st_size >> 20 for status in statuses.values()]

    def patch_documents(ids, min_state_mib):
        for id in ids:
            cluster.write_bulk(collection, [{"op": "patch", "id": str(id), "metadata": {"note": LARGE_NOTE}}])
        wait_until(lambda: min(list_state_sizes_mib(), default=0) > min_state_mib, 180, list_state_sizes_mib)

    # The purge of the deleted document writes the others to a segment.
    lines = [{"id": str(id)} for id in range(PATCH_COUNT + 1)]
    cluster.write_bulk(collection, [*lines, {"op": "delete", "id": str(PATCH_COUNT)}])
    purge_collection(cluster, collection)
    with fail_builds(cluster, 1):
        # The removal of this first state file shows that a later checkpoint is durable.
        patch_documents(range(20), 0)
        patch_documents(range(20, PATCH_COUNT), 135)
        cluster.signal_node(1, signal.SIGSTOP)
    cluster.stop_node(1)
    return max(list_state_sizes_mib())
