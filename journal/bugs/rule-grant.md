# A key whose grant the cluster cannot prove is refused

**Problem.** On 0.3.0, a revoked key counted documents after `recover` had kept metadata from before its revocation. A key with the filter `{"owner": null}`
counted 2 documents instead of 1 [after two upgrades](upgrade-widens-key-filters.md). Models that wrote none of the code found both.

**Rule.** Such a key gets a 403 with the cause, until an administrator confirms it. The admin key is a file outside the metadata, so one key always works.

## After a recovery

A key is proven for the epoch of the metadata in which it was created or confirmed. The first state of a later epoch therefore refuses it, without a log entry.
The start of an epoch also counts as a revocation for the leases, so a node with metadata of the earlier epoch cannot renew its lease through peers that have the new one.

| Alternative, none of which was built | Why not |
|---|---|
| Mark the keys in the recovery's last entry | They would work until then, and for good after an interruption |
| Delete all keys | Every tenant would need a new secret |
| Collect revocations from the other survivors | Only the lost nodes may have had one |
| Spare the keys if half of all nodes survive and none knows a later revocation | The list of members comes from the same outdated metadata, and the lost nodes may have changed it. It would help large clusters that lose only metadata voters |

## After two upgrades

The raise to version 4 marks a key if its cluster began at version 1, it has the rules of version 2, and its filter has an operand on which those versions differ: null, a timestamp,
or a string in a range. A filter such as `{"team": "a"}` keeps working. A key that was really created at version 2 is marked too, since nothing stored shows its age.

## Cost and tests

A request with a stored key makes two more lookups, in maps that are empty unless one of the two events has happened. That was not timed. A request with an unconfirmed key
asks the metadata group first, as one with an unknown key does, so that a confirmation works at once on every node. Keys are confirmed one request each.

`test_key_whose_revocation_a_recovery_lost_reads_nothing` fails on 0.3.0, as does `test_api_key_gains_no_document_through_upgrades` for both paths through 0.1.0 and 0.2.0.
The first also showed that the new Python method `revoke_key` lacked the header that a deletion needs. A simulator scenario interrupts the recovery right after the metadata's step.

## Independent check

A model that wrote none of the code created 98 keys with different filters, on each of five upgrade paths from 0.1.0 and 0.2.0. No working key gained or lost a document.
On the two paths through both releases, 34 were refused.

- **Fixed, found by reading.** An open request checked only that its key still existed, so after a recovery it could continue, or confirm its own key. On processes, such
  requests failed for lack of a majority before the recovery had ended. The simulator scenario now has one.
- **Fixed later.** A revoked key worked again if the kept metadata was at version 3, also after the version had risen. See the next section.

## At version 3

The encoding of version 3 has no field for confirmations, and nodes of 0.3.0 must apply every entry with the same result. So after a recovery, each creation or confirmation stores a marker,
as an API key that no secret can name. The raise converts the markers.

| Alternative, none of which was built | Why not |
|---|---|
| Let the recovery raise the version | It would end the rollback, and refuse survivors with the old binary |
| A file beside the metadata | A node that joins later would lack it |

`test_revoked_key_is_refused_after_a_recovery_during_an_upgrade` was the expected failure. It now also confirms and creates keys while the version is held, and checks them after the raise.

## A recovery by an earlier release

At first, version 3 refused the keys only if the recovery had stored a marker of its own. The purpose was to spare a cluster that 0.3.0 had recovered long ago, whose tenants would
otherwise get a 403 during its upgrade. But 0.3.0 stores no marker during a rolling upgrade either, so a revoked key worked again on upgraded nodes, and the raise made that permanent.

The exception and the recovery's marker are gone. `get_marked_epoch` accepts only a key's own marker, so the rule is that of version 4, whichever release has run the recovery.

| Alternative, none of which was built | Why not |
|---|---|
| Keep the exception, and warn in the changelog | The leak stays under default settings |
| Refuse the keys only if an upgraded node has seen the epoch rise | It spares a cluster that was recovered long ago, but also its revoked keys. It sees nothing if only the lost nodes were upgraded, or if the upgrade begins a minute after the recovery |
| Accept the keys below version 4, and hold the version until they are confirmed | The revoked key works meanwhile, and the upgrade never ends by itself |
| The new `recover` command refuses an old node | The old command and a plain HTTP request bypass it |
| An upgraded node refuses the recovery calls of an old one | An old survivor can run the recovery without it |
| Spare all keys created after the recovery | Version 3 stores no log index with a key. Those whose entry is still replayed are spared, as described below |

**Cost.** This reverses an earlier decision, and is the one case in which a rolling upgrade needs a step to keep requests working. A cluster whose metadata an earlier release has ever recovered must confirm its keys once. Its replicated state does not show whether the recovery was a minute or a year before the upgrade,
and a lost revocation is a leak in both cases. The first upgraded node can confirm the keys while the others serve, which `test_first_upgraded_node_confirms_the_keys_of_an_earlier_recovery` follows.
`test_revoked_key_is_refused_after_a_recovery_by_the_previous_release` was the expected failure, and its body is unchanged.

**Limit.** A node that still runs 0.3.0 accepts the key until it is upgraded or the key is revoked again. It decides from its own metadata, and it can recover and serve without any upgraded node,
so no new code can prevent that in general.

## Markers that an earlier release omits

A review found two more gaps. A key that a node of 0.3.0 created after a recovery had no marker, so upgraded nodes refused a key that had just been issued.
And a recovery by 0.3.0 did not raise the revocation index, so an upgraded node with metadata of the earlier epoch could renew its lease through peers that had the new one.

An upgraded node now notes in memory the epoch in which it applies a creation, and accepts the key at once. `plan_missing_markers` lists the markers of such keys and of the recovery.
Every upgraded node proposes them, since the leader may be old, and the raise first stores those of its own node. The note never changes the result of an entry, because a node that starts from a checkpoint lacks it.

| Alternative, none of which was built | Why not |
|---|---|
| Add the marker while applying the creation | The state would differ from that of the old nodes |
| Only propose the marker, without the note | The key would get a 403 until that commits |
| Count the epoch as a revocation at version 3, as at version 4 | Old nodes would find every upgraded peer ahead, and could not renew their leases without a metadata majority |

The lease's gap has only a unit test, of the revocation index.
