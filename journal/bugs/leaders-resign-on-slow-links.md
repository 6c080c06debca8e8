# On slow links, leaders resign before a large write commits

**Found by** a model that tested the [fix for stalled leaders](leader-without-progress.md), and wrote none of the code. That fix introduced it.

**Symptom.** One `PUT` ends as `outcome_unknown` at its deadline, while the replicas lead and resign in turn. In the one run that also sent small writes, they succeeded.

| Each node's rate to all peers | Text | b27c869 | After the fix |
|---|---|---|---|
| 20 Mbit/s | 3.3 MB | 8 s | 8 s |
| 8 Mbit/s | 3.3 MB | 27 to 40 s | 504 after 60 s, three of three times |
| 6 Mbit/s | 2 MB | 31 s | 504 after 60 s |
| 4 Mbit/s | 0.8 MB | 10 s | 504 after 40 s |

**Cause,** from the log and the code. `resign_if_commit_is_stalled` in `multiraft/src/group/stalls.rs` allows 1.75 s plus 1 s per megabyte, whether or not
bytes are arriving. The coordinator then sends the write to the next leader, which has the same limit.

**Fix.** The transport measures progress (`transport/src/progress.rs`). A connection counts every read, also within a frame. While a lane has undelivered
frames, a node fetches its peer's counters over the control lane every 250 ms. A leader resigns only after 1.75 s in which no backlog on a replication lane
to a voter has moved. Earlier releases answer that they lack the service, and their lanes always count as moving.

The coordinator also repeated a proposal after 1 s, so the entry was replicated several times. Its first attempt now waits for a transfer at 1 Mbit/s, up to half of its time.

**Tests.** `test_large_write_commits_over_slow_links` in `tests/test_link_faults.py` now takes 9 s in all, and a second test has followers of each earlier release.
`a_large_entry_on_a_slow_network_commits_without_an_election` also runs at 100 KiB/s.

**Cost.** Up to four small calls per second, lane and peer. A coordinator without a replica notices later that a live leader does not answer a large write.
Other writes to the shard still wait for the transfer, and end as `no_quorum` at their deadlines; health is red meanwhile.

**Independent test.** A model that did not write the fix looked for false alarms with 5 and 15% packet loss, pauses of up to 2.5 s, writes of 0.6 MB at 4 Mbit/s, and three busy nodes on one core. No leader resigned, and no connection closed.
At 30% loss on one link, a lane counted as stalled, and no request failed. The padding [delayed restarts on slow links](padded-greetings-saturate-link.md).
