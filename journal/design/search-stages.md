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

## Measurements

Three nodes and the driver shared 4 cores of a machine that was compiling on all of its cores. The release build had no link-time optimization.

- **The main job on 1M documents,** once, at 1,000 searches/s for 40 s: no wrong answer in 42,850 responses, 43 brute-force samples and 36 digests. The median search took 2.4 ms on its node, of which `gather` took 0.5 and `confirm` 1.3.
- **The cost,** from 126,000 `perf` samples of that run: the recorder's own functions have 0.15% of the nodes' CPU time. All histograms have 0.3%, all task-local scopes 0.3% and all reads of the clock 0.8%,
  and the recorder is one of several users of each. So it costs between 0.15% and 1.6%. No build without it was compared.
- **Digests beside 1,500 searches/s** on 300,000 documents, alternated three times: one comparison took 3.2 to 3.7 s with 0.5.0, and over 6 s now. The effect on the searches' latency was lost in the noise:
  their p99 during the digests was 14, 116 and 28 ms before, and 34, 56 and 30 ms now, but 29 to 77 ms without any digest.
