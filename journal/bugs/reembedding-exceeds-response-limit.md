# A repeated `reembed_documents` failed on documents with many chunk vectors

**Found by** a model that tested the clients, and wrote none of the code.

**How it showed.** With 300 documents of 100 chunks in 1,536 dimensions, a second call without a cursor raised `too_large`, whatever its `page_size`.

**Cause.** It tests with `get_many` whether the source has the target's documents, 256 at a time, and their vectors exceeded the limit of a response. LangChain's `get_by_ids` has the same call.

**Fix.** Python's `get_many`, which already divided its ids among requests, halves them after a `too_large`.

**Test.** `test_get_many_divides_a_request_whose_documents_exceed_the_response_limit` failed before.

**Cost.** The refused requests. The check still reads vectors that it does not need.
