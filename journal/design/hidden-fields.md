# Keys that hide fields

A customer's key must not reveal internal notes. Removing them from responses is not enough: a search for a word tells whether
a note has it, and a filter or a sort order tells a value.

The rule is that a key gets the answers of a collection without the fields. The test compares two such collections.

| Option for text | Why |
|---|---|
| Only a field weight of 0 | It hides matches and document frequencies, but a score still tells the length of a note, and when it grows |
| No length normalization for such keys | Not built. Their ranking would be worse than everybody else's |
| Per-field lengths in the segment | A format change, and bytes for every collection that does not use them |
| Weight 0, and lengths from each live row's record | Exact, but 4.4–8.3 ms of CPU time at 10,000 documents, and 51–66 ms at 200,000 |
| **The same, with a segment's lengths cached per list of hidden fields** | Chosen: 0.8–1.2 ms and 15–18 ms. A plain search takes 0.3 and 1.2–2.1 |

The times are measured as in [synonyms](synonyms.md#cost). What remains is the cost of any weight of 0, which reads the record of each row with a
query word to find its fields. A tenant of 200,000 documents is thus near the limit of interactive use. Storing field boundaries in a column would remove that.

A filter on a hidden key could act as if the key were absent. It gets a 403 instead, because an empty result would look like an answer.
Only top-level metadata keys can be hidden: below them, `$exists`, `$elemMatch` and list indexes of a parent would each need a rule.
Such a key cannot write, because a put would erase what it cannot see.
