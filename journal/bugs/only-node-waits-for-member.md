# The only node of a cluster waited for a member

**Found by** a model that tested the fixes of forced recovery and of starts, and then wrote this fix.

**Symptom.** With its own new address in `--join`, it never became ready. Release b27c869 starts.

**Cause.** That address counted as an [unknown peer](changed-addresses-need-no-confirmation.md).

**Fix.** It does not count in a directory without peers.

**Test.** `test_only_node_starts_with_its_new_address_as_the_seed`.

**Cost and limit.** None. With future nodes in its settings, such a node still waits until one of them starts, as another cluster's directory must.

**Independent test.** A model that did not write the fix started block-level clones of a sole founder that named only themselves. Those of a grown cluster
refused writes, and the originals were unharmed.
