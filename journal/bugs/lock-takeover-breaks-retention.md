# A takeover of the S3 lock broke retention

**Found by** a model that tested the operators' commands on SeaweedFS, and wrote none of the code.

| How it showed | Cause | Fix |
|---|---|---|
| After `--keep 2 --grace-hours 0`, one backup remained | Retention counted the unconfirmed manifest of a backup that was cut off, and that backup deleted it when it reconnected | An unconfirmed manifest is kept like another, but not counted |
| A deleted backup came back, damaged | The put that removed a collection from its manifest was delayed past the takeover | Every rewrite of a manifest, also its confirmation, is conditional on the content that was read under the lock |

**Tests.** `test_unconfirmed_manifest_displaces_no_backup` and `test_delayed_rewrite_of_a_manifest_brings_no_deleted_backup_back`.

**Cost.** One more read for each rewrite.

**What remains.** S3 cannot make a manifest's first put depend on the lock. If it arrives after its command has ended, it stays as unconfirmed, and may lack objects.
