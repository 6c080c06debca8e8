# The checks after the last fixes of format version 3

All ran once on `ab14465`, at the same time on one machine of 32 cores. The only later change of the product is [a line that `recover` prints](../bugs/repeated-recover-omits-deleted-collections.md).
The [cost](cost-of-version-3.md) and the [hour at the limits](../design/memory-budget.md#runs-after-these-changes) have their own files.

| Check | Result |
|---|---|
| Simulator: 2,500 seeds from 51000000, 300 from 52000000 with `--reindex`, and 300 from 53000000 with `--upgrade` | No failure |
| `raftsearch verify --rounds 1`: plain, with `--reindex`, and from both releases | No violation |
| History check, by a model that wrote none of the code | 41 of 43 jobs passed, and no acknowledged write was lost |
| The finders' 263 reproductions of the bugs of `b27c869` | 258 passed, 1 showed [its bug](../bugs/values-change-meaning-in-upgrade.md#integers-beyond-64-bits), and 4 were inconclusive |
| The 12 reproductions of earlier bugs | All passed |
| In a fresh clone: the demo, the README's requests, `cargo install` from a git URL, and the Python wheel outside the checkout | All worked |

## The history check

Its 26 histories had 575,052 document requests, 156,630 metadata requests, and 1,691 faults and administrative changes.

- One job failed because [scores differ in their last bit](../bugs/hidden-fields-round-scores.md).
- One reported an unavailable shard. Its collection had changed to one replica 5 s before a power loss, and the checker knew only the initial count.
- 11 responses came over 0.7 s after their deadline, at a load average of 47. They were not diagnosed.
- It does not check every promise. It leaves out many of those on disks, backups, upgrades, security, clients, imports and operations.

## The reproductions

They were adapted to accept cluster version 3, forward `POST` in a proxy, send `Raftsearch-Resource`, and use a section's new name.

Three inconclusive ones can no longer set up their bug, and have replacements in `tests/test_external_versions.py` and `tests/test_interrupted_deletion.py`.
The fourth hung until it was stopped, because it took the clients' list of aliases for the poll of a reindex, as [another had](../bugs/answers-from-outdated-metadata.md).
With that request exempted, it fails on `b27c869` and passes on `ab14465`. No other model has checked that change.

## Leads

Models that tested the product saw these once, or only in the code. None has a test or a fix.

| Part | Lead |
|---|---|
| Writes | An invalid bulk line can get `no_quorum` although a later line of its document succeeds |
| | One writer can use up a node's whole [rate limit without headroom](../bugs/small-disk-stays-full.md) |
| | Each `begin_copy` takes one of the 65,536 records of metadata requests, and so can evict another caller's |
| | A delayed write of `reembed_documents` passes its fence after a restore into a new cluster at the same address |
| Reads | On a node that is cut off, `mget` without ids succeeds for a dropped collection |
| | A hybrid search does not rank `IT-7` or `2024-0042` first. With `"operator": "and"`, `sales&service@shop.de` is not found after `k=` |
| | Analyzer version 3 omits `a<b … >` in a text that was appended to HTML. A deletion of `no-reply` selects `no reply` |
| Clients | A patch by `import --text-column a,b` ignores a null. Parquet periods become integers, and 128-bit integers byte strings |
| | LangChain's `add_documents` stores nothing from a generator. `tokens=None` and `timeout_ms=None` raise `TypeError` |
| | Against an earlier release, `reembed_documents` names `pin_collection` in its error instead of the cluster version |
| Recovery | A recovery record from version 2 is not written to its file when the version rises |
