# One large document kept a purge from ever finishing

**Found by** a model that tested [the fix that caused it](rewrite-exceeds-memory-limit.md), and wrote none of the code.

**Symptom.** Under a constant limit of 1 GiB, one document with 49 KB of metadata among 100,000 small ones made every purge ask for a limit of 1.9 GB.
The node used 120 MiB.

**Cause.** The estimate for a segment's metadata is extrapolated from a sample of its rows.

**Fix.** Only the other parts of the estimate, which come from the sizes of the file, can postpone a rewrite.

**Test.** `test_one_large_document_does_not_postpone_the_rewrite_of_its_segment`, which failed before. No independent tester has tried the fix.

**Cost.** A segment from a higher limit whose metadata alone needed more than the new one could exceed it. Such segments are [now split](rewrite-exceeds-memory-limit.md), by the whole estimate.
