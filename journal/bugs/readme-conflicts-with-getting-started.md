# "Getting started" failed after the README's example

**Found by** a model that followed both as a new user, and wrote none of them.

**How it showed.** The page's first request was a 409, and the later ones were 400s.

**Cause.** Both created `tickets` in the same cluster, with other settings. Their tests each had a new cluster.

**Fix.** The README's collection has another name.

**Test.** `test_readme_requests_succeed` now continues with that page, and failed before.

**Cost.** None.
