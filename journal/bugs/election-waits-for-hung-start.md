# An election waited for a voter whose start-up hangs

**Found by** a model that tested [the reports of logs](election-waits-for-hung-disk.md), and wrote none of them.

**How it showed.** A node's disk hung after the node had begun to listen, but before it had started its replicas. After a restart of another node, the two healthy ones elected no leader.

**Cause.** Only the driver answered a query for the end of a log, and it starts after several syncs. Until then the node answered that it was starting, which ends no wait.

**Fix.** A start-up has read its whole log, so that is in the page cache. Once a start-up has lasted 5 s, it replays the log on a thread that writes nothing, and answers queries from the result,
by the same function as the driver. A newer log and a deleted replica still block. A directory that may be a copy reports nothing, since the original may have more.

| Option | Verdict, by reasoning |
|---|---|
| Report from the first moment | Every start would read the log once more. And elections would overtake the handshakes of an ordinary start, which can expose a rollback |
| Replay before listening | Peers would take the node for stopped for longer, and not wait for it |

**Tests.** `restarted_voters_do_not_wait_for_a_voter_whose_start_hangs`, which was an expected failure, and `a_newer_or_deleted_log_of_a_voter_whose_start_hangs_is_awaited`.

**Cost.** A start-up of over 5 s reads its log once more.

**Limit.** If that read hangs too, nobody knows what the log has, and the voter is awaited.
