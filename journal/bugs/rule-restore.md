# RESTORE: a restore is one job, and retention knows nothing of clusters

## Problem

A restore's progress was inferred from three records: a status for each collection in the cluster, a file for each collection in the
location, and a file for each whole backup there. None was complete. A location can be read-only, and its files cannot identify a cluster. A status
exists only once its collection does. More than twenty entries of this directory each added a case, and these stayed open:

| Symptom | Entry or test |
|---|---|
| `--merge` omitted a collection, or mixed two backups | [1](continued-restore-omits-refused-collection.md), [2](whole-restore-record-is-lost.md) |
| A forced recovery of shards without documents went unnoticed | [3](restore-misses-lost-deleted-versions.md) |
| `--keep` deleted a needed backup, or retained one forever | [4](retention-ignores-restore-to-other-cluster.md), [5](retention-ignores-read-only-restore.md), [6](restarted-restore-retains-backup.md) |
| A failed restore served a part of its documents, with green health | `test_failed_restore_serves_nothing_and_is_reported_until_it_is_repeated` |
| A late renewal took the S3 lock back, and a backup without objects succeeded | `test_delayed_put_does_not_take_the_lock_from_another_backup` |
| Retries reused a signature, which S3 accepts for 15 minutes | `test_each_retry_has_a_new_signature` |

Models that wrote none of the code found them. The tests of this change showed five more in release 0.3.0: a repetition kept the documents of a tenant
that was excluded meanwhile; one with another `--backup` mixed both; a stalled command overwrote edits made after its repetition had succeeded;
a manifest stored after a takeover counted as a backup; and a deletion was retried after a takeover.

## Rule

- The target's metadata has one job for each restore. One entry creates the job and all its collections, hidden. One entry publishes them if no epoch has changed.
- The job records no progress within a collection. A repetition writes everything again, and replaces the job under a new id. Writes name that id
  (`tickets@ID`), so the earlier command's next request is refused.
- A hidden collection survives a repetition only after a forced recovery of the metadata, and only with the same hash of backup objects, tenant and exclusions. The cluster checks that, so no command can mix two backups in one.
- A surplus backup expires 24 hours after the later of two times in the location: when retention first found it surplus, and when a restore last used it.
- Every put of the lock is conditional. The lock is renewed before each attempt to write a manifest or to delete, and after a new manifest is stored.

`metadata/src/job.rs` has the four transitions that a reindex and a restore share: begin, invalidate by a changed epoch, publish and cancel. A kind of job
implements `Job`, which names its hidden generations and the epochs that it depends on. A split will be a third kind: its children are the hidden part, its parent's epoch the
dependency, and `FinishSplit` the publication. That needs the unit to become a set of shards instead of a generation. A standby that follows a backup is a job whose targets stay unpublished until `promote`.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| How jobs are stored | One map for each kind, behind a trait | One `Job` enum: `Reindex` is part of the checkpoints of versions 2 and 3, so it would need a conversion in both directions and gain no check |
| How a client writes to hidden shards | A name that the catalog resolves like an alias | Routes of their own would repeat bulk, synonyms and deleted versions, with their limits and authorization |
| What a damaged collection does to the others | They are published | All or nothing would let one damaged file keep a whole cluster down |
| After a forced recovery | Write everything again into the same shards. The independent check below limited this to a recovery of the metadata | New shards, as a reindex takes: it needs them because its copy follows deletions. A restore only puts, so any prefix of its log is a subset of the backup |
| When a backup became surplus | Stored in `surplus.json` | The time of the backup that displaced it needs no file, but the first `--keep`, or a lower one, would delete at once what a read-only restore is reading |
| Cluster version 3 | Visible collections, with the status that version has | A refusal is less code, but a cluster that loses a node during an upgrade stays at version 3, and is the one that needs a restore |

These options were compared by reasoning, not built.

Two parts of the rule as first proposed were not enough. The publishing entry can compare only the epochs that the metadata knows, and a shard reports its new epoch some time
after its recovery, so the node also asks every leader. And conditional puts alone do not fix the lock, because the manifest's own put can be the delayed request.

## Delayed writes of a merge

A merge has no new shards, so a write that a node had accepted for a replaced job could overwrite an edit made after the repetition. Shards already fence
attempts that resolved an alias too early. A restore's writes now carry the metadata index at which they found their job in the same way, and a publication
first commits that fence in every shard. A job that runs at the same time finds itself again, and repeats its write. The record lasts as long as an idempotency key, 15 minutes, and the command's requests end after one.
It costs one entry for each shard. Storing job ids in the shards would have needed a new entry kind and checkpoint field, and waiting for the deadline would depend on clocks.

