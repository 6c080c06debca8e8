# The console forgets its collection at a reload

**Found by** a model that used the console in Chromium. It wrote none of the code.

**How it showed.** After a reload, the page showed another collection.

**Cause,** from reading. The page stores no selection, and selects the first collection.

**Open:** no fix has been tried yet.

**Test.** `test_reload_keeps_the_selected_collection`, an expected failure.
