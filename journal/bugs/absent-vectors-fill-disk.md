# A rewrite gives space to absent vectors

**Found by** a model that tested resource limits. It wrote none of the code.

**How it showed.** 150,000 documents of 3,072 dimensions took 18 MiB, since only 300 chunks had vectors. After those were deleted, the purge's rewrite filled a disk of 1.25 GiB again and again.

**Cause,** from reading. A segment omits the documents' vectors only if some live row has a chunk vector and none has its own. Otherwise each row gets a vector's space. The estimate of a build assumes the size of its input.

**Open:** no fix has been tried yet.

**Test.** `test_deleting_the_last_chunk_vector_does_not_enlarge_a_segment`, an expected failure.
