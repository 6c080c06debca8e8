# A switch, drop, purge or upgrade waits for a lost majority or a dead member

**Found by** a model that reviewed the manual's caveats, and wrote none of the code.

**How it shows.** With one of three real nodes stopped, a purge and the drop of a one-replica collection were 504s that named the node and the shard. After its
restart the purge succeeded and the name was free. The switch and the upgrade were only read.

**Why it is a limit.** An unreachable node may be running. Finishing without it would break a promise: it would serve the dropped or replaced shards, keep the purged
text, or receive entries that its release cannot read. No timeout can rule that out, so an operator declares the loss with a drain or `recover`.
