# The shared write-ahead log

## Problem

A node holds 17 to 512 replicas, and each acknowledged write waits for an `fdatasync` on two nodes. With a log per group,
syncs grow with the number of groups. The log also has to tell an interrupted write from damage to data that was
acknowledged: treating the second as the first loses writes silently, and the reverse makes every power loss an outage.

## Library or own format

| Option | Prototype measurement | Outcome |
|---|---|---|
| `raft-engine` 0.4.2 | 1,700 synced entries/s with one writer, 25,000 with 64, 121,000 in batches of 128 groups | Fast enough, but its last release lacks a panic fix, and rollback detection needs one sequence number over all groups |
| Own log | below | Chosen. It also runs on the simulated disk |

## Where the bytes go

An `fdatasync` after a write that grows a file also commits file system metadata. The prototype measured a median of
541–861 µs for a 4 KiB append, 360–454 µs in a `fallocate`d file, and 202–216 µs over blocks that were written before.

Zeroing whole segments in advance would give the last figure always, but costs 32 MiB on a node's first start, and writes
every byte of a bulk load twice. So the log recycles released segments, and in a new segment it adds 256 KiB of zeros to
a small batch whenever less than 128 KiB is left. Batches of 64 KiB or more grow the file themselves.

Median latency in µs of three runs of `cargo run --release -p raftsearch-wal --example append_latency -- DIR`, on the
virtual disk of a 32-core VM with a load average of about 20:

| Batch | Growing file | New segment | Recycled segment |
|---|---|---|---|
| 4 kB | 1,200, 480, 524 | 232, 182, 233 | 221, 158, 176 |
| 32 kB | 608, 607, 593 | 241, 213, 238 | 238, 165, 224 |
| 256 kB | 712, 582, 803 | 794, 801, 761 | 677, 542, 592 |

For small batches, zeros ahead gain 2.2–2.8× at the median by themselves (leaving out the disturbed first run), and recycling up to a further
1.3×. The zeros cost tail latency: p99 for 4 kB was 2.9 and 4.1 ms in new segments, against 1.6 and 1.1 ms in a growing
file and 0.6 and 0.8 ms in recycled ones. That lasts only until the log has wrapped once. A new log takes 257 KiB. The
zeros are also the reserve from which votes are written on a full disk.

## Torn tail or corruption

Only one batch is ever unsynced, so a valid batch after an invalid one proves corruption. That needs three things:

- **Finding a later batch without trusting the damaged one.** Batches start on 512-byte boundaries, and the rest of the
  last segment is scanned for headers. Alignment also keeps a torn sector from reaching into the previous batch. 4 KiB
  would waste 2 KiB per batch on average.
- **No false later batch.** A recycled file is full of valid old batches, and a document can contain anything. Every
  checksum includes a random salt from the segment's header, which is new at each use of the file.
- **No hybrid.** After a crash, a different batch is written at the same offset with the same sequence. If that one tears
  too, records of both could line up, each with a valid checksum. The batch header has a checksum of the records'
  checksums.

Damage to the very last batch still looks like a torn tail. Writing a commit mark after it would double the syncs. Peers'
watermarks expose it instead ([disk identity](disk-identity.md)).

A corrupt log is not repaired record by record: the damaged record may have been a vote or a truncation of any group. The
whole disk gets a new identity and is rebuilt from peers.

## Full disk and failed sync

`ENOSPC` from a write returns the batch to the caller. Leaving the partial write in place looks safe, since its
checksum should fail. It is not when only the padding was cut off: a refused batch would be replayed. So its header is
erased. Any error from a sync, `ENOSPC` included, aborts the process, because the kernel may have dropped the dirty pages.

A killed process can leave a complete batch in the page cache. Opening the log therefore syncs what it replays; otherwise
a later power loss would remove records that the node had already reported.

## Tests

`crates/replication/wal/tests/wal.rs`: a tail torn at every byte offset in three ways; a bit flipped at every offset; a crash at each
of 120 disk operations with 12 seeds, each followed by two more crashes; 48 amounts of free space; random damage.
