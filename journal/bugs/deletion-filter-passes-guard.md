# A mistaken filter passed a deletion's guard

## Found by

Two models that tested deletions and upgrades, and wrote none of the code.

## How it showed

A negated `$prefix` on numbers deleted the whole tenant, and so did `$ne: null` on a missing key at cluster version 1. `$lt:
"2024-01"` and `$lt: "2024"` deleted `"19.03.2025"`. A negated year on timestamps was wrongly refused.

## Cause

The guard probed `$prefix` only for the key's presence, was planned after a year had been expanded into two conditions, and
assumed the rules of version 2. Months and years compared bytewise with other strings.

## Fix

Probes are planned from the filter as it was sent, and `$prefix` needs a string. From cluster version 3, a month compares only
with months and years. Below that, the coordinator also tests each candidate by the latest rules. A bare year is refused if any
document matches only one of its two readings.

## Test

`conditions_that_spare_nothing_are_refused` and `a_filter_deletes_by_the_latest_rules_at_every_cluster_version` in the end-to-end
tests.

## Cost

Below cluster version 3 a deletion fetches its candidates' metadata. One with a bare year first reads each document that has
another string than a timestamp under that key.

**Independent test.** A model that did not write the fix compared 15 bounds on 19 values, in searches, `$elemMatch` and dry runs,
between the previous release and cluster versions 2 and 3. It found only the documented changes.
