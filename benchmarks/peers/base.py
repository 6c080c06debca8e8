"""What the comparison needs from a system, and the parts that server systems share."""

import itertools
import os
import subprocess
import time
import urllib.request
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext, suppress
from dataclasses import dataclass
from pathlib import Path

import orjson
import psutil

from http_connection import ConnectionPool
from workload import Json, Search, Workload

NODE_COUNT = 3
REQUEST_TIMEOUT_SECONDS = 600
LOAD_CONCURRENCY = 8


@dataclass(frozen=True)
class Settings:
    """The resources of one peer."""

    directory: Path
    server_cpus: list[int]
    shard_count: int
    first_port: int
    installation: Path | None
    has_options: bool
    """Whether the indexes must also serve the searches of `workload.OPTION_KINDS`."""


class Client(ABC):
    """A connection to a loaded peer, used by one worker process."""

    @abstractmethod
    async def search(self, search: Search) -> bytes | list[Json]:
        """Fetches the first page, with text and metadata. A server's response stays undecoded, to spare the driver."""

    async def count_hits(self, search: Search) -> int:
        """Returns the number of hits on the first page."""
        return len(await self.search(search))

    async def find_nearest_ids(self, search: Search) -> list[int]:
        """Returns the first page of the vector ranking that `search` uses."""
        raise NotImplementedError

    async def write(self, write: Json) -> None:
        """Applies one bulk line and waits for its acknowledgement."""
        raise NotImplementedError


class Peer(ABC):
    """One system in one configuration. Instances are pickled to the worker processes."""

    is_embedded = False
    """Whether searches run inside the worker processes, which then run on the server CPUs."""
    has_vectors = True
    has_writes = True
    has_options = False
    warmup_seconds = 8.0
    """How long each mix of requests runs before it is measured."""

    def __init__(self, settings: Settings) -> None:
        self.settings = settings
        self.process_ids: list[int] = []

    def run_servers(self) -> AbstractContextManager[None]:
        """Runs the peer's processes while the context is open, and sets `process_ids`."""
        return nullcontext()

    @abstractmethod
    def load(self, workload: Workload) -> float:
        """Loads and indexes the documents. Returns the seconds that this took, without encoding requests."""

    @abstractmethod
    async def connect(self, workload: Workload) -> Client:
        """Returns a client."""


class ServerPeer(Peer):
    """A peer with three HTTP servers on loopback ports."""

    def get_url(self, node: int) -> str:
        return f"http://127.0.0.1:{self.settings.first_port + node % NODE_COUNT}"

    def get_peer_port(self, node: int) -> int:
        return self.settings.first_port + NODE_COUNT + node

    @abstractmethod
    def start_node(self, node: int, directory: Path) -> AbstractContextManager[int]:
        """Runs one node while the context is open, and yields its process id."""

    @abstractmethod
    def is_cluster_ready(self) -> bool:
        """Returns whether all nodes serve. It may raise OSError until then."""

    @contextmanager
    def run_servers(self) -> Iterator[None]:
        with ExitStack() as stack:
            for node in range(NODE_COUNT):
                directory = self.settings.directory / f"node-{node}"
                directory.mkdir(parents=True, exist_ok=True)
                self.process_ids.append(stack.enter_context(self.start_node(node, directory)))
            wait_until(self.is_cluster_ready, f"the nodes in {self.settings.directory}", 120)
            yield

    @contextmanager
    def run_process(
        self, command: Sequence[str], directory: Path, environment: Mapping[str, str], user: str | None = None
    ) -> Iterator[int]:
        """Runs `command` on the server CPUs, with its output in `directory`."""
        command = ["taskset", "-c", ",".join(map(str, self.settings.server_cpus)), *command]
        with (directory / "output.log").open("ab") as log:
            process = subprocess.Popen(
                command, cwd=directory, env={**os.environ, **environment}, stdout=log, stderr=log, user=user
            )
        try:
            yield process.pid
        finally:
            process.terminate()
            with suppress(subprocess.TimeoutExpired):
                process.wait(5)
            process.kill()
            process.wait()

    def send(self, method: str, path: str, body: Json | bytes | None = None, node: int = 0) -> Json:
        data = orjson.dumps(body) if isinstance(body, dict) else body
        headers = {"Content-Type": "application/json"}
        request = urllib.request.Request(self.get_url(node) + path, data, headers, method=method)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(request, timeout=REQUEST_TIMEOUT_SECONDS) as response:
            result: Json = orjson.loads(response.read())
        return result

    @abstractmethod
    def send_batch(self, index: int, body: bytes) -> None:
        """Loads the batch number `index` through the node of that number."""

    def send_batches(self, bodies: Iterable[bytes]) -> None:
        with ThreadPoolExecutor(LOAD_CONCURRENCY) as pool:
            list(pool.map(self.send_batch, itertools.count(), bodies))


class HttpClient(Client):
    """A client that sends its requests to the nodes in turn."""

    def __init__(self, peer: ServerPeer) -> None:
        self._pools = itertools.cycle([ConnectionPool(peer.settings.first_port + node) for node in range(NODE_COUNT)])

    async def send(self, method: str, path: str, body: Json | None = None, allows_missing: bool = False) -> bytes:
        status, content = await next(self._pools).send(method, path, b"" if body is None else orjson.dumps(body))
        if status >= 300 and not (allows_missing and status == 404):
            raise RuntimeError(f"{method} {path} returned {status}: {content[:300]!r}")
        return content


def sum_cpu_seconds(process_ids: list[int]) -> float:
    all_times = (psutil.Process(process_id).cpu_times() for process_id in process_ids)
    return sum(times.user + times.system for times in all_times)


def wait_until(condition: Callable[[], bool], description: str, timeout_seconds: float) -> None:
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        with suppress(OSError):
            if condition():
                return
        time.sleep(0.5)
    raise TimeoutError(f"waited {timeout_seconds} s for {description}")
