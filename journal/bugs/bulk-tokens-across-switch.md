# A bulk response across a switch had invalid tokens

**Found by** a model that tested reindexing, and wrote none of the code.

**Symptom.** `tokens` had the old shard's id with the new shard's index, or lacked the old shard's token.

**Cause.** The tokens were merged by shard number alone.

**Fix.** They are merged by shard, recovery epoch and generation.

**Test.** `bulk_response_keeps_the_tokens_of_each_generation_and_epoch`. **Cost.** None.

**Independent test.** A model that did not write the fix counted documents with the tokens of each bulk response, and repeated keyed
requests, through reindexes with faults. No token was refused and no result differed.
