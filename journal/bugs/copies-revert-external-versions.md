# A merge or an import reverts newer external versions

**Found by** a model that tried a help desk's work on release 0.5.0, and wrote none of the code.

**How it showed.** `restore --merge`, or the import of an export, brought back documents at an older external version, also deleted ones. The shard still remembered the newer version, so it refused the repair with 409.

**Cause.** Both commands sent plain puts, with the version only as the metadata key `_external_version`.

**Fix.** They send that key as `external_version`, with the new `allow_equal_version`, and count a conflict as a skipped document. An equal version must apply, because a mass deletion keeps each document's version, and undoing it is what a merge is for.
The entry has a new variant, `Change::VersionedOrEqual`, so it needs cluster version 6.

- A collection that the restore creates gets plain puts. A write without a version can lower `_external_version`, so a backup may hold a live document below its own record of that document, and must still restore whole.
- A document that was edited after the backup and then deleted by mistake is now left out, since the backup lacks its newest version. The command prints the count. `--ignore-external-versions` gives the earlier behavior.

An import also stored a column `embedding` as metadata. A row without a vector is now rejected if such a column has a list of numbers. Taking the column as the vector was rejected, since a collection may have other dimensions or none. The check skips rows with `op`, so that every export still imports.

**Tests.** `tests/test_version_order.py`, each of which failed on release 0.5.0.
