# A backup that passed its check could not be restored

**Found by:** models that tested the operator's tools, and wrote none of the code.

**Symptom.** A restore stopped at a document that patches had given over 200,000 values, at the id `files\uFfFd`, at a
chunk of 150 MB, or at a synonym such as `<br>`. Later documents and collections were not written. `reembed_documents`
stopped at 360 KB of Cyrillic metadata.

**Cause.** The readers were stricter than the writers, and the first refusal ended the command.

**Fix.** A bulk line may have as many values as 1 MiB of metadata can, and the metadata limit counts stored bytes
instead of escapes. An escaped backslash starts no escape. Chunks close after any document and are read at any size.
Synonym entries without a word are left out and counted. A refused document or collection stops no other.

A first version also allowed for numbers that grow when stored, until its test showed that both releases refuse those.

**Test.** `test_every_stored_document_is_restored` and the four tests after it in `tests/test_backup.py`.

**Cost.** A bulk line's parsed form can be larger.

**Independent test.** A model that did not write the fix stored deeply nested and large metadata, extreme numbers,
control characters and unusual ids with the previous release, and restored its backups and new ones after an upgrade.
All documents were equal.