At cluster version 3, nothing can record a merge from a read-only location into an existing collection. The command cannot know whether it repeats one, so it asks for `--backup` if there are several.
The expected-failure test had deleted the record from a writable location. Its replacement has the location refuse the record.

## Checks and cost

The simulator runs restore jobs in the seeds that create other collections. 200 seeds published 79 jobs, interrupted 60 and cancelled 44, without a violation.
A planted mistake that kept a hidden collection whatever its hash failed 5 of 80 seeds. One that did not ask the leaders passed the first version of the
forced-recovery scenario, whose shards had reported before it published. The scenario now sends that request before the recovery, and fails with that mistake.

A restore sends two more requests that change the metadata, and each of its bulk requests reads the metadata's commit index, as a write through an alias does.
Other requests gain one search for `@` in the collection's name, if their API key has `collections`. None of this was timed. Backups take one more day of space.

## Independent check

A model that wrote none of the code read it against `docs/backup.md` and `docs/upgrade.md`, and aimed one fault at each doubt. That found six bugs. Each has a test in
`tests/test_restore_jobs.py` that failed before its fix.

| Symptom | Cause | Fix |
|---|---|---|
| A node that was cut off acknowledged 3 writes after a restore, and all were lost | The job took the name of a collection whose drop had not finished | It waits for the drop, as a creation does |
| A delayed write of an interrupted restore overwrote 20 of 20 edits made after the repetition | Only the receiving node checks the job's id, and the repetition kept the shards | A repetition takes new shards |
| A merge into an alias succeeded with 0 of 20 documents under that alias | The job kept the collection that the alias had left | The publication and the repetition resolve the name again |
| At version 3, a repeated merge restored 11 of 20 documents, and succeeded | The command no longer recorded the merge, so it took a backup of the partial result | It writes a record to the location at that version |
| A repetition with another `--backup` asked for `--merge`, which then overwrote edits | Published collections were skipped only for the same backup | They are skipped unless the command merges another backup |
| With one `backup --collection --keep` for each collection, 10 of 10 backups remained after 5 days | Each run erased the other collections' surplus times | It keeps them |

Taking new shards in every repetition would remove `content_hash`. That was rejected, because a forced recovery of the metadata can hide a published collection again,
and the repetition would then drop the documents written since.

Random faults found nothing. Three nodes of each earlier release were upgraded under 18,073 acknowledged writes in all, with kills, and for 0.3.0 a rollback. Their 18 backups, by four releases'
commands, were restored under killed, paused and emptied nodes and killed commands. Every document matched the recorded history, and no reader saw a partial collection. Six chains of upgrades with held versions
and an emptied node kept all documents and tokens. In 25 rounds of four concurrent backups to SeaweedFS, each left an intact backup.
The recorded upgrades and restores also passed after the fixes, with 20,849 writes.

Of 37 scripts that reproduce earlier bugs of backups and upgrades, 22 passed. Eleven need a cluster that serves at version 1, and two wait to see a partial restore. One expects `--keep` to delete at once,
and passes with `--grace-hours 0`. One has an S3 mock that does not store the lock; its outage of 45 s passes with the tests' mock.

## Delayed deletions

S3 has no deletion that depends on another object. Objects were named by their content alone, so a deletion that was in transit for over a minute
could remove one that the next holder of the lock had found or stored again.

The rule is that a name which a deletion may have named is never written or referenced again. On S3, each backup appends a random suffix to the names that it stores.
It reuses only the objects of each collection's newest backup, which retention keeps. A manifest that arrives after its command lost the lock would break that,
because retention has not seen it. A manifest is therefore stored as unconfirmed, and again as confirmed once the lock has been renewed. Only confirmed ones lend objects.

| Rejected option | Why |
|---|---|
| Record the names before deleting them, and drop the record once S3 has answered | Keeps the format, but misses a request that a proxy duplicates, and the deletions of earlier releases |
| Keep those records forever | They grow with every backup |
| A random field inside each object | Earlier releases would read it in gzip, but the fingerprints have no room for one |

The costs are one more put for each backup, a repeated upload after an interruption, and manifest format 4 on S3.

## What remains

A merge is visible while it runs. That is its documented behavior, since the collection keeps serving requests.
