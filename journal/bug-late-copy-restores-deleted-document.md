# A delayed write of `reembed_documents` restores a deleted document

**Found by** a model that tested the clients and commands, and wrote none of the code.

**Symptom.** A proxy holds a call's puts, and the call fails. The source deletes one of those documents, and a new call without a cursor finishes.
The held request then creates the document in the target, and no later call removes it. Resuming from the saved cursor is right.

**Cause.** A feed from the beginning has no earlier deletion, so the target has no `source_version` for that id.

**Why it is open.** Three designs were examined, and none was built in the time left:

| Design | Obstacle |
|---|---|
| Also copy the deletions that the source retains | The feed has no such start, and a purge erases their ids |
| Let each call compare the target's new documents with the source | Nothing tells a late copy from a writer's document, and the request may follow the last call |
| Let a call without a cursor fence earlier calls in each shard of the target | It is complete, but needs a new entry and checkpoint field, and would fail the earlier of two concurrent copies |

**Test.** The expected failure `test_delayed_copy_restores_no_document_after_a_call_without_a_cursor`.
