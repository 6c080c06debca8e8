"""A node keeps its limits on memory, or refuses to start under them."""

import base64
import contextlib
import http.client
import random
import re
import signal
import struct
from concurrent.futures import ThreadPoolExecutor

from support.cluster import Cluster
from support.requests import encode_lines
from support.system import poll_until, require_programs


def read_refusal(cluster, *limits):
    """Restart node 1 under the `prlimit` options `limits`, and return the last line of its log."""
    require_programs("prlimit")
    cluster.stop_node(1)
    cluster.prefixes[1] = ["prlimit", "--core=0", *limits]
    cluster.start_node(1)
    assert poll_until(cluster.get_exit_codes, 20) == {1: 1}
    return cluster.read_log(1).splitlines()[-1]


def test_node_refuses_to_start_under_an_address_space_limit():
    with Cluster(1) as cluster:
        assert re.search("12288 MiB .* needs `unlimited`", read_refusal(cluster, f"--as={12 << 30}"))


def test_bulk_load_of_distinct_words_aborts_no_node_under_the_least_data_limit():
    generator = random.Random(1)
    with Cluster(1) as cluster:
        required_mib = int(re.search(r"needs at least (\d+) MiB", read_refusal(cluster, f"--data={320 << 20}"))[1])
        assert required_mib <= 512
        cluster.prefixes[1] = ["prlimit", "--core=0", f"--data={required_mib << 20}"]
        cluster.start_all_nodes()
        collection = cluster.create_collection(shards=4)
        for start in range(0, 8000, 400):
            lines = [{"id": id, "text": generator.randbytes(4000).hex(" ", 4)} for id in range(start, start + 400)]
            cluster.write_bulk(collection, lines)
        assert cluster.send(1, "POST", f"{collection}/purge?timeout_ms=50000").status == 200

        def put_and_search(id):
            text = generator.randbytes(1_500_000).hex(" ", 4)
            cluster.send(1, "PUT", f"{collection}/documents/{id}", {"text": text})
            cluster.send(1, "POST", f"{collection}/search", {"text": text[:44], "limit": 100, "highlight": True})

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(put_and_search, range(24)))
        assert not cluster.get_exit_codes()


def create_large_document():
    vector = base64.b64encode(struct.pack("<4096f", *range(4096))).decode()
    return {"id": "1", "chunks": [{"id": str(id), "text": "refund", "vector": vector} for id in range(400)]}


def check_concurrent_reads(cluster, nodes, path, request_count):
    """Send `request_count` GETs to each of `nodes`, read no body, and check the memory of all nodes."""
    with contextlib.ExitStack() as stack:
        ports = [cluster.get_port(node) for node in nodes] * request_count
        connections = [http.client.HTTPConnection("127.0.0.1", port, timeout=120) for port in ports]
        for node in nodes:
            cluster.signal_node(node, signal.SIGSTOP)  # The requests arrive together.
        for connection in connections:
            stack.callback(connection.close)
            connection.request("GET", path, headers={"Raftsearch-Client-Version": "4"})
        for node in nodes:
            cluster.signal_node(node, signal.SIGCONT)
        statuses = {connection.getresponse().status for connection in connections}
        assert max(cluster.read_memory_mib(node, "VmHWM") for node in cluster.nodes) <= 512
        assert 200 in statuses and statuses <= {200, 429}


def test_concurrent_export_pages_stay_within_the_memory_limit():
    with Cluster(1, arguments=("--cores", "2", "--memory-limit", "512MiB")) as cluster:
        collection = cluster.create_collection(dimensions=4096)
        cluster.write_bulk(collection, [create_large_document()])
        check_concurrent_reads(cluster, [1], f"{collection}/shards/0/export?vector_encoding=typed_base64", 100)


def test_concurrent_export_pages_for_peers_stay_within_the_memory_limit():
    with Cluster(arguments=("--cores", "2", "--memory-limit", "512MiB")) as cluster:
        collection = cluster.create_collection(dimensions=4096, replicas=1)
        cluster.write_bulk(collection, [create_large_document()])
        peers = set(cluster.nodes) - {cluster.list_shards(collection)[0]["leader"]}
        check_concurrent_reads(cluster, peers, f"{collection}/shards/0/export?vector_encoding=typed_base64", 100)


def test_bulk_loads_beside_searches_stay_within_a_small_memory_limit():
    generator = random.Random(1)
    texts = [generator.randbytes(200).hex(" ", 2) for _ in range(2000)]
    with Cluster(1, arguments=("--cores", "16", "--memory-limit", "256MiB")) as cluster, ThreadPoolExecutor(4) as pool:
        collection = cluster.create_collection(shards=4, dimensions=64)

        def load_and_search(batch):
            lines = ({"id": f"{batch}-{index}", "text": text, "vector": [1] * 64} for index, text in enumerate(texts))
            cluster.send(1, "POST", f"{collection}/bulk?timeout_ms=2000", encode_lines(lines))
            cluster.send(1, "POST", f"{collection}/search", {"text": texts[0][:20], "vector": [1] * 64})

        for first_batch in range(0, 80, 4):
            list(pool.map(load_and_search, range(first_batch, first_batch + 4)))
            assert cluster.read_memory_mib(1, "VmHWM") <= 256
