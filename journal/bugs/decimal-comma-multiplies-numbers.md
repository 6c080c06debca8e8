# `decimal-comma` multiplied JSON and Parquet numbers by 1,000

**Found by** a model that tested the clients and searches, and wrote none of the code.

**Symptom.** With `import --type weight=decimal-comma`, the JSON number `1.125` was stored as 1125.

**Cause.** A number's text was parsed like a localized cell, in which a point groups digits.

**Fix.** Only strings are parsed with a decimal comma.

**Test.** A case of the conversions in `import/cell.rs`.

**Cost.** None.

**Independent test.** A model that wrote none of the fix converted JSON numbers, exponents, strings and mixed arrays, Parquet floats and decimals,
and CSV cells with `--dry-run`, and found no bug.
