# `backup` exited with 0 although it was incomplete

**Found by** three models that tested backups and commands, and wrote none of the code.

**Rule.** Exit status 0 means that every selected name that existed throughout is stored whole, and had no unfinished merge.

| How it showed | Cause | Fix |
|---|---|---|
| During an interrupted merge, it stored 13,009 of a tenant's 100,000 documents. A later `--keep` deleted the only whole backup | A merge was noticed only in a collection that had been empty | A collection's description names its unfinished restores. The command stores the collection, deletes none of its backups, and exits with 1. A job's backup is never surplus |
| With a key for one collection and one alias, it stored 1 of 101 documents | Such a key could not learn that a name is an alias | The list of collections has the key's aliases of further collections |
| An alias was missing, whose old collection had been dropped during the backup | Aliases were listed only at the start | They are listed again at the end, and a new target is stored too |

A half-merged collection is stored, not left out, because a forgotten job would otherwise stop the backups of all its other tenants.
The list of jobs alone was not enough: a limited key does not see a job that writes under another name.

**Tests.** `test_backup_during_a_merge_fails_and_deletes_no_backup_that_the_job_needs`, `test_limited_key_backs_up_its_aliases_and_notices_a_merge_under_another_name` and
`test_backup_follows_an_alias_whose_collection_is_dropped`.

Three tests of `test_backup.py` expected the earlier behavior: status 0 during a merge, and a refusal for a key with only an alias. They now expect status 1, and a backup of the alias.

**Cost.** Three more requests for each backup.

**A short merge.** One that began and ended while a collection was being read was not noticed, so the backup had some shards from before it and some from after it.
From version 5 on, a collection records the index at which its last merge began, and the command reads the collection again if that has changed (`test_backup_stores_no_half_of_a_merge_that_begins_and_ends_during_it`, which failed before).

**What its tester found.** A model that wrote none of the fix found three variants. Later commands took a half-merged backup for a whole one, so its manifest now marks it (`test_half_merged_backup_is_neither_restored_by_default_nor_counted`). A limited key saw no job that also had another name, so the list of jobs now has its part of those (`test_limited_key_notices_the_jobs_that_also_have_other_names`). Such a key also lost an alias that left a dropped collection; the backup then stores every new name, which only the finder's script checks.
