# After metadata patches, a start exceeded a lowered memory limit

**Found by** a model that tested the operator's procedures, and wrote none of the code.

**How it showed.** Under a limit of 16 GiB, 30,000 documents in 2 shards were each patched 4 times with 4 KB of metadata, which left two state files of 190 MB.
Under a `ulimit -d` of 512 MiB, every start aborted, and named no limit. With a `--memory-limit` of 256 MiB, the start reached 519 MiB.

**Cause.** [Replicas open a few at a time](start-exceeds-lowered-memory-limit.md), but the first one is always admitted, whatever its size. Seals keep one replica's memtables small.
Its patches, however, accumulate up to the old limit's share while their rewrite is pending, and opening loads them all.

**Fix.** Opening holds the state file and its decoded copy at once. If twice the largest state file exceeds the limit, the start fails before any replica opens, and names a limit that suffices.
The check runs only at the start, so no snapshot or split can stop a node that serves.

**Test.** `test_start_names_the_memory_limit_that_the_patches_of_one_shard_need` failed without the fix. The tester's case now exits at 60 MiB, and names 1,632 MiB.
With that limit it reached 938 MiB, including a purge, and the next start with 256 MiB reached 151 MiB.

**Cost.** Such a node exits even where the machine has memory beyond `--memory-limit`. Each start reads the length of each state file once more.

## Still open

The check uses a lower bound, which omits the rest of the node, the other replicas and the log. In a debug build, a state file of 120 MiB took a start to 313 MiB at a limit of 256 MiB, and one of 231 MiB to 534 MiB.
So at that limit, files of about 90 to 128 MiB are neither refused nor fit. A snapshot that a running node receives from a peer with a higher limit is not checked either.

Refusing by the admission's estimate of three times the file was rejected, because it would refuse starts that fit: by these figures, a file of 400 MiB at a limit of 1 GiB.
Decoding the file in pieces would lower the peak, but the patches would still have to fit until their rewrite ends. It was not tried.

`test_state_file_of_nearly_half_the_memory_limit_does_not_exceed_it` is an expected failure.
