# A resumed import reverted documents after a proxy's limit changed

**Found by** a model that tested the clients and commands, and wrote none of the code.

**Symptom.** A file with repeated ids was imported through a proxy, killed, and resumed under a higher body limit. In 6 of 10 files, some documents held an earlier row.

**Cause.** The checkpoint recorded only the parts of batches with appends. The resumed run split a batch differently, so an earlier part applied
again under a new idempotency key, and a later one kept its key and was deduplicated.

**Fix.** The checkpoint records every split, so later runs can only split further. Each part's key covers the earlier parts of its batch, so all
parts after a new one are new too. A row that was too large stays rejected, because later rows of its document may have applied.

Chained keys alone fail if a third run returns to the first one's parts.

**Test.** `test_last_row_wins_if_the_body_limit_changes_between_runs` in `tests/test_import_export.py`.

**Cost.** With `--checkpoint`, each split syncs that file.

**Independent test.** A model that wrote none of the fix reran the case, and 20 imports with 193 interruptions, changing limits, lost requests and
node crashes. It found nothing.
