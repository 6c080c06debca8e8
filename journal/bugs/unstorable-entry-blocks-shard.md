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

**Still open.** With two replicas, or with one of three down, the full follower is no majority, so nobody can overwrite the entry:
`known_issue_a_write_that_one_of_two_replicas_cannot_store_blocks_no_deletion`. A leader may not truncate its own log, because a follower may store the entry later.

A deletion that a majority of full followers refuses also blocks smaller ones that would fit, while reads and drops work. A leader with space now refuses one above
its own reserve file while no majority has space, because the followers' files follow the same data (`a_deletion_above_the_reserve_of_full_followers_blocks_no_smaller_deletion`,
which was an expected failure). That can refuse a deletion which they could have stored. It does not know how much of their reserve is left:
`known_issue_a_deletion_above_the_rest_of_the_reserve_blocks_no_smaller_deletion`. Resigning for a smaller deletion was considered and not tried: with many shards,
those elections could use up the vote reserve, which would stop reads and drops too.
Subtracting the accepted deletions from the leader's estimate was not tried either: followers truncate their logs meanwhile, so it would refuse bulk deletions that fit.

**Independent test.** A model that wrote none of the fix confirmed that case with a bulk deletion of 4 MB. Bulk loads on disks of 256 MiB to 4 GiB got no 507 and caused no resignation.
Seven runs that filled disks, killed and paused nodes under load, one of them with a node of the second release, lost no write.
Another model confirmed the refusal: beside two full followers, a bulk deletion of 6 MB got `disk_full`, while smaller ones and mass deletions succeeded.
