# A forced recovery emptied grandchildren without a question

**Found by** a model that tested the operator's tools, and wrote none of the code.

**How it showed.** A replaced node still had the 1,000 documents of a shard that had since been split twice. The four live shards started empty. The report offered `source_node` for the ancestor, whose documents no request reaches.

**Cause.** Only the direct parent was examined, and no step could give a child an ancestor's documents.

**Fix.** A shard is skipped while any ancestor may have its documents. `source_node` revives it from them, in a new epoch. [The rule](rule-recovery-of-splits.md) has the decisions and the cost.

**Test.** `documents_of_an_ancestor_are_kept_or_given_up_only_on_request`.
