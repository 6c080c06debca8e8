"""A cluster of node processes on loopback."""

import contextlib
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path

from support.requests import UnexpectedResponseError, encode_lines, send_request
from support.system import BINARY, can_isolate, run_checked_command, wait_until

# Below the ports of the Rust tests, which run at the same time.
PORT_BLOCKS = range(2_100, 7_000, 100)
FIRST_GROUP_ID = 5000
EPOCH_SHIFT = 40  # The bits of a document's version from this one up are its epoch.
TRANSIENT_CODES = ("overloaded", "no_quorum", "outcome_unknown")


class Cluster:
    """A context manager that starts the nodes 1 to `node_count` and waits until they are ready.

    `volumes` maps nodes to volumes of `support.disks`, which the cluster mounts. The dictionaries `binaries`,
    `prefixes`, `arguments`, `environments` and `membership_arguments` decide each node's next start.
    """

    port_blocks = PORT_BLOCKS

    def __init__(
        self,
        node_count=3,
        *,
        arguments=("--cores", "2"),
        prefix=(),
        environment=None,
        binary=BINARY,
        use_tls=False,
        volumes=None,
    ):
        self.nodes = list(range(1, node_count + 1))
        self.binaries = defaultdict(lambda: binary)
        self.prefixes = defaultdict(lambda: list(prefix))
        self.arguments = defaultdict(lambda: list(arguments))
        self.environments = defaultdict(lambda: dict(environment or {}))
        self.use_tls, self.volumes = use_tls, volumes or {}
        self.processes = {}
        self.tls_context = self.admin_key = self.credentials = None

    def __enter__(self):
        with contextlib.ExitStack() as stack:
            self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="raftsearch-test-")))
            self.first_port = stack.enter_context(reserve_port_block(self.port_blocks)).getsockname()[1]
            founders = ",".join(f"{node}={self.get_peer_address(node)}" for node in self.nodes)
            self.membership_arguments = defaultdict(lambda: ["--initial-cluster", founders])
            if self.use_tls:
                self.create_credentials()
            for volume in self.volumes.values():
                stack.enter_context(volume)
            stack.push(self.stop_all_nodes)
            self.prepare_directories()
            self.start_all_nodes()
            self.exit_stack = stack.pop_all()
        return self

    def __exit__(self, *exception):
        return self.exit_stack.__exit__(*exception)

    def create_credentials(self):
        run_checked_command("create-credentials", self.directory / "credentials", "--host", "127.0.0.1")
        self.credentials = self.directory / "credentials/node"
        self.tls_context = ssl.create_default_context(cafile=self.credentials / "ca.pem")
        self.admin_key = (self.credentials / "admin-key").read_text().strip()

    def prepare_directories(self):
        """A subclass may fill the data directories before the first start."""

    def start_all_nodes(self):
        for node in self.nodes:
            self.start_node(node)
        self.wait_until_ready()

    def stop_all_nodes(self, exception_type=None, *_):
        for volume in self.volumes.values():
            volume.set_frozen(False)  # A process cannot end while it writes to a frozen file system.
        for node in list(self.processes):
            self.stop_node(node)
            if exception_type:
                print(f"node {node}:", *self.read_log(node).splitlines()[-20:], sep="\n  ")

    def get_port(self, node):
        return self.first_port + 2 * node

    def get_peer_port(self, node):
        return self.get_port(node) + 1

    def get_peer_address(self, node):
        return f"127.0.0.1:{self.get_peer_port(node)}"

    def get_url(self, node=1):
        return f"{'https' if self.use_tls else 'http'}://127.0.0.1:{self.get_port(node)}"

    def list_urls(self):
        return [self.get_url(node) for node in self.nodes]

    def get_data_directory(self, node):
        return (self.volumes[node].path if node in self.volumes else self.directory) / f"node{node}"

    def start_node(self, node):
        command = [*self.prefixes[node], self.binaries[node], "node", "--id", str(node)]
        command += ["--data-dir", self.get_data_directory(node), "--http-addr", f"127.0.0.1:{self.get_port(node)}"]
        command += ["--peer-addr", self.get_peer_address(node), *self.membership_arguments[node]]
        command += [*self.arguments[node], *(["--credentials", self.credentials] if self.use_tls else [])]
        with open(self.directory / f"node{node}.log", "ab") as log:
            self.processes[node] = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env={**os.environ, **self.environments[node]},
                # `support.network` recognizes a node's connections by its group id.
                group=FIRST_GROUP_ID + node if can_isolate() else None,
            )

    def join_node(self, node, seed=1):
        self.membership_arguments[node] = ["--join", self.get_peer_address(seed)]
        is_first_join = self.nodes == [seed] and node != seed
        self.nodes = sorted({*self.nodes, node})
        self.start_node(node)
        if is_first_join:
            # A cluster's only node accepts a join only once its own settings name another node.
            self.membership_arguments[seed] = ["--join", self.get_peer_address(node)]
            self.restart_node(seed)

    def adopt_directory(self, node):
        run_checked_command(
            "adopt", "--data-dir", self.get_data_directory(node), "--address", self.get_peer_address(node)
        )

    def signal_node(self, node, signal_number):
        self.processes[node].send_signal(signal_number)

    def stop_node(self, node, signal_number=signal.SIGKILL):
        """Return the exit status."""
        self.signal_node(node, signal_number)
        self.processes[node].wait(60)
        return self.processes.pop(node).returncode

    def restart_node(self, node, signal_number=signal.SIGTERM):
        self.stop_node(node, signal_number)
        self.start_node(node)
        self.wait_until_ready([node])

    def move_founders(self, founders, *, adopt=False):
        """Start the stopped `founders` at new peer addresses, with settings that name only each other."""
        get_old_port = self.get_peer_port
        self.get_peer_port = lambda node: get_old_port(node) + (20 if node in founders else 0)
        addresses = ",".join(f"{node}={self.get_peer_address(node)}" for node in founders)
        for node in founders:
            self.membership_arguments[node] = ["--initial-cluster", addresses]
            if adopt:
                self.adopt_directory(node)
            self.start_node(node)

    def erase_directory(self, node):
        shutil.rmtree(self.get_data_directory(node))

    def replace_binary(self, node, binary=BINARY):
        """Follow the upgrade procedure of docs/operations.md for one node."""
        if len(self.nodes) >= 3:
            wait_until(lambda: self.read_json(f"/v1/cluster/nodes/{node}/safe_to_stop", node).get("safe_to_stop"))
        self.binaries[node] = binary
        self.restart_node(node)

    def upgrade_all_nodes(self, binary=BINARY):
        """Follow the procedure of docs/operations.md for a cluster below version 3."""
        for node in self.nodes:
            self.stop_node(node, signal.SIGTERM)
            self.binaries[node] = binary
        self.start_all_nodes()

    def force_recovery(self, node, lost_nodes):
        request = {"lost_nodes": lost_nodes, "accept_data_loss": True}
        wait_until(lambda: self.send(node, "POST", "/v1/cluster/recovery", request).status == 200)

    def get_exit_codes(self):
        return {node: code for node, process in self.processes.items() if (code := process.poll()) is not None}

    def read_log(self, node):
        return (self.directory / f"node{node}.log").read_text(errors="replace")

    def read_cpu_ticks(self, node):
        """Return the user and system time of `node`, in units of 10 ms."""
        return sum(map(int, Path(f"/proc/{self.processes[node].pid}/stat").read_text().split()[13:15]))

    def read_memory_mib(self, node, field="RssAnon"):
        status = Path(f"/proc/{self.processes[node].pid}/status").read_text()
        return sum(int(line.split()[1]) // 1024 for line in status.splitlines() if line.startswith(f"{field}:"))

    def send(self, node, method, path, body=None, *, api_key=None, headers=None, timeout=60):
        key = api_key or self.admin_key
        headers = {"Authorization": key and f"Bearer {key}", **(headers or {})}
        return send_request(self.get_port(node), method, path, body, headers, timeout, self.tls_context)

    def send_checked(self, *arguments, **options):
        """Return the body of a successful response."""
        return self.send(*arguments, **options).require_success()

    def read_json(self, path, node=1):
        """Return the body of a GET, or an empty dictionary if it fails."""
        response = self.send(node, "GET", path, timeout=10)
        return response.body if response.status == 200 else {}

    def read_metric(self, node, name):
        """Return the sum of the series whose name and labels start with `name`."""
        lines = self.send_checked(node, "GET", "/metrics").splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(name))

    def get_health(self, node=1):
        return self.read_json("/v1/cluster/health", node)

    def list_shards(self, collection, node=1):
        return self.send_checked(node, "GET", f"{collection}/shards")["shards"]

    def wait_until_ready(self, nodes=None, timeout=60):
        nodes = nodes or list(self.processes)
        wait_until(lambda: all(self.send(node, "GET", "/ready", timeout=5).status == 200 for node in nodes), timeout)

    def wait_until_green(self, node=1, timeout=60):
        wait_until(lambda: self.get_health(node).get("status") == "green", timeout, lambda: self.get_health(node))

    def wait_until_upgraded(self):
        """Wait until the cluster and all replicas are at the newest version that the nodes support."""

        def is_upgraded():
            status = self.read_json("/v1/cluster/upgrade")
            versions = [node.get("versions") or {} for node in status.get("nodes", [])]
            actual = {(node.get("supported_version"), node.get("outdated_replicas")) for node in versions}
            return actual == {(status.get("cluster_version"), 0)}

        wait_until(is_upgraded, describe=lambda: self.read_json("/v1/cluster/upgrade"))

    def create_collection(self, name="tickets", node=1, **settings):
        """Return the collection's path."""
        path = f"/v1/collections/{name}"
        self.send_checked(node, "PUT", path, {"dimensions": 2, "shards": 1, **settings})
        return path

    def write_bulk(self, collection, lines, node=1, timeout=120):
        """Return one result for each line. Lines with a transient error are sent again."""
        results = [None] * len(lines)

        def write_pending_lines():
            pending = [index for index, result in enumerate(results) if result is None]
            body = encode_lines(lines[index] for index in pending)
            response = self.send(node, "POST", f"{collection}/bulk?timeout_ms=20000", body)
            if response.code in TRANSIENT_CODES:
                return False
            for index, item in zip(pending, response.require_success()["items"], strict=True):
                if "error" not in item:
                    results[index] = item
                elif item["error"]["code"] not in TRANSIENT_CODES:
                    raise UnexpectedResponseError(f"line {index}: {item}")
            return None not in results

        wait_until(write_pending_lines, timeout)
        return results

    def scroll_documents(self, collection, node=1, **selection):
        """Return all documents of the selection by id."""
        documents, request = {}, {"limit": 5000, "timeout_ms": 20_000, **selection}
        while True:
            page = self.send_checked(node, "POST", f"{collection}/scroll", request)
            documents.update((document["id"], document) for document in page["documents"])
            if not page["cursor"]:
                return documents
            request["search_after"] = page["cursor"]


class ZonedCluster(Cluster):
    """Three nodes in the zones `a`, `b` and `c`."""

    def __init__(self):
        super().__init__()
        for node, zone in zip(self.nodes, "abc", strict=True):
            self.arguments[node] += ["--zone", zone]


def reserve_port_block(port_blocks=PORT_BLOCKS):
    """Return a listener on the first port of a free block."""
    for port in random.SystemRandom().sample(port_blocks, len(port_blocks)):
        with contextlib.suppress(OSError):
            return socket.create_server(("127.0.0.1", port))
    raise OSError(f"no port of {port_blocks} is free")
