# Comparing replicas continuously

A replica that had diverged was found only if somebody asked for digests, which read every byte.

| Option | Outcome |
|---|---|
| The leader puts its hash into later entries | Not built. If the leader is wrong, both right replicas rebuild themselves from it |
| Compare at equal log indexes | Not built. Under load, replicas are rarely at the same index |
| Compare the names of segments | Not built. Builds end at different moments, and a node with little memory splits a merge |
| **Exchange pairs of input hash and output hash** | Kept. Equal inputs with different outputs prove divergence, whenever the pair arrives |

For the log, the input is a running hash of the entries, and the output one of their results and of the content that they
stored. A replica keeps 16 pairs of exponentially growing age, so replicas share one whatever their lag. For a segment, the
input is its records and vectors, and the output the whole file, with postings, codes and lists. Block checksums stand for the
bytes, so this reads two blocks per 1,024 rows.

A node judges only its own replicas, and rebuilds one only if a majority of the voters agrees on another output. Replicas
whose logs differ, as after a rollback, have no input in common, and are left to the rollback detection, which halts the group
and keeps both sides. The metadata group is not compared.

The comparison did not appear among the functions above 0.02% in a profile of the main job. 500 seeds of the simulator
reported no false divergence.
