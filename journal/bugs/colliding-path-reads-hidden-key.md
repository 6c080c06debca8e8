# A path with the same hash read a hidden metadata key

**Found by** a model that tested limited API keys, and wrote none of the code.

**Symptom.** A facet on `x97877.6eXRBx1r` returned the values of the hidden key `customer_email`.

**Cause.** The key's check compares names, but a column is found by the hash of its path alone, and XXH3 can be inverted.

**Fix.** Memtables and sections of version 3 identify a column by 64 bits of SHA-256. Comparing a path's hash with the hidden key's was not built: it
misses the paths below that key, which only the documents know. So segments of versions 1 and 2 stay exposed until the upgrade has rewritten them.
Terms need no such change, because a hidden text field is excluded by positions.

**Test.** `test_path_with_the_hash_of_a_hidden_key_reads_nothing`, which failed before, and is an expected failure at version 2.

**Cost.** One SHA-256 block for each key of an indexed document, and for each name in a request; see [the measurements](../measurements/cost-of-version-3.md). Below
version 3, two paths with equal XXH3 hashes share a column in segments, and no longer in memtables.

**Independent test.** A model that wrote none of the fix reran the case, and compared 1,381 answers, mostly of filters, facets and sorts, to an oracle
during rolling upgrades from both releases, with a rollback, purges and a crash of all nodes. It found no difference, and the crafted path read
nothing after the upgrade.
