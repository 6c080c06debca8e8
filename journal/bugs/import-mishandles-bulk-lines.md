# `import` did not treat rows as the bulk lines that they are

**Found by:** models that tested the clients and commands, and wrote none of the code.

**Symptom.** `external_version`, `append`, `add` and `Op` became metadata, so stale rows overwrote documents and a patch
erased one. With several text columns, deletions were rejected. An exported text of 3 MB of control characters was too
long. With `--no-overwrite`, the first of several rows of an id won.

**Cause.** The mapping knew only the first release's fields, in lower case, and always sent `text`. A row could have
half of a request's size. Every row of a backfill had `if_version: 0`.

**Fix.** All fields pass, in any case; those of a patch only in a patch, so that a column `remove` of an ordinary table
stays metadata. A row may have 32 MiB. For `--no-overwrite`, a first pass finds the last row of each id. Chaining
versions instead would not survive a resumption.

**Test.** `bulk_fields_are_not_metadata`, `export_round_trips_through_import`,
`test_last_duplicate_wins_without_overwriting`. The file of `wrapped_array_may_exceed_the_size_of_a_row` grew with the
limit.

**Cost.** `--no-overwrite` reads the file twice, keeps 32 bytes per row during the first pass, and writes nothing of a
file that cannot be read to its end.

**Independent test.** A model that did not write the fix tried patches and external versions in CSV and JSON, and a
round trip through `export`. It found that [appended text was converted](import-converts-appended-text.md).
