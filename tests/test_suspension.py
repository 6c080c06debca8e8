"""Requests that wait in the socket buffers of a suspended node."""

import contextlib
import http.client
import signal
import time

from support.cluster import Cluster
from support.system import wait_until


def test_request_from_before_a_long_suspension_is_discarded():
    with Cluster(1, arguments=["--cores=2", "--client-timeout=1"]) as cluster:
        collection = cluster.create_collection()
        established, queued = (http.client.HTTPConnection("127.0.0.1", cluster.get_port(1), 60) for _ in range(2))
        established.request("GET", "/health")
        established.getresponse().read()
        cluster.processes[1].send_signal(signal.SIGSTOP)
        time.sleep(5)
        for connection in (established, queued):
            connection.request("PUT", f"{collection}/documents/stale", "{}", {"Idempotency-Key": "expired"})
        cluster.processes[1].send_signal(signal.SIGCONT)
        for connection in (established, queued):
            with contextlib.closing(connection), contextlib.suppress(ConnectionError):
                connection.getresponse()
        wait_until(lambda: cluster.send(1, "PUT", f"{collection}/documents/new", {}).status == 200)
        assert cluster.send(1, "GET", f"{collection}/documents/stale").status == 404
