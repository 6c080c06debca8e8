# Trimmed external versions returned after a restart

**Found by** two models that wrote none of the code: one reviewed the design, and one tested against the project's history.

**Symptom.** After memory pressure and a restart of both followers, the leader acknowledged a put that the followers refused.
It was outvoted and rebuilt, and the put was gone.

**Cause.** `TrimDeletions` advanced the front of the table of external versions within its first chunk. A checkpoint stored the
whole chunk, and a load derived the front from age and capacity alone.

**Fix.**

- No node proposes the entry any more, and a leader refuses it from a node of the earlier release.
- A leader of that release still can commit one. At version 2 it applies as before, and the checkpoint ends with the front's
  offset, which the earlier release ignores.
- The switch to version 3 restores the whole first chunk. Every replica has that chunk, so those that differ already become
  equal. Cutting the chunk at the trim would have needed no offset, but would have prevented this.

**Tests.** `versions_that_version_2_has_trimmed_stay_trimmed_until_version_3`. For the kind,
`reopening_a_checkpoint_at_any_index_changes_no_later_result` (shards) and `reopening_a_checkpoint_at_any_index_gives_the_same_state`
(metadata) apply random logs of every command across all versions. They found no second case.
The finders' two scripts need a trim, so their set-up now fails. The two cases of `test_restarted_followers_reject_the_same_puts_as_their_leader` in
`tests/test_external_versions.py` replace them. With `b27c869`, both fail on a put that is acknowledged and then absent on every node.

**Cost.** Memory pressure no longer frees external versions.

**Limit.** A checkpoint that the earlier release wrote after a trim does not show it. Such replicas may differ until the version rises.

The finders' two scripts wait for a trim, which no longer happens. A model that did not write the fix removed that dependency, and then saw the bug
with `b27c869` and not with the fix. It read the tests above and found them as strict.

**Independent test.** A model that wrote none of the fix let the second release trim, upgraded its three nodes, and restarted the leader six times. At version 3 each
leader refused a put below a trimmed version, and the replicas had the same documents.
