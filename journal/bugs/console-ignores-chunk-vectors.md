# The console finds no neighbors of a document with only chunk vectors

**Found by** a model that used the console in Chromium. It wrote none of the code.

**How it showed.** A search by such a document's id said that it has no vector, although `similar_to` finds neighbors.

**Cause.** The page reads the document's own vector, instead of sending `similar_to`.

**Fix.** For such a document, the page sends `similar_to`. It still sends a document's own vector itself, because an API key with a filter may not use that field.

**Test.** `test_id_of_a_document_with_only_chunk_vectors_finds_neighbors`, which failed before.

**Cost.** None.
