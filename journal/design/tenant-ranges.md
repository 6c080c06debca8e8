# Tenant ranges

## Problem

Every search asked every node of one copy of the collection, even for a tenant of 300 documents. Twice the machines served 1.35 times the searches, because each further node that
a search asks costs 110 to 140 µs of CPU time. A shard was also an array index: `hash % count`, in the group `first_group + shard`, computed in many places.

## Options

| Option | Result |
|---|---|
| A directory from tenant to shards | Not built. A cost model gave it the same speed. Versions are log indexes, so moving a tenant into another live log would break `if_version`, votes and the feed's order |
| Ranges of tenant names | Not built. The records of deleted external versions have only the tenant's digest, because they outlive a purge. Boundaries would also keep erased names in the metadata |
| Ranges for tenants, and the modulo as a second path | Not built. Splits would have to be written twice |
| Ranges of `(prefix, suffix)` for both routings | Chosen. A hashed shard is the range of one prefix, so the maps of formats 1 to 3 follow from the shard count and are not stored |

## Decisions

- **The suffix is a second hash of the key hash.** The index takes home slots from the key hash's high bits, and under `hash` its low bits are fixed within a shard. A range of either would cluster.
- **Tables stay arrays.** Ids are never reused, and a replaced parent keeps its row, so only the set of live shards becomes sparse.
- **A boundary moves by up to half a shard to keep a tenant whole.** Each cut aims at an equal part of the remaining documents. With fixed quantiles, both ends of a shard could move, and sizes
  would range from 0 to 2 times the mean instead of 0.5 to 1.5.
- **A descriptor has its own range, not the map.** All boundaries in each of 4,096 descriptors would take 268 MB. A forced recovery rebuilds the map from the surviving replicas, and divides
  the gap of lost shards evenly, since they restart empty.
- **`{"routing": "tenant"}` cuts again only if that pays.** An unconditional cut would make a repeated request copy the collection again. Never cutting would leave no way to keep the shard count.
- **A restore reads the backup twice.** Counts in the manifest would save that, but earlier backups lack them, and exclusions change them.
- **`StaleRoute::Fenced` still travels as `collection_not_found`**, because the outputs of released log entries and the messages of format 3 have only that code.

## What the conversion uncovered

- The record of a copied document's source version had no tenant, so it could not be routed. From format 4 it has the digest. Older records go to every shard.
- `empty_at` took a document's shard from the length of the cursor. It now uses the map of the cursor's generation.
- Sessions dropped a shard's older token once any search had accepted it beside a newer one. A search of another tenant ignores both, so a write that a rollback had lost went unnoticed.
  The response now lists `unchecked_shards`. Checking such tokens on the server was the alternative, but it would let one tenant's lost shard fail the others' searches.

## Planted mistakes

Each ran on 60 seeds of `raftsearch-simulator --routing tenant`.

| Mistake | Failed seeds | First check |
|---|--:|---|
| A boundary belongs to the shard before it | 29 | `UnexpectedResponse`, `ShardDropped` |
| A span omits a shard, and nothing checks the coverage | 27 | `ShardDropped` |
| The same with the check | 28 | Searches were refused, but a tenant's feed gave `StaleRead`. It now checks its coverage too |
| A search keeps only the tokens of its span's first shard | 7 | `TokenIgnored` |
| A token of the other routing overlaps no shard, with `--reindex` | 1 | `TokenIgnored` |

The oracle compares keys with boundaries by its own code, and groups the keys that share a shard in every generation. Three final checks of the simulator assumed that every
search covers every shard. Under `tenant`, they now search a tenant of the shard in question, or expect only the lost shards of the span.

## Measurements

One optimized binary without LTO, before placement by load and shared probes. Three cores ran the nodes, and one the driver, on a host whose other cores were overloaded. The routings
alternated three times. No run had a wrong answer.

`helpdesk` with writes, 300,000 documents in 510 shards of one replica, 30 processes, 6 s for each rate:

| | `hash` | `tenant` |
|---|---|---|
| CPU ms per search at 400/s | 6.5, 6.4, 6.4 | 3.8, 3.6, 3.7 |
| The same without the 0.5 to 0.9 cores of the idle cluster | 4.3, 4.9, 4.8 | 2.0, 2.4, 2.3 |
| p99 ms at 400/s | 96, 395, 315 | 30, 11, 13 |
| Served of 788/s | 103, 285, 185 | All, with a p99 of 514, 21 and 16 ms |
| Served of 2,400/s | Not run | 898, 1,301, 1,470 |
| Loading, thousands of documents/s | 26, 22, 28 | 21, 27, 25 |

A repetition with placement by load and shared probes met a busier host. At 400/s, `tenant` took 4.1, 4.4 and 4.1 ms, and `hash` served only 125, 271 and 67 searches per second. The
earlier binary then failed that rate under `hash` too, so the repetition does not compare the two binaries.

Loading 1M documents into 12 shards on three nodes of one core each, with 48,000 documents in flight, in thousands per second:

| Order | `hash` | `tenant` | Ratio of the medians |
|---|---|---|--:|
| `helpdesk`, shuffled | 57, 44, 51 | 56, 18, 45 | 89% |
| `helpdesk`, sorted by tenant | 53, 50, 52 | 66, 55, 54 | 106% |
| 12 tenants of one shard each, sorted | 54, 56, 60 | 27, 40, 43 | 70% |

The run at 18 had three failovers, whose cause I did not find. The last row misses the target of 80%: all requests in flight go to one or two shards, so more nodes would
lower the ratio further. Splits will not help while a tenant fits one shard. An importer would have to read several parts of the file at once, which reorders the rows of one id.

## What splits still need

`ShardMap::new` accepts parents, and lookups, spans, shares and the coverage check work on sparse ids. These places assume that every id is live:

| Place | Needed |
|---|---|
| `TokenTranslator::check_issuer`, `translate_search` | A parent's token counts as foreign. It must become its descendants' tokens, and an unknown child's token must refresh the map |
| `StaleRoute` and the peer messages | A `Split` answer that names the children, and that `drop_shards` does not take for `Dropped` |
| The reconciler's `update_entry`, `CombinedIndex` | They keep the map of a generation's first entry. A new map must replace the routes, keep the numbering of writes, and rebuild the combined index |
| `Collection::iter_groups`, purge, drop, `Reindex::shards`, `ShardMap::get_group_bounds` | They visit every id, and `purge_log` takes one range of groups |
| `CollectionSettings::shards` | It is both the API's shard count and the count that sizes memtables |
| `FeedCursor` | Its length must equal the id limit. A shorter cursor must give both children their parent's position |
| Backups | They export the ids below `settings.shards`, and index a manifest's shards by id. Manifests already have the ranges, and are checked to partition the keys |
| `ShardMap::from_survivors` | It assumes consecutive groups and no parents. Descriptors need the parent |
| `restrict_first_view` | Its flags end at `MAX_SHARD_IDS` ids |
| `Lineage` | It keeps each replaced tenant map for ever, about 100 bytes for each shard |
| The oracle's `KeyClasses` | It tells generations apart by epoch, and children keep their parent's |
