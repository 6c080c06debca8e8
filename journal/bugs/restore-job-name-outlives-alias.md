# A restore job's name reached a collection that its alias had left

**Found by** a model that tested API keys, and wrote none of the code.

**How it showed.** Keys that were limited to the alias `current` read and deleted documents of its former collection through `current@job1`.

**Cause.** Every route accepted a job's name, and resolved it without asking whether the alias still named that collection.

**Fix.** Only the five routes that `restore` uses accept the name, and only with `admin`. It resolves only while its name or alias means that collection.

**Test.** `test_job_name_serves_only_a_restore_and_only_until_its_alias_moves`.

**Cost.** A program that wrote single documents through a job's name must use `bulk`.
