# Late finds in deletions and upgrades

## Exclusions that look like field conditions

A model tester found in dry runs that `spam -note:*` and `{"$not": {"$text": "note:*"}}` select documents that have a `note`.
These and `-2fa:true` parse without a field (`textquery/src/syntax.rs`), so the probe of field names does not see them.

**Cause.** A deletion used the parser of searches, which has no errors: whatever it does not recognize is a word. As a required word, a misread item narrows a deletion.
As a negated word or an alternative, it widens it. Reading the parser with that in mind gave these siblings:

| Text | What it deleted |
|---|---|
| `-2fa:true`, `-$ref:x`, `-level:-1`, `-ip:2001:db8::1`, `-note：keep`, `-note=keep` | The documents with that value in that field |
| `-note:*`, `-note: keep`, `-priority:>3`, `-*@example.com`, `-keep,hold` | The documents that the exclusion describes |
| `{"$not": {"$text": "keep OR hold"}}` | Every document that lacks one of the three words |
| `spam NOT keep` | The documents with all three words |
| `spam AND old`, `spam –keep` with `"operator": "or"` | Every document with `spam` |
| `invoice customer:""`, as from an empty template variable | Every invoice |
| `note:*` | The documents with `Note:` in any field |

**Rule.** A deletion does not read an item as a word where another reading deletes less. If that reading is a word in a field, it applies both, and the probe
of field names checks it (`Condition::infer_field`). Otherwise it is a 400 that names the item (`selection/ambiguity.rs`). Quoted text is never syntax.

| Option | Result |
|---|---|
| Let the parser accept more field names | Changes released searches such as `10:30`, and covers only the first row |
| Refuse every negated word with a colon | Refuses the ordinary `-10:30`, `-https://example.com` and `-状態：保留` |
| Let `-note:*` spare the documents with the text field | It is a prefix in a `simple` search, and also a metadata key in the `query` syntax, so any choice is a guess |
| Refuse `AND`, `OR` and `NOT` everywhere | Refuses `DO NOT REPLY` and `Portland OR` |

A second model tester then found more spellings. The worst was `-note="keep"`: the quotation became a required phrase, so the deletion was inverted.
It, `-priority>2`, `-note==keep`, `-ke?p`, `-(vip keep)` and lists with `;`, `/`, `，` or `、` are now refused. The rule is still a list of known spellings, so
a third tester may find others. `spam -note:` and `spam - keep` under `and` stay text, because `spam -Re:` and `Invoice - March` have the same form.

A text that is all in capitals, such as `SPAM NOT KEEP`, still requires its three words. A misspelled word still spares nothing.

## A keyword score just after the version rise

`verify --seed 1 --clients 6 --shards 4 --filler-rate 256 --faults 0 --upgrade-from` 0.3.0 reported one `WrongRanking` on c6ab2d23, on a loaded machine.
An exact, linearizable search for `w38 w21` with a filter scored its hit 0.9336585941764727 instead of 0.9351237948236609.

| Second | Event |
|---|---|
| 47.331 | The cluster version has risen to 4 |
| 47.388 | Node 3 is killed |
| 47.439 to 47.830 | The search runs |

A second run reported two more, 0.44 s after the rise. This one is fixed.

Wrong guesses: that the search took its statistics and its hits from different views of a shard, and that shards of both
formats mixed their statistics. The histories show that all three searches went to node 2, which had just restarted and
logged `the cluster is at version 3`. It had stored the entry that raises the version, but did not know that it was committed.
So it ranked by the rules of version 3, which count documents without text in the statistics of BM25.

The manual allowed that, and so did the simulator, which excused each search of such a node. `verify` did not.

| Option | Result |
|---|---|
| Excuse those searches in `verify` too | Rejected. Two searches after a finished upgrade would score differently, and such a node would ignore data of version 4 |
| Rank by version 4 once the disk is marked | Rejected. Another member can still be rolled back then, and could not decode the query |
| A node whose disk version is above its catalog's asks the metadata group before each read | Chosen. Every disk is marked before the version rises, and a handshake marks an empty one. At the latest version it costs one comparison |

The cost: a node that is cut off between the mark and the commit refuses `local` searches too. The simulator's excuse is
removed. `a_node_that_missed_the_upgrade_ranks_no_search_by_the_previous_version` is the test.

Reading the code showed that a search also loaded the version twice, to parse and to rank. It now loads it once.

## Two tests that depended on timing

`test_large_page_finishes_beside_writes` failed in two full runs with 979 and 973 of 1,000 hits. It searched without tokens directly after a bulk request, which promises nothing.
In 17 of 30 parallel runs of that sequence, the first search lacked documents, always of the last request only, and the next two lacked none. Shared Raft rounds may have made that
more likely; no comparison was made. The test now waits until all replicas have applied the load, and keeps its assertions.

`concurrent_readers_never_see_an_evicted_block` failed once on a loaded machine, because nothing had been evicted after its 2,000 rounds. It now continues until something has.
No second model has checked either change.
