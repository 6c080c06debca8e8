# A deletion judged a changed document without its chunks

**Found by** a model that tested keys and erasure, and wrote none of the code.

**How it showed.** During `spam -hold`, a client added the chunk "legal hold", and 216 to 460 of about 1,800 patched tickets were deleted. During the deletion of an
address in chunks, a patch of the metadata left 205 to 420 of 12,000 tickets, with status 200. The guards of year bounds and wide integers missed a `$text` in a chunk.

**Cause.** The replicas' scan reads whole documents. The second read of a changed document and the guards are searches, which asked for `text` and `metadata`, but not for chunks.

**Fix.** A scan reads a document's key, its metadata or all of it, and every scan with a text reads all of it. The classifier takes a `StoredDocument`.

**Tests.** `test_changed_document_is_judged_with_its_chunks` and `test_ambiguous_bound_is_refused_if_the_text_is_in_a_chunk`.

**Cost.** Those reads also transfer the chunks' texts.
