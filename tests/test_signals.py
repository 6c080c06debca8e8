"""Signals that a host's tools send to a node."""

import signal

from support.cluster import Cluster


def test_node_ignores_sighup():
    with Cluster(1, prefix=("env", "--default-signal=HUP")) as cluster:
        cluster.signal_node(1, signal.SIGHUP)
        cluster.create_collection()
        assert cluster.stop_node(1, signal.SIGTERM) == 0
