"""An open bug of failovers beside a node whose network flaps."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.network import PartitionableCluster, list_cut_links


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="leaderships return to the node as soon as it answers")
def test_searches_through_other_nodes_succeed_while_one_flaps():
    with PartitionableCluster() as cluster, ThreadPoolExecutor(15) as pool:
        collection, generator = cluster.create_collection(shards=12), random.Random("3")
        cluster.wait_until_green()

        def toggle_links():
            for links in [list_cut_links([1], [2, 3], "reject"), []] * 14:
                cluster.set_link_faults(links)
                time.sleep(generator.choice((0.05, 0.3, 0.6, 1.2)))

        toggling = pool.submit(toggle_links)

        def collect_statuses(*request):
            statuses = set()
            while not toggling.done():
                statuses.add(cluster.send(*request).status)
                time.sleep(0.03)
            return statuses

        search = {"text": "refund", "track_total_hits": True}
        requests = [(node, "POST", f"{collection}/search", search) for node in (2, 3)]
        requests += [(2 + id % 2, "PUT", f"{collection}/documents/{id}", {}) for id in range(12)]
        clients = [pool.submit(collect_statuses, *request) for request in requests]
        toggling.result()
        assert set().union(*(client.result() for client in clients)) == {200}
