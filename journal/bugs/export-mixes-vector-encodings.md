# `export` writes base64 although the manual promises arrays

**Found by** a model that tested daily use. It wrote none of the code.

**How it showed.** A ticket with 66 chunks of 1,536 dimensions was exported with strings, even with `--vector-encoding array`.

**Cause.** A document with over 100,000 vector components is written in base64 on purpose, and the manual omits that exception.

**Fix.** The exception belongs to requests, whose size is limited, and `export` had shared their encoder. It now writes the encoding that was asked for. `import` sends chunk vectors in base64 anyway, and now reads rows of up to 96 MiB, which hold the arrays of the largest document.

**Test.** `test_export_writes_arrays_that_import_accepts`, whose two cases failed before. It replaces a test that also accepted a note in the manual.

**Cost.** A line with over 750,000 components, or over 32 MiB, can no longer be posted to the bulk route unchanged. `--vector-encoding typed_base64` gives lines that can.
