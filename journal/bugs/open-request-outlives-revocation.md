# A request that was open during a revocation still ran

**Found by** a model that tested access control, and wrote none of the code.

**How it showed.** A client sent a request's headers before its key's revocation, and the body 8 s after it. A search returned a later
document, a put committed, and `POST /v1/keys` made a new admin key after the operator had seen an empty list.

**Cause.** The key was checked once, before the body.

**Fix.** It is checked again wherever a request can wait:

| Wait | Check |
|---|---|
| For the body | `RequestBody::receive` authenticates again, which covers expiry and a replaced `admin-key` too |
| A read for its tokens or shards, up to an hour | Before the response |
| A change of the metadata for a majority | On the state that it is planned on. A revocation outdates a planned key, so none appears after it |
| A mass deletion | Before each page |

A write of documents that was accepted before the revocation may still commit after it.

**Test.** `open_request_ends_with_the_revocation_of_its_key`.

**Cost.** With credentials, one more SHA-256 of the secret for each body, and up to two more lookups of the key. It was not measured.

**Independent test.** A model that did not write the fix kept nine kinds of read open on a paused node during a revocation. The read of a document got
a 401, but [an export returned a later document](open-export-outlives-revocation.md).
