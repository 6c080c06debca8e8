# A bulk line applies after an earlier one got `no_quorum`

**Found by** a model that ran earlier leads on real nodes. It wrote none of the code.

**How it showed.** With its followers paused, a leader got an invalid line and then a valid one for the same document. The first got `no_quorum`, which promises that the later lines are refused too, but the second applied.

**Cause,** from reading. The refusal of the invalid line cannot be confirmed, and that is reported as `no_quorum` instead of `outcome_unknown`.

**Fix.** Such a line ends as `outcome_unknown`, like the lines whose outcome would have confirmed it.

**Cost.** None.

**Test.** `test_no_quorum_for_a_bulk_line_also_refuses_the_later_lines_of_its_shard`.
