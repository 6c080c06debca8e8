# Clients and import

## What a client reports after several attempts

A refusal speaks of one attempt. A client that returns its last error says "not applied" after an attempt that timed out
and did commit, and a retried bulk request can hide lines that committed the first time. Both clients therefore keep,
for each operation, the outcome that says the most: not sent < refused < unknown < rejected by the state machine <
committed. A single write is a bulk request of one line.

## One Python implementation for two clients

| Option | Outcome |
|---|---|
| Write both clients | The retry rules exist twice |
| Generate the synchronous one from the asynchronous one | A build step, and generated code in the repository |
| Run an event loop inside the synchronous client | Breaks in notebooks, which already have one |
| **Calls are generators that yield attempts and delays** | Chosen. Each client adds about 20 lines of I/O, and `ParamSpec` keeps the signatures typed |

## Python's speed

| Client CPU time, one run | `json` | Vectors through orjson |
|---|---|---|
| Bulk write per document, 64 dimensions | 72 µs (8,900/s) | 14 µs (28,300/s) |
| The same with 384 dimensions | 263 µs (2,700/s) | 36 µs (14,100/s) |

Only vectors go through orjson, because it writes NaN as null, and null in a patch removes a key. A search's remaining cost
is httpx. Without `sniffio`, a fifth of an asynchronous request's profile was failing imports of it.

## Concurrent Python calls

500 searches under `asyncio.gather` all failed after 25 s, with the client busy in httpx's pool. A semaphore in front of the
pool keeps its queue empty. The guess that the pool's own size, 100, would do as the limit was wrong:

| Limit | Seconds for 500 searches, three alternated runs on a busy machine |
|---:|---|
| 8 | 1.09, 1.00, 0.79 |
| **16** | 1.64, 1.34, 1.37 |
| 32 | 2.46, 2.43, 2.16 |
| 100 | 6.48, 6.30, 5.59 |

Nearly all of it is the client's CPU time. 16 leaves room for a network's latency and for slow calls. A permit covers one attempt, not
a call, so that calls which back off from a dead shard do not hold up others. The retry timeout therefore starts at the first failure.

## Proxies

Any response without the API's error body used to count as an unknown outcome, so an import behind nginx's default limit of
1 MiB retried one request for two minutes. A proxy's 3xx or 4xx is now a refusal. Its 413 cannot simply become `too_large`:
that ranks as a rejection by the state machine, and hid an earlier attempt's unknown outcome in a test. Bulk writers halve
their request size after each 413; a fixed small size would slow everybody else and still miss some limit.

Escaping `..` as `%2E%2E` does not help, because a proxy decodes a path before it normalizes it. Such ids travel in the bodies
of `bulk`, `mget` and `delete_by_query`, which every release has.

## Import

- **Order.** Concurrent batches let an earlier row overwrite a later one of the same id. One batch at a time is safe but
  leaves the cluster idle between batches. A batch now waits only for batches in progress with which it shares a key.
- **JSON Lines values are copied unparsed.** The reader needs only the id and the tenant; the server checks the rest.
- **CSV types belong to columns.** Typing each cell would make `12345` a number and `A123` a string in one column, and a
  filter would silently miss one of them. Where a sample has two readings, the import stops before it writes.
- **Line numbers.** The `csv` crate's record position precedes blank lines and the LF of a CRLF, so it was off by two in
  a test. The first line is counted back from the record's end.
- **An unclosed quote** makes that crate take the rest of the file as one cell, without an error. A marker line is
  appended to the input; finding it inside a cell is the error.

Running 134 variants of two sample files, as spreadsheets and editors save them, found two silent misreads, which are now
rejections: ids that a data frame wrote as `1001.0`, and a `Total` row. A second run, with 130 variants, found that
dates saved as a spreadsheet's serial numbers became numbers, and that five spellings of dates were refused although only
one reading fitted the column. The first now stops the import if the column is named like a date, and the others are read.
It also showed that `%Y` reads `24` as the year 24. A decimal comma still needs `--type`, because `12,15` may be a list.
Dates inside JSON Lines stay as they were typed. [import-formats.md](import-formats.md) replaced the sample with a full pass.

## Export

Scrolling one tenant after another took 29.7 s for 400,000 documents in 9,000 tenants, mostly waiting for one
linearizable request per small tenant. Fetching the first pages of 16 tenants at once took 11.8 to 13.8 s.
