# `import --no-overwrite` creates a deleted document again

**Found by** a model that reviewed the manual's caveats, and wrote none of the code.

**How it shows.** A second import after a deletion created the document. It was reproduced on a real node.

**Why it is a limit.** The option [promises](../../docs/import-export.md) to skip existing documents. The import is a new acknowledged write, not the return of an old version.
To refuse it, shards would have to keep every deleted id forever, which a purge promises to erase. External versions order a backfill against deletions.
