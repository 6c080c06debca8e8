# The console showed a split as a failure, and a wrong total

**Found by** a model that used the console in Chromium. It wrote none of the code.

**How it showed.** During the split of a million documents, the map had a red, leaderless shard under a green banner, and the total size doubled. After two splits and a kill, the banner named the parents.

**Cause.** The shard list could not tell a starting child from a shard that has lost its leader, and could list a parent that had just been split. A child left out its sibling's bytes only while the file had another link, and never those of a memtable. In a split of 150,000 documents, the total thus still went from 70 to 106 MiB once one child had rewritten its half.

**Fix.** A child has `"transition": "splitting"` for as long as the health accepts that it has no leader. A list with a leaderless shard is read again if the shard map has changed. A child marks the files of its parent when it opens them, and a memtable counts only with its live rows. While a child reports no size, the page shows the total from before the split, and says so. The banner has named no parent since [nodes delete those](../design/split-parent-removal.md).

**Tests.** `test_children_without_a_leader_are_listed_as_splitting`, `test_total_size_does_not_rise_while_the_children_rewrite_their_files` and `test_map_shows_a_split_without_an_alarm_and_with_a_steady_total` failed before. `test_banner_and_total_follow_the_map_after_splits` passed before too. No test forces the second reading of the list.

**Cost.** None was measured. The banner is still yellow while the children's replicas are cold, which took about 4 s in that run. That is true: they count as recovering.
