# A chunk is accepted as an array

**Found by** a model that ran earlier leads on real nodes. It wrote none of the code.

**How it showed.** The chunk `[id, text, field, vector]` got 200 instead of 400, and was stored with its text and field exchanged.

**Cause,** from reading. Serde accepts a sequence for a struct.

**Open:** no fix has been tried yet.

**Test.** `test_chunk_that_is_an_array_is_refused`, an expected failure.
