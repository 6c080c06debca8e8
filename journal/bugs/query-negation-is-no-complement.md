# `x AND NOT x` had hits, and `2024-03-15` found other dates

**Found by** a model that tested the answers of searches, and wrote none of the code.

**How it showed.** In the `query` syntax, `2024-03-15` found "2024-11-03 at 15:20", and so did its negation. `no-reply` and `3月` matched together with their negations too.

**Cause.** Only the `simple` syntax kept the parts of a code together. `NOT word` became an exclusion, which is always a phrase, while `word` matched its parts anywhere.

**Fix.** Codes are phrases in both syntaxes. `NOT`, `-` and `!` negate the very filter of their operand.

**Tests.** `test_clause_and_its_negation_partition_the_tenant` generates clauses under three analyzers. `test_forms_have_their_usual_meaning` has the codes.

**Cost.** `-no-reply` now excludes all that `no-reply` finds, and needs quotes to exclude only the phrase. Each exclusion counts as a clause.
