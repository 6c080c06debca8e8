# A stop word between groups was required, but not scored

**Found by** two models that tested searches and daily use, and wrote none of the code.

**How it showed.** Under `english`, `(lost OR stolen) in (paris OR rome)` missed "Paris: card stolen". `IT OR billing` returned "IT outage" with score 0 and no highlight.

**Cause.** The filter parsed each run of words alone, so a lone stop word counted. The scoring query parsed all runs as one text, where it did not.

**Fix.** `AND` drops an operand of only stop words if another operand has a word, and a lone `and` between two clauses. The scoring query is built from the remaining conditions, each with its own stop words.
Deciding once for the whole query was rejected: a clause would then mean something else under `NOT` than alone.

**Tests.** `test_stop_word_decides_a_match_only_if_it_is_scored_and_highlighted` and `test_forms_have_their_usual_meaning`.

**Cost.** None measured.

**What its tester found.** A model that wrote none of the fix showed that its first form was a regression. It dropped stop words under `OR` and beside a metadata test too, so `status:open AND IT` returned every open ticket. Those now count, and are scored.
