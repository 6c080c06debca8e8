"""A forced recovery that keeps outdated metadata."""

import signal

from support.network import PartitionableCluster, list_cut_links
from support.system import poll_until, run_checked_command


def test_collection_serves_after_recovery_of_metadata_from_before_its_reindex():
    with PartitionableCluster() as cluster:
        collection = cluster.create_collection(shards=6)
        cluster.write_bulk(collection, [{"id": str(index)} for index in range(30)], 3)
        cluster.wait_until_green()
        cluster.stop_node(3, signal.SIGTERM)
        run_checked_command("reindex", "tickets", "--shards", 2, "--url", cluster.get_url())
        # While node 1 leads the metadata group, node 3 learns only that the shards which node 2 leads are retired.
        cluster.set_link_faults(list_cut_links([1], [3]))
        cluster.start_node(3)
        poll_until(lambda: cluster.read_json(collection, 3).get("shards") == 2, 6)
        for node in (1, 2):
            cluster.stop_node(node)
        cluster.force_recovery(3, [1, 2])
        request = (3, "POST", f"{collection}/count", {"timeout_ms": 1000})
        assert poll_until(lambda: cluster.send(*request).status == 200, 8), cluster.send(*request)
