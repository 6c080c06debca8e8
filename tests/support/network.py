"""Faults of the links between nodes, as nftables rules in the test's own network namespace."""

import subprocess

from support.cluster import FIRST_GROUP_ID, Cluster
from support.system import require_programs, require_root

ACTIONS = {
    "drop": "drop",
    "dial": "drop",  # Only on the connections that the source opened.
    "reject": "reject with tcp reset",
    "loss": "numgen random mod 100 < 5 drop",
    "mtu": "meta length > 1400 drop",
    "small_mtu": "meta length > 576 drop",  # It also drops TLS handshakes.
}
MAX_NODE_COUNT = 49
TABLE = """table inet faults {
    chain marks { type filter hook output priority 0; tcp flags != syn accept; }
    chain links { type filter hook input priority 0; }
}"""


class PartitionableCluster(Cluster):
    def __enter__(self):
        require_root()
        require_programs("nft")
        # Each connection is marked with the group id of the node that opened it.
        group_ids = range(FIRST_GROUP_ID, FIRST_GROUP_ID + MAX_NODE_COUNT + 1)
        run_nft([TABLE, *(f"add rule inet faults marks meta skgid {id} ct mark set {id}" for id in group_ids)])
        return super().__enter__()

    def set_link_faults(self, links):
        """Replace all faults. A link is (source, target, kind), for the packets of one direction; see ACTIONS."""
        rules = []
        for source, target, kind in links:
            rules.append(f"ct mark {FIRST_GROUP_ID + source} tcp dport {self.get_peer_port(target)} {ACTIONS[kind]}")
            if kind != "dial":
                rules.append(
                    f"ct mark {FIRST_GROUP_ID + target} tcp sport {self.get_peer_port(source)} {ACTIONS[kind]}"
                )
        run_nft(["flush chain inet faults links", *(f"add rule inet faults links {rule}" for rule in rules)])

    def isolate_node(self, node, kind="drop"):
        self.set_link_faults(list_cut_links([node], set(self.nodes) - {node}, kind))


def list_cut_links(left_nodes, right_nodes, kind="drop"):
    pairs = [(left, right) for left in left_nodes for right in right_nodes]
    return [(*link, kind) for pair in pairs for link in (pair, pair[::-1])]


def run_nft(commands):
    subprocess.run(["nft", "-f", "-"], input="\n".join([*commands, ""]), text=True, check=True)
