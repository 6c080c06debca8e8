# `export` writes base64 although the manual promises arrays

**Found by** a model that tested daily use. It wrote none of the code.

**How it showed.** A ticket with 66 chunks of 1,536 dimensions was exported with strings, even with `--vector-encoding array`.

**Cause,** from reading. A document with over 100,000 vector components is written in base64 on purpose, and the manual omits that exception.

**Open:** no fix has been tried yet.

**Test.** `test_export_encodes_vectors_as_the_manual_says`, an expected failure.
