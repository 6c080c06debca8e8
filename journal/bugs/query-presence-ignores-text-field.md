# `NOT note:*` matched every ticket

**Found by** two models that tested daily use and the public reports of other systems, and wrote none of the code.

**Cause.** `name:*` tested only the metadata key, because no term stands for a field.

**Fix.** It also has a text condition with the field and the empty term, for which a replica reads the field names of each remaining row. A segment remembers a name that it lacks.
An empty prefix would have needed no new code in the replica, but reads every position of the tenant.

**Test.** `test_forms_have_their_usual_meaning`, on fields and chunks.

**Cost.** On 300,000 tickets in one shard of a development build, a count of `subject:*` took 164 to 174 ms. `NOT assignee:*` took 175 ms once, and then 4 to 5 ms.
Below cluster version 5, [every replica tests only the key](earlier-replica-judges-deletion.md).
