# The padding of a state file filled a small disk

**Found by** a model that audited the tests, as the cause of an [open bug](small-disk-stays-full.md#a-burst-of-overwrites-filled-a-disk-of-6-mib) that made a scenario fail for some seeds.

**How it showed.** After a burst of overwrites, a disk of 6 MiB stayed full for good, or a write got a 507 although the documents took 1 MB.

**Cause.** A checkpoint writes the memtables into a state file. The block file format pads a file of at least 1 MiB to a multiple of 2 MiB, but the checkpoint claimed
only the unpadded length. In the trace of seed 28, a state of about 2.4 MB passed the check with 3.8 MB free, and its file of 4 MiB took all of that. If such a file just fitted, the log had no
space for the record that frees the previous one. The headroom also counted only the live rows of memtables, although a state file holds the replaced ones too.

**Fix.**

- A checkpoint claims the length of its file, with parity and padding.
- The headroom leaves room for the largest next state file, if that exceeds the largest rewrite. Builds shrink that file, so it makes writes wait but no disk full while they run.
- From format version 5, state files have no padding. They are read only once, so it gained nothing. Earlier versions keep it, because files of equal names must be equal on all replicas.

| `fast_overwrites_of_many_documents_do_not_fill_small_disks` | Failed seeds |
|---|---:|
| Before | 2 of 100 |
| The claim | 3 of 150 |
| The claim and the headroom, as at cluster version 4 | 1 of 150 |
| The same, with a headroom that rises steadily to the padded length | 1 of 150 |
| The claim, the headroom and no padding | 0 of 600 |

In the two failures with the claim and the headroom, two disks counted as full at once, and a write got a 507. That remains possible at cluster version 4.

**Tests.** `state_file_fits_the_free_space_or_is_refused_before_it_is_written`, `next_checkpoint_throttles_writes_but_fills_no_disk_while_builds_run`, and
`state_files_of_fast_overwrites_do_not_fill_small_disks`, which has the two seeds that failed.

**Cost.** A shard whose memtables exceed its largest rewrite slows its writes earlier on a nearly full disk. The estimate of a segment's build still ignores padding, which two margins cover on disks from 64 MiB.
