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
