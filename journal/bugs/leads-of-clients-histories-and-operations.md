# Leads that the tests of clients, histories and operations left

Models that tested those parts listed them. Another model followed them up on real processes. The two runs under load shared four cores of a busy machine.

| Lead | Outcome |
|---|---|
| With one replica, an old shard that is damaged in a reindex's switch blocks writes | Within the documented limits, and health names the shard. After the commit point, a cancellation is a 404, and `recover --damaged-nodes` ended the switch with all 600 documents. Before it, a cancellation works, and the shard is lost like any damaged only replica |
| Versions fall after a recovery that loses a reindex | They are [reused at cluster version 2](lost-reindex-reuses-versions.md), and were not at version 3 |
| Bulk requests took 3 s of a 4 s timeout in a flood | Reproduced, up to 3.2 s. The bound of 2 s covers only the throttling, which was not timed separately. No line failed |
| Feed pages, the console, `resolve_tokens` and `export` | Fixed: [1](feed-page-reveals-hidden-size.md#with-a-filter), [2](console-mixes-collections.md), [3](dropped-shard-skips-token-checks.md), [4](export-returns-to-paused-node.md) |

## Open: a sudden flood gets 503s

4,500 connections began at once on three nodes of one core each, and about ten times as many requests arrived as were served. Of the responses, 0.5% were 503s with
`validated` searches, and 12% with `linearizable` ones through an alias. In the latter run, 3 of another tenant's 45 requests failed too. These searches had been
admitted, and reached their deadlines. The documented measurement without such errors is at three times the capacity. No fix was tried, because it would change the tuning of admission.

## Open: a reindex is slow while writes saturate the nodes

On four nodes with a limit of 256 MiB, two writers sent documents of 6 KB without a pause, and a third of their lines were refused as `overloaded`. Copying 9,600 documents
took 320 s, with 150 s in which the count did not move. The reindex ended 24 s after the writers had paused, without an aborted switch. By the code, the copy has no priority over
those writes, and `following` then waits up to 10 minutes for the new shards' merges. It was [fixed later](writes-starve-reindex.md).
