# The response limit of `mget` revealed hidden documents and fields

**Found by** a model that tested limited API keys, and wrote none of the code.

**Symptom.** An `mget` with one id 10,000 times was a 413 if the key's filter hid that document, and a 200 if it was absent. Bisecting the count gave
its size, or that of a hidden field.

**Cause.** The coordinator counted the bytes before the server applied the key's restriction.

**Fix.** `get_documents` applies the restriction to each document as it arrives, and counts the rest. Searches already did so.

**Test.** `test_response_limit_of_mget_counts_nothing_hidden`, which got the 413 before.

**Cost.** None: the same work is done earlier.

**Independent test.** A model that wrote none of the fix reran the case, which passed.
