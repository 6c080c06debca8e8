"""Requests that wait in the socket buffers of a node whose clocks stop during a suspension."""

import pytest

from support.suspension import assert_suspended_node_discards_request


@pytest.mark.parametrize("restarted_peers", [[], [1, 2]])
def test_request_from_before_a_suspension_that_stops_the_clocks_is_discarded(restarted_peers):
    assert_suspended_node_discards_request(restarted_peers)


def test_node_whose_clock_is_ahead_detects_a_suspension_just_after_the_upgrade():
    assert_suspended_node_discards_request([1, 2], is_upgraded=True, skew=600)
