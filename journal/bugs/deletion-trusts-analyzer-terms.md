# A deletion trusted the analyzer's terms

## Found by

Three models that tested deletions, reindexing and the reports of other systems' users, and wrote none of the code.

## How it showed

`ORD48213` deleted `ORD48213-2`, `202-555-0143` deleted `+44 20 2555 0143`, and `C#` deleted "USB-C". Lowercase `proj-12` passed
the guard of `or`. Conversely, a 200 left `jo@example.com's`, and a phone number that stood beside another.

## Cause

The index had to have the identifier's term, and the verifier accepted any token with it. The analyzer emits inner parts of
identifiers on purpose, and in some contexts no term for the whole.

## Fix

`textquery/src/selection` searches the stored text for each identifier as it is written, and tests its neighbors. A list of digit
groups is divided into numbers by their shapes; in doubt a group continues the number, which spares the document. The index only
supplies candidates, by terms that the identifier has in any context. Version 1 has no such terms, since it joins words over `:`
and `,` and reads no HTML. A word no longer selects its compounds, because the dictionary-free splitters find `Berg` in
`Lindberg`.

Scanning the tenant under every version was rejected: an erasure in a large tenant would not finish within its default timeout.

## Test

`features/deletion_text.rs` in the end-to-end tests, at each cluster version. A property test of `textquery` checks
that the candidates include every selected text.

## Cost

Every deletion with a text fetches and analyzes its candidates' text. Under analyzer version 1, one of only identifiers reads the
whole tenant. A national phone number no longer deletes its international form.

**Independent test.** A model that did not write the fix compared 20 texts in about 70 contexts, and about 50 more texts, between the
previous release and each analyzer version. It found [wrongly deleted amounts](deletion-matches-end-of-amount.md) and [missed
identifiers](deletion-misses-identifier-beside-label.md). [Some boundaries](deletion-guesses-boundaries.md), [words under
version 1](deletion-misses-words-at-version-1.md) and [markup in the text](deletion-text-read-as-html.md) were fixed later.
