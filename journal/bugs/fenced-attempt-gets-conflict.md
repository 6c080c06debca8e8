# A fenced bulk attempt got `idempotency_conflict` for an equal body

**Found by** a model that checked client histories, and wrote none of the code.

**Symptom.** Three attempts of a keyed request overlapped while their alias left and returned. In 7 of 318 requests, one reported applied lines as conflicts. Each line still applied once.

**Cause.** The oldest attempt arrived last, with a line that another collection had applied before a line that this shard had. The shard checked that order before
[its fence](late-attempt-applies-in-old-collection.md).

**Fix.** A fenced attempt gets no conflict, and resolves its alias again. Only entries of version 3 have a fence.

**Test.** `a_fenced_attempt_gets_no_conflict_with_the_lines_of_a_later_one`, which failed before.

**Cost.** A real conflict of a fenced attempt is reported one round later.

**Independent test.** A model that wrote none of the fix sent 16,051 bulk requests, a quarter of them as three overlapping attempts, during 1,469 moves of their alias, with reindexes, kills and pauses.
No line got a conflict or applied twice. Before the fix, 240 lines of 9,982 requests got one. The finder's script got none in 496 requests.
