# A short prefix ranked below typing errors

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** With `fuzziness` 1, `re` ranked `rx` above `refund`.

**Cause.** The prefix without errors was scored only if the prefix itself could have errors, which needs three letters.

**Fix.** It is scored whenever a word has a prefix and edits.

**Tests.** `test_completion_of_a_short_prefix_ranks_above_a_typing_error` in `tests/test_hit_rules.py`. The brute-force model of the random searches had the same limit of three letters, against the manual, and lost it too.

**Cost.** None measured.
