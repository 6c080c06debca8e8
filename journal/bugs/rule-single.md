# Small unrelated wrong answers

Models that wrote none of the code found these. The changelog lists all; three needed a decision.

## Old synonyms on a node that is cut off

A search took its synonyms and field weights from the local metadata, also if it was linearizable.

| Option | Result |
|---|---|
| A lease, as for API keys | Free for searches, but each `PUT` would poll all nodes, and wait 5.5 s while any one is down |
| Ask the metadata leader first | One more round trip in series, and no keyword search with facets while that group has no majority |
| Ask it beside the search, and else a majority of all nodes | Chosen |

A node has one such request in flight, which all searches that began before it share. The search is repeated if the settings changed meanwhile. Default searches ask nothing.
The majority of all nodes reports applied entries. So it misses a change that only unreachable nodes have applied, until the group has a new leader.

## Strings that differ after 1,023 bytes

A cursor holds the whole sort key, and metadata may take 1 MiB. Unbounded keys could take 10,000 × 8 MiB in one search. So a search's keys get 16 MiB, and at least the 17 KiB
each that version 3 could reach. A longer candidate fails the search, and names what to lower. My first version failed in the shard, which the coordinator retried until its deadline;
now the shard returns an empty key, as it does a marker for too many facet values. A byte after the first 1,024 tells a whole value from a truncated one in an old cursor.

## Purged text on a drained node

The node renames `data` once it has closed its log, and deletes it. A later start holds no lock, so it deletes only the renamed directory: `data` may by then belong to another node id.
Quarantined directories stay, because they may be of another cluster.

**Tests.** `outdated_metadata.rs`, `test_long_sort_values.py`, `test_drained_node.py`, `test_console.py`, `test_langchain.py`, `test_pools.py`. The log's repair without read-ahead is tested only with a mock file.
