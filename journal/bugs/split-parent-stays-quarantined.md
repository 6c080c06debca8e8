# A parent's quarantined files are never deleted

**Found by** a model that tested splits. It wrote none of the code.

**How it showed.** A node with 560 MiB on a disk of 1 GiB returned to a disk snapshot from before a split. It kept the quarantined files, so one child never fitted, and `/ready` stayed 503.

**Cause,** from reading. A node deletes a shard's quarantined files once a read shows a majority. A parent answers that read with `Dropped`.

**Fix.** Only live shards are asked. A parent's files are deleted if all of its descendants have a majority.

**Test.** `test_node_without_space_deletes_the_quarantined_files_of_a_parent`.
