# A reindex switched to a shard without a majority

**Found by** a model that tested reindexing, and wrote none of the code. A second one found it in a review.

**Symptom.** A new shard lost its only disk after its last import. The reindex switched and cleared the intact source: 6,749 of
20,000 documents were lost.

**Cause.** Only an import contacted the new shards, and the last pages of an idle collection are empty.

**Fix.** The copiers divide the new shards among them. Each reports a phase as finished only after a read index of its share, in the
epoch of the imports: before the freeze, so that writes do not pause in vain, and again within it. Otherwise the reindex waits, and
health names the hidden shard.

**Test.** `a_reindex_does_not_switch_while_a_new_shard_has_no_majority`.

**Cost.** One round of read indexes within the pause of the writes. A majority that is lost after that round is lost as it would be
after the switch.

**Independent test.** A model that did not write the fix only reran the finders' scripts, which passed.
