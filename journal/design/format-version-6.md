# Version 6, and the end of version 4

## Problem

The new index, the batched calls and the standby each change stored bytes or peer messages. They share one new format version, so that a cluster
converts its files once. A release serves its own version and the previous one ([the rule](../bugs/rule-versions.md)), so version 4 stops being served.

## What was pinned first

| What | How |
|---|---|
| `tests/archives/format-5.tar.xz` and `single-node-5.tar.gz` | Recorded by the binary of release 0.5.0. The first lacks the unfenced split of `format-4`, because 0.5.0 refuses a split whose nodes are down |
| Entries, outputs and checkpoints of shards and of the metadata, and the messages that versions 4 and 5 add | Generated before any encoder had changed since 0.5.0. Version 4 had never been pinned |

## Two bugs that the new constant caused

The compiler reported neither. A model found both by reading the uses of version 5.

- `get_initial_version` returned the cluster's current version for every collection of version 5 or later. After the rise, such a shard's descriptor would have
  claimed version 6, and a replica that was founded late would have applied its first entries by other rules than its peers. `first_version_6_group` records the boundary.
- A forced recovery repeats a rise that the kept metadata has missed, but it inferred only versions 3 to 5. It now also takes the highest version in any node's metadata or descriptors.

## What was deleted, and what stays

| Code | Decision |
|---|---|
| Gates of peer messages and requests: `has_earlier_release`, the deletion's scan through the index, purges and drops of split parents, restores without recorded fences | Deleted |
| Gates of stored bytes in background tasks, such as registrations and configuration reports, and the gates in `multiraft` and `identity` | Kept. After a stop of all nodes they run at the old version until it has risen, and must write nothing that the old release cannot read |
| `removes_parents`, and the release of a parent at version 4 | Kept, to finish the splits that 0.4.0 began. A node whose metadata is below version 5 refuses a purge instead of following the old protocol |
| Refusals of scrolls, feeds and exports without `Raftsearch-Client-Version`, and the guess of a client from its `User-Agent` | Deleted. They made a plain `curl` scroll a 400 |
| The refusal of a put without `chunks` and without that header, over a document that has chunks | Kept. It needs no guess, and without it a program that knows no chunks erases them |

The filters of deletions and the parsed rows of memtables used `LATEST`. They now name version 5, so a changed rule cannot make two releases select different documents.

## Tests that changed

- Scenarios that held version 4 now hold 5. Upgrade seeds run splits, restores and the comparison of input hashes before the rise too, which version 4 had excused.
- Five scenarios needed a client at version 4, and are deleted: two known issues, the retry of a job's end across the rise, a feed cursor of a lost split without an id, and a
  forced recovery of children without ancestry. The last two cover code that stays, which now only `format-4.tar.xz` and one case of `test_recovery.py` reach. That is a loss.
- Three scenarios told the versions apart by `name:*`, which versions 5 and 6 treat alike.
