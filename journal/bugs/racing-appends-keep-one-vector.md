# Racing appends keep a vector of only one text

**Found by** a model that ran earlier leads on real nodes. It wrote none of the code.

**How it showed.** Two clients read a ticket, and each appended a comment with a vector of the ticket and that comment. Both texts were stored, beside a vector that lacks the first comment. Two patches of different named fields do the same.

**Cause.** A patch that has text and a vector needed no `if_version`, although its vector depends on the stored text too. This was [taken for a limit](limit-racing-appends.md), but a node can refuse such a patch, as it refuses a vector alone.

**Fix.** From version 5, a shard refuses `vector` without `if_version` if the patch appends, or keeps a stored field. An append to a document without text is refused too, so that a program fails at its first test and not at its first race. The rule follows the shard's version, not the entry's, so a node with outdated metadata cannot pass it.

**Tests.** `tests/test_vector_patches.py`. The race and the seven refused forms fail without the fix. The fault test's racing appends now carry their vector in a chunk, and still check that the last one stays.

**Cost.** A writer that appends with a vector must read the version first, or use a chunk. At cluster version 4 the old rule stays, because it is a result of applying an entry.
