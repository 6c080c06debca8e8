# The feed of a key with a filter has no deletions

**Found by** a model that reviewed the manual's caveats, and wrote none of the code.

**How it shows.** Such a key gets a 403 unless it passes `include_deletions=false`. It was reproduced on a real node.

**Why it is a limit.** That refusal is [the promise](../../docs/changes.md#api-keys), so no deletion is omitted silently. Every deletion would reveal hidden ids.
Only the visible ones would need each metadata value that a deleted document has had since the cursor, because the reader may hold any of those versions, and a shard keeps none.
