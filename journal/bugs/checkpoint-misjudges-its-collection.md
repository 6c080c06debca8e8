# An import resumed without its first rows, or refused to start over

**Found by** a model that tested the two fixes that caused it, and wrote neither.

**How it showed.** An alias moved to a collection with more shards during an import. The resumed import reported 300 rows, of which 200 existed.
An import that had finished no row refused to run after its collection was created again.

**Cause.** The checkpoint accepted the collection if [any shard's token](clients-miss-forced-recovery.md) resolved. It also has
[a token before its first row](checkpoint-without-token-skips-rows.md).

**Fix.** The first token must resolve by itself. A checkpoint without progress starts over in another collection, as it does for another file.

**Tests.** `test_import_does_not_resume_after_its_alias_has_moved_to_more_shards`, `test_import_without_progress_starts_over_in_another_collection`.

**Cost.** One more request when an import resumes.

**Independent test.** A model that wrote none of the fix reran the script that showed the missing rows after an alias's move, which passes. It tried no other input.
