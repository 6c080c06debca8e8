# A date histogram reversed `UTC+3`, and misplaced 9999-12-31

## Found by

Two models that tested searches and reviewed the use of libraries, and wrote none of the code.

## How it showed

`UTC+3` gave the buckets of -03:00, and `Foo5` was accepted. 9999-12-31 was counted as 9999-12-30.

## Cause

jiff's parser also accepts POSIX rules, whose sign is the opposite. Its timestamps end at 9999-12-30T22:00Z, and later times were
clamped.

## Fix

A time zone that is neither a name nor an offset is a 400; reading it as +03:00 would disagree with older nodes. Late times are
computed 400 years earlier, when the calendar is the same.

## Test

The unit tests of `model/src/buckets.rs`.

## Cost

None.

**Independent test.** A model that did not write the fix tried 12 spellings of zones, and four intervals with the years 1 and
9999. It found nothing.
