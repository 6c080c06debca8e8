# Interleaved appends index a document again for each line (open)

**Found by** a model that reviewed the tests' history, and wrote none of the code.

**How it shows.** 20 appends to each of 12 documents of 840 KB take over three times the CPU time if the lines alternate between the documents.
The limits test's bound was raised for this case, to the size of the document for each line. It is restored, so a long run can fail on it.

**Cause.** Edits coalesce only within an entry, whose work ends at 8 MiB.

**Not fixed, because it contradicts two promises.** A shard's lines apply in order, and a request can be refused after any entry, so each entry must leave a prefix of the
lines applied and searchable. It therefore indexes every document that it has changed. Memory bounds the size of those documents. If the lines cycle
through more than that bound, no entry has two lines of one document, and each line indexes its document once.

| Option | Why not |
|---|---|
| Group the lines by id in the coordinator | A later line would apply, and be visible, while an earlier one is refused |
| Raise the bound | It moves the threshold only. One `dutch` document of 4 MiB already takes 120 MiB in a memtable |
| Index only the appended text | A document would span several rows, which changes the segment format, phrases and BM25's lengths |

**Review.** A model that wrote none of this checked the argument. It holds while an entry's rows must fit a memtable, which is a design and no necessity:
a request could build its rows in unpublished files, and one entry could publish them all. The shard would then have to hold back, or reconcile, other writes to those
documents for the whole time. That was not built. An interleaved line costs what a single `PATCH` does, and `timeout_ms` bounds the request.

The review also found that [grouped appends](appends-copy-their-document.md) were quadratic, which is fixed, and that [list edits](list-edits-rebuild-their-list.md) were too, which is also fixed.

**Test.** `tests/known_issues/test_remaining_bounds.py`. The limits test does check each node's peak resident size.

**Cost.** None, since nothing was changed.
