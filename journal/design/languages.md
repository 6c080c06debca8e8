# A language per document

One collection with XQuAD's 12 languages reached a keyword nDCG@10 of 0.9018, against 0.9526 for a collection per language.
`standard` in separate collections has 0.927, so about half of the loss is stemming. The rest comes from mixing: the IDF of `the` is high when
eleven twelfths of the documents are in other languages, and a translation shares a question's names and numbers.

| Where the language is | Why |
|---|---|
| A new field of a document | Log entries, records, exports, backups and both clients would change |
| Detected from the text | Tickets are short, and replicas of all releases must agree on the result |
| **`metadata.language`, read by the analyzer `multilingual`** | Chosen. No format changes, and exports of help desks already have the key. A patch of it must index the row again |

| What a search with `language` does | Result |
|---|---|
| Only analyzes its text in that language | Not built. It would leave the half that mixing costs |
| **Also restricts the live rows, and so the statistics, to that language** | 0.9526. Each document has one term for its language, whose posting list is the mask |

A search without `language` must find stemmed documents of every language. Indexing each word a second time without stemming would
grow the index. The written forms that prefixes need already hold the unstemmed word, so the query expands to those: 0.9055.

CPU time of a node per keyword search of three words, in ms, measured as in [synonyms](synonyms.md#cost):

| Documents | With `language` | Without |
|---|---|---|
| 10,000 | 0.27, 0.27, 0.25 | 1.05, 0.83, 0.81 |
| 200,000 | 2.1, 1.2, 1.3 | 10.5, 9.8, 6.4 |

Both grow with the tenant: the first sums the lengths of the language's rows, and the second derives its posting lists.
