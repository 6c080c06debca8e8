# An RFC 2822 offset of `-0030` was read as `+0030`

## Found by

A model that tested searches, and wrote none of the code.

## How it showed

`14:00:00 -0030` equalled 13:30 UTC.

## Cause

The `time` crate takes the sign from the hours.

## Fix

Segments of version 3 store the right instant. Those of version 2 are built as before, so that mixed replicas agree.

## Test

`an_rfc_2822_offset_below_one_hour_keeps_its_sign_from_version_3_on` in `model`.

## Cost

The upgrade to version 3 rewrites every segment.

**Independent test.** A model that did not write the fix compared filters on each replica through both upgrades, and found that [such a
time did not equal itself](time-differs-from-itself-in-upgrade.md).
