# Strings sort by their first 1,023 bytes

**Found by** a model that reviewed the manual's caveats, and wrote none of the code.

**Why it stays.** That is the [documented order](../../docs/filters.md). Strings with an equal prefix tie, and ties go by id, so pages repeat and skip
nothing. Filters compare all bytes. A cursor never expires and must work after its document is deleted, so it holds the whole sort key.
Without the bound, each hit's cursor could be as large as its metadata for each field of `sort`.
