# A cancelled merge still raised external versions

**Found by** a model that tested the operator's tools, and wrote none of the code.

**How it showed.** A request of `restore --merge` with the versions of deleted documents was delayed by a faulty link, and applied after `cancel-restore` had returned. Puts above the documents' own external versions then got 409.

**Cause.** The fence at the end of a job applies to entries that name their origin, and this kind of entry had none.

**Fix.** From version 5 on, a job's import has the same origin as its writes, and a shard refuses it after the fence.

**Tests.** `delayed_import_of_a_cancelled_merge_raises_no_external_version`, in which 1,000 versions applied before.

**Cost.** None measured.
