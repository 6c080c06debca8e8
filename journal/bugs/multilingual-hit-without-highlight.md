# A multilingual hit had no highlight

## Found by

A model that tested searches, and wrote none of the code.

## How it showed

Without `language`, `refund` found "two refunds" with empty highlights.

## Cause

The highlighter used the search's analyzer, which has no stemmer.

## Fix

It uses each document's analyzer.

## Test

`features/text_matching.rs` in the end-to-end tests.

## Cost

None.

**Independent test.** A model that did not write the fix searched English, German and French stems, and found nothing.
