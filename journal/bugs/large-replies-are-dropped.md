# Large replies between nodes were dropped

**Found by** models that stressed the limits and tested searches, and wrote none of the code.

**How it showed.** A page of 126.9 MiB got 503 at every attempt through a node without the replica, and so did its tenant's deletion.
600 reads of 4 MB through a follower nearly all got 503. A search for only the ids of 200 documents of 1 MB got 413.

**Cause.** A page had to fit one message, before its omitted fields were removed. The transport drops a reply above 128 MiB or
beyond its queue of 64 MiB, and the coordinator took that for a lost call.

**Fix.** A reply that does not fit is `TooLarge`, from cluster version 3 on already above 16 MiB. The coordinator then confirms the page in
batches of a quarter of the size, and applies the limit to what remains after `include_fields`. A large reply reserves its memory and waits
for room in its connection's queue, or becomes `Overloaded`. An `mget` repeats refused reads while others succeed. No message has changed.

**Tests.** Those of pages, ids and reads through another node in `tests/test_resource_bounds.py`.

**Cost.** A page above 16 MiB takes several round trips, and each split reads 16 MiB in vain. Omitted fields still cross the network.

**Independent test.** A model that did not write the fix checked each hit of pages of 40 MB under writes, kills and pauses, and found none stale or mixed. It found [repeating pages](batched-page-repeats.md).
