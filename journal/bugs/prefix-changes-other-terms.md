# A prefix dropped stop words, and counted an identifier three times

## Found by

A model that tested searches, and wrote none of the code.

## How it showed

With `prefix`, `Will is` ignored "Will". With `fuzziness` too, `48213` scored three times its exact term.

## Cause

The clause of a final stop word counted as a word, so the second parse, which keeps stop words, was skipped. A phrase added its
identifier once with edits and once without.

## Fix

That clause does not count, and an identifier that covers its phrase is added once.

## Test

`features/text_matching.rs` in the end-to-end tests.

## Cost

None.

**Independent test.** A model that wrote none of the fix reran both scripts, which pass, and compared six texts with b27c869 under `prefix`,
`fuzziness` and `and`. A prefix lost no stop word.
