# LangChain's `aadd_texts` stored nothing from a generator

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** It returned `[]`. With fewer ids than texts, it stored only the first texts.

**Cause.** The store overrode `aadd_documents`, so the base class took a branch that exhausts the texts and checks no length.

**Fix.** `aadd_texts` calls `add_texts`.

**Tests.** `test_asynchronous_addition_of_texts_stores_an_iterator_and_checks_its_ids` in `python/tests/test_langchain.py`.

**Cost.** None measured.
