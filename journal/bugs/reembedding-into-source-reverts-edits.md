# `reembed_documents` reverted edits if its source was its target

**Found by** a model that tested the clients and deletions, and wrote none of the code.

**How it showed.** A job repeated `reembed_documents(alias, new, embed)` after the alias had moved to `new`. A put and a deletion that were acknowledged while `embed` ran were both undone, and the call succeeded.

**Cause.** The target's own versions became `source_version`s, and a higher one applies over any later write.

**Fix.** A new copy compares the collection ids of both, and raises `ValueError` if they are equal. A cursor already belongs to one source.

**Tests.** `test_reembedding_refuses_a_source_that_is_its_target`, which failed before.

**Cost.** One more request for each new copy.
