# A forwarded search waited for an owner that could not answer

## Found by

A model that tested histories under faults, and wrote none of the code.

## How it showed

With three slot owners cut off from the other zones, a healthy node failed 9% of its searches. While one shard lacked a majority,
every forwarded search named all shards.

## Cause

A late hedge costs the credits of 8 timely searches, so they ran out. The entry node then started its own search at the deadline,
and the owner's error came too late.

## Fix

A late hedge that beats its owner gets its credits back and penalizes the owner. When all nodes stall, hedges do not win, so the
budget still holds. An owner stops shortly before the deadline, and the entry node returns its error if no time is left.

## Test

`owners_that_stay_cut_off_from_the_replicas_fail_no_search` and `a_forwarded_search_names_only_the_unreachable_shard` in the
simulator's scenarios.

## Cost

An owner has a sixteenth less time, at most 50 ms. A search through a cut-off owner still takes half of its timeout.

## Independent test

A model that wrote none of the fix cut three owners off from the other replicas, and paused one, on 13 nodes. None of 33,000 searches failed. With one
shard's majority down, the error named only one shard.
