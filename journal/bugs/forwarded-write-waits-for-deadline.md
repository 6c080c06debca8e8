# A write that was forwarded over a stalled link waited until its deadline

**Found by** a model that checked the tests of [the refusal for hung logs](hung-majority-holds-writes.md), and wrote none of the code.

**How it showed.** A shard's only majority was behind a link that drops large packets. For up to 0.4 s before that connection closed, the leader refused its own clients' writes at once,
while those that the follower forwarded got a 504 only at their deadline.

**Causes and fixes.** The sockets' queues showed that the lane of calls had stalled too, so the leader's refusals did not arrive.

| Cause | Fix | Test |
|---|---|---|
| When a large write had not committed after 1 s, the leader's coordinator sent it to the follower, which could only name the leader again. That copy stalled the lane | After an unanswered attempt, the followers are not asked while the same leader is known | `majority_behind_a_stalled_link_refuses_writes_before_it_is_disconnected` |
| A node forwarded writes into a lane that it had found stalled. When that closed, their outcome was unknown | Such a write is not sent, and so can be refused | `follower_forwards_no_write_over_a_stalled_lane` |
| A write with an unresolved attempt was repeated until its deadline, however long no replica reached a majority | It ends as `outcome_unknown` after 5 s of that. It cannot be refused, since it may be in a log | `unresolved_write_outlasts_only_a_short_loss_of_the_majority` |

Each test failed without its row's fix. `test_write_that_is_forwarded_over_a_stalled_link_is_not_held` was the expected failure.

The last rule leaves out the metadata group, and shards with a hung disk, which may only be slow and has the entry already.

**Failed attempt.** A limit of 2 s, also for the metadata, failed two tests in which a request in flight outlasts a partition of 3 s and gets its result. That is worth more than an early 504.

**Cost.** A write with a long `timeout_ms` that is in flight across an outage of over 5 s gets a 504 instead of its result. The clients retry it with its idempotency key.
