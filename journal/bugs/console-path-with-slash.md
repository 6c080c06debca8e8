# `/console/` is a 404

**Found by** a model that used the console in Chromium. It wrote none of the code.

**How it showed.** The console's address with a trailing slash got 404.

**Cause.** Only the path without the slash has a route.

**Fix.** Both paths serve the page.

**Test.** `test_path_with_a_trailing_slash_opens_the_page`, which failed before.

**Cost.** None.
