# A clone under its original's device number replaced the original

**Found by** a model that tested [the fix for nodes that move together](moved-founders-split-cluster.md), and did not write it. That fix caused it.

**Symptom.** A volume was unmounted and copied, and the copy was mounted first. Its three founders, whose settings named only each other, dialed the original
cluster's fourth node. The original founders then quarantined their data at their next start, and their cluster stayed red.

**Cause.** The kernel gives a new disk the lowest free device number, so the clone had its original's boot id, device and inodes.

**Fix.** The mount identity also has the disk's sequence number from sysfs, which a kernel never reuses, and the file system's id, for snapshots
without a block device of their own. Only ext4 on loop devices was tried.

**Test.** `test_clones_under_the_device_number_of_their_originals_do_not_replace_them`.

**Cost and limits.** Nodes that move together look like clones after their disks were attached again. There is no sequence number before Linux 5.15 or
without `/sys`, and a virtual machine that was cloned with its memory has the same one. The test's case without `/sys` is an expected failure.

**Independent test.** A model that wrote none of the fix started clones of three founders beside two joined nodes, after a kill and after a power loss. They did not
join within 15 s, and the originals returned with all documents. Founders that only changed their addresses rejoined.

[A later rule](rule-identity.md) closed what this fix left open.
