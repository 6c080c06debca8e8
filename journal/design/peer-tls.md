# Authentication between peers

## Problem

Whoever reaches the peer port can read and change everything. Peers may be reached through TCP proxies, and nodes are
added and moved without an operator issuing anything.

## Options

| Option | Outcome |
|---|---|
| A certificate per node, checked against the dialed host | Fails through proxies, and each new node needs the authority's key |
| A certificate per node id | Limits nothing: any member can lead a shard and write what it likes |
| A shared secret with a protocol of our own | Cryptography that nobody has reviewed |
| **One peer certificate per cluster, for a fixed name, over TLS 1.3** | Chosen |

Both sides check the name, so an organization's own authority can be used although it issues other client certificates.
The cost of this choice is that one node's key cannot be revoked alone: a leak means new credentials for the cluster.

TLS sits below the framing, in the production network of `runtime`, so the transport's batching also batches TLS records,
and the simulator is unaffected. Handshakes run concurrently inside the listener, with a timeout and a bound, so a client
that connects and stays silent delays nobody.

The provider is `ring`, which builds with a C compiler alone. It has no post-quantum key exchange.

## Cost

`raftsearch bench --documents 200000 --rate 4000 --duration 8` against 3 nodes on 8 cores over loopback, alternating on
the same data. `--credentials` turns on TLS between peers, HTTPS and the check of an API key together; they were not
measured apart. The driver's cores were shared with builds, so the latencies are noisy.

| | CPU µs per search, writes included | Search p50, ms | Search p99, ms |
|---|---|---|---|
| Without credentials | 903, 960, 898 | 1.19, 1.47, 1.37 | 9.7, 11.1, 9.8 |
| With credentials | 970, 1,010, 983 | 1.70, 2.05, 1.70 | 10.4, 18.4, 10.2 |

That is 50–85 µs, or 5–9%, more CPU per search.

A later measurement ran both clusters at the same time, with 4 cores each, at 6,000 searches/s and with a stored key: 25
to 48 µs, or 5–10%, more. The p50 was 4.5, 5.3, 4.5 and 4.6 ms with credentials, and 3.3, 5.0, 2.9 and 3.1 ms without, at
about 80% and 75% of the cores.
