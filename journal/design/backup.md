# Backup

## Problem

A backup must be incremental, consistent per shard, taken under load, and restorable into a cluster of another size or for
one tenant.

## Files or documents

| Option | For | Against |
|---|---|---|
| Copy each shard's checkpoint files | No encoding; a restore needs no indexing | Every merge rewrites a file, so an increment is as large as the merges since. Another shard count or one tenant needs a reader of every old index format. Each node needs the storage's secrets |
| Archive the log | Any point in time | An unreachable archive pins the shared log |
| Scroll through the search interface | No new route | Each page sees another state |
| **Export documents from one pinned view** | Fits any size and release; needs only HTTP | A restore indexes everything again, and all bytes pass through one process |

Only the last was built; the others were rejected by reasoning. The price is speed at the reference size: at the rates
below, one process would take about 2 hours for 400M documents in either direction. That is an extrapolation.

## Deletions

A document's version is its log index, so what changed since the last backup is what has a higher version. Deletions are
harder, because the index keeps no tombstones after a merge. Keeping them for the sake of backups would tie purging to the
backup schedule. Instead each backup stores a 16-byte fingerprint of every live (tenant, id, version), and a restore keeps
the stored documents whose fingerprints are listed. The chunks can then be read in any order, and counting the matches
proves that none is missing. With 8 bytes, a collision at the reference size would have had a chance of about 2 in 100,000.

After a forced recovery, a version that the previous backup saw replaced can be live again, and it is older than that
backup. An export therefore ignores a `since` of another epoch.

## Versions after a restore

A restored collection has a new id, which invalidates tokens. Its versions would start at 1 again, though, so a client's
old `if_version` could match another write. The collection is therefore created in the epoch after the backup's. Searches
send a minimum log index for every shard that has had a forced recovery; a shard that is still in its first epoch is exempt,
or a restored collection would pay for that on every search.

## Measurements

500,000 `helpdesk` documents in 12 shards, 3 nodes on 8 cores, the command on 8 other cores that were shared with builds
(load average 96), files in memory. One run each.

| Step | Seconds | CPU seconds of the command | Size |
|---|---|---|---|
| Full backup to a directory | 7.8 | 13.4, and 4.8 on the nodes | 312 MiB |
| Full backup to SeaweedFS 4.18 on loopback | 9.7 | 13.2 | 312 MiB |
| Backup with nothing changed | 0.12 | 0.09, and 0.15 on the nodes | 0 added |
| `check-backup` | 1.9 | 5.2 | |
| Restore into 24 shards | 8.3 | 7.9 | |
