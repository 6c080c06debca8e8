# Large responses waited for each other's memory

**Found by** a model that tested the fixes of the bounds, and wrote none of them.

**How it showed.** 100 concurrent export pages of 4 MB took 31 s on a node of 1 GiB.

**Cause.** Encoding waited while a use exceeded twice its share, even if only the waiting responses held that memory.

**First fix.** It waited only if the unsent chunks also exceeded their sources by a share. Then 60 unread responses of 3 MB of control
characters, which JSON makes six times as large, stalled the other large responses on a node of 2 GiB.

**Fix.** No response waits for another. A part that escapes have made much larger than its source is held with one byte for each escape, and expanded
512 KiB at a time as its client reads. A response reserves at least one such chunk when it is admitted.

**Tests.** `test_concurrent_export_pages_do_not_wait_for_their_deadline`, `test_unread_escapes_stall_no_other_response` and
`chunks_of_escapes_are_small_and_join_to_the_same_json`.

**Cost.** Two more passes over such a part. Unread responses still count toward their share, so enough of them get new large reads refused with 429.

**Independent test.** A model that did not write the first fix got all of 24 concurrent export pages. With 300 unread exports or documents full of escapes, a node with a limit of 2 GiB
peaked at 725 MiB and accepted writes.

**Independent test.** A model that wrote none of the second fix read 60 texts of random escapes back unchanged, singly and in pages of six sizes.
Beside 60 unread pages, a node with 256 MiB still returned an 84 KB document at once.
