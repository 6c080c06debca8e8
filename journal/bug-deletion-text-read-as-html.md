# A deletion's text is read as HTML (open)

**Found by** a model that tested the fixes of deletions and searches, and wrote none of them.

**How it showed.** `spam <script>alert</script>` deletes every document with `spam`, also in the previous release.

**Cause.** The text passes through the analyzer, which drops scripts and tags.

**Fix.** None. No index has the dropped words, and a refusal would also stop deletions by a pasted HTML message. `dry_run` shows
the selection.

**Test.** An expected failure in `tests/known_issues/test_deletion_text.py`.
