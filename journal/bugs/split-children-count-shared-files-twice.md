# The console showed twice the size during a split

**Found by** a model that used the console in Chromium. It wrote none of the code.

**How it showed.** During the split of a large shard, the map had a leaderless shard and twice the total size.

**Cause.** Each child reported the whole length of the files that it shares with its sibling until it has rewritten them.

**Fix.** A replica leaves out the garbage of a file that has another link.

**Test.** `sizes_of_children_count_their_shared_files_once`.

**What remains.** The map shows the children as leaderless until their first election, which is true while their requests wait.
