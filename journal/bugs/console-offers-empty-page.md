# The console offers a page after the last hit

**Found by** a model that used the console in Chromium. It wrote none of the code.

**How it showed.** Next led from a full last page to an empty one.

**Cause,** from reading. The button is disabled only on a page with fewer than ten hits, whatever the total.

**Open:** no fix has been tried yet.

**Test.** `test_full_last_page_has_no_next_page`, an expected failure.
