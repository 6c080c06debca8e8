# Re-embedding needs the writers to stop

**Found by** a model that reviewed the manual's caveats, and wrote none of the code.

**How it shows.** By reading: an edit after the last call of `reembed_documents` stays in the old collection when the alias moves.

**Why it is a limit.** The function promises the changes up to its cursor, and the [procedure](../../docs/changes.md#changing-the-embedding-model) stops the writers. The edit is not lost: another call with
the cursor copies it. Writers must stop anyway, because their vectors are of the old model, and a node cannot compute new ones.
