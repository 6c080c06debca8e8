# Version 5 keeps the segments of version 4

Version 5 exists for fixes that change a stored byte, a peer message or the result of an entry. Only [one](../bugs/absent-vectors-fill-disk.md) changes segments, and it leaves the earlier ones valid.

| Option | Result |
|---|---|
| Stamp segments with 5, as earlier rises did | Every upgraded cluster would rewrite all of its files to equal bytes, also on full disks |
| `FormatVersion::get_min_segment_version` | Chosen. A shard, its checkpoints and its new segments switch to 5, and segments of version 4 stay |

A collection that was created at version 4 keeps that version in its descriptors, through `first_version_5_group`.

My first rise from version 3 took one step for each version. Three scenarios then failed, because a node that was cut off during the first step prevented the second.
The cluster now rises to 5 in one entry, and to 4 only if a node runs or holds that version.

`tests/archives/format-4.tar.xz` pins release 0.4.0 with chunks, each vector type, both routings, released and unreleased parents, a split that has only begun, and an unfinished restore job.
