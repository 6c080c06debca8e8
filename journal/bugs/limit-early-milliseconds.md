# A number of milliseconds before March 1973 is read as seconds

**Found by** a model that reviewed the manual's caveats, and wrote none of the code.

**Why it stays.** A number has no unit: 1,700,000,000 is November 2023 in seconds and January 1970 in milliseconds, so no rule reads both
rightly. The threshold is [documented](../../docs/ranking.md), and concerns only `recency` and `interval`. Filters and sorts compare the numbers themselves.
