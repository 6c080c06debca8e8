# An import that resumed after ten minutes undid its own later rows

**Found by** a model that tested the clients and `import`, and wrote none of the code.

**How it showed.** A batch had a patch and a deletion, each followed by a put of the same id with an `external_version`. It was committed, but the import was killed before the response. Resumed after 615 s, it reverted one ticket and deleted the other.

**Cause.** After the expiry of its idempotency keys, a batch is written again. That is right only if all of a document's rows apply again, and the versioned put is refused the second time.

**Fix.** In an expired batch, a row without a version is rejected as possibly applied if a later row of its id has one, as an `append` already is. The checkpoint remembers such a batch, so a further interruption does not change that.

**Tests.** `test_expired_batch_repeats_no_row_that_would_undo_a_later_versioned_one`, which failed before.

**What its tester found.** A put with `if_version` 0 counted as a versioned row, but applied again after a later versioned deletion. It counts as unversioned now.
A put before an expired `append` is also repeated, and removes that append if it had applied. That stays: the command tells the user to check this document, and rejecting the put too could leave it absent.

**Cost.** Such a resumption reads the file once more.

**What a second tester found.** It resumed 2,926 sequences of up to three rows late.

- A batch whose key expired *during* the resumption got new keys, although it had been formed with all its rows, so 50 of 50 documents returned to an earlier row. The clock was read twice.
  Now only a batch that was formed as expired gets new keys. Another one stops the import, whose next run forms it anew. `test_batch_is_not_repeated_whole_if_its_key_expires_behind_an_earlier_batch` failed before.
- A repeated patch undid the metadata of a later row with `append`, or of a later put with `if_version` 0. Such a patch is now rejected as possibly applied.
  `test_expired_batch_repeats_no_patch_that_would_undo_a_later_row` failed before.
