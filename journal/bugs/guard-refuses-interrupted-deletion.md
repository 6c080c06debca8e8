# The guard refused to continue an interrupted deletion

## Found by

Two models that tested deletions and the clients, and wrote none of the code.

## How it showed

`{"hold": {"$ne": true}}` ended as `outcome_unknown` after it had deleted the only documents with `hold`. Its repeat was a 400,
and 140,000 matching documents stayed.

## Cause

The guard needs a document with the negated key, and probed the state that the first attempt had left.

## Fix

Unless a spared document satisfies the guard, the deletion picks one that does, and deletes it after all others. That needs no
stored state, so it also serves a repeat without an idempotency key.

If a filter negates several keys and no document has them all, there is one such document per key, and they are deleted in one last bulk
write. If only a part of that applied, the state equals that of a misspelled key, so the repeat was refused. From cluster version 3 on, the deletion
first records a hash of its selection and of each such document's version among the metadata's request results. The guard lets a deletion pass that
still matches a recorded document. That costs one metadata commit for each, and needs that group's majority. The gap remains at versions 1 and 2.

## Test

`an_interrupted_deletion_with_a_negation_continues` and `a_deletion_with_several_negated_keys_continues_after_a_partly_applied_last_write` in the simulator's scenarios.

One of the finders' scripts waits for an interrupted deletion that has removed every document with the key. That state no longer
occurs, so it ends in its set-up. The scenario instead kills a node at 40 moments, and demands that each repeat succeeds.
`tests/test_interrupted_deletion.py` replaces the script on real processes: it repeats the deletion with growing timeouts until it ends. `b27c869` fails it with the 400.

## Cost

Up to two searches per negated key instead of one, and one more write.

**Independent test.** A model that did not write the fix checked 48 deletions by text, by negated filter or of a tenant, under
kills, pauses, reindexes and short timeouts. Each repeat succeeded and left the expected count, no deleted tenant kept synonyms,
and no 503 had deleted anything.

The finder's script no longer gets through its set-up. A model that did not write the fix removed that dependency, and then saw the bug
with `b27c869` and not with the fix. It read the tests above and found them as strict.

Another such model killed a node in 25 deletions with six negated keys. Nine were partly applied, every repeat succeeded, and a misspelled key stayed refused.
