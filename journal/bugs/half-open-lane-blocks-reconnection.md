# A half-open connection blocked its own replacement

**Found by** a model that checked histories, and wrote none of the code.

**Symptom.** After a reset of 50 ms that only one side saw, two healthy nodes ignored each other for up to 15 s.

**Cause.** The connection that the lower node had dialed always won against the higher node's, also when the higher node had already lost it.

**Fix.** It wins only during its first 500 ms. A node dials only a lane that it lacks, so a later connection shows that the old one is dead.

**Test.** `connections_that_only_the_higher_node_lost_are_replaced_at_once`.

**Cost.** Simultaneous dials that are more than 500 ms apart can cost one more reconnection.

**Independent test.** A model that did not write the fix reset one node's connections from one side, in series of six faults of 50 ms under load. With three replicas,
no request to another node failed, and health was green 1 s later.
