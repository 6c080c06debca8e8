# Journal

Each entry describes the code as it was when the entry was written. `scripts/index-journal` writes this index.

## Design

One decision each: the problem, the options with their numbers, and what failed.

- [Access control](design/access-control.md)
- [Overload, floods and bulk loads](design/admission.md)
- [The main job on an aged collection](design/aged-collections.md)
- [The allocator](design/allocator.md)
- [Analyzer version 2](design/analyzer-version-2.md)
- [Analyzers](design/analyzers.md)
- [Backup](design/backup.md)
- [The benchmark driver](design/benchmark-driver.md)
- [Reading segments through a verifying cache](design/block-cache.md)
- [Boolean and field queries](design/boolean-queries.md)
- [Boosts by recency and by filter](design/boosts.md)
- [Range facets and date histograms](design/bucket-facets.md)
- [Stalls and CPU time of a bulk load](design/bulk-load-stalls.md)
- [The change feed](design/change-feed.md)
- [Chunks](design/chunks.md)
- [Clients and import](design/clients-and-import.md)
- [No cold start](design/cold-start.md)
- [One index over many small shards](design/combined-index.md)
- [Concurrent checks](design/concurrent-checks.md)
- [Congestion and floods](design/congestion.md)
- [The console's stale state](design/console.md)
- [Contiguous lists on disk](design/contiguous-lists.md)
- [The fixed cost of an asked node](design/cost-per-node.md)
- [The builds of single writes](design/deferred-merges.md)
- [Deletions and patches beside immutable rows](design/deletions-and-patches.md)
- [The disk budget](design/disk-budget.md)
- [Empty, old and damaged disks](design/disk-identity.md)
- [Bounding a log entry's memory and time](design/entry-work.md)
- [Reasons of errors](design/error-reasons.md)
- [The executor](design/executor.md)
- [External versions, appends and list edits](design/external-versions.md)
- [Heartbeats and the failure detector](design/failure-detector.md)
- [One fair queue](design/fair-queuing.md)
- [The fault test and the history checker](design/fault-test.md)
- [Damage with one or two replicas](design/few-replicas.md)
- [Version 4 tags its metadata](design/format-version-4.md)
- [Version 5 keeps the segments of version 4](design/format-version-5.md)
- [Version 6, and the end of version 4](design/format-version-6.md)
- [Grouping by a metadata key](design/grouping.md)
- [The workload `growth`](design/growth-workload.md)
- [Health, readiness and the node's surroundings](design/health-and-readiness.md)
- [Replica choice and hedging](design/hedging.md)
- [Keys that hide fields](design/hidden-fields.md)
- [HTTP and JSON](design/http-and-json.md)
- [The order of a hybrid search](design/hybrid-order.md)
- [Importing real exports](design/import-formats.md)
- [Index format: one inverted index per tenant](design/index-format.md)
- [The backup action, erased tenants and admin key rotation](design/key-rotation-and-erasure.md)
- [The keywords of a tenant's index](design/keyword-bands.md)
- [One scorer for all keyword searches](design/keyword-engine.md)
- [Keyword search and planning: toward the roofline](design/keyword-search.md)
- [A language per document](design/languages.md)
- [Cheaper searches of large tenants](design/large-tenants.md)
- [Links open on demand, and idle groups are dormant](design/links-on-demand.md)
- [Sharing searches by the speed of the nodes](design/load-balancing.md)
- [Lossy nodes and distant zones](design/lossy-nodes-and-distant-zones.md)
- [The manual is ordered by task](design/manual.md)
- [Membership changes and forced recovery](design/membership.md)
- [One memory budget per node](design/memory-budget.md)
- [Metadata columns](design/metadata-columns.md)
- [Moves under load](design/moves-under-load.md)
- [Choosing nodes by their delays](design/node-delays.md)
- [What a search costs outside the index](design/node-search-path.md)
- [Online splits](design/online-splits.md)
- [Authentication between peers](design/peer-tls.md)
- [Placement by load](design/placement-by-load.md)
- [Placement](design/placement.md)
- [One home for each subject of the process tests](design/process-test-homes.md)
- [The Raft library and its driver](design/raft-library.md)
- [Ranking documents by estimates](design/rank-by-estimates.md)
- [The read protocol](design/read-protocol.md)
- [Online reindexing](design/reindex.md)
- [Comparing replicas continuously](design/replica-comparison.md)
- [Rolling upgrades](design/rolling-upgrades.md)
- [Deletions that destroy only what was meant](design/safe-deletions.md)
- [Seals and merges](design/seals-and-merges.md)
- [Search batches](design/search-batches.md)
- [Search from disk: batches that bypass the cache, and re-ranking from 2-bit codes](design/search-from-disk.md)
- [Stopping searches, and releasing their views](design/search-interruption.md)
- [The main job's search: CPU time and latency](design/search-latency.md)
- [Phrases, prefixes, typing errors, weights, sorting and facets](design/search-options.md)
- [The stages of every search](design/search-stages.md)
- [Votes from a shared probe](design/shared-probe.md)
- [Shared Raft rounds](design/shared-rounds.md)
- [One search of a tenant and a shared tenant](design/shared-tenant.md)
- [The simulator](design/simulator.md)
- [Checkpoints and snapshots](design/snapshots.md)
- [Admission of a split](design/split-admission.md)
- [The handover from a parent to its children](design/split-handover.md)
- [Removing the parent of a split](design/split-parent-removal.md)
- [Standby](design/standby.md)
- [Synonyms](design/synonyms.md)
- [Tenant ranges](design/tenant-ranges.md)
- [The vectors of a tenant's index](design/tenant-vectors.md)
- [Time slots](design/time-slots.md)
- [Timestamps, null and wide integers](design/timestamps.md)
- [The peer transport](design/transport.md)
- [Calibrated blocks instead of audits](design/vector-calibration.md)
- [One quantized copy of a node's vectors](design/vector-copy.md)
- [Vector index: a quantized scan with error bounds](design/vector-index.md)
- [Vector lists: IVF with a stopping rule and audits](design/vector-lists.md)
- [Vector planes: reading only the bits that the query needs](design/vector-planes.md)
- [Vector scan: layout, stages and tuning](design/vector-scan.md)
- [Vector types and base64](design/vector-types.md)
- [The shared write-ahead log](design/wal.md)
- [Fan-out to 30 nodes](design/wide-fan-out.md)
- [Write bursts](design/write-bursts.md)
- [Write deduplication](design/write-deduplication.md)
- [The write path](design/write-path.md)

## Measurements

Runs of the whole system. The current figures are in the manual.

- [Baseline](measurements/baseline.md)
- [Both routings on 90 machines](measurements/both-routings-at-full-scale.md)
- [Checks after the first fixes of version 5](measurements/checks-of-version-5.md)
- [Combined features in the simulator, and what the checks catch](measurements/combined-checks.md)
- [What the fixes of format version 3 cost](measurements/cost-of-version-3.md)
- [The cost of version 4's fixes](measurements/cost-of-version-4.md)
- [The cost of version 5's fixes](measurements/cost-of-version-5.md)
- [Measuring failures on one machine](measurements/failure-scenarios.md)
- [The checks after the last fixes of format version 4](measurements/final-checks-of-version-4.md)
- [Final checks of version 5](measurements/final-checks-of-version-5.md)
- [The checks after the last fixes of format version 3](measurements/final-checks.md)
- [Where the time goes at full size, in release 0.5.0](measurements/full-size-baseline-of-version-5.md)
- [The index against its roofline at commit `57745fe`](measurements/index-measurements.md)
- [The main job of version 4](measurements/main-job-of-version-4.md)
- [Comparing with other systems](measurements/peer-comparison.md)
- [Measurements of release 0.1.0](measurements/release-0.1.0-measurements.md)
- [The finders' reproductions against version 4](measurements/reproductions-of-version-4.md)
- [Review of changed tests and checks](measurements/review-of-changed-tests.md)
- [Faults on separate machines](measurements/separate-machine-faults.md)
- [A tenth of the cluster on separate machines](measurements/separate-machine-scale.md)
- [The tenant indexes at full size](measurements/tenant-indexes-at-full-size.md)
- [Where the time of the main job goes](measurements/where-the-time-goes.md)
- [Writes with shared rounds and deferred merges](measurements/writes-of-version-4.md)

## Bugs

The cause and the fix of each bug. The entries named `rule-*` end a whole kind of bug.

- [An abandoned merge made a tenant's restore take an old backup](bugs/abandoned-merge-selects-old-backup.md)
- [A rewrite gives space to absent vectors](bugs/absent-vectors-fill-disk.md)
- [Two messages and a file did not depend on a version](bugs/additions-not-gated-on-version.md)
- [Running peers dialed an adopted node at its old host name](bugs/adopted-node-dialed-at-old-alias.md)
- [Changes of different aliases starved each other](bugs/alias-changes-starve.md)
- [A retry through a moved alias applied again after a split](bugs/alias-retry-misses-split.md)
- [A session on an alias forgot a write that a rollback had lost](bugs/alias-session-forgets-lost-write.md)
- [Beside two hung disks, a write through an alias is not refused at once (open)](bugs/alias-write-waits-beside-hung-disks.md)
- [Terms depended on letter case and on neighboring text](bugs/analyzer-depends-on-case-and-context.md)
- [Analyzer version 3 lost matches of version 2](bugs/analyzer-version-3-loses-matches.md)
- [A node answered from metadata that it could not synchronize](bugs/answers-from-outdated-metadata.md)
- [Appends to one large document indexed it again every few lines](bugs/appends-copy-their-document.md)
- [Five assertions were lost with new features](bugs/assertions-lost-with-new-features.md)
- [Automatic splits began all at once, and failed every search](bugs/automatic-splits-starve-searches.md)
- [One tenant's write flood refused the others' writes](bugs/backpressure-ignores-tenant.md)
- [A backup that passed its check could not be restored](bugs/backup-cannot-be-restored.md)
- [A slow backup's exports ended each other](bugs/backup-exports-evict-each-other.md)
- [A backup or restore failed although it could finish](bugs/backup-fails-needlessly.md)
- [After an unfinished restore, a key with only `backup` could not back up](bugs/backup-key-cannot-resolve-tokens.md)
- [One node's 404 left the deleted versions out of a backup](bugs/backup-omits-deleted-versions-after-404.md)
- [Backups omitted the external versions of deleted documents](bugs/backup-omits-deleted-versions.md)
- [`backup` replaced or deleted a good backup](bugs/backup-replaces-or-deletes-good-backup.md)
- [`backup` exited with 0 although it was incomplete](bugs/backup-succeeds-although-incomplete.md)
- [Backups took a failed listing or one node's 404 for absence](bugs/backup-takes-silence-for-absence.md)
- [The balancer moved replicas back to a slow or full disk](bugs/balancer-moves-replicas-to-failing-disk.md)
- [A page in batches repeated until its deadline](bugs/batched-page-repeats.md)
- [The best chunk lacked the required phrase](bugs/best-chunk-lacks-required-phrase.md)
- [A build that did not fit kept deletions from freeing a full disk](bugs/blocked-build-stops-reclamation.md)
- [One broken link in a switch blocked writes through every node](bugs/broken-link-in-switch-blocks-writes.md)
- [The memory budgets of a collection grew with each split](bugs/budgets-follow-founding-shard-count.md)
- [Builds take the space of the checkpoints that would free a disk](bugs/builds-take-space-of-checkpoints.md)
- [`write_bulk` hid failed lines, and reordered the lines of one document](bugs/bulk-call-hides-or-reorders-lines.md)
- [A bulk line applies after an earlier one got `no_quorum`](bugs/bulk-line-applies-after-no-quorum.md)
- [A bulk line was rejected by a dropped collection's settings, and applied anyway](bugs/bulk-line-rejected-by-dropped-settings.md)
- [A bulk write reports a committed line as refused after a forced recovery](bugs/bulk-refusal-hides-commit-after-recovery.md)
- [The retry of a split bulk request conflicted after an upgrade](bugs/bulk-retry-conflicts-after-upgrade.md)
- [A bulk retry was not recognized if its shard got other lines of the same body](bugs/bulk-retry-has-other-lines.md)
- [A bulk retry with a renewed API key applied twice (partly open)](bugs/bulk-retry-with-renewed-key.md)
- [A bulk response across a switch had invalid tokens](bugs/bulk-tokens-across-switch.md)
- [With strict overcommit, the block cache ran out of mappings](bugs/cache-exhausts-mappings.md)
- [A caching proxy served replaced and deleted documents](bugs/caching-proxy-serves-deleted-documents.md)
- [A cancelled reindex to a new analyzer version was reported as finished](bugs/cancelled-analyzer-upgrade-reported-as-finished.md)
- [A cancelled merge still raised external versions](bugs/cancelled-merge-raises-external-versions.md)
- [A cancelled merge still replaced a tenant's synonyms](bugs/cancelled-merge-replaces-synonyms.md)
- [Python reported a cancelled reindex as finished after a split](bugs/cancelled-reindex-before-split-reported-as-finished.md)
- [The text of a CDATA section was neither found nor deleted (partly open)](bugs/cdata-is-not-indexed.md)
- [Clones and misplaced directories started without confirmation](bugs/changed-addresses-need-no-confirmation.md)
- [The history checker denied a bulk line the index of its own entry](bugs/checker-denies-bulk-line-its-index.md)
- [After a transient read error, a replica's checkpoints failed forever](bugs/checkpoint-fails-forever.md)
- [An import resumed without its first rows, or refused to start over](bugs/checkpoint-misjudges-its-collection.md)
- [An import that had only skipped rows resumed in another collection](bugs/checkpoint-without-token-skips-rows.md)
- [The checkers accepted wrong histories, and the fault tests avoided cases](bugs/checks-accept-wrong-histories.md)
- [A chunk is accepted as an array](bugs/chunk-accepted-as-array.md)
- [One damaged byte at the end of a chunk file stopped an only replica](bugs/chunk-trailer-stops-only-replica.md)
- [A call wrote or deleted another document or tenant](bugs/client-call-addresses-another-document.md)
- [Calls starved, waited for a silent node, or leaked connections](bugs/client-calls-starve-or-leak-connections.md)
- [Forked processes read each other's responses](bugs/client-connections-shared-across-forks.md)
- [A date after the year 9999 was compared as a string](bugs/client-date-with-extended-year.md)
- [An applied write raised an error that means "not applied"](bugs/client-error-denies-applied-write.md)
- [A shared session and the LangChain store failed with aliases](bugs/client-fails-with-aliases.md)
- [Client calls returned wrong or partial results without a sign](bugs/client-results-wrong-without-a-sign.md)
- [A session, a re-embedding and an import overlooked writes that a forced recovery lost](bugs/clients-miss-forced-recovery.md)
- [A clock jump of one node failed reads through others as `overloaded`](bugs/clock-jump-is-reported-as-overload.md)
- [A node that joined a clone wrote into the original](bugs/clone-dials-checkpointed-address.md)
- [A clone destroyed its original](bugs/clone-dials-original-founders.md)
- [Starting a copy made the original quarantine its data](bugs/clone-quarantines-original.md)
- [A clone under its original's device number replaced the original](bugs/clone-reuses-device-number.md)
- [A closed standard output ended a command with status 0](bugs/closed-output-ends-command.md)
- [A collection with a removed alias's name acknowledged writes without storing them](bugs/collection-inherits-keys-of-alias.md)
- [A path with the same hash read a hidden metadata key](bugs/colliding-path-reads-hidden-key.md)
- [The commands aborted under injected disk errors](bugs/commands-abort-on-unwritable-stderr.md)
- [Large documents of compound words aborted a node at every start](bugs/compounds-exceed-memory.md)
- [Two followers removed their files at once](bugs/concurrent-discards.md)
- [Idle connections took every file descriptor and ended the node](bugs/connections-take-all-descriptors.md)
- [The console showed a split as a failure, and a wrong total](bugs/console-alarms-during-split.md)
- [The console shows a restarted node's replicas as moving](bugs/console-calls-recovery-a-move.md)
- [The console's charts count its own polls](bugs/console-counts-own-polls.md)
- [The console forgets its collection at a reload](bugs/console-forgets-collection.md)
- [The console finds no neighbors of a document with only chunk vectors](bugs/console-ignores-chunk-vectors.md)
- [The console lost clicks, and hid the causes of some failures](bugs/console-loses-clicks-and-causes.md)
- [The console's next page came from another collection](bugs/console-mixes-collections.md)
- [The console offers a page after the last hit](bugs/console-offers-empty-page.md)
- [The console showed only the failed lines of bulk requests](bugs/console-omits-written-lines.md)
- [`/console/` is a 404](bugs/console-path-with-slash.md)
- [The console showed outdated hits, and ended fused pages early](bugs/console-shows-outdated-hits.md)
- [The console takes a vector without brackets for an id](bugs/console-takes-vector-for-id.md)
- [A test of the console compared two sizes that change in the background](bugs/console-test-compares-changing-sizes.md)
- [A continued restore succeeded without a collection that its first attempt could not create](bugs/continued-restore-omits-refused-collection.md)
- [Statements of release 0.4.0 that contradicted each other](bugs/contradictions-of-release-4.md)
- [Statements that contradicted each other](bugs/contradictions.md)
- [A merge or an import reverts newer external versions](bugs/copies-revert-external-versions.md)
- [`reembed_documents` exceeded a proxy's URL limit](bugs/copy-exceeds-url-limit.md)
- [A copy from before the cluster grew served alone](bugs/copy-from-before-growth-serves-alone.md)
- [After a crash, a node searched with the synonyms or weights that it had replaced (partly open)](bugs/crash-reverts-search-settings.md)
- [The record of a restore that was killed during creation stayed for good](bugs/creation-record-outlives-restore.md)
- [Deletions freed nothing on a full disk whose last checkpoint had all rows](bugs/current-checkpoint-keeps-disk-full.md)
- [The cursor of another sort key was accepted](bugs/cursor-of-another-sort-key.md)
- [One broken link failed the writes through a node](bugs/cut-link-to-leader-fails-writes.md)
- [A one-node cluster took damage to its last acknowledged batch for a torn write](bugs/damaged-last-batch-passes-as-torn.md)
- [Health was yellow while a shard served nothing](bugs/damaged-leader-counts-as-serving.md)
- [A node that dies while it receives a second replica blocks the shard's moves](bugs/dead-learner-blocks-shard.md)
- [A dead learner in the metadata target blocked a drain](bugs/dead-learner-in-metadata-target.md)
- [`decimal-comma` multiplied JSON and Parquet numbers by 1,000](bugs/decimal-comma-multiplies-numbers.md)
- [A hybrid search gave no bonus to `12.7`](bugs/decimal-is-no-identifier.md)
- [A client's delayed first attempt repeated a drop or a mass deletion](bugs/delayed-attempt-repeats-deletion.md)
- [A delayed put took a released S3 lock back](bugs/delayed-put-retakes-released-lock.md)
- [A deletion removed what an exclusion described](bugs/deletion-accepts-unlisted-syntax.md)
- [A repeated deletion by text makes no progress](bugs/deletion-by-text-restarts-scan.md)
- [A deletion dropped most symbols of its text](bugs/deletion-drops-signs.md)
- [A deletion without a value for `text` deleted by its filter alone](bugs/deletion-drops-undefined-field.md)
- [A mistaken filter passed a deletion's guard](bugs/deletion-filter-passes-guard.md)
- [A deletion followed its alias into another collection](bugs/deletion-follows-moved-alias.md)
- [A deletion misjudges some boundaries of identifiers](bugs/deletion-guesses-boundaries.md)
- [An exclusion ignores a metadata flag](bugs/deletion-ignores-excluded-flag.md)
- [A deletion ignored an exclusion in a field of weight 0](bugs/deletion-ignores-exclusion-in-unweighted-field.md)
- [A deletion left an identifier after a Thai tone mark](bugs/deletion-leaves-identifier-after-tone-mark.md)
- [A deletion left a phone number or an address in a list](bugs/deletion-leaves-listed-identifier.md)
- [`{id=48213}` left `{order={id=48213}}` undecided](bugs/deletion-leaves-nested-group.md)
- [A deletion leaves a phone number with a line break or beside a slash](bugs/deletion-leaves-wrapped-phone-number.md)
- [A deletion matched the end of a longer amount or number](bugs/deletion-matches-end-of-amount.md)
- [A deletion matched the scattered terms of one word](bugs/deletion-matches-scattered-terms.md)
- [A deletion left an identifier beside its label](bugs/deletion-misses-identifier-beside-label.md)
- [A deletion does not list a name in another charset](bugs/deletion-misses-other-charsets.md)
- [Under analyzer version 1, a deletion leaves words beside punctuation](bugs/deletion-misses-words-at-version-1.md)
- [One ticket lifted the refusal of `-status:open`](bugs/deletion-negates-metadata-key.md)
- [A deletion neither removed nor listed documents with its text](bugs/deletion-omits-undecided-documents.md)
- [A deletion of the prefix `count(*)` aborted the node](bugs/deletion-prefix-aborts-node.md)
- [A deletion of `ORD-*` deleted every ticket with "order"](bugs/deletion-prefix-drops-punctuation.md)
- [Deletions got 507 while a large write took the reserve](bugs/deletion-refused-during-large-batch.md)
- [A deletion judged a changed document without its chunks](bugs/deletion-rereads-without-chunks.md)
- [The retry of a mass deletion continued in its alias's new collection](bugs/deletion-retry-follows-alias.md)
- [One dry run took 3.9 GB on a node of 2 GiB](bugs/deletion-selector-exceeds-memory.md)
- [A deletion of `3月` deleted `3个月`](bugs/deletion-skips-character-of-pair.md)
- [A deletion spared documents that had its words](bugs/deletion-spares-its-own-text.md)
- [A deletion split some phone numbers, codes and host names into words](bugs/deletion-splits-phone-number.md)
- [A deletion of `1234567,89` spared the identical text](bugs/deletion-splits-text-unlike-documents.md)
- [A deletion of `3月5日` deleted `5月3日`](bugs/deletion-splits-word-between-scripts.md)
- [A deletion with an exclusion stalls on raw e-mails](bugs/deletion-stalls-on-mail-attachments.md)
- [A deletion took parts of its text for search terms](bugs/deletion-takes-text-for-terms.md)
- [A deletion's text is read as HTML](bugs/deletion-text-read-as-html.md)
- [A deletion trusted the analyzer's terms](bugs/deletion-trusts-analyzer-terms.md)
- [Replicas that were known to differ both kept serving](bugs/differing-replicas-keep-serving.md)
- [Reads from disk take all file descriptors](bugs/direct-reads-take-all-descriptors.md)
- [A direction mark hid a phone number from searches for its other spellings](bugs/direction-mark-hides-phone-number.md)
- [A second full follower left one copy of a shard](bugs/discard-leaves-one-copy.md)
- [A full follower could truncate a file that another shard still read](bugs/discard-truncates-shared-file.md)
- [A disk that release 0.1.0 has filled can stay full (open)](bugs/disk-filled-by-first-release.md)
- [One distant node causes elections and red health (partly open)](bugs/distant-node.md)
- [Text with many distinct terms overran the reserve](bugs/distinct-terms-overrun-reserve.md)
- [A drain moves replicas to a node with a full disk](bugs/drain-chooses-full-node.md)
- [The drain of a down node waited for the replacement delay](bugs/drain-of-down-node-waits.md)
- [A drain removed the node with a shard's only replica](bugs/drain-removes-unreported-replica.md)
- [The drain of a node that could not store an incoming replica never ended](bugs/drain-waits-for-move-to-its-node.md)
- [A drain waited while the only node of a split's child was down](bugs/drain-waits-for-split-parent.md)
- [A drained founder founded a second cluster](bugs/drained-founder-founds-second-cluster.md)
- [A drained node joined again or kept running](bugs/drained-node-joins-again.md)
- [A drained node kept its quarantined data](bugs/drained-node-keeps-quarantine.md)
- [A drained node ranked by the previous cluster version](bugs/drained-node-ranks-by-previous-version.md)
- [Dropping an alias's old collection could fail keyed writes](bugs/drop-fails-writes-through-alias.md)
- [A drop left documents in `incoming/`](bugs/drop-leaves-incoming-files.md)
- [A drop stalled a start with a lowered memory limit](bugs/drop-stalls-opening.md)
- [A drop during a slow split never finishes](bugs/drop-waits-for-underived-children.md)
- [`resolve_tokens` accepted any token while its shard was dropped or replaced](bugs/dropped-shard-skips-token-checks.md)
- [The second release's `reembed_documents` copies nothing into a target that was emptied at version 3](bugs/earlier-client-copies-nothing.md)
- [Clients of release 0.3.0 destroyed or omitted what they did not know](bugs/earlier-client-destroys-unknown-fields.md)
- [During an upgrade, replicas of release 0.4.0 judged an upgraded node's deletion](bugs/earlier-replica-judges-deletion.md)
- [After a restart, a healthy majority waits for a faulty link](bugs/election-waits-for-faulty-link.md)
- [After a restart, a healthy majority waits for a hung disk](bugs/election-waits-for-hung-disk.md)
- [An election waited for a voter whose start-up hangs](bugs/election-waits-for-hung-start.md)
- [An election waits for a log that is newer only by uncommitted writes (partly open)](bugs/election-waits-for-uncommitted-write.md)
- [An emptied founder missed its members' greetings](bugs/emptied-founder-misses-greetings.md)
- [An emptied replica blocked the purges of other collections](bugs/emptied-replica-blocks-other-purges.md)
- [A node with an emptied replica never became ready](bugs/emptied-replica-blocks-readiness.md)
- [An empty directory displaced a stopped node](bugs/empty-directory-displaces-stopped-node.md)
- [An empty text let a vector change without `if_version`](bugs/empty-text-bypasses-vector-rule.md)
- [A replica refused entries and files until its purge's timeout](bugs/emptying-lasts-until-purge-timeout.md)
- [Equal fingerprints made an intact backup unreadable](bugs/equal-backup-fingerprints.md)
- [A bulk line that its shard had rejected was reported as `no_quorum`](bugs/evaluated-line-reported-as-refused.md)
- [An excluded identifier waived required words](bugs/excluded-identifier-waives-required-word.md)
- [`--exclude-tenant` finished a wider restore, and `--keep` deleted the tenant's only backup](bugs/exclusion-finishes-wider-restore.md)
- [An exclusion was inverted or ignored](bugs/exclusion-inverted-or-ignored.md)
- [Revocations wait for drained nodes that have already exited (open)](bugs/exited-nodes-stay-unconfirmed.md)
- [An expired key's deletion continued](bugs/expired-key-continues-deletion.md)
- [`export` wrote an empty file when its alias moved](bugs/export-empty-after-alias-moves.md)
- [`export` did not retry if the last node that it tried was down](bugs/export-gives-up-after-last-url.md)
- [A slow backup beside overwrites fills the disk (partly open)](bugs/export-keeps-disk-space.md)
- [`export` omitted tenants if its alias moved and returned](bugs/export-misses-alias-round-trip.md)
- [`export` mixed two collections, repeated tenants, or left its output empty](bugs/export-mixes-collections.md)
- [`export` writes base64 although the manual promises arrays](bugs/export-mixes-vector-encodings.md)
- [Concurrent export pages exceed the memory limit](bugs/export-pages-exceed-memory.md)
- [`export` of many tenants failed over a slow link](bugs/export-repeats-page-that-timed-out.md)
- [`export` waited repeatedly for a paused node](bugs/export-returns-to-paused-node.md)
- [External versions and feed deletions were forgotten early](bugs/external-versions-forgotten-early.md)
- [A split whose links fail takes its shard offline](bugs/failed-link-stops-split.md)
- [Failed requests in a drain, after the loss of a zone, and without a known cause (partly open)](bugs/failed-requests-under-load.md)
- [Bytes whose sync had failed were later trusted from the page cache](bugs/failed-sync-is-trusted.md)
- [A failed thread start aborted a node](bugs/failed-thread-start-aborts-node.md)
- [A feed cursor omitted changes after all directories returned to a copy](bugs/feed-cursor-after-rollback.md)
- [Feed cursors expired without cause](bugs/feed-cursor-expires-without-cause.md)
- [A tenant's feed cursor survived the loss of its split](bugs/feed-cursor-survives-lost-split.md)
- [A last page of the feed omitted changes](bugs/feed-page-omits-changes.md)
- [The length of a feed page revealed the size of hidden fields](bugs/feed-page-reveals-hidden-size.md)
- [A fenced bulk attempt got `idempotency_conflict` for an equal body](bugs/fenced-attempt-gets-conflict.md)
- [A drop that had finished answered 504](bugs/finished-drop-reports-failure.md)
- [A reindex counted one failover for each new shard](bugs/first-election-counts-as-failover.md)
- [`--keep` deleted a dropped collection's backups if its successor had `first_epoch`](bugs/first-epoch-continues-dropped-backups.md)
- [The first write through a moved alias counted as a retry](bugs/first-write-through-alias-counts-as-retry.md)
- [A flapping node leaves shards without a leader for up to 2.5 s](bugs/flapping-node-delays-failover.md)
- [An `offset` page ignored the replicas of a forwarded page](bugs/forwarded-page-has-another-hash.md)
- [The retry of a mass deletion crashed its node during a split](bugs/forwarded-search-names-unknown-shard.md)
- [A forwarded search waited for an owner that could not answer](bugs/forwarded-search-waits-for-owner.md)
- [A write that was forwarded over a stalled link waited until its deadline](bugs/forwarded-write-waits-for-deadline.md)
- [A search forwarded to a node that has missed the upgrade](bugs/forwarding-across-an-upgrade.md)
- [Two small placement groups kept their full copies in a large cluster](bugs/full-copies-block-rebalancing.md)
- [On a full disk, a change to one replica did not wait for the parity](bugs/full-disk-keeps-one-replica-without-parity.md)
- [On a full disk, deletes were refused or blocked for good](bugs/full-disk-refuses-deletes.md)
- [With every disk full, a shard could not elect a leader (partly open)](bugs/full-disks-prevent-election.md)
- [A full follower blocked the purges of its collection](bugs/full-follower-blocks-purge.md)
- [A full follower can stay full after deletions (partly open)](bugs/full-follower-requests-no-rewrite.md)
- [A full disk stays full after its large documents are deleted](bugs/garbage-estimate-counts-rows.md)
- [Health was green before the followers knew the new voters](bugs/green-before-followers-know-voters.md)
- [Health was green while one disk held the only vote on the metadata](bugs/green-before-metadata-has-voters.md)
- [The health was green before raised replicas existed](bugs/green-before-raised-replicas.md)
- [Health was green before a repair was durable](bugs/green-before-repair-is-durable.md)
- [Health was green while a drop could not finish](bugs/green-health-ignores-unfinished-drop.md)
- [The guard refused to continue an interrupted deletion](bugs/guard-refuses-interrupted-deletion.md)
- [Gzipped requests were refused long before their timeout (partly open)](bugs/gzip-ignores-timeout.md)
- [A half-open connection blocked its own replacement](bugs/half-open-lane-blocks-reconnection.md)
- [After a transient read error, `recover` advised giving up an intact replica](bugs/halted-replica-never-reopens.md)
- [Joining nodes' handshakes timed out again and again](bugs/handshakes-collapse-under-load.md)
- [Beside a full follower, the health blames a restart that never happened (open)](bugs/health-blames-restart-beside-full-follower.md)
- [Health and `safe_to_stop` counted a replica that stored nothing](bugs/health-counts-replica-that-stores-nothing.md)
- [The health names the parents of splits](bugs/health-names-split-parents.md)
- [Some reasons of the health had no metric and no alert](bugs/health-reasons-without-alerts.md)
- [A hidden external version was exported after its document's deletion](bugs/hidden-external-version-exported.md)
- [The scores of a key with `hidden_fields` differ in their last bit (fixed by rule-ranking.md)](bugs/hidden-fields-round-scores.md)
- [Highlighting continued after the deadline](bugs/highlighting-ignores-deadline.md)
- [A date histogram reversed `UTC+3`, and misplaced 9999-12-31](bugs/histogram-time-zone-and-last-day.md)
- [SIGHUP ended a node, and a pod budgeted its host's memory](bugs/host-settings-end-node.md)
- [An hour's bucket started inside the previous one](bugs/hour-bucket-starts-before-transition.md)
- [The markup of ordinary mail was indexed as text](bugs/html-markup-indexed-as-text.md)
- [A follower whose disk hangs prevents the withdrawal of an entry (open)](bugs/hung-disk-prevents-withdrawal.md)
- [A shard whose majority's logs hung held writes, or called them an overload](bugs/hung-majority-holds-writes.md)
- [A failover lost the lookup of an identifier](bugs/identifier-lookup-lost-on-failover.md)
- [A leader whose reads hung kept a shard without writes](bugs/idle-leader-with-hanging-reads.md)
- [`import` changed values silently](bugs/import-changes-values.md)
- [`import` converted the text of a CSV column `append`](bugs/import-converts-appended-text.md)
- [`import` dropped a text column, digits and a second header](bugs/import-drops-csv-values.md)
- [`import` and `export` gave up although they could finish](bugs/import-gives-up-early.md)
- [`import` guessed between two readings of a file](bugs/import-guesses-between-two-readings.md)
- [`import` joined the rows between two stray quotes if the ids were words](bugs/import-joins-rows-with-words-as-ids.md)
- [A resumed import lacked rejected rows after a power loss](bugs/import-loses-rejected-rows.md)
- [`import` did not treat rows as the bulk lines that they are](bugs/import-mishandles-bulk-lines.md)
- [`import` misread the header or the rows of a CSV file, and exited with 0](bugs/import-misreads-csv-structure.md)
- [`import` chose the JSON layout, and the text key of comments, from one example](bugs/import-misreads-json-layout.md)
- [`import` missed stray quotes beside a valid quoted cell, and ditto marks](bugs/import-misses-stray-quotes-of-one-cell.md)
- [An import with appends that was interrupted twice never resumed](bugs/import-never-resumes-after-expiry.md)
- [Behind a proxy, a resumed import left documents at an earlier row](bugs/import-part-precedes-failed-lines.md)
- [`import` refused an export of one document](bugs/import-refuses-export-of-one-document.md)
- [`import` rejected a document with many chunk vectors](bugs/import-rejects-many-chunk-vectors.md)
- [`import` applied its appends twice after its last check had failed](bugs/import-repeats-appends-after-failed-check.md)
- [`import` selected a wrapper's array by its first element](bugs/import-selects-array-by-first-element.md)
- [`import` overlooked an array of rows](bugs/import-skips-arrays.md)
- [The real header was skipped as a title](bugs/import-skips-header-as-title.md)
- [`import` reported success after dividing its rows between two collections](bugs/import-splits-across-alias-move.md)
- [One row's chunks silently became metadata](bugs/import-stores-chunks-as-metadata.md)
- [`import` stored a whole JSON file as one document, and a second header as a row](bugs/import-stores-file-as-one-document.md)
- [An import reported rows as stored that a rollback had lost](bugs/import-succeeds-after-lost-split.md)
- [The objects of other systems' dumps were taken for rows](bugs/import-takes-dump-objects-for-rows.md)
- [Rows with the id `#REF!` replaced each other](bugs/import-takes-error-value-as-id.md)
- [`import` took a row for the header of a data frame's CSV file (partly open)](bugs/import-takes-row-for-indexed-header.md)
- [`import` took the row `type,Type,text` for a second header](bugs/import-takes-row-for-second-header.md)
- [`import --text-column chunks` stores the vectors as metadata](bugs/import-text-column-chunks-loses-vectors.md)
- [Two text columns got one field name](bugs/import-text-columns-collide.md)
- [An imported patch erased the object around a nested column](bugs/imported-patch-erases-parent.md)
- [`include_fields` omitted a text that is one string](bugs/include-fields-omits-string-text.md)
- [`reembed_documents` returned normally from an incomplete copy](bugs/incomplete-copy-returns-normally.md)
- [An incremental backup trusted log positions and earlier files](bugs/incremental-backup-trusts-its-base.md)
- [Interleaved appends index a document again for each line (open)](bugs/interleaved-appends-reindex.md)
- [`--keep` deleted the backup of an interrupted `restore --merge`](bugs/interrupted-merge-loses-its-backup.md)
- [An invalid `timeout_ms` ends the Node.js process](bugs/invalid-timeout-ends-node-js.md)
- [Joined nodes receive empty parents instead of data](bugs/joined-node-receives-split-parents.md)
- [A keyed bulk line keeps its result from a dropped collection](bugs/keyed-bulk-keeps-dropped-results.md)
- [A keyed bulk request with an invalid line never finishes after a split](bugs/keyed-bulk-stuck-after-split.md)
- [`件名:返金` did not match a text that has it verbatim](bugs/label-in-unspaced-script-never-matches.md)
- [`Name:王小明` matched scattered characters of its field](bugs/labelled-value-matches-scattered.md)
- [LangChain's `aadd_texts` stored nothing from a generator](bugs/langchain-aadd-texts-stores-nothing.md)
- [The LangChain store replaced the id 0 of an array](bugs/langchain-array-of-ids.md)
- [LangChain returned empty hits behind a proxy](bugs/langchain-hits-lack-chunks.md)
- [A leader whose large packets are lost is replaced only after 5.5 s](bugs/large-packet-loss-delays-failover.md)
- [Reads of large documents waited for costly searches](bugs/large-read-waits-for-searches.md)
- [Large replies between nodes were dropped](bugs/large-replies-are-dropped.md)
- [One damaged block at the end of a file stopped an only replica](bugs/last-block-stops-only-replica.md)
- [A late attempt applied in the collection that its alias had left](bugs/late-attempt-applies-in-old-collection.md)
- [A delayed request of `reembed_documents` deleted a later document](bugs/late-copy-deletes-new-document.md)
- [A delayed write of `reembed_documents` passed the fence of a new target](bugs/late-copy-passes-fence-of-new-target.md)
- [A delayed write of `reembed_documents` restores a deleted document](bugs/late-copy-restores-deleted-document.md)
- [Late finds in deletions and upgrades](bugs/late-finds-in-deletions-and-upgrades.md)
- [An import that resumed late stopped at every batch](bugs/late-import-stops-at-own-rows.md)
- [A read during a split blamed the metadata group](bugs/late-read-blames-metadata-group.md)
- [After one slow upload, a later restore selected an old backup](bugs/late-restore-record-selects-old-backup.md)
- [An import that resumed after ten minutes undid its own later rows](bugs/late-resume-undoes-versioned-row.md)
- [A leader that receives no large packets keeps its shard](bugs/leader-loses-large-proposals.md)
- [A leader that could not commit or apply kept its role](bugs/leader-without-progress.md)
- [On slow links, leaders resign before a large write commits](bugs/leaders-resign-on-slow-links.md)
- [Leads that the tests of clients, histories and operations left](bugs/leads-of-clients-histories-and-operations.md)
- [Leads that the tests of membership and resources left](bugs/leads-of-membership-and-stress.md)
- [A learner that does not fit blocks readiness](bugs/learner-without-space-blocks-readiness.md)
- [A light load slows a restore 20 to 70 times](bugs/light-load-stalls-restore.md)
- [`import --no-overwrite` creates a deleted document again](bugs/limit-backfill-restores-deleted-document.md)
- [A blank text selects every document only beside a filter, a sort or a total](bugs/limit-blank-text.md)
- [A number of milliseconds before March 1973 is read as seconds](bugs/limit-early-milliseconds.md)
- [The feed of a key with a filter has no deletions](bugs/limit-filtered-feed-has-no-deletions.md)
- [A request without a key, or with an expired one, applies late](bugs/limit-late-request-applies.md)
- [One tenant's mass deletion expires other tenants' feed cursors](bugs/limit-mass-deletion-expires-other-cursors.md)
- [A switch, drop, purge or upgrade waits for a lost majority or a dead member](bugs/limit-operations-wait-for-lost-nodes.md)
- [Racing appends leave the later vector](bugs/limit-racing-appends.md)
- [Re-embedding needs the writers to stop](bugs/limit-reembedding-needs-stopped-writers.md)
- [A text with the identifiers of two documents ranks only one of them first](bugs/limit-text-with-two-identifiers.md)
- [Versions and vectors reveal changes of hidden fields](bugs/limit-versions-reveal-hidden-changes.md)
- [Each `add` or `remove` rebuilt its list](bugs/list-edits-rebuild-their-list.md)
- [A takeover of the S3 lock broke retention](bugs/lock-takeover-breaks-retention.md)
- [An integer of 16 digits makes the TypeScript client exhaust its heap](bugs/long-integer-exhausts-heap.md)
- [A node that lost packets kept its leaderships, with green health](bugs/lossy-node-keeps-leaderships.md)
- [A returning lost node wrote to a dropped collection](bugs/lost-node-serves-dropped-collection.md)
- [A node that was declared lost served its old epoch (partly open)](bugs/lost-node-serves-old-epoch.md)
- [At cluster version 2, a recovery that loses a reindex reuses its versions](bugs/lost-reindex-reuses-versions.md)
- [Searches of a lost shard got the other tenants refused](bugs/lost-shard-refuses-other-tenants.md)
- [The loss of a survivor during `recover` can leave no metadata](bugs/lost-survivor-leaves-no-metadata.md)
- [The token of a lost write resolved while its shard had no known leader](bugs/lost-token-resolves-without-leader.md)
- [The token of a write that a forced recovery lost was accepted again](bugs/lost-write-token-accepted-again.md)
- [A lower replica count stopped shards beside an idle link that drops large packets](bugs/lower-replica-count-keeps-faulty-link.md)
- [A lower replica count kept the replica on a hung disk](bugs/lower-replica-count-keeps-hung-disk.md)
- [A lower replica count stopped shards beside a disk that hung while idle](bugs/lower-replica-count-keeps-idle-hung-disk.md)
- [A merge that began during a split failed at its end](bugs/merge-during-split-is-not-published.md)
- [A merge kept synonyms that the backup lacked](bugs/merge-keeps-later-synonyms.md)
- [A merge makes the token of a lost write valid again](bugs/merge-revalidates-lost-token.md)
- [`restore --merge` took an old backup for all collections](bugs/merge-selects-backup-of-another-restore.md)
- [One metadata request applied twice](bugs/metadata-request-applies-twice.md)
- [The response limit of `mget` revealed hidden documents and fields](bugs/mget-limit-counts-hidden-data.md)
- [A node that missed a split could not complete the children's majorities on a small disk](bugs/missed-split-on-small-disk.md)
- [A node that missed many splits receives an ancestor's files once for each child](bugs/missed-splits-multiply-snapshots.md)
- [A move to a down node blocked the repair of a replaced disk](bugs/move-to-down-node-blocks-disk-repair.md)
- [A moved cluster waited forever for a drained founder](bugs/moved-cluster-waits-for-drained-founder.md)
- [A moved node waited for a removed seed](bugs/moved-copy-waits-for-removed-seed.md)
- [Nodes that moved together did not reach the other members](bugs/moved-founders-split-cluster.md)
- [Requests failed while the only replica of a shard moved](bugs/moved-only-replica-fails-requests.md)
- [A multilingual hit had no highlight](bugs/multilingual-hit-without-highlight.md)
- [One connection reset let a rolled-back voter outvote the running node that had the write](bugs/new-leader-ends-unanimity-wait.md)
- [The replacement of a dead node took the other nodes' reserves](bugs/new-replicas-take-reserve.md)
- [A node misjudges its container](bugs/node-misjudges-its-container.md)
- [Noise in the loads moved replicas of a balanced cluster](bugs/noise-keeps-balancer-running.md)
- [A search read `now` three times](bugs/now-read-several-times.md)
- [A numeric `if_version` matched another write after a rollback](bugs/numeric-if-version-after-rollback.md)
- [An `offset` page used the replicas of another search](bugs/offset-page-of-another-search.md)
- [Hits of an approximate search can move between `offset` pages](bugs/offset-pages-move.md)
- [One collection's error stopped the restore of all](bugs/one-collection-stops-restore.md)
- [A change to one replica kept a damaged copy](bugs/one-replica-keeps-damaged-copy.md)
- [A link that drops large packets in one direction kept stalling](bugs/one-way-packet-loss-stalls-lanes.md)
- [The only node of a cluster waited for a member](bugs/only-node-waits-for-member.md)
- [The metadata, and a collection that was changed to one replica, had no parity](bugs/only-replica-lacks-parity.md)
- [One damaged log record cost an only replica's node all its data](bugs/only-replica-loses-log.md)
- [The tests of open bugs](bugs/open-bugs.md)
- [An export that was open during a revocation returned later documents](bugs/open-export-outlives-revocation.md)
- [An open search outlived the rotation of its admin key](bugs/open-read-outlives-admin-key.md)
- [A request that was open during a revocation still ran](bugs/open-request-outlives-revocation.md)
- [A reindex of bulk-loaded documents took quadratic time](bugs/ordered-keys-cluster-in-hash-tables.md)
- [The original of an adopted directory displaced its successor](bugs/original-displaces-adopted-successor.md)
- [The repair of two replicas kept an outdated one](bugs/outdated-survivor-of-two-replicas.md)
- [A segment from a much larger disk made a node full early](bugs/oversized-segment-fills-reserve.md)
- [Padded greetings delayed restarts on slow links](bugs/padded-greetings-saturate-link.md)
- [The padding of a state file filled a small disk](bugs/padded-state-file-fills-disk.md)
- [A build with parity took the last space of the log](bugs/parity-takes-log-space.md)
- [A retry of some bulk lines applied twice](bugs/partial-bulk-retry-applies-twice.md)
- [After a restore of one tenant, `--keep` deleted the other tenants' backups](bugs/partial-restore-replaces-full-backups.md)
- [`allow_partial` omitted a healthy shard](bugs/partial-search-omits-healthy-shard.md)
- [A session's partial search omitted its own write after its alias moved](bugs/partial-search-omits-session-write.md)
- [A partial linearizable search used replaced synonyms](bugs/partial-search-uses-old-synonyms.md)
- [A patch of one text field erased the others at version 1](bugs/patch-erases-fields-at-version-1.md)
- [Patches copied memory that nothing counted](bugs/patches-copy-uncounted-memory.md)
- [After metadata patches, a start exceeded a lowered memory limit](bugs/patches-exceed-lowered-memory-limit.md)
- [One paused node delays half of a client's calls](bugs/paused-node-takes-client-slots.md)
- [The phrase `"3月"` found `3个月`](bugs/phrase-skips-character.md)
- [A piped import dropped rows when `$TMPDIR` filled](bugs/piped-import-drops-rows.md)
- [`O'Brien` did not match `O'Brien's`](bugs/possessive-of-name-with-apostrophe.md)
- [Nothing bounded the offsets of posting lists](bugs/posting-offsets-overflow.md)
- [A prefix dropped stop words, and counted an identifier three times](bugs/prefix-changes-other-terms.md)
- [Behind nginx, the clients denied an applied write](bugs/proxy-retry-hides-applied-write.md)
- [At cluster version 4, a write of a published merge reverted later edits](bugs/publication-at-version-4-fences-no-write.md)
- [A purge copied deleted documents into the new WAL segment](bugs/purge-copies-old-checkpoint.md)
- [A purge expired a feed cursor that lacked no deletion](bugs/purge-expires-cursor-in-sibling.md)
- [A purge failed at once while a node was restarting](bugs/purge-fails-during-restart.md)
- [A purge missed a node that joined during it](bugs/purge-misses-joining-node.md)
- [A purge returned 200 while other copies remained](bugs/purge-misses-other-copies.md)
- [A purge raced with a reindex and with a late derivation](bugs/purge-races-with-reindex-or-derivation.md)
- [A purge succeeded while a dropped collection's combined index remained](bugs/purge-skips-dropped-combined-index.md)
- [A purge succeeded while a dropped collection's text remained](bugs/purge-skips-retained-generation.md)
- [A purge waited for a replica that no longer existed](bugs/purge-waits-for-closed-replica.md)
- [A purge hung if the collection's entry changed](bugs/purge-waits-for-its-own-view.md)
- [A purge waited for replicas of other collections, and then pinned the WAL](bugs/purge-waits-for-other-collections.md)
- [Two purges left one copy of a shard](bugs/purges-empty-majority.md)
- [Python reported a proxy's refused tunnel as an unknown outcome](bugs/python-refused-tunnel-is-unknown-outcome.md)
- [A quarantine left no space to rebuild its node](bugs/quarantine-blocks-rebuild.md)
- [The `query` syntax misread some values after `name:`](bugs/query-misreads-value-after-name.md)
- [`x AND NOT x` had hits, and `2024-03-15` found other dates](bugs/query-negation-is-no-complement.md)
- [`NOT note:*` matched every ticket](bugs/query-presence-ignores-text-field.md)
- [The `query` syntax read operators as words](bugs/query-reads-operators-as-words.md)
- [A stop word between groups was required, but not scored](bugs/query-requires-stop-word.md)
- [A retry waited in the Python client's queue until its key had expired](bugs/queued-retry-outlives-key.md)
- [Racing appends keep a vector of only one text](bugs/racing-appends-keep-one-vector.md)
- [A raised rate of a reindex was ignored](bugs/raised-reindex-rate-ignored.md)
- [A range deleted a document whose integer 0.1.0 had rounded across the bound](bugs/range-deletes-rounded-integer.md)
- [A ranking test read replicas that lacked its last writes](bugs/ranking-test-reads-lagging-replica.md)
- [Transient read errors during a start quarantined intact data](bugs/read-errors-at-start-quarantine-data.md)
- [`mget` and `similar_to` named one unreachable shard](bugs/read-names-one-unreachable-shard.md)
- [A read of a removed replica reports damage](bugs/read-of-removed-replica-reports-damage.md)
- [From a read-only location, `restore --merge` continued with another backup](bugs/read-only-restore-continues-with-other-backup.md)
- [From a read-only location, `restore --merge` skipped its unfinished collection](bugs/read-only-restore-skips-omitted-collection.md)
- ["Getting started" failed after the README's example](bugs/readme-conflicts-with-getting-started.md)
- [An emptied node was ready without its replicas](bugs/ready-before-replicas-after-recovery.md)
- [A node that had just reconnected refused a request as `overloaded`](bugs/reconnected-node-reports-overload.md)
- [A node that regained its majority answered 429](bugs/reconnection-counts-as-overload.md)
- [A shard that was recovered on a draining node kept one voter](bugs/recovered-shard-keeps-one-voter.md)
- [A shard that `recover` keeps on a removed node stays there](bugs/recovered-shard-stays-on-removed-node.md)
- [`recover --source-node` kept an unfinished copy, and deleted the live shards](bugs/recovery-adopts-partial-copy.md)
- [`recover --source-node` replaced a collection with an unrelated one of its name](bugs/recovery-adopts-unrelated-collection.md)
- [A forced recovery continued although a survivor had not stored its record](bugs/recovery-continues-without-stored-record.md)
- [A recovery deleted the copy that it had promised to leave for a skipped child](bugs/recovery-deletes-copy-of-skipped-child.md)
- [A forced recovery emptied a shard that its dry run had kept](bugs/recovery-discards-parent-of-lost-split.md)
- [A forced recovery silently deleted children that had kept their majority](bugs/recovery-drops-healthy-children.md)
- [A forced recovery emptied grandchildren without a question](bugs/recovery-empties-grandchildren.md)
- [A forced recovery failed at its last step, and hid what it had forced](bugs/recovery-error-hides-report.md)
- [A forced recovery failed if nothing was left of an earlier split](bugs/recovery-fails-on-lost-split.md)
- [A forced recovery forced the children of a running split](bugs/recovery-forces-children-of-running-split.md)
- [A forced recovery forced healthy shards whose replicas were moving](bugs/recovery-forces-moving-shards.md)
- [A forced recovery ignored what the kept metadata had missed](bugs/recovery-ignores-age-of-metadata.md)
- [`recover` kept the metadata on a removed node, which then exited](bugs/recovery-keeps-removed-node.md)
- [`recover --source-node` deleted the shards that its plan had kept](bugs/recovery-keeps-replaced-generation.md)
- [A forced recovery misjudged which replicas remain](bugs/recovery-misjudges-survivors.md)
- [A forced recovery deleted the shards that its plan kept](bugs/recovery-misses-version-raise.md)
- [On a full disk, a forced recovery waited and then said that the node did not answer](bugs/recovery-on-full-disk-blames-node.md)
- [A forced recovery planned from metadata that was not replayed](bugs/recovery-plans-before-replay.md)
- [A forced recovery planned from version 1 metadata](bugs/recovery-plans-from-version-1-metadata.md)
- [A forced recovery skipped dead groups, forced live ones, and blocked joins](bugs/recovery-plans-wrong-groups.md)
- [A forced recovery recreated a retired shard without its fence](bugs/recovery-recreates-retired-shard.md)
- [`recover` failed after it had completed a lost node's drain, and hid the loss](bugs/recovery-refuses-drained-lost-node.md)
- [The report of a recovery omitted a shard that was split at once](bugs/recovery-report-omits-split-shard.md)
- [The report of a recovery kept a step that never ran](bugs/recovery-reports-step-that-never-ran.md)
- [A forced recovery understated what it lost](bugs/recovery-understates-loss.md)
- [A forced recovery mishandled damaged replicas](bugs/recovery-with-damaged-replicas.md)
- [Health was red for one request after a leader's node paused](bugs/red-health-after-pause.md)
- [Health reports no leader for a shard behind one cut link](bugs/red-health-behind-cut-link.md)
- [Health was red in a reindex without a fault](bugs/red-health-without-a-fault.md)
- [`reembed_documents` accepted a cursor after its target was created again](bugs/reembedding-accepts-cursor-of-dropped-target.md)
- [A repeated `reembed_documents` failed on documents with many chunk vectors](bugs/reembedding-exceeds-response-limit.md)
- [Re-embedding skipped a document that a rollback of its source had brought back](bugs/reembedding-forgets-empty-target.md)
- [`reembed_documents` reverted edits if its source was its target](bugs/reembedding-into-source-reverts-edits.md)
- [A re-embedding did not notice that its target had lost external versions](bugs/reembedding-misses-lost-external-versions.md)
- [A re-embedding got `invalid_token` instead of `CursorExpiredError`](bugs/reembedding-misses-lost-split.md)
- [Re-embedding overwrote external versions, and kept old vectors](bugs/reembedding-overwrites-external-versions.md)
- [After its source's rollback, a re-embedding skipped documents](bugs/reembedding-skips-put-after-source-rollback.md)
- [A second `reembed_documents` without a cursor kept deleted documents](bugs/reembedding-without-cursor-keeps-deleted.md)
- [A node that had missed the upgrade answered 400](bugs/refusal-by-outdated-version.md)
- [A refusal for lack of space outlasted the snapshot](bugs/refusal-outlasts-snapshot.md)
- [The retry of a refused deletion acted on its alias's old collection](bugs/refused-deletion-selects-collection.md)
- [A write that a stalled shard refused ended as `outcome_unknown`](bugs/refused-write-ends-as-unknown.md)
- [`raftsearch reindex` showed a cancelled reindex as a success](bugs/reindex-command-omits-error.md)
- [A reindex exceeded the memory limit](bugs/reindex-exceeds-memory.md)
- [A reindex to the current shard count does nothing after splits](bugs/reindex-ignores-split-layout.md)
- [A running reindex refused its own request after the upgrade](bugs/reindex-request-conflicts-after-upgrade.md)
- [A reindex of the target made `reembed_documents` skip puts and deletions](bugs/reindex-revives-source-versions.md)
- [After a forced recovery, a reindex never ended or left the collection unusable](bugs/reindex-stuck-after-forced-recovery.md)
- [A reindex switched to a shard that was known to be damaged](bugs/reindex-switches-to-damaged-shard.md)
- [A reindex switched to a shard without a majority](bugs/reindex-switches-to-lost-shard.md)
- [A reindex or a higher replica count took all disk space or memory](bugs/reindex-takes-all-space.md)
- [The wait for a reindex reported it as refused, cancelled or finished while it ran](bugs/reindex-wait-misreports.md)
- [A write that raised `invalid_request` applied later](bugs/rejection-through-alias-denies-earlier-attempt.md)
- [One faulty link still failed some requests](bugs/relay-misses-metadata-and-large-packets.md)
- [LangChain's relevance scores needed the action `monitor`](bugs/relevance-scores-need-monitor.md)
- [A removed replica deletes its successor's snapshot](bugs/removed-replica-deletes-snapshot.md)
- [A pair stopped although its survivor had kept running](bugs/reopened-survivor-repairs-nothing.md)
- [A repeated bulk request of deletions stalled a shard](bugs/repeated-deletions-stall-shard.md)
- [A slow import stalled a reindex](bugs/repeated-import-stalls-reindex.md)
- [A repeated `recover` did not name the collections that it deleted](bugs/repeated-recover-omits-deleted-collections.md)
- [`reembed_documents` returned normally without having copied all documents](bugs/repeated-reembedding-skips-documents.md)
- [Replaced replicas confirmed outdated synonyms and field weights](bugs/replaced-replicas-confirm-settings.md)
- [A change to one replica removed the others before the remaining one had parity](bugs/replicas-removed-before-parity.md)
- [Requests expose or keep what they were meant to hide or remove](bugs/requests-expose-private-data.md)
- [Writes and document reads failed 0.4 s into a node's pause](bugs/requests-fail-in-short-pause.md)
- [`operator: and` hid the document with the identifier](bugs/required-words-hide-identifier.md)
- [A leader resigned before it could withdraw a write that full followers refused](bugs/resignation-defeats-withdrawal.md)
- [Without credentials, deleting a document could drop a collection](bugs/resolved-path-drops-collection.md)
- [Responses were outside the memory budget and the deadline (partly open)](bugs/responses-outside-budget-and-deadline.md)
- [Large responses waited for each other's memory](bugs/responses-wait-for-each-other.md)
- [A rolled-back disk lost writes beside a running but slow peer](bugs/restart-skips-slow-peer.md)
- [An old copy outvoted the running node that had the write](bugs/restarted-copy-outvotes-newer-log.md)
- [Restarted peers hid a suspension](bugs/restarted-peers-hide-suspension.md)
- [A restore to another cluster that starts over leaves a record, which retains its backup](bugs/restarted-restore-retains-backup.md)
- [After a restore, the creation request of a split collection is a 409](bugs/restore-changes-founding-shard-count.md)
- [A restore to another cluster stopped the backups of an alias](bugs/restore-drill-stops-backup-of-alias.md)
- [A restore from a full S3 server hung without output](bugs/restore-from-full-s3-hangs.md)
- [A restore failed from a directory with one free block](bugs/restore-from-nearly-full-directory.md)
- [A restore job's name reached a collection that its alias had left](bugs/restore-job-name-outlives-alias.md)
- [A cancelled merge reverted later writes](bugs/restore-job-outlives-its-end.md)
- [`restore` reported success after a forced recovery had lost its writes](bugs/restore-misses-forced-recovery.md)
- [`restore` misses the loss of deleted versions on a shard without documents](bugs/restore-misses-lost-deleted-versions.md)
- [`restore` reported success after a forced recovery had lost documents of an earlier collection](bugs/restore-misses-recovery-of-earlier-collection.md)
- [The restore of a backup without collections succeeded silently](bugs/restore-of-empty-backup-is-silent.md)
- [The record of a restore made later backups fail](bugs/restore-record-fails-backups.md)
- [A restore reused versions](bugs/restore-reuses-versions.md)
- [A restore under a dropped collection's name lets `--keep` delete its backups](bugs/restore-under-dropped-name-ends-its-backups.md)
- [An import or re-embedding resumed past writes that a return to a copy had lost](bugs/resume-after-return-to-copy.md)
- [A reader that resumed its first copy never learned of deletions](bugs/resumed-feed-omits-deletions.md)
- [A resumed import repeats appends after a proxy's body limit changes](bugs/resumed-import-repeats-append-after-limit-changes.md)
- [A resumed import repeated appends after a power loss](bugs/resumed-import-repeats-appends.md)
- [A resumed import let an earlier row replace the last one](bugs/resumed-import-reverts-row-between-entries.md)
- [A resumed import reverted documents when only an earlier part's key had expired](bugs/resumed-import-reverts-rows-after-key-expires.md)
- [A resumed import reverted documents after a proxy's limit changed](bugs/resumed-import-reverts-rows-after-limit-changes.md)
- [A resumed import sent appends whose key had expired](bugs/resumed-import-sends-expired-appends.md)
- [A resumed import skipped rows, or reverted documents](bugs/resumed-import-skips-or-reverts-rows.md)
- [`--keep` deleted the backup of an unfinished restore](bugs/retention-deletes-backup-of-unfinished-restore.md)
- [`--keep` deleted a dropped collection's backups after a reindex of its successor](bugs/retention-deletes-backups-after-reindex.md)
- [`--keep` deletes the backup of an unfinished `restore --as` from a read-only location](bugs/retention-ignores-read-only-restore.md)
- [`--keep` deleted the backup of an unfinished restore to another cluster](bugs/retention-ignores-restore-to-other-cluster.md)
- [`--keep` left an erased tenant's text, and could not free a full location](bugs/retention-leaves-unnamed-backups.md)
- [`backup --collection --keep` deleted the backup of an unfinished restore](bugs/retention-of-one-collection-ignores-restore.md)
- [A retired shard of a dropped collection acknowledged writes](bugs/retired-shard-acknowledges-after-drop.md)
- [The retry of a creation describes the collection's later state](bugs/retried-creation-describes-later-state.md)
- [A keyed retry applied again, or was denied, after its alias moved](bugs/retry-after-alias-move-denies-write.md)
- [After a forced recovery, a retry through a moved alias applied twice](bugs/retry-after-recovery-behind-alias.md)
- [A retry applied again after a forced recovery of a replaced shard](bugs/retry-after-recovery-of-replaced-shard.md)
- [A merge's end that was retried across the rise to version 5 fenced no write](bugs/retry-after-version-rise-fences-no-write.md)
- [A keyed retry writes purged text to the log again](bugs/retry-logs-purged-text.md)
- [Does the simulator fail without the fixes?](bugs/reverted-fixes.md)
- [Revocations waited for lost nodes, and not for removed nodes that still ran](bugs/revocation-and-lost-nodes.md)
- [A revocation returned while a removed node still had a lease](bugs/revocation-overlaps-removal.md)
- [A revocation did not wait for the lease of a node that was just removed](bugs/revocation-skips-removed-node.md)
- [A revocation waited for drained nodes](bugs/revocation-waits-for-drained-nodes.md)
- [A majority that did not know a revocation renewed a node's key lease](bugs/revoked-key-accepted-by-false-majority.md)
- [The rewrite of one large segment aborts the node at every start](bugs/rewrite-exceeds-memory-limit.md)
- [An RFC 2822 offset of `-0030` was read as `+0030`](bugs/rfc-2822-offset-sign.md)
- [A rolled-back voter validated a deleted hit](bugs/rolled-back-voter-validates-deleted-hit.md)
- [The importer stores every cell, or stops and names it](bugs/rule-cells.md)
- [A key whose grant the cluster cannot prove is refused](bugs/rule-grant.md)
- [HISTORY: every position names the leadership that wrote it](bugs/rule-history.md)
- [An operator's command decides what a node cannot prove](bugs/rule-identity.md)
- [A shard's number was reused after a rollback or a forced recovery](bugs/rule-lineage.md)
- [Floods of each kind of request (partly open)](bugs/rule-overload.md)
- [Only relevance decides the order](bugs/rule-ranking.md)
- [A forced recovery destroyed healthy shards that were splitting](bugs/rule-recovery-of-splits.md)
- [A forced recovery destroys nothing before it has finished](bugs/rule-recovery.md)
- [RESTORE: a restore is one job, and retention knows nothing of clusters](bugs/rule-restore.md)
- [A record lives for its promised time, and is consulted before anything is logged](bugs/rule-retry.md)
- [Small unrelated wrong answers](bugs/rule-single.md)
- [The analyzer's guesses removed terms](bugs/rule-terms.md)
- [One rule for the text of a deletion](bugs/rule-text.md)
- [DIVERGENCE: logs that diverge in one term, and a paused leader](bugs/rule-unique-terms.md)
- [A client sends its argument, or refuses it](bugs/rule-values.md)
- [No client is served below cluster version 3](bugs/rule-versions.md)
- [No timer overrides a running voter's log](bugs/rule-vote.md)
- [A single Thai character, or a word with a format character, was missed (partly open)](bugs/run-without-spaces-lacks-terms.md)
- [The Rust client encoded other requests than it was given](bugs/rust-client-encodes-another-request.md)
- [The Rust client did not retry after a slow refusal](bugs/rust-client-no-retry-after-slow-refusal.md)
- [The Rust client's count omitted shards without a sign](bugs/rust-count-omits-shards.md)
- [A Rust session could not delete by query after its alias had moved](bugs/rust-session-cannot-delete-after-alias-move.md)
- [`safe_to_stop` counted a lagging replica, and one that was being removed](bugs/safe-to-stop-counts-lagging-replica.md)
- [`safe_to_stop` ignored broken links](bugs/safe-to-stop-ignores-links.md)
- [One large document kept a purge from ever finishing](bugs/sampled-estimate-postpones-rewrite.md)
- [Scores revealed the words of documents that a key's filter hides](bugs/scores-reveal-hidden-documents.md)
- [A restarted node searched with the synonyms of its last checkpoint](bugs/search-during-metadata-replay.md)
- [A linearizable search failed 0.4 s into a node's pause](bugs/search-fails-in-short-pause.md)
- [A search ignored the token of its own tenant's lost write](bugs/search-ignores-token-of-lost-split.md)
- [A search in one field passes its default timeout (open)](bugs/search-in-one-field-times-out.md)
- [One search pinned all records of a tenant](bugs/search-pins-all-records.md)
- [Searches saw a half-restored collection](bugs/search-sees-half-restored-collection.md)
- [A search returned or matched the chunks of excluded fields](bugs/search-uses-excluded-chunks.md)
- [A second forced recovery reused the first one's epoch](bugs/second-recovery-reuses-epoch.md)
- [Segments abort a node under an address space limit](bugs/segments-exhaust-address-space.md)
- [A session's search failed if its alias moved twice during the call](bugs/session-fails-when-alias-moves-back.md)
- [A session reported a transient failure as `invalid_token`](bugs/session-hides-transient-error.md)
- [A session could miss its own writes after its alias moved](bugs/session-misses-copies-after-alias-move.md)
- [A session with over 8,192 tokens could never search again](bugs/session-with-many-tokens-never-recovers.md)
- [Shards that were created after a forced recovery never elected a leader](bugs/shards-founded-on-lost-disks.md)
- [A short deadline on a healthy cluster got `no_quorum`](bugs/short-deadline-gets-no-quorum.md)
- [A short prefix ranked below typing errors](bugs/short-prefix-ranks-below-typing-error.md)
- [A reindex never ended while commits were slow (partly open)](bugs/slow-cluster-aborts-every-switch.md)
- [A change to one replica did not end on slow disks](bugs/slow-disk-blocks-change-to-one-replica.md)
- [With syncs of 1.2 s, nodes registered forever](bugs/slow-disks-register-forever.md)
- [A failover beside a slow disk got `no_quorum`](bugs/slow-election-gets-no-quorum.md)
- [Slow readers got small searches refused](bugs/slow-readers-refuse-small-searches.md)
- [Two replicas cannot repair the children of a slow split](bugs/slow-split-loses-log-proof.md)
- [A split that takes over 5 s refuses requests at once](bugs/slow-split-refuses-requests.md)
- [Slow uploads got small requests refused](bugs/slow-uploads-refuse-small-requests.md)
- [An election that needed a slow voter took 45 s (partly open)](bugs/slow-vote-arrives-too-late.md)
- [Three small leaks and a lockout](bugs/small-access-leaks.md)
- [A bulk request within 32 lines and 8 MiB was not atomic](bugs/small-bulk-not-atomic.md)
- [A bulk load aborts a node under a small `RLIMIT_DATA`](bugs/small-data-limit-aborts-node.md)
- [A small disk stays full with little live data](bugs/small-disk-stays-full.md)
- [Overwrites below 4 KiB fill a small disk](bugs/small-overwrites-fill-small-disk.md)
- [A snapshot on a slow link never stored a byte](bugs/snapshot-never-ends-on-slow-link.md)
- [Replicas from snapshots opened without regard to the memory limit](bugs/snapshots-bypass-memory-admission.md)
- [`sort` dropped the ticket with the searched id](bugs/sort-drops-identifier-match.md)
- [A sorted vector search's result set depended on `limit`](bugs/sorted-result-set-depends-on-limit.md)
- [The advised `--source-node` discarded newer replicas of other shards](bugs/source-node-discards-newer-replicas.md)
- [`recover --source-node` never finishes if that node missed a drop](bugs/source-node-missed-drop.md)
- [A split that met the switch of a reindex got a 404](bugs/split-at-reindex-switch-denies-collection.md)
- [An import that resumed behind a body limit undid its own later rows](bugs/split-batch-undoes-versioned-row.md)
- [The children of a split needed several elections](bugs/split-children-contest-election.md)
- [The console showed twice the size during a split](bugs/split-children-count-shared-files-twice.md)
- [The children of a split were not checked for divergence](bugs/split-children-inherit-unequal-hashes.md)
- [Splits exceed the replicas' share of the memory](bugs/split-exceeds-replica-memory.md)
- [After a split, deletions do not free a full disk](bugs/split-keeps-disk-full.md)
- [A splitting shard stops without a metadata majority](bugs/split-needs-metadata-majority.md)
- [A parent without a majority blocks readiness](bugs/split-parent-blocks-readiness.md)
- [An unreleased parent holds memory that other collections need](bugs/split-parent-holds-memtables.md)
- [A split's parent keeps its idempotency keys for good](bugs/split-parent-keeps-idempotency-keys.md)
- [A parent's quarantined files are never deleted](bugs/split-parent-stays-quarantined.md)
- [A full follower and a split's parent wait for each other](bugs/split-parent-waits-for-full-follower.md)
- [Requests failed during the pause of a split](bugs/split-pause-fails-requests.md)
- [A split reports its intact parent as damaged](bugs/split-reports-intact-parent.md)
- [Each split restarted a running purge](bugs/split-restarts-purge.md)
- [Splits used up a collection's shard numbers](bugs/splits-exhaust-shard-numbers.md)
- [A splitting shard without a majority queues writes](bugs/splitting-shard-queues-writes.md)
- [Sporadic read errors quarantined an intact mirrored log](bugs/sporadic-errors-quarantine-mirrored-log.md)
- [A stalled follower served default searches without a time limit](bugs/stalled-follower-serves-searches.md)
- [A start exceeds a lowered memory limit](bugs/start-exceeds-lowered-memory-limit.md)
- [A start read the whole retained WAL into memory](bugs/start-loads-whole-wal.md)
- [A start trusted its directory's knowledge of the cluster](bugs/start-waits-or-exits-wrongly.md)
- [A starting node held requests past their deadline](bugs/starting-node-holds-requests.md)
- [Storage leads from the fault tests](bugs/storage-leads.md)
- [Moves that could not finish blocked all others](bugs/stuck-moves-hold-incoming-slots.md)
- [One stuck split blocked all others of its collection](bugs/stuck-split-blocks-others.md)
- [A node that was suspended for 15 minutes applied a write again](bugs/suspended-node-repeats-write.md)
- [Tenants' changes of synonyms starved each other](bugs/synonym-changes-starve.md)
- [A synonym of one part of an identifier matched unrelated documents](bugs/synonym-splits-identifier.md)
- [Synonyms depended on accents and hyphens, and lost their symbols](bugs/synonyms-depend-on-spelling.md)
- [A reindex to `tenant` routing must count its tenants within 30 s (open)](bugs/tenant-count-is-quadratic.md)
- [One tenant's deletion expires another's feed cursor](bugs/tenant-deletion-expires-other-cursors.md)
- [A tenant deletion misreported its second step](bugs/tenant-deletion-misreports-synonyms.md)
- [The clients cannot delete some tenants through nodes of earlier releases](bugs/tenant-deletion-needs-new-route.md)
- [One tenant takes the whole write allowance](bugs/tenant-takes-write-allowance.md)
- [Tests that raced with background work](bugs/tests-race-with-background-work.md)
- [A few single writes kept a disk without headroom from counting as full](bugs/throttled-disk-never-counts-as-full.md)
- [`min_vector_score` gave a far document the similarity of a near one](bugs/tied-hit-gets-other-vector-score.md)
- [Ids ordered equal scores past the window](bugs/ties-past-the-window.md)
- [A time with the offset `-0030` did not equal itself during the upgrade](bugs/time-differs-from-itself-in-upgrade.md)
- [A move turned repairable damage of an only replica into a stopped shard](bugs/transfer-bypasses-parity.md)
- [A transient I/O error ended a node](bugs/transient-error-ends-node.md)
- [A transient error on every replica stopped a shard until a restart](bugs/transient-error-stops-shard.md)
- [Trimmed external versions returned after a restart](bugs/trimmed-external-versions-return.md)
- [Two drains put a shard's majority in one zone](bugs/two-drains-crowd-one-zone.md)
- [A boost's filter accepted `undefined`](bugs/typescript-boost-filter-unchecked.md)
- [`writeBulk` does not shrink after a proxy's early 413](bugs/typescript-bulk-misses-early-413.md)
- [A filter with getters or inherited keys became `{}`](bugs/typescript-getter-widens-filter.md)
- [An invalid Day.js date removed a key](bugs/typescript-invalid-date-becomes-null.md)
- [The TypeScript client sends some idempotency keys as Latin-1](bugs/typescript-key-sent-as-latin-1.md)
- [Two invalid tenants became one](bugs/typescript-merges-invalid-tenants.md)
- [The TypeScript client's repeated write conflicted if its vector had a negative zero](bugs/typescript-negative-zero.md)
- [The TypeScript client reads arguments after the call has returned](bugs/typescript-reads-arguments-late.md)
- [A filter with a symbol key became `{}`](bugs/typescript-symbol-key-widens-filter.md)
- [`toJSON` bypassed the check of a filter](bugs/typescript-to-json-widens-filter.md)
- [Unexplained failures, compared with the later fixes](bugs/unexplained-failures.md)
- [Health was green after an interrupted `recover`](bugs/unfinished-recovery-is-green.md)
- [A follower without space for its snapshot reports no full disk](bugs/unfitting-snapshot-is-not-reported.md)
- [A node that had not joined held requests without naming the cause](bugs/unjoined-node-holds-requests.md)
- [`get` took an unknown route for an absent document](bugs/unknown-route-is-absent-document.md)
- [Many small shards made a disk count as full early](bugs/unsealed-memtables-fill-disk-early.md)
- [An entry that no majority could store blocked its shard (partly open)](bugs/unstorable-entry-blocks-shard.md)
- [An upgrade never completed](bugs/upgrade-never-completes.md)
- [An upgrade widened the filters of stored API keys](bugs/upgrade-widens-key-filters.md)
- [An upgrade widened a key's month and year bounds](bugs/upgrade-widens-key-month-bounds.md)
- [Cursors, retries and wide integers changed their meaning in the upgrade from 0.1.0 (partly open)](bugs/values-change-meaning-in-upgrade.md)
- [A repeated write conflicts if its vector lies between two 32-bit floats (open)](bugs/vector-encodings-round-differently.md)
- [Digests and the scrub missed damage that a restart would meet](bugs/verification-skips-checkpoint-files.md)
- [`verify --reindex` can report no progress because of its own reindexes (open)](bugs/verify-starves-its-own-purge.md)
- [A cluster at version 3 keeps six losses and leaks](bugs/version-3-keeps-losses.md)
- [A memtable's vocabulary never finished](bugs/vocabulary-build-restarts.md)
- [A restore that stopped between collections can continue with a newer backup](bugs/whole-restore-record-is-lost.md)
- [One tenant's overload got other tenants' writes refused](bugs/write-limiter-ignores-tenants.md)
- [With a write-only key, `reembed_documents` copied nothing into an emptied target](bugs/write-only-copy-skips-emptied-target.md)
- [Writes beside searches exceeded a small memory limit (partly open)](bugs/writes-exceed-small-memory-limit.md)
- [Writes that saturated the nodes starved a reindex](bugs/writes-starve-reindex.md)
- [Years and months as bounds matched wrongly](bugs/year-and-month-bounds.md)
- [A fifth node gave one of three zones the metadata majority](bugs/zone-holds-metadata-majority.md)
- [With more replicas than zones, a zone lacked some shards](bugs/zone-without-full-copy.md)
