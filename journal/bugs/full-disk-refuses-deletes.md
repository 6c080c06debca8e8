# On a full disk, deletes were refused or blocked for good

**Found by** a model that tested storage faults, and wrote none of the code.

**Symptom.** Another program filled the disk during a bulk load. Every delete got 429. In a second case, a bulk request of 8 MB arrived
just after the disk had filled, and deletes and drops timed out behind it.

**Causes.** Writes, deletes included, were refused while the memtables exceeded their share, which only builds free, and those need space.
For the same reason a replica could pause applying. In the second case the WAL's batch was larger than the reserve file, an eighth of the data.

**Fix.** Entries of only deletes pass the check of the memtables, and a replica on a full disk does not pause. The reserve file is four times
the data, up to the same 64 MiB and 1/32 of the disk.

An entry in a Raft log cannot be withdrawn, so a write above the reserve still blocked the log. A leader now appends over 128 KiB only once
the reserve file has grown to cover them, which delays a new node's first large writes by up to a tick
(`test_delete_succeeds_behind_a_large_write_on_a_disk_that_just_filled`).

The case in which only the followers' disks fill was [fixed later](unstorable-entry-blocks-shard.md).

**Tests.** `deletes_are_accepted_while_the_memtables_exceed_their_share`, `a_paused_state_machine_applies_entries_once_its_disk_is_full` and
`the_reserve_file_covers_a_write_as_large_as_the_data`.

The set-up of `deletions_and_a_purge_free_full_disks` was wrong for some seeds: it expected a majority of full disks after the first refused
bulk request, but one full disk already refuses that. It now goes on with single writes until those are refused. Its assertions are unchanged,
and it passed on 25 seeds.

**Cost.** A node reaches its 64 MiB of reserve with 16 MiB of data instead of 512 MiB.

**Independent test.** A model that did not write the fix let single writes fill a follower's disk. Deletes worked, and the cluster was
green after most documents were deleted and purged. It did not test full memtables.
