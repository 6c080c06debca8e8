# The stages of every search

## Problem

To learn that a search at full size waits 14 ms for its last node, a patched build had to log every 53rd search ([the table](../measurements/full-size-baseline-of-version-5.md)).
An operator had only `took_ms`, and a slow search's line named no cause.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| Which searches are measured? | All. A search is known to be slow only at its end, and a failed one matters most | Only those with `profile`: the log and the histogram would have nothing |
| How does the trace reach the HTTP handler? | A task-local recorder, like `RequestProgress` | A field of the response: errors have none, and seven layers can repeat a search |
| How is time attributed? | The search *enters* a stage, and is in exactly one at any time. So the stages add up, also across repetitions, hedges and errors | A timer around each step: a dropped future loses its time, and gaps belong to nobody |
| A forwarded search | The owner of the slot appends its trace to its reply from version 6, and the entry node divides `forward` by it | Not forwarding a search with `profile`: it would show a path that other searches do not take, without the slot's wait |
| `cpu_ms` | The calls' run times, plus the coordinator's computing stages | A CPU clock, which costs a system call for each poll |

`profile` therefore changes only the response. `raftsearch bench` sets it in one search of 50, and `benchmarks/time_table.py` combines those with each node's samples.

## Digests

A comparison of digests used every thread for builds, gave no way to searches, and went on for up to a minute after its client had left. It now pauses as a merge does, takes at most half of those threads, and is a
leased call, which ends on every node with the client's connection.
