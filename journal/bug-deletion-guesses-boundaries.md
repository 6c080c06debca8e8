# A deletion misjudges some boundaries of identifiers (open)

**Found by** a model that tested the fixes of deletions and searches, and wrote none of them.

**How it showed.** A 200 leaves `sent.202-555-0143`, `(1) 202-555-0143` and `4111 1111 1111 1111 12 times`, which the previous
release deleted. `1234567` deletes `0,1234567`.

**Cause.** Rules of shape decide whether a neighbor belongs to an identifier, and these shapes have both meanings.

**Fix.** None. A rule for each would misjudge the other meaning.

**Test.** An expected failure in `tests/known_issues/test_deletion_text.py`.
