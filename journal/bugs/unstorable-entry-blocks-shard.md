# An entry that no majority could store blocked its shard (partly open)

**Found by** a model that tested storage faults, and by one failure of `test_shard_elects_a_leader_while_every_disk_is_full`.

**How it showed.** Another program filled the followers' disks, and deletions timed out behind a write of 4 MB. In the second case only the leader had space
for the last deletions. After a restart it won the election with its longer log, committed nothing, and so served no read.

**Causes.** A follower queued a write that its reserve file did not cover, which blocked its whole WAL. And a leader never gave up an entry that its followers refused.

**Fix.** A follower now follows the leader's rule: it queues over 128 KiB of writes only if its reserve file covers them, and otherwise waits for their retransmission.
A leader whose commits have stalled resigns if full followers that keep rejecting its probes are a majority. One of those wins, and Raft overwrites the entry.
A follower that is only slow has the entry in memory and rejects nothing. Refused entries count against the headroom: in the first attempt they did not, and a small disk
lagged without being reported as full (`a_follower_without_space_for_its_next_entry_reports_a_full_disk`).

Each election takes some of the vote reserve, and retried deletions would cause one after another. So the leader resigns only if a write, a drop, a configuration
or its term's first entry waits. A write is not accepted again, because a majority is then full.

**Tests.** In `multiraft`, `a_write_that_no_majority_can_store_blocks_no_deletion`, `an_entry_that_full_followers_refuse_blocks_no_read_after_a_restart` and
`a_deletion_that_full_followers_refuse_causes_no_election_and_blocks_no_drop`. Each fails without the fix. The two process tests passed 10 of 10 runs.

**Cost.** While a new follower's reserve file grows, large writes wait for a few retransmissions. On a busy machine, a debug build loaded a new cluster's
first 50 MB in 1.4, 2.2 and 2.8 s, against 1.8, 1.9 and 2.6 s before. Deletions wait about 2 s for the election.

A leader with space also refuses a deletion above its own reserve file while no majority has space, because the followers' files follow the same data
(`a_deletion_above_the_reserve_of_full_followers_blocks_no_smaller_deletion`). That can refuse a deletion which they could have stored.

**Independent test.** A model that wrote none of the fix confirmed that case with a bulk deletion of 4 MB. Bulk loads on disks of 256 MiB to 4 GiB got no 507 and caused no resignation.
Seven runs that filled disks, killed and paused nodes under load, one of them with a node of the second release, lost no write.
Another model confirmed the refusal: beside two full followers, a bulk deletion of 6 MB got `disk_full`, while smaller ones and mass deletions succeeded.

## Followers that are no majority, and deletions that exceed the rest of their reserve

**How it showed.** With two replicas, or with one of three down, the full follower is no majority, so nobody overwrote the entry. And a deletion that fitted the leader's
estimate, but not what remained of the followers' reserve, blocked smaller ones. Both were expected failures.

**Causes.** Within its term a leader may not truncate its log, because a follower may store the entry later. The second case had another cause too: the WAL writes 256 KiB of zeros
ahead, and when that write filled the disk, the zeros that it had written counted neither as free nor as preallocated. The follower then refused even the smallest deletion.

**Fix.**

- The leader stops committing, campaigns again, and puts the new term's first entry at the index of its first uncommitted one. `group/withdrawal.rs` has the argument.
  Followers and the WAL's replay see an ordinary conflict, so it needs no new message or record, and works at cluster version 4.
- After it has withdrawn a deletion, it refuses those above half that size, but none up to 4 KiB, until a majority has space. So retries cause no further elections.
- The WAL counts the zeros of a failed extension.
- A deletion above 128 KiB needs the reserve file as a write does, unless the disk is known to be full. Before, it blocked the whole WAL of a disk that had just filled.

The first version also withdrew beside a follower that lacked committed entries. The new term then committed nothing, which stopped the reads that had worked
(`a_leader_keeps_its_term_and_its_reads_if_its_full_follower_lacks_committed_entries`). Such a follower needs space before the shard accepts any deletion.

Truncating before the election was rejected by reading: the WAL could then release the segment with the first withdrawn entry, and a replay would find a gap.

**Tests.** `a_write_that_one_of_two_replicas_cannot_store_blocks_no_deletion`, `a_deletion_above_the_rest_of_the_reserve_blocks_no_smaller_deletion`,
`an_entry_that_the_only_live_follower_cannot_store_blocks_no_deletion_and_no_read` and `zeros_of_an_extension_that_fills_the_disk_count_as_preallocated`.
`a_crash_during_a_withdrawal_loses_no_committed_entry` and `faults_around_withdrawals_lose_no_acknowledged_entry` check its safety.

**Cost.** One election, after about 2 s. A deletion above half the refused size gets a 507 although it might fit.

**Still open.** If the leader restarts or loses its majority within those 2 s, the entry belongs to an earlier term, and blocks the shard as before:
`known_issue_a_restart_before_the_withdrawal_blocks_no_read`. So does a [transfer](resignation-defeats-withdrawal.md). Storing that the entries are uncommitted was rejected: a disk that is rolled back to that record
would then remove entries that were committed later.
