# A rewrite gives space to absent vectors

**Found by** a model that tested resource limits. It wrote none of the code.

**How it showed.** 150,000 documents of 3,072 dimensions took 18 MiB, since only 300 chunks had vectors. After those were deleted, the purge's rewrite filled a disk of 1.25 GiB again and again.

**Cause,** from reading. A segment omits the documents' vectors only if some live row has a chunk vector and none has its own. Otherwise each row gets a vector's space. The estimate of a build assumes the size of its input.

**Fix.** From version 5, a segment in which over a quarter of the rows lack a vector stores only the others, with a table of their rows as for chunks. A rewrite therefore enlarges the vectors by at most a third.
A build reserves what the layout of its output takes, with absent vectors, padding and parity. At version 4, where the bytes must stay those of release 0.4.0, such a rewrite waits for space instead of filling the disk.

**Tests.** `test_deleting_the_last_chunk_vector_does_not_enlarge_a_segment`, which was an expected failure, `absent_vectors_take_no_space` and `build_of_version_4_waits_for_the_space_of_absent_vectors`.
The histories of the index compare searches of such segments with the model.

**Cost.** A vector search with a filter or deletions translates its mask in such a segment, one step for each of the tenant's vectors. A build reads up to three quarters of its vectors once more. Neither was timed.

**Limit.** A rewrite that the log called for at version 4 keeps that layout, so it still needs that space after the upgrade.
