# The second release's `reembed_documents` copies nothing into a target that was emptied at version 3

**Found by** a model that ran programs of b27c869 on upgraded nodes, and wrote none of the code.

**Symptom.** After `delete_tenant` on the target, a new copy returned normally with 0 of 1,000 documents.

**Cause.** That client sends the source's versions as `external_version`, and ignores conflicts. From version 3 on, a mass deletion keeps external versions.

**Not changed.** A node cannot tell these writes from the delayed ones that the rule must refuse, so that no deleted document returns. The current client does not use external versions for its copies.
The changelog now has the upgrade step: give the earlier client a new target. It has no test, since the node's answer is right.

**Cost.** That program breaks, without an error, until its client is upgraded.
