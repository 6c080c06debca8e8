# Storage leads from the fault tests

Models that tested storage faults listed these without trying them. Another model followed them up.

| Lead | Outcome |
|---|---|
| `GET C/shards` fails while the leader's disk hangs | It returned 200 in 4 of 4 requests beside a frozen file system |
| A failed read, or `EMFILE`, while an only replica opens | The shard served reads within 2 s of the end of either fault, in one run each |
| A partial snapshot file resumes after a failed sync | By the code, its unsynced end is written again |
| The sync of a parity repair fails | By the code, the next read from the disk repeats the repair |
| The memtable's vocabulary is not charged | [Fixed](vocabulary-build-restarts.md) |
| `MAX_SEGMENT_TOKENS` does not count stop words and parts, and list offsets have 31 bits | [Fixed](posting-offsets-overflow.md) |
| More segments than file descriptors | Not run |
