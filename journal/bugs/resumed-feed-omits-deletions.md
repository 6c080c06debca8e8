# A reader that resumed its first copy never learned of deletions

**Found by:** a model that tested the clients, and wrote none of the code.

**Symptom.** `reembed_documents` failed after writing a page and before saving its cursor. Those documents were deleted,
and after the resumed call 128 of 256 were served again.

**Cause.** A cursor had no start for the shards that it had not read, and a shard's first page has no deletions. Before
the first page there was no cursor at all.

**Fix.** The first page fixes every shard's start at its read index. `reembed_documents` saves a position before its
first write, and a call that resumes there also applies the changes since.

**Test.** `test_resumed_copy_deletes_the_documents_of_an_unsaved_page` in `python/tests/test_changes.py`.

**Cost.** A first copy's early cursors are a few bytes per shard longer.

**Independent test.** A model that did not write the fix ran 25 copies whose `save_cursor` failed at random while
documents were deleted and written. Each resumed copy ended with the source's ids.
