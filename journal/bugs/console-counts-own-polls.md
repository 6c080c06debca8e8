# The console's charts count its own polls

**Found by** a model that used the console in Chromium. It wrote none of the code.

**How it showed.** After one search, the charts showed further searches, failures and latencies on an idle cluster.

**Cause.** While hits are shown, the page checks its access with a search every 2 s.

**Fix.** The check sends the search's tokens to `resolve_tokens`, which the charts do not count.

**Test.** `test_polls_of_the_page_do_not_count_as_searches`, which failed before.

**Cost.** The check needs the metadata group. While that has no majority, the hits stay.
