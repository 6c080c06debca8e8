# A search read `now` three times

## Found by

A model that tested searches, and wrote none of the code.

## How it showed

The filter `$lt now` with the facet range `from: now` counted a document in 107 of 28,018 searches.

## Cause

The filter, the boosts and the facets each read the clock.

## Fix

One `TimeResolver` per search holds the only reading.

## Test

None in the project, since the simulator's clock stands still within a step. The finder's script now passes.

## Cost

None.

**Independent test.** A model that wrote none of the fix reran the finder's script, which passes.
