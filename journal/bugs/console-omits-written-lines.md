# The console showed only the failed lines of bulk requests

**Found by** a model that used the console in Chromium. It wrote none of the code.

**How it showed.** Bulk requests with 70% valid lines appeared in the charts only as failed writes.

**Cause.** No metric counted the committed lines.

**Fix.** `raftsearch_http_committed_lines_total` does, and the chart of writes includes it.

**Test.** `test_charts_count_the_written_and_the_failed_lines_of_a_bulk`, which failed before.

**Cost.** One counter update for each bulk request.
