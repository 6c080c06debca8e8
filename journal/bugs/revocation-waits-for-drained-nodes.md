# A revocation waited for drained nodes

**Found by** the simulator, in about 1 of 1,000 seeds.

**Symptom.** With one member down and another drained, every revocation ended as 504.

**Cause.** It needed a majority of each [earlier member list](revoked-key-accepted-by-false-majority.md), and drained nodes left before the lists were cleared.

**Fix.** Half of a list suffices, since that intersects every majority. A running node is removed only while no earlier list remains, so a
majority of the other members is half of the one list that its removal adds.

**Test.** `revocation_needs_no_drained_node_while_a_member_is_down`.

**Cost.** Drained nodes leave one at a time, each after the next clearing of the lists, which is tried every 0.2 s.

**Independent test.** A model that did not write the fix revoked a key during each of 10 joins and drains, with a member paused. Each
returned and held. After a forced recovery of one node of three and three joins, a revocation ended as 504 until the lost nodes were
drained.

Another such model revoked a key with one of five real nodes down and one drained. That took 5.5 s, and the other three refused the key.

The wait for lost nodes has [its own fix](revocation-and-lost-nodes.md).
