# A restarted node searched with the synonyms of its last checkpoint (partly open)

**Found by** a model that tested [the fix for crashes](bug-crash-reverts-search-settings.md), and wrote none of it.

**Symptom.** The first search after a restart lacked acknowledged synonyms: in 3 of about 400 restarts, and in 4 of 16 with 300 large changes after the checkpoint.

**Cause.** The catalog began at the metadata's checkpoint. A start waited for the replay only if some peer was no voter of a local shard.

**Fix.** Every start waits for it.

**Test.** `restarted_node_searches_with_its_synonyms_although_its_replay_is_slow`, which failed before.

**Cost and limit.** A node serves only after that replay, or after 3 s, because shards must serve without the metadata group. No other model has tested the fix.

**Still open** for a longer replay. No fix was tried. `restarted_node_searches_with_its_synonyms_although_its_replay_takes_8_s` is an expected failure.
