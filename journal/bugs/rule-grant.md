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
| At the upgrade, refuse the keys of every cluster that has ever been recovered | The version rises by itself, so that would stop all tenants without warning. The changelog asks for a check instead |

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

The encoding of version 3 has no field for confirmations, and nodes of 0.3.0 must apply every entry with the same result. So the recovery stores a marker, as an API key that no secret can name,
before its last entry. Until that entry, the unfinished epoch refuses the keys. Each later creation or confirmation stores one more marker, and the raise converts them.

| Alternative, none of which was built | Why not |
|---|---|
| Let the recovery raise the version | It would end the rollback, and refuse survivors with the old binary |
| Refuse all keys at version 3 after any recovery | A cluster that 0.3.0 had recovered long ago would stop all tenants during its rolling upgrade, with no way to confirm a key |
| A file beside the metadata | A node that joins later would lack it |

`test_revoked_key_is_refused_after_a_recovery_during_an_upgrade` was the expected failure. It now also confirms and creates keys while the version is held, and checks them after the raise.
