# A text with the identifiers of two documents ranks only one of them first

**Found by** a model that reviewed the manual's caveats, and wrote none of the code.

**Why it stays.** In about 1% of the benchmark's searches, an identifier's ticket is not first after the whole text of another ticket. Those
misses [equal the count](../design/hybrid-order.md#identifiers) of searches whose other ticket has an identifier too. Each document gets the documented
bonus, and the one that also matches all other words wins. Nothing in the request says which identifier is meant.
