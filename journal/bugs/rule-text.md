# One rule for the text of a deletion

**Problem.** `delete_by_query` guessed how its text divides into words, identifiers and numbers, matched the words by their stems, and guessed which terms
the index has for each. Every report added a case. Models that wrote none of the code still found wrong deletions (`John Smith` deleted
`John Miller met Anna Smith`, `no-reply` deleted `no reply`) and silent survivors (wrapped, slashed and Arabic-Indic phone numbers, an address in an HTML comment).
With only two outcomes, each wrong guess was one or the other.

**Rule.** The text is one literal, unless the request names an `operator` or a `syntax`. A document that has it whole is deleted. Any other document with its
sequence of letters and digits is *undecided*: it stays, and the response lists it. A boundary rule that is too strict therefore no longer hides a document.
`textquery/src/selection` went from 1,132 to 768 lines, and the parser, tokenizer and matcher of searches lost their modes for deletions.

| Question | Chosen | Rejected |
|---|---|---|
| Which documents are compared? | All of the tenant's, by one scan on the shards' nodes | Candidates from the index. The undecided documents need the scan anyway, and analyzer versions 1 and 2 lack terms |
| In which order? | By id, so any replica continues, and a rewritten document counts once | By version, which counts it twice. A pinned view, which a failover loses |
| On which threads? | `Pool::Bulk`, in pages of at most 4,096 documents or 4 MiB | `Pool::Background`, which has the same priority, but where a page waits for whole merges |
| At cluster version 3? | The coordinator fetches the texts with the searches of that version, and gives the same answer | The old rules, which delete wrong documents. A refusal, for as long as the version is held |
| Does markup select? | Only for a text that has markup. An address in a comment is undecided | Always: `class` would delete most HTML |
| Must an undecided sequence be whole? | No, since `+12025550143` may be `202-555-0143`. A text as short as `C#` therefore lists many documents | Boundaries, which are the guess that the list exists to cover |
| Do exclusions match as written? | Also as in a search | Only as written: the same request would delete more than before |
| `fuzziness`? | A 400 | Keeping the analyzer's matcher for it |

**Wrong guesses.** The letters and digits are also the filter that saves most documents the full comparison. It first dropped `+49 (0)30 7654321` for `+49 30 7654321`, which an
existing test caught. The boundary rules were written for one identifier. On a whole sentence they would take `paid 100` for a part of `paid 100,000`, so they now see only the first and the last word.
Plain words had relied on the analyzer for `can't` and `21,100`, and the rules for apostrophes and amounts now cover them.

**What became undecided.** A plain word inside an address or a hyphenated word. A quoted phrase with other punctuation. A phone number whose next line begins with a short
number, as `020 7946 0958` above `10 Downing Street`, because a line break now counts as a space.

**Cost.** A dry run for one address among 200,000 documents of about 410 bytes, in 6 shards on 3 nodes that share 3 cores. The three clusters took turns, four times.
The new code was a development build, and the machine's load average was 35 to 45, so these are upper bounds. A later loop without branches for ASCII text was not timed.

| Build | ms |
|---|---|
| 0.3.0, with candidates from the index | 25, 7, 5, 11 |
| The scan on the shards' nodes | 874, 744, 840, 880 |
| At cluster version 3, on the coordinator | 2,629, 3,294, 3,123, 2,983 |

The time now grows with the tenant, whatever the text, and on the shards' nodes a filter saves only the comparison. A retry scans from the first id again.
Searches, writes and deletions without a text are unchanged.

**Tests.** `tests/test_undecided_documents.py` fails on 0.3.0. The five expected failures of `textquery/tests/deletion.rs` are ordinary cases now, and a property test there and
the oracle of `tests/test_deletion_text.py` check that no document with the letters and digits goes unlisted.

## Independent check

A model that wrote none of the code tested `9aa8c270`. Each fix has a case in `tests/test_undecided_documents.py` that failed before it.

| Finding | Cause | Fix |
|---|---|---|
| An address in a field of weight 0 was neither deleted nor listed | The field was skipped | Such a field makes its document undecided |
| `21` deleted `2½ years`, and `102` deleted `10²` | NFKC turns those signs into digits | They keep their form |
| `jo@example.com` deleted `jo@example.com.au` with a zero-width space before `.au` | It counted as a space | It does so only after a script without spaces |
| A match that was patched 50 times a second made a deletion among 60,000 documents time out after 20 s. Release 0.3.0 took 5 ms | Each version conflict repeated the scan, during which the document changed again | Only the changed ids are read again |

Nothing was wrong in the recorded histories of 599 deletions beside 20,000 writes, with kills, pauses, an emptied disk, a reindex, a purge and a rolling upgrade, nor in 608 more after the fixes.
For 284 filters, the scan agreed with a scroll. Of 29 reproduction scripts for deletions and imports, 27 passed. The other two need a build of `67cc5ca`, and did not run.

A text with a Greek iota subscript that follows no letter (U+0345, U+037A) misses an identical document.

## Phone numbers

The rule had one exception: a text of 7 to 15 digits in the form of a phone number matched those digits in any groups. So `122.4194`, which has the form of
`555.0143`, deleted `1224194`, and the invoice `2024-001` deleted the phone number `202-4001`.

| Option | Result |
|---|---|
| Require 10 digits or a `+` | `202-555-0143` still deletes the order `2025550143` |
| Require equal groups, with any separators | `122.4194` still deletes `122-4194` |
| **No exception** (chosen) | Other groups of the digits are undecided, like any other punctuation. 30 lines less |

The exception dated from when a document that was not deleted was also not reported. The cost is that erasing a phone number now takes a look at
`undecided_ids`. An exclusion with 7 or more digits makes the documents with other groups of them undecided, so no request deletes more than before.

The tests that expected another grouping to be deleted now require it to be listed, and the oracle of `tests/test_deletion_text.py` lost the same exception.

Since a phone number selects only as written, `(202) 555-0143` left `Phone.(202) 555-0143` undecided: the boundary rules saw the parenthesis, and so no phone number.
A word directly before `(` never continued a text. Now a period or hyphen between them does not either, unless the word has a digit, as the country code of `1-(202) 555-0143` has.

## A misspelled field name spared nothing

`spam -ntoe:keep` and `{"$not": {"$text": "ntoe:keep"}}` deleted the documents with `keep` in their field `note`. A negated metadata key already had a rule: some document of the tenant
must have it, or a deletion that matches anything is refused. Text fields now follow it. The document that shows the name is deleted last, so an interrupted deletion can be repeated.

| Option | Result |
|---|---|
| Require a document that the condition spares | Refuses the ordinary `-note:keep` whenever nothing is marked |
| Require the field | Refuses `-Error:timeout` and `-状態:保留`, which match as text |
| Require the field, or `name:` in a text | One `Note: …` in a body would hide that the field is `notes` |
| Require the field, or all of `name:word` in a text | Chosen |

The probe is a scan of stored text that ends at the first page with a match. A rare or misspelled name therefore costs up to one more scan of the tenant.
