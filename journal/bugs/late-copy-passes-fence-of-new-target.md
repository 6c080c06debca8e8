# A delayed write of `reembed_documents` passed the fence of a new target

**Found by** a model that tested the clients, and wrote none of the code.

**How it showed.** A proxy held a call's puts, and the source deleted one of those documents. The target was dropped and created again, and a new call finished.
The held request then created the deleted document.

**Cause.** [A generation](late-copy-restores-deleted-document.md) was a log index of the target's first shard, so both collections issued the same one.

**Fix.** `begin_copy` commits an entry without effect in the metadata group, and takes that group's index. Generations therefore rise across all collections, also
those of an alias. The held request's `empty_at` is still not checked against the collection, but the fence now refuses each of its lines that would change a document.

**Test.** The case `recreate` of `test_delayed_copy_restores_no_document_after_a_call_without_a_cursor`.

**Cost.** `begin_copy` needs a majority of the metadata group, as the source's first page already did.

**Independent test.** A model that wrote none of the fix delivered held puts after a new target, an alias move, a reindex, a purge, kills, a restore and a forced
recovery. None created the deleted document. They did after a restore into a new cluster at the same address, whose generations start again.
