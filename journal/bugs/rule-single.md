# Small unrelated wrong answers

Models that wrote none of the code found these. The changelog lists all; three needed a decision.

## Old synonyms on a node that is cut off

A search took its synonyms and field weights from the local metadata, also if it was linearizable.

| Option | Result |
|---|---|
| A lease, as for API keys | Free for searches, but each `PUT` would poll all nodes, and wait 5.5 s while any one is down |
| Ask the metadata leader first | One more round trip in series, and no keyword search with facets while that group has no majority |
| Ask it beside the search, and else require a majority of all nodes | My first version. A tester split 7 nodes into 3 voters and 4 others, which confirmed the old rules. It also refused searches of collections without synonyms while their shards worked, which failed nine simulator tests |
| Ask it beside the search, and else the live peers. A change waits for half the replicas of one shard | A complete linearizable search reaches a majority of every shard, but maybe only after the round. See the check below |
| The same, but a majority of every shard must answer, and a replica confirms a change once its commit index is durable | Chosen. A change costs one more sync. A search on a healthy cluster sends the same requests |

A node has one such round in flight, which all searches that began before it share. The search is repeated if the settings changed meanwhile. Default searches ask nothing.

### Independent check

A model that wrote none of this code found two faults in `657bfa36`, and fixed them with the table's last option.

- A round without any reply counted as confirmation. A `delete_by_query` that was sent 100 ms before its node's isolation ended deleted a document by a field
  whose weight had become 0. A pause of the only replica for 700 ms gave a search the old synonyms.
- A replica confirmed a change before its commit index was durable. After a kill, and a restart without a metadata majority, it used the old synonyms in 3 of 3 runs.

Three histories on 3 and 5 nodes recorded changes and linearizable searches under 54 partitions, pauses and kills. Before the fix, 1 of 38,732 answers was outdated.
After it, none of 36,359 was. Two of five nodes kept serving their shard's searches and deletions, also after their restart.

[Replaced replicas confirmed outdated settings](replaced-replicas-confirm-settings.md) until a later fix. Found by reading and not reproduced: a node that has missed the raise to cluster version 4 confirms nothing.

## Strings that differ after 1,023 bytes

A cursor holds the whole sort key, and metadata may take 1 MiB. Unbounded keys could take 10,000 × 8 MiB in one search. So a search's keys get 16 MiB, and at least the 17 KiB
each that version 3 could reach. A longer candidate fails the search, and names what to lower. My first version failed in the shard, which the coordinator retried until its deadline;
now the shard returns an empty key, as it does a marker for too many facet values. A byte after the first 1,024 tells a whole value from a truncated one in an old cursor.

## Purged text on a drained node

The node deletes `data` once it has closed its log. A directory that it creates before its marker lets a later start finish that. My first version deleted at once; a tester showed that a node which
was drained while down can have a shard's last copy. So it now runs until members report replicas that are as new.
Quarantined directories stay, because they may be of another cluster.

**Tests.** `outdated_metadata.rs`, `test_long_sort_values.py`, `test_drained_node.py`, `test_console.py`, `test_langchain.py`, `test_pools.py`. The log's repair without read-ahead is tested only with a mock file.
