# Years and months as bounds matched wrongly

## Found by

A model that tested searches, and wrote none of the code.

## How it showed

`$lte: "9999"` matched no timestamp, `2024-13` was accepted, and the stored `2024/10` preceded the bound `2024/3`.

## Cause

Only 1900 to 2099 counted as years, and stored months compared bytewise.

## Fix

Every year and month is a period for timestamps. From cluster version 3, a month compares with stored months and years by their
start. No stored byte changes: the version of the query selects the rule.

## Test

`years_and_months_are_periods_in_every_century_and_spelling` in the end-to-end tests.

## Cost

A month bound parses the key's distinct strings. The fiscal year `2024-25` is refused as a bound.

**Independent test.** A model that did not write the fix compared 15 bounds on 19 values, in searches, `$elemMatch` and dry runs,
between the previous release and cluster versions 2 and 3. It found only the documented changes.
