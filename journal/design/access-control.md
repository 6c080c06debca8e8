# Access control

## Problem

A help desk hands keys to its customers' front ends. Such a key must learn nothing of another tenant, a check must not
add a round trip to a search, and a route that somebody adds later must not be open by accident. A developer's cluster on
loopback has no keys, but runs beside a browser.

## Where keys live

| Option | Outcome |
|---|---|
| Signed tokens, checked without state | No revocation, unless a list is replicated anyway |
| Ask the metadata leader on each request | Revocation is instant, but each search pays a round trip and fails without a metadata majority |
| **Hashes in the metadata group, read from the local replica** | Chosen |

Only an unknown id makes a node catch up with the metadata leader, so a new key works at once everywhere.
A creation carries its proposer's index, because a late duplicate would otherwise restore a key that
was revoked in between.

Secrets have 128 random bits, so one SHA-256 is enough; a password hash would cost more than the search.

## Revocation on a node that is cut off

At first such a node accepted a revoked key until it reconnected, and could serve it `local` searches, or any search if it
still reached the shards' majorities.

| Option | Outcome |
|---|---|
| Refuse stored keys without contact to the metadata group | Three failed voters of 90 nodes would stop every client, although shards must keep serving without that group |
| Send the revocation index with every vote | Covers validated searches only |
| **A lease of 5 s, renewed by the metadata group or else by a majority of all nodes** | Chosen |

A revocation returns after a majority of all nodes has it and the lease has passed, or sooner if all have it. Any majority
that renews a lease then contains a node that knows the revocation. A request pays one atomic load and one clock reading,
and a node one ReadIndex per second while keys exist. The price: with two of three nodes down, `local` searches need
`admin-key`.

## Versions as a side channel

A version must be the write's log index, so two versions give the shard's write count in between. Encrypting tokens would
hide nothing while versions are returned, and padding the log with empty entries only adds noise. It is documented
instead. The messages of 429 responses had counts of the node's requests in progress, which were removed.

## Where checks live

A middleware that guesses the permission from the path cannot see a tenant in the body. Each handler therefore extracts
the caller and states what it needs. Tests walk the generated OpenAPI document and send every route a missing key, a key
of another collection and a key of another tenant, so a route without a check fails them.

Side channels that needed their own rule:

- A bulk request's idempotency key spans a shard, so one tenant could detect or block another's. It is prefixed with the
  API key's id.
- `include_positions` shows the write rate of every shard, and is refused to a tenant's key. Versions still show that
  of single shards, which is inherent in a version that is a log index.
- A document that a key's filter hides gives the same 404 as an absent one, and `similar_to` is refused.
- A filter cannot be enforced on a write without reading the document at apply time, so such keys are read-only.

## Browsers

Bodies are accepted with any `Content-Type`, so a cross-site `text/plain` POST would write without a preflight. A node
without credentials compares `Origin` with `Host`. That alone misses DNS rebinding, where both are the attacker's name.
Allowing only `localhost` and addresses would break clients that use the machine's own short name, so the rule refuses
exactly the names that the public DNS can resolve: those with a dot.

## Slow clients

hyper's header timeout also runs while a keep-alive connection is idle, so a value that stops slow senders would close
healthy pooled connections, and it does not cover a client that never reads. Each connection instead has one phase and
one deadline, which a timer checks once a second. A request costs no timer.

[peer-tls.md](peer-tls.md#cost) has the cost of keys and TLS.
