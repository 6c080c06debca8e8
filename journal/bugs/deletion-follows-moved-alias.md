# A deletion followed its alias into another collection

## Found by

Two models that tested deletions and reindexing, and wrote none of the code.

## How it showed

When the alias moved during a tenant deletion, the old collection lost its documents and the new one its synonyms. If the old one
was also dropped, the deletion continued in the new one without its guard.

## Cause

Each step resolved the name again.

## Fix

The deletion resolves it once, and then follows only the reindexes of that collection. If the collection is dropped after the
first write, the deletion succeeds: no document is left, and an error would make a client repeat it in the new collection.

## Test

`a_tenant_deletion_stays_in_one_collection_when_its_alias_moves` in the simulator's scenarios.

## Cost

None.

**Independent test.** A model that wrote none of the fix moved an alias around 165 tenant deletions, 66 times during the request, and dropped the old collection in
about half. No collection lost only its documents or only its synonyms, and without a drop exactly one lost both.
