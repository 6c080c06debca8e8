# A feed cursor omits changes after all directories return to a copy

**Found by** a model that reviewed the manual's caveats, and wrote none of the code.

**How it shows.** On a real node that was returned to a copy, a later cursor was accepted once the log had passed its position again.

**Why it is a limit.** The [fault model](../docs/guarantees.md#fault-model) covers an old copy only while a peer that saw later state is reachable. Without one, acknowledged
writes are lost and versions, terms and tokens repeat too, and a node cannot tell this from a restart. A cursor could detect it only by carrying a random id of each shard's
history, which every shard would have to keep for all past positions. That was not built. A restore from a backup expires cursors.
