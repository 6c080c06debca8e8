# LangChain's relevance scores needed the action `monitor`

**Found by** a model that tested the clients, and wrote none of the code.

**Symptom.** `similarity_search_with_relevance_scores` raised `forbidden` for a key that may search and write.

**Cause.** Each such search read the collection's settings to check that the metric is cosine.

**Fix.** The store computes the cosine from each hit's vector, whatever the metric.

**Test.** `test_relevance_scores_need_no_settings`.

**Cost.** These searches return vectors, and make one request fewer.

**Independent test.** A model that wrote none of the fix searched with five kinds of key that may only search, through an alias and with each metric. Every score
equalled the cosine, limited to the range from 0 to 1.
