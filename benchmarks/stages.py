"""Splits a profile of running nodes into the stages of a request.

RUSTFLAGS='-C force-frame-pointers=yes' cargo build --release
perf record -g -C NODE_CPUS sleep 5    # while `raftsearch bench` offers a rate
perf script -F comm,ip,sym | python3 benchmarks/stages.py CPU_MICROSECONDS_PER_SEARCH
"""

import argparse
import re
import sys
from collections import Counter

# A sample belongs to the first stage whose pattern matches its thread's name or one of its frames.
STAGES = {
    "Segment builds": r"\A(background|disk|bulk)",
    "WAL": r"\Alog",
    "Raft driver": r"\Apeer-io",
    "Apply": r"spawn_in_directory|run_applier|apply_entries",
    "Vector ranking": r"raftsearch_vector::|raftsearch_index::search::nearest",
    "Keyword ranking": r"raftsearch_index::search::keyword",
    "Other index work": r"raftsearch_index::search|raftsearch_index::combined",
    "Fetch": r"DocumentList|fetch_document",
    "Votes": r"cast_vote|cast_early_vote|confirm_hits|handle_confirm_call",
    "JSON response": r"encode_search_response",
    "JSON request": r"decode_search_request",
    "Socket writes": r"tcp_sendmsg|writev|sendto",
    "Socket reads": r"tcp_recvmsg|recvfrom",
    "RPC": r"raftsearch_transport::|raftsearch_protocol::",
    "Write request": r"routes::documents|axum::",
    "Node service": r"Cluster>::call|raftsearch_replica::",
    "Coordinator": r"raftsearch_coordinator::",
    "HTTP": r"hyper::|raftsearch_server::|raftsearch_node::",
    "Executor": r"\A(worker|monitor|compute)",
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("microseconds", type=float, help="the CPU time per search that `raftsearch bench` reported")
    total_microseconds = parser.parse_args().microseconds
    patterns = {name: re.compile(pattern) for name, pattern in STAGES.items()}
    sample_counts: Counter[str] = Counter()
    for sample in map(str.strip, sys.stdin.read().split("\n\n")):
        sample_counts.update([name for name, pattern in patterns.items() if pattern.search(sample)][:1])
    if not sample_counts:
        parser.error("the standard input has no sample of a node's threads")
    for name in STAGES:
        print(f"{name:16} {total_microseconds * sample_counts[name] / sample_counts.total():6.1f}")


if __name__ == "__main__":
    main()
