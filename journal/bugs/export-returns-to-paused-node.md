# `export` waited repeatedly for a paused node

**Found by** a model that tested the clients and commands, and wrote none of the code. With one of three nodes paused, an export took 113 s, and 62 s in the second release.

**Cause.** [The export cancelled a page](export-repeats-page-that-timed-out.md) after 60 s, which is 2 s before the client's own timeout marks the node as failed.
The smaller page could therefore go to the same node.

**Fix.** The export cancels a page after 65 s.

**Test.** `test_export_avoids_a_node_whose_page_has_timed_out`, which failed before. It waits for one timeout.

**Cost.** A page shrinks 5 s later. As in the second release, the client tries a failed node again after 5 s, so a long export waits for it more than once:
leave a paused node out of `--url`.

**Independent test.** A model that wrote none of the fix ran six exports of 4,000 documents, with and without tenants, while one of three URLs stopped responding.
Each was complete after 62 s, as in the second release.
