# `writeBulk` does not shrink after a proxy's early 413

**Found by** a model that tested the clients. It wrote none of the code.

**How it showed.** Behind HAProxy with a limit of 1 MB, 15 loads wrote only 0 to 882 of 5,000 lines. The others ended as `outcome_unknown`.

**Cause,** from reading. The proxy closes the connection before the body is sent. The client takes the write's EPIPE for the result, and never reads the 413.

**Fix.** The body is written in parts of 64 KiB, between which the response can be read. A request whose body was not written whole counts as not sent.

**Failed attempt.** At first, the last part counted as sent even if its write failed. That left 1,033 of 25,000 lines unknown in one run.

**Test.** `test_typescript_bulk_requests_shrink_after_an_early_413`, which was an expected failure.
