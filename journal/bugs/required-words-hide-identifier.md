# `operator: and` hid the document with the identifier

## Found by

A model that tested searches, and wrote none of the code.

## How it showed

The only ticket with `ORD-48213` had rank 31 of 31 for `refund ORD-48213`, because it lacked "refund".

## Cause

Identifiers were read only from keyword matches, and the lookup kept the required words.

## Fix

Once the statistics show that an identifier is rare, it becomes an alternative of each required word, and the same views are
searched again. Relaxing only the lookup would have given hits that `total_hits` and the facets omit.

## Test

`features/text_matching.rs` in the end-to-end tests.

## Cost

Such a search takes one more round trip.

**Independent test.** A model that did not write the fix sent 23,341 successful hybrid searches with both operators under kills,
pauses and reindexes. The document with the identifier was first in each.
