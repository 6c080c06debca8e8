# The health names the parents of splits

**Found by** a model that used the console in Chromium. It wrote none of the code.

**How it showed.** After two splits and the kill of a node, the console's banner named shards that its map does not have.

**Cause,** from reading. The health counts released parents as shards, and the list of shards omits them.

**Open:** no fix has been tried yet.

**Test.** `test_health_names_only_listed_shards_after_a_split`, an expected failure.
