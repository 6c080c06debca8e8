# `write_bulk` hid failed lines, and reordered the lines of one document

**Found by:** a model that tested the clients, and wrote none of the code.

**Symptom.** After a node died, the error said that the lines before index 832 were applied, but 416 of them were not. A
NaN in the last line raised `ValueError` after 1,248 were applied. A delayed put restored a document that a later line
of the call had deleted.

**Cause.** An exception discarded the outcomes of earlier requests. The next request was sent whatever the previous
one's outcome.

**Fix.** Any exception after the first request becomes `BulkInterruptedError`, with the outcomes so far. After a line
with a transient error or an unknown outcome, that document's lines in later requests fail with `not_sent`. The Rust
client's call is one request, and has neither mistake.

**Test.** `test_interrupted_bulk_reports_the_lines_that_were_sent` and
`test_bulk_line_does_not_overtake_an_unsettled_line_of_its_document` in `python/tests/test_retries.py`.

**Cost.** Each line's id and tenant are encoded twice. A program that caught `UnavailableError` in the middle of a call
must catch the new error.

**Independent test.** A model that did not write the fix read it and repeated the two original reproductions, which
passed. It tried no other fault between the requests of one call.
