# An exclusion was inverted or ignored

## Found by

Three models that tested deletions, searches and upgrades, and wrote none of the code.

## How it showed

`spam -#keep` deleted exactly the `#keep` tickets, and a search ranked them first. Under analyzer version 1, `resolved -not`
deleted "not resolved".

## Cause

`-` and `field:` applied only before a letter, digit or quote, and were otherwise dropped as punctuation. Version 1 has no terms
for stop words, and the verifier checked no exclusion.

## Fix

Both apply before anything but whitespace, `-`, `>`, `:` and `//`. `Order:#48213` still finds that text. A deletion evaluates its
exclusions on the stored text, and refuses one that has no word.

## Test

`an_exclusion_spares_its_documents` in the end-to-end tests.

## Cost

A deletion also fetches the documents that it excludes.

**Independent test.** A model that did not write the fix excluded symbols, brackets, prefixes and phone numbers in deletions under
each analyzer version. Only a word in [an XML attribute](analyzer-version-3-loses-matches.md) did not spare its document.
