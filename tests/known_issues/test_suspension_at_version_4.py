"""The open bug of a suspension that stops the clocks."""

import pytest

from support.suspension import assert_suspended_node_discards_request


@pytest.mark.xfail(raises=AssertionError, reason="at version 4, a restarted peer does not report its wall-clock time")
def test_restarted_peers_do_not_hide_a_suspension_at_version_4():
    assert_suspended_node_discards_request([1, 2], founding_version=4)
