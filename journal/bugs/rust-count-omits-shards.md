# The Rust client's count omitted shards without a sign

**Found by:** a model that tested the fixes of the clients and commands, and wrote none of them.

**Symptom.** With `allow_partial` and a shard down, `count` returned a number and no error.

**Cause.** It dropped the response's `unreachable_shards`. Only the Python client had been corrected.

**Fix.** It does not send `allow_partial`, so the node answers `shards_unreachable`.

**Test.** `client_exposes_the_shards_that_a_search_did_not_reach`.

**Cost.** The Rust client has no partial counts.
