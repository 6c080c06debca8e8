# A session could miss its own writes after its alias moved

**Found by** a model that reviewed the manual's caveats, and wrote none of the code.

**How it showed.** By reading: a session dropped the old collection's tokens and searched without any. A lagging replica of the new collection could
then answer without the copy of the session's write, although that copy was acknowledged before the move.

**Cause.** No token of the new collection stands for a write that another program has copied.

**Fix.** Once a session has lost a token in `resolve_tokens`, its searches are `linearizable`. An error would break the promise that a session survives the
move. Having `resolve_tokens` return current positions would break `export`, `import` and re-embedding, which detect a move by its empty result.
A write that nobody has copied is not in the new collection, and no search there can show it.

**Test.** `session_reads_linearizably_after_it_has_dropped_tokens`, for both clients.

**Cost.** Such a session's searches need a leader of every shard.

**Independent test.** A model that did not write the fix searched through a node that was paused during the copy and the move. A Python session found its write 8 times of 8,
and a plain handle once. It did not try the Rust client.
