# A raised rate of a reindex was ignored

**Found by** a model that tested reindexing, and wrote none of the code.

**Symptom.** The copy stood still for as many seconds as the source had shards.

**Cause.** The end of the pause was computed once, from the old rate. **Fix.** It is computed from the current one.

**Test.** `a_raised_rate_shortens_the_current_pause`. **Cost.** None.

**Independent test.** A model that did not write the fix only reran the finder's script, which passed.
