# A forced recovery failed at its last step, and hid what it had forced

**Found by** a model that recorded histories under faults, and wrote none of the code.

**Symptom.** 4 of 126 recoveries ended as 504 within 0.2 s, although every group was recovered. The repeat reported no groups.

**Cause.** The last command was proposed once, possibly before the node knew the recovered leader, and an error discarded the report.

**Fix.** It is repeated until the deadline, and an error names each recovered group with its last kept version.

**Test.** `last_step_waits_for_a_metadata_leader`, in which a voter crashes before that command reaches a log.

**Cost.** A recovery whose metadata group stays without a leader fails only at its deadline.

**Independent test.** A model that did not write the fix recovered 30 clusters that had lost three nodes of five. Each first request succeeded, and
named every group.
