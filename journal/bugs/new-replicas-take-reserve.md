# The replacement of a dead node took the other nodes' reserves

**Found by** a model that tested the operator's tasks, and wrote none of the code.

**Symptom.** One of four nodes with disks at 77% died. Its replicas were rebuilt until 14 MiB were free, every write got 507, and deleting half
of the documents freed nothing.

**Cause.** Any snapshot could take the space that is kept for rewrites.

**Fix.** A snapshot that adds bytes must leave a headroom of one margin, or for a lagging follower of minus one, as its entries would. Only a
repair, which restores what the node had, may still take the reserve. A node without space also ends its lease, which kept the source's replaced
files and so filled that disk instead.

**Test.** `new_replicas_leave_the_reserve_of_a_small_disk`.

**Cost.** A shard stays short of a replica until its destination has space. Placement does not choose another one.

**Independent test.** A model that did not write the fix stopped one of four nodes whose disks had almost no headroom. The rebuilds waited.
One disk counted as full, so some shards refused writes. After deletions all replicas were rebuilt, with every remaining document.
