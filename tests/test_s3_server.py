"""Backups to a real S3 server. Run this file by itself: `scripts/with-s3 pytest tests/test_s3_server.py`."""

import contextlib
import math
import os
import socket
import socketserver
import threading
import time
import uuid
from urllib.parse import urlsplit

import pytest

from support.assertions import expect_success, format_url_option, read_output
from support.cluster import Cluster, ZonedCluster
from support.requests import send_request
from support.round_trips import check_incremental_round_trip, create_tenant_tickets

pytestmark = pytest.mark.skipif(
    "RAFTSEARCH_TEST_BUCKET" not in os.environ, reason="needs an S3 server: run it through scripts/with-s3"
)


@pytest.fixture(autouse=True)
def isolate_network(monkeypatch):
    """Replaces the fixture of conftest.py, because the server listens in the initial network namespace."""
    # The Rust tests may run at the same time, on ports from 10,000.
    monkeypatch.setattr(Cluster, "port_blocks", range(9300, 10_000, 100))


@pytest.fixture(autouse=True)
def s3_port():
    return urlsplit(os.environ["AWS_ENDPOINT"]).port


def generate_s3_path():
    """Return a new prefix in the server's bucket, as `BUCKET/PREFIX`."""
    return f"{os.environ['RAFTSEARCH_TEST_BUCKET']}/{uuid.uuid4().hex}"


def copy_bytes(source, target, limit=math.inf):
    """Return whether `limit` bytes were copied before the end of the stream."""
    while limit and (content := source.recv(min(limit, 65536))):
        target.sendall(content)
        limit -= len(content)
    return limit == 0


class SlowUploadProxy(socketserver.ThreadingTCPServer):
    """Forwards 100 bytes per second for 130 s, once a connection has sent 20,000 bytes. Other such connections wait."""

    daemon_threads = True
    request_queue_size = 256

    def __init__(self, upstream_port):
        super().__init__(("127.0.0.1", 0), None)
        self.upstream_port, self.delay_lock, self.has_delayed = upstream_port, threading.Lock(), False
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, client, _address):
        def copy_responses():
            with contextlib.suppress(OSError):
                copy_bytes(upstream, client)
            with contextlib.suppress(OSError):
                client.shutdown(socket.SHUT_RDWR)

        with socket.create_connection(("127.0.0.1", self.upstream_port)) as upstream, contextlib.suppress(OSError):
            threading.Thread(target=copy_responses, daemon=True).start()
            if copy_bytes(client, upstream, 20_000):
                with self.delay_lock:
                    for _ in range(0 if self.has_delayed else 130):
                        copy_bytes(client, upstream, 100)
                        time.sleep(1)
                    self.has_delayed = True
                copy_bytes(client, upstream)

    def server_close(self):
        self.shutdown()
        super().server_close()


def test_s3_holds_incremental_backups():
    check_incremental_round_trip(f"s3://{generate_s3_path()}")


def test_s3_backup_is_found_under_a_literal_prefix_and_under_the_encoded_prefix_of_version_1(s3_port, tmp_path):
    with ZonedCluster() as cluster:
        create_tenant_tickets(cluster, 1, 30)
        read_output("backup", tmp_path, "--collection=tickets", format_url_option(cluster))
    for prefix_in_url in ("copi%C3%A9", "copi%25C3%25A9"):
        s3_path = generate_s3_path()
        for path in [*(tmp_path / "manifests").iterdir(), *(tmp_path / "objects").iterdir()]:
            url_path = f"/{s3_path}/{prefix_in_url}/{path.relative_to(tmp_path)}"
            expect_success(send_request(s3_port, "PUT", url_path, path.read_bytes(), timeout=120))
        assert "30 documents" in read_output("check-backup", f"s3://{s3_path}/copié/")


def test_s3_upload_may_outlast_the_timeout_of_an_export(s3_port):
    with Cluster(1) as cluster, SlowUploadProxy(s3_port) as proxy:
        create_tenant_tickets(cluster, 1, 10_000)
        location = f"s3://{generate_s3_path()}"
        environment = {"AWS_ENDPOINT": f"http://127.0.0.1:{proxy.server_address[1]}"}
        read_output("backup", location, format_url_option(cluster), environment=environment, timeout=600)
        assert proxy.has_delayed
        assert "10000 documents" in read_output("check-backup", location)
        assert 'status="404"' not in expect_success(cluster.send(1, "GET", "/metrics")), "the export has expired"
