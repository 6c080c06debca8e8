# The health names the parents of splits

**Found by** a model that used the console in Chromium. It wrote none of the code.

**How it showed.** After two splits and the kill of a node, the console's banner named shards that its map does not have.

**Cause,** from reading. The health counts released parents as shards, and the list of shards omits them.

**Fix.** From version 5, [a split now leaves no parent](../design/split-parent-removal.md), and the health lists only live shards. At version 4 it still names parents, because purges and drops need their majorities.

**Test.** `test_health_names_only_listed_shards_after_a_split`.
