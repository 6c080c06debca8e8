"""Measures the network's own latency, as the time of TCP handshakes with a set of hosts.

The remote kernel answers a handshake, so no node's process takes part. A search waits for the slowest of its calls, so
the slowest handshake of each round is reported too.
"""

import argparse
import asyncio
import statistics
import time

ROUND_INTERVAL_SECONDS = 0.02


async def time_handshake(host: str, port: int) -> float:
    """Returns the milliseconds until `host` accepts a connection."""
    started_at = time.perf_counter()
    _, writer = await asyncio.open_connection(host, port)
    elapsed = time.perf_counter() - started_at
    writer.close()
    return elapsed * 1000


async def measure_rounds(hosts: list[str], port: int, duration: float) -> list[list[float]]:
    """Returns the latencies of each round, in which all of `hosts` are contacted at once."""
    loop = asyncio.get_running_loop()
    addresses = [str((await loop.getaddrinfo(host, port))[0][4][0]) for host in hosts]
    rounds = []
    deadline = time.monotonic() + duration
    while time.monotonic() < deadline:
        rounds.append(await asyncio.gather(*(time_handshake(address, port) for address in addresses)))
        await asyncio.sleep(ROUND_INTERVAL_SECONDS)
    return rounds


def format_percentiles(latencies: list[float]) -> str:
    """Returns the median and the 99th percentile."""
    percentiles = statistics.quantiles(latencies, n=100, method="inclusive")
    return f"p50 {percentiles[49]:.1f} ms, p99 {percentiles[98]:.1f} ms"


def main() -> None:
    """Prints the percentiles of single handshakes and of whole rounds."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", help="comma-separated hosts")
    parser.add_argument("--port", type=int, default=7701)
    parser.add_argument("--duration", type=float, default=10, help="seconds")
    arguments = parser.parse_args()
    rounds = asyncio.run(measure_rounds(arguments.hosts.split(","), arguments.port, arguments.duration))
    single = format_percentiles([latency for latencies in rounds for latency in latencies])
    print(f"one host: {single}; slowest host: {format_percentiles([max(latencies) for latencies in rounds])}")


if __name__ == "__main__":
    main()
