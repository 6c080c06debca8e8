# `reembed_documents` returned normally from an incomplete copy

**Found by** a model that tested the clients, and wrote none of the code.

## A replaced target

**How it showed.** If the target's alias moved, or the target was dropped and created again, during a call, it returned with 488 of 1,000 documents.

**Cause.** The target was checked only at the start of a call, and passed if any token of the cursor resolved.

**Fix.** The tokens of each collection id must resolve, at the start and at the end.

**Test.** `test_copy_fails_if_its_target_is_replaced_during_the_call`. **Cost.** One more request in a call, for each generation that it has written to.

## A fenced last page

**How it showed.** Another call began, and a document of the first call's last page was edited. The first call returned without that document.

**Cause.** It left the fenced put to a later page, and read none.

**Fix.** It reads another page after such a line.

**Test.** `test_fenced_copy_has_a_document_that_was_edited_during_its_last_page`. **Cost.** That page.

**Independent test.** A model that wrote neither fix interrupted 25 copies, at each of five pages. A new target or a moved alias raised `cursor_expired`. After a
reindex or a fence, the copy was complete.
