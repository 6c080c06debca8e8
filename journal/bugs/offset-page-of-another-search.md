# An `offset` page used the replicas of another search

## Found by

A model that tested searches, and wrote none of the code.

## How it showed

After a search with the same text and vector but a filter, page 2 repeated a hit of page 1 in 31 of 1,000 rounds.

## Cause

The record of the answering replicas was keyed only by tenant, text and vector.

## Fix

From cluster version 3, the key has every option that affects the order.

Hits can still move after a merge or the loss of one of those replicas. An approximate ranking is that of particular segments, and
a request with only an `offset` does not say which hits its sender has. The cursor does.

## Test

`a_later_hybrid_page_reuses_the_grouping_of_another_node_and_outlives_it` in the simulator's scenarios.

## Cost

A hybrid search encodes its options once more.

**Independent test.** A model that did not write the fix paged on 13 nodes with active time slots, and found that [forwarding
changed the new key](forwarded-page-has-another-hash.md).
