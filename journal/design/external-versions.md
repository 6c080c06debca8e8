# External versions, appends and list edits

## External versions

A copy that runs beside edits needs a write that loses against any later one, also against a deletion. `if_version` cannot
say that: an absent document has version 0 whether or not it ever existed.

| Where a live document's version is stored | Result |
|---|---|
| A field of the row | Not built. Row headers are 32 bytes, two to a cache line, and every search reads them. Segments, checkpoints, peer messages, exports and backups would all change |
| A table beside the index | Not built. About 100 bytes of memory per document, and backups would lose it |
| **The metadata key `_external_version`** | Chosen. No format changes; backups, exports and reindexing carry it; filters can use it |

A versioned write parses the stored metadata, as a patch does. Other writes do nothing. An unversioned put or delete therefore
drops the version: keeping it would make every one of them read the old metadata.

A deleted document's version is in a second instance of the idempotency table, under a 128-bit hash of the key. It is not in the
feed's deletion log, for three reasons: it needs a lookup by key, a deletion of a document that has not arrived yet must be
remembered too, and it must survive the purge that erases ids. Evicting by count alone would let a mass deletion bring documents
back within seconds, so the count applies only to records older than an hour.

The Python helper uses the source's `version` as the external version. A document stays in one shard, so that version ascends.
The helper asks writers to stop for the last few changes. Without a pause, a patch to the new collection could apply to a
document that lacks the last edit of the old one, and no rule can merge the two.

## Appends and list edits

Four threads that each append 25 comments to one document, on three local nodes (no LTO, busy machine), alternately:

| Method | Retries | Seconds |
|---|---|---|
| Read, then patch with `if_version` | 199, 183, 175 | 0.27, 0.17, 0.20 |
| `append` | 0, 0, 0 | 0.04, 0.05, 0.05 |

An edit is resolved to an ordinary patch against the entry's [draft](entry-work.md), and then takes the same checks. It is
therefore atomic without a rollback. The copied field or metadata counts as the entry's work, so 30 appends to a document of
1 MiB become entries of at most 8. `Change::Edit` replaced `PatchWithRemovals`, which no release had.

- **The vector.** Keeping it on an append would be the convenient default, and would put new text beside an old vector. The
  patch must give `vector` or `remove_vector`. Two racing appends with vectors leave the later one's, so a vector of the whole thread
  needs `remove_vector` and a later patch with `if_version`.
- **The separator.** Plain concatenation would join the last word of one comment and the first of the next into one term.
  An append starts a new line.
- **Appends as deltas in the index** were not built: a row is immutable, and BM25 needs one length and one frequency per term.
  An append costs as much as a patch of the whole text.
