# Racing appends keep a vector of only one text

**Found by** a model that ran earlier leads on real nodes. It wrote none of the code.

**How it showed.** Two clients read a ticket, and each appended a comment with a vector of the ticket and that comment. Both texts were stored, beside a vector that lacks the first comment.

**Cause,** from reading. A patch that has text and a vector needs no `if_version`, although its vector depends on the stored text too. This was [taken for a limit](limit-racing-appends.md), but a node can refuse such a patch, as it refuses a vector alone.

**Open:** no fix has been tried yet.

**Test.** `test_racing_appends_keep_no_vector_of_only_one_text`, an expected failure.
