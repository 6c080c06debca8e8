# Idle connections took every file descriptor and ended the node

**Found by** a model that tested resource limits, and wrote none of the code.

**Symptom.** Under a hard limit of 4,096 open files, 4,200 idle connections made the node exit at its next WAL segment.

**Cause.** `--max-connections` ignored that limit, and the WAL aborted on any error but a full disk, although a failed `open` leaves
it unchanged.

**Fix.** Clients get at most half of the limit, and a sixteenth for the connections that are answered with 429. The accept loop
enforces the sum. The WAL keeps its directory open, and lets its segment grow while it cannot open the next one.

**Tests.** `tests/test_file_limit.py`, and `appends_and_releases_need_no_free_file_descriptor` with a new fault of the simulated disk.

**Cost.** Under a hard limit below 20,000, a node serves fewer connections than before, and logs a warning at its start.

**Independent test.** A model that wrote none of the fix wrote 100 MB beside idle connections under limits of 256 and 512 files, on one and three
nodes. Idle connections to the peer port could still take every descriptor. Purges then got 504, but no node exited and no write failed.
Their bound ignored the file limit.

**Second fix.** Unfinished handshakes get a sixteenth of the limit, with or without TLS. That alone would let a few idle connections keep peers in the backlog for 20 s each. So while half of
that share is in use, a new connection is closed after 1 s of silence. The test is `test_idle_connections_to_the_peer_port_leave_descriptors_for_clients`, which was an expected failure.
