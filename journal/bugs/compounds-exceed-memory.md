# Large documents of compound words aborted a node at every start

**Found by** a model that tested resource limits, and wrote none of the code.

**Symptom.** Seven `dutch` documents of 4 MiB of distinct 17-letter words aborted a node of 2 GiB, and again after a restart.

**Cause.** Such a document has about 4.9 million terms, and its memtable takes 114 MiB. The applier assumed 64 MiB for any batch, and
went on whenever no build was running at that instant. The build counted each term twice when it sized its table, which then took 768 MiB.

**Fix.** With an analyzer that splits compounds, a batch reserves 40 times the bytes that it has and reads. If that exceeds 64 MiB and the
memtables are full, it waits until no build has run for 0.5 s. The build reserves slots only for terms that it lacks, and its estimate
includes the parts of words. No stored byte changes.

The reservation alone kept the memtables at 343 MiB, but the peak was still 1,837 MiB, and 1,402 MiB with one document. That showed the table.

**Test.** `test_documents_of_distinct_compounds_stay_within_the_memory_limit`.

**Cost.** In these languages and in `multilingual` collections, fewer batches above 1.6 MiB are applied at once.

**Independent test.** A model that did not write the fix sent seven documents of 4 MiB to a node of 2 GiB: Dutch compounds in one shard,
CJK text, identifiers and ligatures. No node aborted, and the highest peak was 954 MiB.
