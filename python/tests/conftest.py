"""Starts real clusters for the tests."""

import contextlib
import os
import random
import socket
import subprocess
import uuid
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest

from raftsearch import Client

REPOSITORY = Path(__file__).parents[2]
BINARY = Path(os.getenv("RAFTSEARCH_BINARY", REPOSITORY / "target/debug/raftsearch"))
NODE_COUNT = 3


@dataclass
class LocalCluster:
    urls: list[str]
    process_ids: list[int]


def reserve_ports(count: int) -> socket.socket:
    """Return a listener before `count` free ports. While it is open, no other worker chooses them."""
    while True:
        # Below the ports of the Rust tests, which run at the same time.
        first = random.randrange(2_100, 7_000, 100)
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            for port in range(first + 1, first + 1 + count):
                stack.enter_context(socket.create_server(("127.0.0.1", port)))
            return socket.create_server(("127.0.0.1", first))


def run_cluster(directory: Path) -> Iterator[LocalCluster]:
    reservation = reserve_ports(2 * NODE_COUNT)
    port = reservation.getsockname()[1] + 1
    options = [f"--nodes={NODE_COUNT}", f"--data-dir={directory}", f"--http-port={port}"]
    command = [str(BINARY), "local-cluster", *options, f"--peer-port={port + NODE_COUNT}"]
    with reservation, subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            _header, *rows, last_line = [process.stdout.readline().split() for _ in range(NODE_COUNT + 2)]
            assert "ready." in last_line
            yield LocalCluster([row[1] for row in rows], [int(row[2]) for row in rows])
        finally:
            process.terminate()


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    yield from run_cluster(tmp_path_factory.mktemp("cluster"))


@pytest.fixture
def private_cluster(tmp_path: Path) -> Iterator[LocalCluster]:
    yield from run_cluster(tmp_path)


@pytest.fixture
def client(cluster: LocalCluster) -> Iterator[Client]:
    with Client(cluster.urls, retry_timeout=60) as client:
        yield client


@pytest.fixture
def name() -> str:
    return uuid.uuid4().hex
