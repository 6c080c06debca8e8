# Hits of an approximate search can move between `offset` pages

**Found by** a model that reviewed the manual's caveats, and wrote none of the code. A test with 40,000 vectors showed it across a merge.

**Why it is open.** An approximate ranking is that of particular segments, and a repeated search is promised the same hits only while
those stay the same. A request with only an `offset` does not say which hits its sender has, and after a node's failure the segments are
out of reach. The cursor lists the hits, and `exact` does not depend on segments; [the manual](../docs/hybrid-search.md#pages) states the limit.

A second model reviewed this as a limit, and listed it as a bug again: pages repeat or skip hits without any write, and keeping the first page's ranking was not tried.

**Test.** The expected failure `test_offset_page_keeps_its_hits_across_a_merge`.
