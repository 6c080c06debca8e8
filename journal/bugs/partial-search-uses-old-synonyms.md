# A partial linearizable search used replaced synonyms

**Symptom.** A node that was cut off while the synonyms changed answered a linearizable search with `allow_partial` from its own shard, by the
old rules. The response named the other shard, but nothing showed that the searched one lacked hits.

**Cause.** A partial response was returned without waiting for the [confirmation of the settings](rule-single.md). That also skipped the repetition
after a node had caught up during the search.

**Fix.** Every response that covers a shard waits for the confirmation. One that covers none is the same under any settings. My first version's error did not name
the unreachable shards, which the simulator's `shard list` check found.

| Option | Verdict |
|---|---|
| **Require the metadata group, or a majority of every shard, as for a complete search** | Chosen. A partial search with a `text` fails with `no_quorum` only if it is linearizable, and its node reaches neither |
| Store a change on half the replicas of every shard, so that any one shard confirms it | Every change of synonyms would end as `outcome_unknown` while one shard is down, which is more common than losing a shard and the metadata group together |
| Return the hits with a warning field | Existing clients would ignore it |

**Test.** `partial_search_uses_no_replaced_synonyms` in the simulator. Before the fix, the isolated node returned no hits and no error.
