# Ids order equal keyword scores past the window (open)

A model that wrote none of the fusion code found this.

**Symptom.** 200 documents have the text `printer`, and a larger id has a nearer vector. A default hybrid search returns the ids 0 to 9, the ten farthest, with
either fusion method. Release 3 returned 0, 199, 1, 198 and so on, so shared ranks made this case worse. With 80 documents, the page is 49 to 40 instead of 79 to 70.

**Cause.** The keyword window takes the 50 smallest ids of the tie, and all of them share rank 1. An equal score outside the window adds nothing, because the
coordinator does not know the keyword scores of the vector window.

| Option | Why it is not built |
|---|---|
| A neighbor whose BM25 score equals the window's last one shares its rank | This is the fix. Nodes must return the term frequencies of their neighbors, which changes a peer message, the cost of each hybrid search and the oracle. It needs new throughput and nDCG figures |
| A tie that reaches the window's end shares its worst rank | With 80 documents, those in both windows still come first |
| The vector rank breaks ties of the fused score | It corrects only the first hit |

`tests/known_issues/test_fusion_ties.py` asserts the right order.
