# A failover lost the lookup of an identifier

## Found by

A model that tested searches, and wrote none of the code.

## How it showed

While a replica was paused for 60 ms or killed, a hybrid search returned 200 without the only ticket that has the searched order
id.

## Cause

If other words outweigh an identifier, a second request looks its documents up. A hedge or a retry of that request sent the
ordinary query, and its answer was taken for the lookup's.

## Fix

The gathering step holds the lookup query, and builds every request from it.

## Test

`the_document_with_an_identifier_stays_first_if_a_replica_dies_during_its_lookup` in the simulator's scenarios.

## Cost

None.

**Independent test.** A model that did not write the fix sent 23,341 successful hybrid searches with both operators under kills,
pauses and reindexes. The document with the identifier was first in each.
