# The analyzer's guesses removed terms

**Problem.** Models that wrote none of the code found searches that miss a document because the analyzer or the query parser had chosen one of two readings.
Version 3 had made one worse: to skip `<td nowrap>`, it took every tag of a known element for markup, so `<p>if a<b please reorder</p>` lost `reorder`.

**Rule.** A guess may add terms, but never remove them. Analyzer version 4 has every term of version 3 at the same position, which a property test checks.

| Item | Chosen | Rejected by reasoning, not built |
|---|---|---|
| A tag that may be prose | The markup reading stays. The text between the nearest well-formed tags is appended as prose | The tag as text in its position: a phrase across `<b foo>` would be lost. The whole text twice: one odd attribute would double a mail |
| An address that touches other text | Further spans, with at most two starts and five ends | Every start and end: quadratic, and `jo@shop.com` would find `jo@shop.com.au` |
| `IT-7`, `2024-0042` | Connected words with a digit are an identifier while at most `rank_window` documents have them | More forms in `is_identifier`: no form tells `IT-7` from `30-day`, and `and` would turn `30-day` into a phrase, which removes matches |
| A prefix with edits | The edit distance table accepts at any row, with one edit for every three characters. The prefix without edits scores too | All of `fuzziness`: with 2, `ab` would match every term that starts with `a` |
| An unfinished Hangul syllable | Its completions are consecutive code points, so the prefix becomes a range of the vocabulary. A final consonant that may start the next syllable (`빔` for `비밀`) is an alternative phrase | A term of keystrokes for each bigram: half as many terms again in Korean text, for one query option |
| Highlights of HTML | Matches are found in the source and mapped into the rendered text | Analyzing the rendered text: a decoded `&lt;p&gt;` would be read as markup |

The query changes also depend on the analyzer version. That keeps them from nodes of 0.3.0 without a second gate, but an old collection needs a reindex for them. `GET C` says so.

Deletions keep the markup reading, so a text inside an ambiguous tag stays undecided: a guess must not delete. For the same reason, `"res*"` is a prefix only in the
parser of searches. A deletion still takes that asterisk literally.

**Wrong guess.** `split_connected(tokens).last()` iterates from the back, which its stateful predicate does not support, so `check-in` as a prefix lost `checkin`. The process test showed it.

**Cost.** Millions of instructions of `analyzer_throughput` under cachegrind, in the optimized dev profile, including the parsing of the file. The code before at version 3 → this code at version 4:

| TweetSumm | `standard` | `english` |
|---|---|---|
| Only its ASCII words | 95.39 → 95.36 | 140.55 → 140.53 |
| Unchanged | 120.09 → 120.24 | 170.91 → 171.07 |
| Each line in `<div …><p>` | 289.4 → 292.3 | 348.4 → 351.3 |

Hybrid nDCG@10 from `measure_ndcg` of `benchmarks/relevance.py`, in one run of one binary at cluster versions 3 → 4, without version 4's changes to fusion:

| | `standard` | `english` |
|---|---|---|
| Banking77 | 0.8491 → 0.8490 | 0.8561 → 0.8561 |
| SciFact | 0.6924 → 0.6924 | 0.7166 → 0.7155 |
| TweetSumm | 0.7302 → 0.7291 | 0.7499 → 0.7489 |
| XQuAD | 0.6236 → 0.6255 | 0.6249 → 0.6268 |

Three figures fall by 0.001. The likely cause is that a rare time or date in a long query now puts its documents first. That was not isolated.

**Limits.** `jo@shop.de.we` is read as one address, like `jo@shop.com.au`. A well-formed tag in prose, as in `<p>the <table> broke</p>`, is only markup.

## Independent check of terms and rankings

A model that wrote none of this code checked it through HTTP. All 13 reproduction scripts of terms, rankings, highlights and LangChain passed.

| Check | Result |
|---|---|
| 7,037 requests of 12 searches, beside overwrites, through a rolling upgrade from release 3, a reindex, 6 kills and 6 pauses | Each of the 5,952 answers equaled the reference answer of its version. The rest were connection errors |
| Highlights of 53,000 random HTML fragments | No crash, and no hit without a highlight |
| Cursor pages of 3,000 strings of 1,021 to 5,006 bytes, in both directions | Byte order |
| 341 random searches: pages, totals, facets, weights of 0, and `hidden_fields` against a collection without the fields | 82 differed under `hidden_fields` |

| Finding | Fix |
|---|---|
| `hidden_fields` changed the 8th digit of prefix and fuzzy scores | The frequency that marks an exact match is no longer divided by the weight unit. The brute-force model had the same division |
| With `prefix` and `fuzziness`, `refu` ranked a short `return` above a long `refund` | A completion of the typed prefix earns the whole IDF of the fuzzy prefix |
| Under `english`, the prefix `into` ignored `fuzziness` | A stop word has edits where it is a prefix |
| A hybrid search for `SUP-7` did not rank `SUP-7's` first, nor the reverse | A span with a digit also has its spellings without `'s` |
| `ticket#IT-7` in a query hid the identifier `IT-7` | A rare identifier may be inside another |
| The property test of highlights failed on `<br><a href=<?<!--é-->` | A matching link target is shown to its end |
| Ids order equal scores past the window | [Fixed later](ties-past-the-window.md) |

After the fixes, the scripts and all four checks passed, with 6,435 answers under faults and 325 random searches.
nDCG was not measured again after the two fixes to identifiers. `#7` and `주문-7` are no identifiers, because the analyzer forms no span of them. `12.7` [became one later](decimal-is-no-identifier.md).
