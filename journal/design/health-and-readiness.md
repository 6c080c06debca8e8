# Health, readiness and the node's surroundings

## Health

Health asked only whether replicas had once caught up. It stayed green through an apply that stalled for 434 s, through
checkpoints that always failed, and through damage.

The Raft driver now checks each group once a second. The applier cannot check itself, because it is what stalls. A stall is 10 s
without progress while entries wait. Failing builds needed a second condition: the leader then refuses writes, so no entry waits.
The times are counted in driver ticks, so a paused process reports no stall when it resumes.

The problems follow the version 1 report in the same reply, and only if the request asks for them. A new service would have cost a
second call to every node.

## Readiness

A registered node became ready after 3 s, even alone. It now waits for the metadata leader, and until every shard that counts on it
has a ready, voting replica. Checking only the local replicas would not do: an empty disk has none.

Two options were rejected without building them:

- Readiness that drops when the majority is lost would remove every pod from its Service at once, and with them the health route.
- Waiting without limit for a shard without a leader would let one lost shard keep every restarted node out. The wait is 20 s.

## Log output

`eprintln!` panics on a closed pipe, and any write blocks on a stalled one. One thread now writes, from a queue of 1 MiB. Panics and
fatal errors use the same queue, and wait at most 1 s for it. The price is that SIGKILL can lose the last lines.

## Name lookups

The lookup was inside the dial timeout of at most 2 s, so a 5 s lookup never succeeded. Moving it before the timeout would still
have failed the handshake's calls, which have their own deadlines. Lookups now outlive their attempt, and later attempts use the last
result. With `getaddrinfo` delayed by 5 s, three founders were ready after 5.4 s; `67cc5ca` was not after 20 s.
