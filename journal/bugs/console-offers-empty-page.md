# The console offers a page after the last hit

**Found by** a model that used the console in Chromium. It wrote none of the code.

**How it showed.** Next led from a full last page to an empty one.

**Cause.** The button is disabled only on a page with fewer than ten hits, whatever the total.

**Fix.** After a full page, the console asks for one further hit. The total would not do: a fused ranking has none, and a deletion on an earlier page lowers it.

**Test.** `test_full_last_page_has_no_next_page` and `test_each_ranking_ends_with_its_last_hit`, which failed before.

**Cost.** One more search for each full page.
