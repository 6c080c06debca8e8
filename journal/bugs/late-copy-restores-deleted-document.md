# A delayed write of `reembed_documents` restores a deleted document

**Found by** a model that tested the clients and commands, and wrote none of the code.

**Symptom.** A proxy holds a call's puts, and the call fails. The source deletes one of those documents, and a new call without a cursor finishes.
The held request then creates the document in the target, and no later call removes it. Resuming from the saved cursor is right.

**Cause.** A feed from the beginning has no earlier deletion, so the target has no `source_version` for that id.

**Fix.** A call without a cursor sends `begin_copy`. That takes [a log index](late-copy-passes-fence-of-new-target.md) as a generation, and records it in every shard's table of
deleted versions, for one tenant or all. A put of a lower generation is a conflict. A call that still runs adopts the new generation,
reads the refused documents again, and repeats the current ones, so concurrent copies both finish. The new call takes its source position before
the fence and checks the target after it.

| Rejected design | Obstacle |
|---|---|
| Also copy the deletions that the source retains | The feed has no such start, and a purge erases their ids |
| Let each call compare the target's new documents with the source | Nothing tells a late copy from a writer's document, and the request may follow the last call |

**Cost.** One entry per shard for such a call, and two lookups per copied put. A fenced call reads its page again, one document at a time.
A key with `tenants` must pass `tenant`. The fence lasts 7 days.

At first a reindex of the target kept the fence in one shard only, which the test's last case showed. The first old shard now gives it to every new one.

**Tests.** `tests/test_late_copies.py`.

**Independent test.** A model that wrote none of the fix released a held request after three concurrent copies, also with kills, a purge, a reindex or a tenant's deletion. All 12 targets had exactly the ids of their sources.
