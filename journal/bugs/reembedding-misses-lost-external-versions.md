# A re-embedding did not notice that its target had lost external versions

**Found by** a model that tested the clients, and wrote none of the code.

**How it showed.** The target was rolled back to before a call that had copied only the external version of a deleted document. The next call accepted the cursor, and a late put revived that document.

**Cause.** `import_deleted_versions` returned no token, so the cursor did not depend on that write.

**Fix.** The route returns the tokens of its write, and `reembed_documents` adds them to its cursor.

**Test.** `test_cursor_expires_if_the_target_has_lost_only_an_external_version`.

**Cost.** The route asks the leader of each shard that it wrote to once more. A node of release 0.4.0 returns no tokens.
