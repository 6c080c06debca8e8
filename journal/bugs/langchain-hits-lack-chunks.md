# LangChain returned empty hits behind a proxy

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** Behind a proxy that dropped `Raftsearch-Cluster-Version`, each `page_content` was empty.

**Cause.** The store asked for chunks only after it had seen that header.

**Fix.** It always asks, and repeats the search without chunks if a node does not know the field.

**Tests.** `test_langchain_hits_have_their_chunks_behind_a_proxy_that_drops_headers` in `tests/test_hit_rules.py`.

**Cost.** None measured.
