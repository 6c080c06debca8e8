# Synonyms depended on accents and hyphens, and lost their symbols

## Found by

Two models that tested searches and other systems' reports, and wrote none of the code.

## How it showed

A rule for `sécurité` ignored `securite`, and one for `Wi-Fi` ignored `wifi`. Rules for `c++` and `c#` merged, so `cpp` found
"USB-C".

## Cause

An entry was reduced to the main term of each word.

## Fix

Entries and queries are compared in each spelling: with symbols, without accents, and joined. Analyzer version 3 indexes a word
with its symbols as one more term, which only synonyms look for. Refusing such entries was rejected, because stored rules and
backups have them.

## Test

`features/text_matching.rs` in the end-to-end tests.

## Cost

One more posting per word with a symbol. Before version 3, `cpp` does not find `C++`.

**Independent test.** A model that did not write the fix compared 34 texts in about 85 contexts, as phrases, exclusions, `field:` forms
and synonyms, between the previous release and analyzer versions 2 and 3. It found [three kinds of lost
matches](analyzer-version-3-loses-matches.md).
