# Terms depended on letter case and on neighboring text

## Found by

Two models that tested searches and other systems' reports, and wrote none of the code.

## How it showed

`sup-7` was no identifier, and `X12` no phone extension. `kim@shop.example` missed `kim@shop.example's`, and found
`a&kim@shop.example`. The phrase 東京都 matched 東京、京都.

## Cause

Four rules tested the case of letters. An apostrophe continued the last word of an address, and `&` always separated the
parameters of a URL. The bigrams of two runs had consecutive positions, as overlapping ones do.

## Fix

Analyzer version 3 ignores the case, also indexes an identifier without its ending, and reads `&` as a separator only in a URL. It
skips a position between two runs that would seem to overlap.

## Test

`features/text_matching.rs` in the end-to-end tests.

## Cost

`top-10` and `arrived.Please` are identifiers now. An existing collection needs a reindex.

**Independent test.** A model that did not write the fix compared 34 texts in about 85 contexts, as phrases, exclusions, `field:` forms
and synonyms, between the previous release and analyzer versions 2 and 3. It found [three kinds of lost
matches](analyzer-version-3-loses-matches.md).
