# A cluster at version 3 keeps six losses and leaks

**Found by** a model that reviewed the journal, and wrote none of the code.

**How it showed.** By reading the journal. At cluster version 3, a keyed retry could apply twice or write purged text into the log again, a backup could include a half-merged collection, a node of 0.3.0 deleted by its old rules and accepted a revoked key, the rollback guard was incomplete, and a forced recovery stored no plan. A node that was cut off while the version rose refused every read, even a `local` one.

**Cause.** Each fix needs a format of version 4, or a peer that has it. A rolling upgrade from 0.3.0, and a hold, served clients without them.

**Fix.** `FormatVersion::OLDEST_SERVED` is 4, by [the same rule](rule-versions.md) as before. This removed the ranking of version 3 from the coordinator and the index, its forwarded searches, the issuing of its cursors, and the restore without a job. The history checker no longer excuses a ranking during an upgrade.
A node of 0.4.0 that holds version 3 can still call an upgraded one, which answers `NeedsVersion`, and so makes that search run by the rules of version 4.

Versions 4 and 5 differ for reads only in `name:*`. So a node that may have missed the rise confirms the version only for a search with the `query` syntax or `$text`.

What reads old data stays: the checks of old cursors and hashed tokens, the marks of old restores, and the key markers. So do the checks of the *metadata's* version before a creation, because a forced recovery can return the metadata to version 3 for a moment.

**Tests.** The cases of version 3 in `test_old_cluster_serves_no_client_while_a_lost_member_keeps_its_version_from_rising` and `test_single_upgraded_node_of_an_old_cluster_names_the_procedure_and_can_be_rolled_back`, and `test_upgraded_node_serves_once_the_previous_release_ends_its_hold_of_version_3`. Tests of mixed clusters now use 0.4.0, and those of old data write it with 0.3.0 and then restart. The exact scores of the old archives are now compared with those that 0.4.0 gives. Tests that only asserted the refusal of a feature at version 3 are deleted.

**Cost.** An upgrade from 0.3.0 is now an outage, unless it goes through 0.4.0.

**Open.** A forced recovery that is needed during such an upgrade, before the version has reached 4, still stores no plan. Storing one would make the recovery raise the version past the step that records the keys' markers. That was not tried.
