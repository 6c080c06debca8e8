# A bulk retry was not recognized if its shard got other lines of the same body

**Found by** a model that tested the fixes of retries, and wrote none of them.

**How it shows.** An API key for one tenant sends lines of two, and the request is repeated with a key for both, or the reverse. An append is doubled, as in the second
release, or is a 409. A request that applied partly before and partly after an alias's move is a 409 once the alias has moved back or the old collection is dropped.

**Cause.** The fingerprint and the key's prefix cover the lines that reach a shard. Those exclude forbidden lines, and those that an earlier collection remembers.

**Fix.** From version 3 on, a keyed bulk entry has a hash of the header and of all parsed lines, and the numbers of its own lines. The shard records their results
under that hash. An entry that the fingerprint does not recognize applies only the lines without a result, and returns the others with their first versions. A caller
gets and sets results only for lines that it may write. A new line that precedes an applied line of its document in one entry is a 409.

Placeholders for the forbidden lines were rejected: a wider key could never apply those lines, and the fingerprint would differ from that of earlier releases.

**Tests.** `test_bulk_retry_applies_each_line_once_whichever_lines_its_api_key_permits` and
`test_bulk_request_that_two_collections_applied_keeps_its_results_after_a_move_back_and_a_drop`.

**Cost.** The coordinator encodes and hashes a keyed bulk request once more. Each of its entries takes one more record, with 3 to 5 bytes
for a written line. After a drop of the old collection, a retry applies the lines that only that collection had, as it does for any other request.

**Independent test.** A model that wrote none of the fix retried 150,000 keyed appends with six API keys through a moving alias, under kills, partitions, emptied
nodes, reindexes and an upgrade from the second release. No result changed and no line was lost; one applied twice, probably as [a late first attempt](late-attempt-applies-in-old-collection.md).
Each entry decoded the records of all earlier ones, which was quadratic: in a debug build, 700,000 keyed patches of one shard took 19 and 29 CPU seconds, against 8 and 9 without a key, and 175,000 took 4.0 against 3.6.

**Second fix.** Such a record's fingerprint is the range of its line numbers, and an entry decodes only the first record and those that overlap its own lines. No result changes.
In one run of a debug build, 700,000 keyed patches took 14.2 instead of 25.8 CPU seconds, against 10.5 without a key. An entry still looks up one key for each earlier entry, of which a
million small patches have about 500. The test is `an_entry_decodes_only_the_first_record_and_those_that_overlap_its_lines`.

**Independent test.** A model that wrote none of the second fix cut keyed requests of up to 30,000 patches short with timeouts, and retried them after a restart or an
upgrade. Each of 529,100 lines applied once and kept its result. It did not measure the CPU time.
