# Tenants' changes of synonyms starved each other

**Found by** a model that tested client histories, and wrote none of the code.

**How it showed.** With 32 clients on each of three nodes storing their own tenants' synonyms, 23,158 changes succeeded through the metadata
leader and 147 through the others, where 35 failed after 30 s.

**Cause.** Any tenant's change outdated every other planned one, and the leader always plans on the newest state.

**Fix.** At cluster version 3, only a change in the same one of 1,024 buckets of tenants does. Dropping the condition was rejected, because a
proposal that ended as `outcome_unknown` could then undo the tenant's next change.

**Test.** `change_is_outdated_only_by_its_own_tenant`.

**Cost.** 8 KiB of metadata state.

**Independent test.** A model that did not write the fix ran 16 clients on each of three nodes for 12 s. The nodes finished 4,695, 4,209 and 4,237
changes, and none failed. [Aliases still starved](alias-changes-starve.md).
