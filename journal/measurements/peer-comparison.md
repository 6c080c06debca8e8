# Comparing with other systems

## Problem

The first comparison drove raftsearch with `raftsearch bench` and the others with aiohttp, tried four open-loop rates,
warmed up OpenSearch only with searches, and had never started Qdrant. All figures below are single runs on 8 reserved
cores of a machine whose other cores were saturated.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The driver | One per system; or one for all | One for all, so that method and requests are equal. It sends through `httptools` and leaves responses undecoded. It was 80% busy at 49,600 searches/s, and at most 33% busy with Qdrant or OpenSearch |
| The sustained rate | Fixed fractions of the closed-loop rate; or a bisection | A bisection to 7% of that rate, with a second trial after a failure. Single trials at one rate gave a p99 of 92 and 30 ms |
| Equal searches | Trust the translation; or compare answers | The mean hit count of 300 searches is reported. It is equal for four options, and 8.0 against 7.7 for fuzzy, where OpenSearch keeps 50 expansions |
| Indexes for the options | One OpenSearch index for everything; or a second one | A second one. Positions and `index_prefixes` lowered the load from 13,700 to 9,000 documents/s, which would have been unfair to its hybrid row |

## What failed

- **A long warm-up at full load.** Routed OpenSearch rose from 586 to 6,576 searches/s in 60 s, and reached 7,687 in the
  next 4 s. Its compiler threads compete with the saturated search threads. Two thirds of the warm-up now have 4 requests
  in flight; the full-load steps after them rose only from 2,024 to 2,370 (a mix of the five options). With writes, it
  went from 896 to a plateau near 1,700 within 40 s.
- **Building Qdrant's indexes after the upload**, in one segment per shard. The upload took 235 s and the build over 110 s,
  no less than about 350 s with the optimizers running throughout.
- **Reusing idle connections.** Qdrant closes one after 5 s, which lost a request.

Not tried: Qdrant's gRPC interface and custom shard keys, and one LanceDB table per tenant.

A measurement with other scripts gave routed OpenSearch 2,750 searches/s with writes. These scripts gave 1,626 after its
warm-up had levelled off, so warm-up does not explain the whole difference. The rest is unexplained; the machine's load and
`preference=_local`, which the other scripts are not known to have set, were not ruled out.
