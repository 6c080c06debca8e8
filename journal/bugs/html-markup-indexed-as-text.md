# The markup of ordinary mail was indexed as text

## Found by

Three models that tested searches, the use of libraries and other systems' reports, and wrote none of the code.

## How it showed

`<div class="">`, as Apple Mail writes it, was found and deleted by `class`, and broke phrases. So were `<script defer>` with its
content, `<video>`, and tags inside `<noscript>`. An unclosed `<!--` hid all later text.

## Cause

A tag with attributes counted only if one had a value, to protect prose such as `a<b and c>d`, and the tokenizer reports no empty
value. The list of elements was incomplete.

## Fix

Analyzer version 3 applies that rule only to decide whether a text is HTML. It knows the remaining elements, reads fallback
content as markup, and an unclosed comment as text. Deletions verify by version 3 in every collection.

## Test

`features/text_matching.rs` in the end-to-end tests.

## Cost

Searches in an existing collection need a reindex.

**Independent test.** A model that did not write the fix compared 34 texts in about 85 contexts, as phrases, exclusions, `field:` forms
and synonyms, between the previous release and analyzer versions 2 and 3. It found [three kinds of lost
matches](analyzer-version-3-loses-matches.md).
