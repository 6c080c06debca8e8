# Boolean and field queries

**Problem.** A model that tried the product as a help desk would found none of 275 tickets with `status:open refund`, and could not express
`"lost card" OR "stolen card"` at all.

**Design.** A filter gets one more leaf, a text in the `simple` syntax. The coordinator analyzes it, and the nodes evaluate it with the existing clause
matcher, on the rows that the earlier conditions have left. The `query` syntax is parsed into such a filter, plus one list of words that only scores.
The scorer, the collectors and the path of a plain search are unchanged, but for a few walks of the filter that find no text.

| Question | Chosen | Rejected |
|---|---|---|
| Where does the tree live? | In `Filter`, as a last variant, so version 3 messages keep their bytes | In `TextQuery`: it would need metadata too, and a second evaluator |
| Who analyzes a leaf? | The coordinator, which has the synonyms. The leaf carries encoded bytes, since `model` cannot name `TextQuery` | Each node, which repeats the work |
| Is `name:value` metadata or a text field? | Either. There is no schema | Deciding by what a tenant has: one new document would change a query's meaning |
| Does it also match as text, as in `simple`? | No: `status:closed` would delete an open ticket that quotes it | |
| What restricts the vector ranking? | The whole query | All but its top-level words, as in `simple`: `a AND b` would then admit more than `a OR b` |
| Has `$text` synonyms? | No, so it and its `$not` are complements, and a deletion removes no more than a count shows | |
| A deletion | Three-valued logic on the stored text, with negations in the leaves | Negating the verdict: `$not` of `refunds` would delete `refund`, which a search spares |

**Wrong guess.** That the second reading of `status:open` is free. Field names are only in each row's record, so the statistics of that pattern read
the record of every document with the word `open`. A segment now remembers the patterns whose field it lacks. A list of field names in the segment would
also spare the first search, but changes the format.

**Tests.** `tests/test_boolean_queries.py` compares generated expressions, as a query and as a filter, with a model of regular expressions.

## Measurements

`benchmarks/boolean_queries.py` on 4 million documents: one node on 3 cores of a busy machine, development builds, restarted in turn. Median ms of 21 searches
in the first run, and of 5 in the others. Both builds gave the same totals.

| Query | Without the record of absent fields | With it |
|---|---|---|
| `status:open refund` | 324, 352, 586 | 10.6, 12.6, 12.4 |
| `status:pending refund`, whose value is no word of any text | 9.1, 9.0, 16.4 | 11.6, 11.0, 10.2 |
| `status:open priority:>=3` | 512, 517, 573 | 63, 63, 71 |
| `subject:refund OR (tags:vip stol*)` | 963, 960, 968 | 955, 984, 966 |

**What remains.** The last query reads about 330,000 records to learn where `subject` ends. A column of field boundaries in the segment would remove that,
for the `simple` syntax and hidden fields too. Not measured: a release build, OpenSearch, and the cost of the main job.

## Deletions no longer take the `query` syntax

A model that wrote none of the code found three kinds of wrong deletion within ten minutes, all in this syntax:

| Text | What it deleted |
|---|---|
| `(202)555-0143` | `room 202, call 555-0143`, because the parentheses became a group |
| `spam NOT PROJ-12` | `spam PROJ-123`, which `NOT (PROJ-12)` left undecided |
| `spam NOT 2fa:true`, `NOT email:*@example.com` | The documents that it should spare, because the clause became a word or a literal value |

Each could get its own case in the parser, but a syntax for a search box has to guess, and a deletion must not. So a deletion now refuses it, and names `filter` with `$text`, where the structure is JSON.
That removed the probes for negated field clauses too. A misspelled field in a negated `$text` has [its own probe](../bugs/rule-text.md#a-misspelled-field-name-spared-nothing).
