# A bulk request within 32 lines and 8 MiB was not atomic

**Found by** a model that tested against the project's history, and wrote none of the code.

**Symptom.** 30 appends to 4.7 MiB of documents applied at two versions.

**Cause.** The bound on an entry's work counted each load and each copy: text twice, and metadata up to three times.

**Fix.** In an entry of version 3, a patch counts its document at most once. With up to 32 lines, the metadata that a write with an
external version reads does not count.

**Test.** `an_entry_of_32_lines_counts_each_patched_document_once`.

**Cost.** An entry of patches may take up to three times as long. A cluster at version 2 keeps the old count.

**Independent test.** A model that did not write the fix only reran the finders' scripts, which passed.
