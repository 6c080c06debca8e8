# Nodes that moved together did not reach the other members

**Found by** a model that tested the checks of a start, and wrote none of them.

**Symptom.** Three founders got new addresses at once. They and the two joined nodes reported each other as down, until those were
restarted with a founder's new address in `--join`. Release b27c869 reconnects.

**Cause.** The founders' settings name no known member, so they counted as [clones](changed-addresses-need-no-confirmation.md) and dialed no stored address.

**Fix.** Identity files of version 3 store the kernel's boot id and the directory's device. If both are unchanged, and so is the inode, these are the
files of the last start, and no original runs elsewhere. The node then dials the stored addresses. It still first waits for a member at a configured
address, because the settings may be another cluster's.

**Still open** for directories that were also copied, and after a reboot. They have the same files and settings as a partial clone. The log now names the remedy.
Two rules were rejected. Dialing once no original answers lets a restore drill replace stopped originals. `/etc/machine-id` is equal in a cloned virtual machine.

**Tests.** `test_founders_that_move_together_reach_a_member_that_has_not_moved`, and the expected failure
`test_copies_of_all_founders_reach_a_member_that_has_not_moved`.

**Cost.** About 45 bytes in each identity file.

**Independent test.** A model that wrote none of the fix ran restore drills on block-level clones. Running originals were unharmed, but
[a clone that got its stopped original's device number replaced it](clone-reuses-device-number.md).

[A later rule](rule-identity.md) closed what this fix left open.
