"""The TypeScript and Python clients beside unusual arguments, responses, proxies and nodes."""

import asyncio
import json
import signal
import subprocess
import time

import pytest
from raftsearch import AsyncClient

from support.cluster import Cluster
from support.proxy import Proxy, RequestHandler
from support.shard_operations import count_documents, create_filled_collection
from support.typescript import require_package

READ_SECONDS, DETECTION_SECONDS = 22, 10


@pytest.fixture
def cluster():
    with Cluster(1) as cluster:
        cluster.create_collection()
        yield cluster


def run_typescript(urls, statements, *node_options):
    """Run `statements` in Node.js, with the collection in the variable `tickets`."""
    program = f"""import {{ Client }} from "{(require_package() / "dist/index.js").as_uri()}";
        const tickets = new Client({json.dumps(urls)}).openCollection("tickets");
        {statements}"""
    command = ["prlimit", "--core=0", "node", *node_options, "--input-type=module", "-e", program]
    return subprocess.run(command, capture_output=True, text=True, timeout=180)


def read_typescript_output(urls, statements):
    result = run_typescript(urls, statements)
    result.check_returncode()
    return result.stdout


@pytest.mark.parametrize("timeout_ms", ["-2000", '"5000"'])
def test_invalid_timeout_does_not_end_the_typescript_process(cluster, timeout_ms):
    call = f"await tickets.put('1', {{ text: 'refund' }}, {{ timeout_ms: {timeout_ms} }}).catch(() => {{}});"
    result = run_typescript(cluster.list_urls(), call)
    assert result.returncode == 0, result.stderr


def test_typescript_reads_integers_of_16_digits_in_linear_memory(cluster):
    document = {"text": "Where is my parcel? " * 300, "metadata": {"updated_at": 1736478000123456}}
    cluster.write_bulk("/v1/collections/tickets", [{"id": id, **document} for id in range(2000)])  # 12 MB.
    statements = """const documents = [];
        for await (const document of tickets.iterateDocuments()) documents.push(document);
        console.log(documents.length);"""
    result = run_typescript(cluster.list_urls(), statements, "--max-old-space-size=128")
    assert result.stdout == "2000\n", result.stderr[:1000]


def test_typescript_treats_a_non_ascii_idempotency_key_equally_in_all_calls(cluster):
    statements = """const printOutcome = (call) => call.then(() => "success", (error) => error.name).then(console.log);
        await printOutcome(tickets.put("1", { text: "refund" }, { idempotency_key: "caf\\u00e9-1" }));
        await printOutcome(tickets.delete("1", { idempotency_key: "caf\\u00e9-2" }));"""
    assert set(read_typescript_output(cluster.list_urls(), statements).split()) in ({"success"}, {"TypeError"})


class SizeLimitHandler(RequestHandler):
    """Answers a body above 1 MB with 413 and closes the connection without reading it, as HAProxy does."""

    def do_POST(self):
        if int(self.headers.get("Content-Length", 0)) > 1_000_000:
            self.send_error(413)
        else:
            self.serve_request()


def test_typescript_bulk_requests_shrink_after_an_early_413(cluster):
    with Proxy(cluster.get_port(1), lambda request, forward: forward(request)) as proxy:
        proxy.RequestHandlerClass = SizeLimitHandler
        for count in range(5000, 30_000, 5000):
            statements = f"""const createLine = (_, index) => ({{ id: `{count}-${{index}}`, text: " ".repeat(2000) }});
                await tickets.writeBulk(Array.from({{ length: 5000 }}, createLine)).catch(() => {{}});"""
            read_typescript_output([proxy.url], statements)
            assert count_documents(cluster, "/v1/collections/tickets", timeout_ms=30_000) == count


def time_typescript_reads(urls):
    """Read at 100 requests/s, and return the start and the duration of each read in seconds."""
    statements = f"""const reads = [], origin = Date.now();
        for (let start = origin; start < origin + {READ_SECONDS} * 1000; start = Date.now()) {{
          const getTimes = () => [(start - origin) / 1000, (Date.now() - start) / 1000];
          reads.push(tickets.get("0").then(getTimes, getTimes));
          await new Promise((resolve) => setTimeout(resolve, 10));
        }}
        console.log(JSON.stringify(await Promise.all(reads)));"""
    return json.loads(read_typescript_output(urls, statements))


def time_python_reads(urls):
    async def time_read(tickets, start, origin):
        await asyncio.gather(tickets.get("0"), return_exceptions=True)
        return start - origin, time.monotonic() - start

    async def time_reads():
        async with AsyncClient(urls) as client:
            tickets, reads, origin = client.open_collection("tickets"), [], time.monotonic()
            while (start := time.monotonic()) < origin + READ_SECONDS:
                reads.append(asyncio.create_task(time_read(tickets, start, origin)))
                await asyncio.sleep(0.01)
            return await asyncio.gather(*reads)

    return asyncio.run(time_reads())


@pytest.mark.parametrize("time_reads", [time_typescript_reads, time_python_reads])
def test_paused_node_delays_few_reads_of_a_client(time_reads):
    with Cluster() as cluster:
        create_filled_collection(cluster, 1)
        cluster.signal_node(3, signal.SIGSTOP)
        durations = [duration for start, duration in time_reads(cluster.list_urls()) if start >= DETECTION_SECONDS]
        slow_count = sum(duration > 1 for duration in durations)
        assert slow_count <= len(durations) / 10
