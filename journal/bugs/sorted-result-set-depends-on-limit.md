# A sorted vector search's result set depended on `limit`

## Found by

Two models that tested searches and the clients, and wrote none of the code.

## How it showed

Totals, facets and the first hit changed with a `limit` above 50, and the Rust client dropped an explicit `rank_window` of 50.

## Cause

The decoder raised the default window to `limit`.

## Fix

The default is always 50, as documented.

## Test

`the_result_set_of_a_sorted_vector_search_ignores_the_limit` in the end-to-end tests. The decoder's test had asserted the
raised window, and now asserts 50.

## Cost

To sort more than 50 neighbors, a search must set `rank_window`.

**Independent test.** A model that did not write the fix got the same total and first hit with limits from 1 to 200.
