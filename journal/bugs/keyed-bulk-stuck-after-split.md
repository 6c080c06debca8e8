# A keyed bulk request with an invalid line never finishes after a split

**Found by** a model that recorded histories under load. It wrote none of the code.

**How it showed.** The deadline of a request with 700 puts and one invalid line passed after its first log entry, and the shard was split. Every retry got `outcome_unknown` for 351 lines, and 143 documents were never written.

**Cause,** from reading. One placeholder stands both for a refused line and for a line that has a stored result. When an entry mixes applied and new lines, `lacks_operations` takes the refused line for one whose result has expired.

**Fix.** When a leader replaces the lines that have results, it also replaces each refused line by another operation with the same outcome. Replicas apply both as before, so this needs no new version. Changing the coordinator's placeholder would have changed the fingerprints of requests across an upgrade.

**Tests.** `test_retry_of_a_keyed_bulk_request_with_an_invalid_line_finishes_after_a_split`, which was an expected failure.
