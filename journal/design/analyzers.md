# Analyzers

## Problem

Every replica tokenizes every document itself, so the analyzer must give identical output on all releases and must
never panic: a document that crashes it is in the log and crashes every replica again at restart. It also has to be
cheap. A bulk load of 100,000 documents/s on 8 cores leaves 27 µs per document and replica for everything.

Figures are from `cargo run --release --example analyzer_throughput -- ANALYZER FILE`, on one core of a shared, busy
machine, three passes each.

## Speed

| Path | Text | MB/s |
|---|---|---|
| Unicode libraries for each word | XQuAD, 12 languages, mostly non-ASCII | 13, 20, 22 |
| ASCII bit masks, Unicode libraries only for whitespace-delimited runs with a non-ASCII character | SciFact | 448, 471, 464 |
| `english`, stemming every token | SciFact | 17, 17, 17 |
| `english`, with a direct-mapped cache of 32,768 terms per thread | SciFact | 45, 63, 51 |

UAX #29 needs only one character of context on ASCII, so a loop over 64 bytes classifies each byte with its two
neighbors, the compiler vectorizes it, and word boundaries are the changes in a 64-bit mask. No `unsafe` is needed. A
500-byte ticket takes about 1 µs. Property tests compare this path with the Unicode path.

The Unicode path is not tuned: a 500-byte Russian ticket takes about 25 µs. A per-character table of the properties
that it looks up by binary search is the obvious next step.

## Stability

- `char::to_lowercase` and `char::is_alphanumeric` follow the compiler's Unicode version, so a toolchain update would
  change terms. All properties come from exactly pinned crates instead, and a test hashes the output for every code point.
- Offsets for highlights must refer to the original text, and NFKC changes lengths. Text that is not already normalized
  is cut before each character that cannot combine with its predecessor, and each piece is normalized alone.
- Truncating long words, as is usual, makes different words equal. A word over 255 bytes becomes its start plus a hash.

## What failed

**The Greek stemmer of `rust-stemmers` 1.2.0 panics** (a byte index past the end of the word). 20,000 words of random
Greek letters did not show it. Concatenations of the suffixes in the stemmer's own tables did at once. 600,000 such
words passed for each other language except Arabic, whose tables the script failed to extract; all 17 also passed
5,000,000 random words each (`RAFTSEARCH_STEMMER_WORDS`). Release builds abort on a panic, so that library could not serve
Greek. Its last release was in 2019.

`frostem` replaced it. It is generated from Snowball 3.2.1 and has 36 languages instead of 17. None of its stemmers
panicked on 2,000,000 concatenations each of its own affixes and letters, with overflow checks on. That test also showed
that 15 of them can reduce a word to nothing (Greek 3% of those words, Nepali 27%), which would have made it
unsearchable. Such a word is now its own term.

## Unspaced scripts

Bigrams need no dictionary, and a dictionary would be one more thing to pin. A Thai unit is a base character with its
combining marks, so a highlight never separates a tone mark from its consonant. In version 1, a one-character query
matches only an isolated character. [analyzer-version-2.md](analyzer-version-2.md) adds unigrams.
