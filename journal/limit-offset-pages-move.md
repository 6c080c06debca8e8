# Hits of an approximate search can move between `offset` pages

**Found by** a model that reviewed the manual's caveats, and wrote none of the code. A test with 40,000 vectors showed it across a merge.

**Why it stays.** An approximate ranking is that of particular segments, and a repeated search is promised the same hits only while
those stay the same. A request with only an `offset` does not say which hits its sender has, and after a node's failure the segments are
out of reach. The cursor lists the hits, and `exact` does not depend on segments; [the manual](../docs/hybrid-search.md#pages) states the limit.
