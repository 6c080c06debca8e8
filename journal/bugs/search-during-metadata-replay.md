# A restarted node searched with the synonyms of its last checkpoint

**Found by** a model that tested [the fix for crashes](crash-reverts-search-settings.md), and wrote none of it.

**Symptom.** The first search after a restart lacked acknowledged synonyms: in 3 of about 400 restarts, and in 4 of 16 with 300 large changes after the checkpoint.

**Cause.** The catalog began at the metadata's checkpoint. A start waited for the replay only if some peer was no voter of a local shard.

**First fix.** Every start waits for it, but at most 3 s, because shards must serve without the metadata group. The bug remained for a longer replay.

**Second fix.** A search or mass deletion with a `text` waits until the catalog has reached the commit index that the node stored before its start. That needs no peer.
At its deadline it gets `overloaded` with the cause. The catalog also follows the replay of a halted metadata replica, which that wait would otherwise outlast.

The error was `no_quorum` at first. The simulator rejected that in 1 of 400 seeds, because no majority was missing.

**Tests.** The two that begin with `restarted_node_searches_with_its_synonyms`, `long_replay_of_the_metadata_fails_only_searches_with_a_text` and
`restarted_node_searches_with_the_synonyms_of_its_halted_metadata`.

**Cost.** A node serves only after that replay, or after 3 s. Requests with a `text` wait for the rest, also in a collection without synonyms or weights.

**Independent test of the first fix.** A model that wrote none of the fix changed synonyms before each of 519 kills, stops and power losses in clusters of one, three and five nodes.
The first search after each start had the newest rules.

**Independent test of the second fix.** A model that wrote none of the fix delayed the reads of a restarted node after 301 changes of synonyms, also alone, and in mixed and held
clusters at version 2. In 33 starts, searches, counts or scrolls got the new error. None used older rules, and all succeeded after the replay.
