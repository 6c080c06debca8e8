# Health was green before a repair was durable

**Found by:** a model that tested the membership, and wrote none of the code.

**Symptom.** Replacing the next disk at the instant of green health or `safe_to_stop` lost a majority about once in 100
replacements.

**Cause.** Both used the leader's configuration. Its followers could still be in the joint one, which counts the lost
disk.

**Fix.** A leader that has removed an unreachable voter reports itself as ready only once a majority has stored that the
removal is committed. `safe_to_stop` needs a ready leader.

**Test.** `leader_may_lose_its_disk_as_soon_as_a_repair_is_reported`.

**Cost.** Green comes about two ticks later. No voter of a shard with a cold leader is safe to stop.

**Independent test.** A model that did not write the fix ran random joins, drains, disk replacements and changes of the
replica count, each with a kill, pause or cut link, and began each step at green health. No majority was lost, and none
of 43,489 acknowledged appends. The run had too few disk replacements to show a rate of 1 in 100.
