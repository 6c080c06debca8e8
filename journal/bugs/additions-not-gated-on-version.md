# Two messages and a file did not depend on a version

**Found by** a model that reviewed compatibility. No failure was observed.

**Cause.** `GetProgress` and the new request for a revocation vote went to every peer, and `removed-node-ID` is written at every cluster version.

**Fix.** The messages go only to peers whose greeting states version 3, so an earlier release receives only its own formats. The cluster
version is the wrong gate for all three, because none of them changes what an earlier release reads:

| Addition | If it waited for cluster version 3, a held cluster would |
|---|---|
| `GetProgress` | Report 0 as every kept version, and [force pairs that repair themselves](recovery-plans-wrong-groups.md) |
| The vote request | [Renew key leases](revoked-key-accepted-by-false-majority.md) by an outdated member list |
| `removed-node-ID` | Let a [drained node](drained-node-joins-again.md) run for ever once its peers are gone |

**Test.** `tests/test_held_version.py` uses each in a mixed cluster, and starts release b27c869 beside the file. Since that release
tolerated the ungated messages, these tests show the compatibility, not the gate.

**Cost.** None.

**Independent test.** A model that wrote none of the fix ran revocations, a forced recovery and a downgrade in four clusters that mixed this release with each
earlier one. No document was lost, and no node accepted a revoked key. It did not inspect the messages.
