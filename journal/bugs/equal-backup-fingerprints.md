# Equal fingerprints made an intact backup unreadable

A model that compared both routings through backups and restores found this. Tenants `100` to `199` each put the id `1`. The backup succeeded, and `restore` and `check-backup`
called it damaged. Release 0.3.0 does the same.

A backup lists its live documents by fingerprint, a hash of the id whose seed is the hash of the tenant with the version as its seed. XXH3 combines an input of up to 8 bytes
with its seed by one XOR, so a small change of the tenant and one of the version cancel: (`t25`, 2) equals (`t27`, 4). The reader marked only one of two equal list entries as found.

It now marks one entry for each document. `test_backup_restores_equal_ids_of_tenants_with_similar_names` failed before. A new hash alone would have left existing backups unreadable.

The writer already stores a shard anew when an earlier backup has other content under a fingerprint, or one fingerprint twice. So a deleted document never shares a fingerprint
with a live one, and the hash can stay. The cost is that such a shard is never stored incrementally. A second hash for manifests of version 4 would end that, and was not built.

The incremental backups of releases that did not compare content can have such a pair. Nothing in them says which of the two is live, so the reader still reports damage. That follows from the code, and was not tried.

## The same cause in `import`

A review of every other seeded hash found one more with a small seed and a short input: a generated id is the hash of the row's JSON with its index as the seed.
Among 300,000 rows with a text of five characters, 59,623 ids were repeats, so those rows replaced each other silently. With four characters 12,499 were, and with 6, 7 or 12 none.
A row of up to 16 bytes now has a hashed seed. Longer rows keep their ids, so that repeating an earlier import creates no duplicates. `test_generated_ids_of_short_rows_are_distinct` failed before.
