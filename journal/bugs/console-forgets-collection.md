# The console forgets its collection at a reload

**Found by** a model that used the console in Chromium. It wrote none of the code.

**How it showed.** After a reload, the page showed another collection.

**Cause.** The page stores no selection, and selects the first collection.

**Fix.** The page keeps the name in its address, as `?collection=`.

**Test.** `test_reload_keeps_the_selected_collection`, which failed before.

**Cost.** None.
