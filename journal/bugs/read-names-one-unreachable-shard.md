# `mget` and `similar_to` named one unreachable shard

## Found by

A model that tested histories under faults, and wrote none of the code.

## How it showed

Without any majority, the error listed one of 8 shards. A `local` search with `similar_to` failed too.

## Cause

`mget` returned its first error, and `similar_to` always read from the shard's leader.

## Fix

`mget` first reads one id of each shard, and merges the errors. If the leader does not answer within a quarter of the time,
`similar_to` searches for the id at the search's own consistency.

## Test

`without_leaders_a_read_lists_all_shards_and_a_local_search_finds_similar_documents` in the simulator's scenarios.

## Cost

`mget` may have one read per shard in flight, instead of 64.

**Independent test.** A model that wrote none of the fix lost the majorities of 3 of 8 shards. `mget` named exactly those on every node, and all 60 `local`
searches with `similar_to` succeeded.
