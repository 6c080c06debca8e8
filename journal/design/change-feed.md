# The change feed

## Problem

A backfill for a new embedding model brought deleted tickets back, because no request told a reader of deletions. An
incremental export lists fingerprints of all unchanged documents, so it costs 16 bytes per document at every poll, and its
cursor ends with its node. The constraint was that a cluster without readers must not pay.

## Options

Only the last was built. The figures of the others are calculated.

| Option | Why not |
|---|---|
| Read the Raft log | One WAL serves all groups, so a day's retention of one shard pins a day of every shard: about 500 MB per hour for each 100 writes/s of 1.4 kB. Entries are requests, not results: a patch has no document, and a refused operation looks like an applied one. A purge would end every reader, and a snapshot has no log |
| A replicated log of the keys of all changes | About 25 bytes per write, and every write would count against the retention: 64 MiB last 7 minutes at 6,000 writes/s. A first copy needs a second mechanism and a handover between the two |
| Deletions as hidden rows of the index | Counts, tenant lists, exports, digests and the combined index would each need an exception |
| **Live rows by version, and a log of deletions only** | Chosen. CouchDB's `_changes` has the same shape |

Every row already stores its version. The feed from position 0 is therefore the first copy, a put or a patch does no
work for it, and only a missed deletion can expire a cursor. The price: a reader sees a document's latest state, not each
intermediate one.

## Details that needed a decision

- **The position is (version, key hash).** A bulk entry gives thousands of documents one version, and 10,000 metadata patches
  of 4 MiB documents fit one entry, so a page cannot hold whole versions. Row addresses differ between replicas; key hashes do not.
- **A first copy ignores earlier deletions.** The position holds the index at which it began. Otherwise a copy of old
  documents would be behind the retention from its first page.
- **A segment's version order is sorted at its first use** and kept, at 4 bytes per row. Rows are sorted by tenant, so
  without it each page scans all row headers: 4,000 scans for a shard of 333,000 rows. Memtables and patches are scanned.
- **Each page gets the read index of every shard.** It makes `has_more: false` a statement about acknowledged writes, which
  a cutover needs, and spares the calls to shards without a new entry.
- **Purges.** An id can be personal data, so a purge replaces the logged keys by the tenant's hash. The first design did that in
  `Command::Purge`, which memory reclamation also proposes; it would have expired readers at random. Erasing at once would
  also expire every reader of a busy collection at every purge. So a new entry in the purge's second round erases only the deletions
  that precede its first, and a node that has served a reader in the last minute delays the first round by 10 s.
- **Keys with a filter get no deletions**, and must say that they accept this. A deletion has no metadata to test, and
  reporting documents that stop matching shows hidden ids. Hashed ids were rejected, because ticket numbers can be enumerated.

## Wrong guesses

- A shard first counted as finished once its position passed the read index. A write before that index may be superseded
  by one after the position, and the reader then has neither. Only a reply that reaches the end of its view finishes a shard.
- A key's filter was first applied to the finished page. With `limit=1` the cursor then held the key hash of each hidden
  document in turn, which is the leak for which hashed ids had been rejected. The shard now filters, and a page ends only at a visible
  document or after a whole version.
- The simulator's seeds 33 and 83 failed when the reader was added: a call to the node's own replica waited for a slow
  compute thread past the request's deadline. Calls to peers get their timeout from the transport; local ones do not.

## Checks

A reader's pages become linearizable reads in the history, so the existing checker judges them. 300 seeds (172,821 such reads), 120
seeds with `--upgrade` and two rounds of `verify --faults 30` (63,114 reads) had no violation. To test the checker, three faults were planted, one at
a time: finishing a shard at the read index failed 1 of 100 seeds, not waiting for the read index 7 of 100, and a checkpoint without
the open chunk of deletions 21 of 50.

## Measurements

No LTO, on a shared machine at a load average of 47 to 100, so times are upper bounds and noisy. Three nodes, 200,000
documents from `raftsearch bench --phases load`, one reader with pages of 1,000 without vectors.

| | 12 shards | 512 shards |
|---|---|---|
| First copy, documents/s | 98,825, 69,866, 100,238 | 83,799, 87,785, 70,334 |
| User CPU of all nodes per document | 10.8, 14.3, 10.2 µs | 21.9, 21.1, 23.7 µs |
| Poll of a tenant while nothing is written: median and maximum of 100 | 0.9, 10.8 ms | 10.9, 23.3 ms |
| The same, with 1,000 writes of another tenant before each | 2.1, 9.9 ms | 16.1, 39.6 ms |
| Cursor | 74 characters | 2,075 characters |

The cost to writers was measured on one node with 128,000 writes in requests of 16 lines (45% puts, 45% patches, 10% deletes),
alternating the builds before and after the feed, external versions and edits. User CPU per write was 51.1, 50.9, 60.5, 52.0, 54.8
and 63.8 µs before (median 53.4), and 48.3, 56.3, 62.7, 57.9, 42.7 and 55.0 µs after (median 55.7). The runs differ by more than
the medians, so this excludes only a large cost. By the code, an entry takes three more uncontended locks, and a deletion appends
one record.

## Not solved

- A poll costs one or two calls per shard, also for a tenant without changes. Many tenants that each poll 512 shards would need
  one call per node, as searches have. One reader of the whole collection is the cheap way today.
- The deletion log is in memory. It is charged to the budget, but its capacity cannot depend on a node's limit, because
  replicas must agree. A segment's version order is not charged.
- One tenant's mass deletion can exceed the capacity and expire the cursors of the others.

## A first page on replaced shards

Seed 1601312 with `--reindex`, one of about 8,000, saw a cursor expire and the next first page come from the same shards. By my reading, one node had
learned of the switch and another had not. The answers were right, but the reader would have begun a copy that expired at once. A first page now
reads the metadata linearizably, which costs it a majority of the metadata group.
