# One damaged byte at the end of a chunk file stopped an only replica

**Found by** a model that tested the storage fixes, and wrote none of them.

**Symptom.** The last byte of a `deletions-` or `versions-` file was flipped under a running node. After the next digest the shard was
unavailable for good, although it had served until then.

**Cause.** Parity does not cover a file's last block, which has its directory. An open segment has a second copy in memory, but chunk
files are not kept open, and a new checkpoint does not write them again.

**Fix.** A chunk's name has the hash of its records. Loading and verification find the prefix with that hash, and write the file again in
place. Files without parity are still repaired from a peer.

**Test.** `test_only_replica_repairs_the_last_block_of_its_chunk_files`.

**Cost.** One hash for each byte of a damaged chunk.

**Independent test.** A model that wrote none of the fix damaged a byte or a block of a chunk file 60 times, mostly the last block, before a digest or
a restart. Each file was repaired byte for byte.
