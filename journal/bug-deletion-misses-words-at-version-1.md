# Under analyzer version 1, a deletion leaves words beside punctuation (open)

**Found by** a model that tested the fixes of deletions and searches, and wrote none of them.

**How it showed.** `Müller` returns 200 and leaves `Name:Müller`, `Müller.Please` and `M&uuml;ller`. Later versions delete them.

**Cause.** The index supplies the candidates of words, and version 1 has no term for these.

**Fix.** None. Reading every document for each deletion could keep one in a large tenant from ever finishing. A reindex avoids it.

**Test.** An expected failure in `tests/known_issues/test_deletion_text.py`.
