# A keyed retry writes purged text to the log again

**Found by** a model that checked client histories. Another reproduced it. Neither wrote the code.

**Symptom.** A document of a finished bulk request was deleted. A retry of that request began 0.1 s before a purge, and both returned 200. A WAL file then had the document's text,
in 2 of 2 runs, but not if the retry ended first. The document stayed deleted. A retry after the purge does the same, and release b27c869 has the bug too.

**Cause.** A retry is proposed with its content, and recognized only when its entry applies. A purge does not wait for open requests.

**Fix.** See [the rule for retries](rule-retry.md), which names the tests.
