# A deletion's text is read as HTML

**Found by** a model that tested the fixes of deletions and searches, and wrote none of them.

**How it showed.** `spam <script>alert</script>` deletes every document with `spam`, also in the previous release.

**Cause.** The text passes through the analyzer, which drops scripts and tags.

**Fix.** Each tag, comment, script or style sheet that the analyzer omits from the text must occur in the document, in its source
or as visible text. The index still supplies the candidates by the other words. A refusal was rejected, because it would also stop
deletions by a pasted HTML message; only `"operator": "or"` refuses markup, as it does identifiers.

**Test.** `a_document_must_have_the_markup_of_the_text` in `features/deletion_text.rs` of the end-to-end tests.

**Cost.** `<p>spam</p>` no longer deletes a plain `spam`.

**Independent test.** A model that did not write the fix tried scripts, comments and links under all three analyzer versions. None deleted
too much. In the `simple` syntax, a tag with a space selects nothing.
