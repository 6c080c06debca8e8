"""The open bug of the bounds on CPU time."""

import pytest

from support.cluster import Cluster
from support.requests import encode_lines


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="appends coalesce only within an entry of 8 MiB")
def test_interleaved_appends_cost_no_more_than_grouped_ones():
    with Cluster(1) as cluster:
        collection, ids, ticks = cluster.create_collection(), list(range(12)), []
        cluster.write_bulk(collection, [{"id": id, "text": "refund " * 120_000} for id in ids])
        for order in (sorted(ids * 20), ids * 20):
            start = cluster.read_cpu_ticks(1)
            body = encode_lines({"op": "patch", "id": id, "append": "sent"} for id in order)
            cluster.send(1, "POST", f"{collection}/bulk?timeout_ms=10000", body)
            ticks.append(cluster.read_cpu_ticks(1) - start)
        assert ticks[1] < 3 * ticks[0]
