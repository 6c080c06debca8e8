# Starting a copy made the original quarantine its data

**Found by** a model that tested the membership, and wrote none of the code.

**Symptoms.** A clone of an idle cluster, started at other addresses, made up to all running nodes quarantine their data. A copy that had
only waited invalidated its original. A second process with a founder's settings displaced the founder about 8 times per second.

**Causes.** A peer stored the boot of every process that greeted it, unless both its disk id and its advertised address differed from a connected one's.
A clone dialed the addresses in its identity files. A running process took any later boot for proof of its own rollback.

**Fix.**

- A connected peer is replaced only by the process that answers at its address. Any other is refused, and does not start to serve.
- Peers store a copy's boot only after all members have checked it.
- A file copy whose settings name only unknown addresses dials those, and the addresses that it learns there.
- A peer that has already checked a running process can only have met a later copy. The process yields only if most peers have chosen that.

**Tests.** `duplicates.rs` in `recovery`, and `copy_that_only_waited_leaves_the_original_valid`.

**Cost and limit.** A node that changes its address after a power loss waits up to 3.25 s for its old connections to close. Block-level
clones and those of a sole founder needed [a later fix](changed-addresses-need-no-confirmation.md).

**Independent test.** A model that did not write the fix moved file copies of a stopped cluster to other addresses, also with one node of
b27c869, and lost no write. It found [one regression](moved-copy-waits-for-removed-seed.md). It ran no clone beside its original.
