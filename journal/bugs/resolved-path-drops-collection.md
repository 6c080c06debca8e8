# Without credentials, deleting a document could drop a collection

**Found by** a model that reviewed the manual's caveats, and wrote none of the code.

**How it showed.** curl resolves the path of a `DELETE` of the document `../../c`, and the node dropped the collection `c`.

**Cause.** [The header that prevents this](../design/safe-deletions.md) was optional in a direct request to a node without credentials.

**Fix.** Every node requires `Raftsearch-Resource` on a `DELETE` of anything but a document.

**Test.** `a_deletion_whose_path_a_client_has_resolved_deletes_nothing`, now also without any header.

**Cost.** A program that sends such a `DELETE` itself must add the header.
The set-up of a script that reproduced an earlier bug is such a program. It passes once it sends the header.

**Independent test.** A model that wrote none of the fix sent a `DELETE` to each of the five other routes without the header, with an empty one and
with `document`. All were a 400.
