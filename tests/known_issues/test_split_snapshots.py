"""Open bugs of the snapshots that a split's children send."""

import pytest

from support.missed_splits import can_read_documents, run_cluster_after_missed_split
from support.system import poll_until


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="a child's snapshot has its ancestor's whole files")
def test_node_that_missed_a_split_has_room_for_children_that_are_not_rewritten():
    with run_cluster_after_missed_split(disk_mib=115, awaits_rewrites=False) as (cluster, collection):
        assert poll_until(lambda: can_read_documents(cluster, collection), 10), cluster.get_health(2)
