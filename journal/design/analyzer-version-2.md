# Analyzer version 2

## Problem

Version 1 has one term per Unicode word. `reyes` missed `dana.reyes@northwind.example`, `"not received"` found "received",
and the prefix `installat` missed the stem `instal`. Plain words had to keep their scores and their search path.

## Design

A word keeps its one term and position. Everything else is a further term at the same position that does not count toward
the length. A default query is therefore still a list of ORed terms, and no file format changed.

- Connected words form a tree by the precedence of their punctuation, and each node is a term with and without it. All
  contiguous ranges would be quadratic in a URL's words; the whole alone would miss an order id inside a URL.
- A written form is the term `installation<TAB>instal`. It sorts into the prefix's range of the vocabulary, and it matches
  only if its stem does not, so an occurrence counts once. A stop word is a written form without a stem.
- A vectorized scan sends only chunks with a digit, inner punctuation or a non-ASCII byte to the general path.

## Query terms

Figures are changes of keyword nDCG@10 against version 1. The paired standard error is 0.0001–0.002 where it was computed,
so only the large ones decided anything. The same sets chose the options and report the result.

A stemmer needs accents: `sécurité` becomes `secur`, and `securite` becomes `securit`.

| Accents | XQuAD Spanish | Turkish | |
|---|---|---|---|
| Documents and queries have both stems | −0.0027 | −0.0063 | The first guess. Such a word scores twice |
| Remove accents before stemming | −0.0010 | −0.0039 | |
| Queries have only the unaccented stem | −0.0001 | −0.0024 | |
| Queries have only the accented stem | 0 | −0.0001 | Misses the customer who typed no accents |
| The second stem in a namespace of its own | −0.0189 | −0.0222 | Its terms are rare, so they dominate |
| **Queries add the written form without accents** | −0.0008 | −0.0007 | Only documents without the accents have it |

| Other choice | Effect |
|---|---|
| Queries look for the parts around an apostrophe | Turkish with `standard`: +0.0088 → +0.0271 |
| Queries look for a punctuated whole only if it is an identifier | SciFact: +0.0070 → +0.0082 |
| German compounds: none; `charabia`'s dictionary; every start and end | −0.0005, +0.0036, +0.0041, with 1.4, 1.8 and 3.4 times the terms of version 1. Languages without a dictionary use the last |
| Queries look for a compound's parts too | +0.0132, but `Rechnungsnummer` would select every `Kundennummer` in counts and facets. Not used |

`experiments/analyzer-query-terms` has the first and the last of these.

Six of 21 XQuAD configurations and TweetSumm with `english` fall, by 0.0001 to 0.0011. The largest is Greek with `standard`, where
πότε ("when") and ποτέ ("never") become one term.

## Ranking as well as version 1

Changes against version 1 in units of 0.0001, keyword / hybrid, from a BM25 and fusion model on the analyzer's real tokens. It reproduces
the server's figures to 0.0002, except hybrid ones that identifiers change.

| Option | Banking77 `standard` | `english` | TweetSumm `english` | XQuAD Greek `standard` |
|---|---|---|---|---|
| Version 2 as above | +3 / −6 | +3 / −3 | −1 / +7 | −11 / +14 |
| The form with its accents and apostrophes is a further term | −180 / −69 | −208 / −78 | −25 / +1 | −121 / −37 |
| The same at a quarter of the weight | −39 / −11 | −44 / −14 | 0 / +5 | −14 / +11 |
| The same as a tie-break | +3 / −6 | +3 / −2 | −1 / +7 | −11 / +14 |
| Every written form of a stemmed word, at a quarter | −39 / −11 | +17 / +3 | +26 / +35 | −14 / +11 |
| Documents index `has` and `not` for "hasn't" | +52 / +4 | +28 / 0 | −3 / +8 | |
| Queries look for them too | −16 / −18 | −13 / −17 | −17 / +4 | |
| **Documents index only `not`** | +27 / 0 | +3 / −3 | −1 / +7 | |

The wrong guess was that ranking the written form first must help: the words that have one are mostly function words, which then count twice.
For stemmed words it raises all 12 keyword figures of the language analyzers above version 1, but it changes the scores of plain words and doubles a query's terms, so it is not used.
Indexing the verb is the best row, but the phrase `"has arrived"` would match "hasn't arrived".

Two sets still fall with `english`: Banking77 by 0.0003 in hybrid search, and TweetSumm by 0.0001 in keyword search. Single XQuAD
languages move both ways, by up to −0.004 in hybrid search, and their means rise.

## HTML

An HTML tokenizer takes `<dana@x.example>` and `a<b and c>d` for tags. `html5gum` reports each tag's byte range, so only known
elements are removed, and highlights map back to the source. The first rule took any attribute value as proof of HTML, and
lost the middle of `x<b then y=2 and c>d`.

## Cost

All three runs of `node_benchmark` behind [docs/analyzers.md](../../docs/analyzers.md#cost). The first run of version 1 was the
machine's first, without a warm-up, so its other two are the fairer comparison.

| Text | Version | Load, µs per document | Keyword search, µs |
|---|---|---|---|
| Plain words | 1 | 63.4, 20.1, 17.9 | 25.7, 22.1, 21.8 |
| | 2 | 20.2, 20.2, 19.7 | 24.5, 22.5, 23.9 |
| TweetSumm, `standard` | 1 | 42.3, 11.5, 10.5 | 174, 157, 162 |
| | 2 | 13.0, 13.3, 12.8 | 195, 189, 161 |
| TweetSumm, `english` | 1 | 45.4, 15.0, 13.0 | 111, 103, 106 |
| | 2 | 19.9, 19.8, 19.3 | 108, 149, 121 |

With plain words, both versions have the same terms and the same sum of scores, so that search difference is noise. `english`
indexes twice the terms, because of stop words and written forms.

### Instructions

Thousands of instructions per document for a load of 20,000 documents, counted by `cachegrind` without link-time optimization. Each includes
about 20 thousand that generate the document.

| Text | Version 1 | Version 2 | With the changes below |
|---|---|---|---|
| Plain words, `standard` | 105.8 | 111.2 | 107.3 |
| Plain words, `english` | 230.9 | 285.1 | 215.8 |
| TweetSumm, `english` | 83.0 | 100.7 | 98.2 |

A text of only plain words now skips the mapping of HTML offsets, which is the first row's gain. A stemmed plain word has a cache of its own, whose
32-byte slots hold the written form, and with it the stem. It has twice the slots in 2 MiB per thread, and a miss needs no general path. The stemmer's share fell by a quarter with the fewer misses.
Real English stays a quarter above version 1: it has about twice the postings, which phrases and prefixes need.

### The analyzer alone

On a busy machine: plain words 500–620 → 360–520 MB/s, which is about 0.2 µs per ticket; TweetSumm 425 → 187;
SciFact, which is full of numbers and hyphens, 405 → 62. Of 20 degenerate texts of 2 MB, the slowest took 3.3 MB/s and gave 1.4 terms per byte.
The general path allocates a string per span, and is the next thing to tune.
