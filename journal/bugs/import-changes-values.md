# `import` changed values silently

**Found by:** models that tested the clients and commands, and wrote none of the code.

**Symptom.** Invalid bytes became U+FFFD, which merged ids. `--encoding` overrode a byte order mark. `12.500` beside
decimal commas became 12.5, and `12€50` 1250. `date:ymd` read `24-Aug-27` as 2027, and `%Q` dropped its zone. A Python
list with an apostrophe was split wrongly. Parquet gave a two-level list twice nested, null or an error after an empty
page, and damaged pages as they were.

**Cause.** The decoding library replaces errors. The conversions were too lenient. The `parquet` crate checks checksums
only with a feature, wraps two-level lists, and takes an empty page for the column's end.

**Fix.** The decoder runs without replacement, and a malformed sequence rejects its row. Each conversion reads the value
rightly or names the cell. The Parquet encoder follows the schema exactly, empty pages are filtered out, and `crc` is
on.

**Test.** `decoding_changes_no_character`, `cells_keep_their_meaning`, and the last three tests of `import_values.rs`.

**Cost.** A semicolon file whose column has only numbers like `1.125` needs `--type`.

**Independent test.** A model that did not write the fix converted 300 Parquet files with random nested schemas, page
sizes and codecs, and no value differed.
