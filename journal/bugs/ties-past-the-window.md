# Ids ordered equal scores past the window

A model that wrote none of the fusion code found this.

**Symptom.** 200 documents have the text `printer`, and a larger id has a nearer vector. A default hybrid search returned the ids 0 to 9, the ten farthest, with
either fusion method. Release 3 returned 0, 199, 1, 198 and so on, so shared ranks had made this case worse. Equal vectors had the same effect on the keyword order.

**Cause.** The keyword window took the 50 smallest ids of the tie, and all of them shared rank 1. An equal score outside the window added nothing.

**Rule,** from cluster version 4. A document's rank is 1 plus the number of higher scores, and a ranking counts for it if that rank is at most `rank_window`.

A tie can have millions of documents, but only these can be among the first `rank_window` fused hits:

- the first `rank_window` of each ranking, because a document that only ties in one ranking follows that whole window;
- the first `rank_window` by id that are past both windows and tie in both;
- those with a rare identifier.

Both rankers already read every row that ties with their last hit, to compare ids. They now keep those rows, in 12 bytes each. The node intersects them with the
other ranking, and appends the common documents to its lists. No message changes, and no round trip is added. If the window's last tie continues past a node's list,
it is also the last tie of that list, so the node needs to know nothing about the others.

| Case | What it needs |
|---|---|
| `group_by` | A group's text and vector may be on two nodes, so no node can intersect. Each returns all groups of its last tie, up to the 10,000 hits that any ranking has. A tie at the end of uncollapsed documents takes the second round |
| A rare identifier outside the keyword candidates | Its lookup now has the vector ranking too, so that the node reports whether it ties there |

| Rejected | Why |
|---|---|
| Nodes return the term frequencies of their neighbors | It costs every search and changes a message. It also misses equal vectors, and documents that are past both windows |
| Nodes return the whole tie | Unbounded messages. With a bound, ids decide again at a size that templated tickets reach |
| A tie that crosses the window's end adds nothing | 200 equal matches would count as much as documents without the word |
| A tie that reaches the window's end shares its worst rank | With 80 documents, those in both windows still come first |
| The vector rank breaks ties of the fused score | It corrects only the first hit |

**Tests.** `tests/test_fusion_ties.py` compares three shard layouts with the rule, with boosts, groups and a shared tenant. The oracle and the model of
`random_ranking.rs` follow it.
