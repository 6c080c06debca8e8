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
Dates inside JSON Lines stay as they were typed.

## Export

Scrolling one tenant after another took 29.7 s for 400,000 documents in 9,000 tenants, mostly waiting for one
linearizable request per small tenant. Fetching the first pages of 16 tenants at once took 11.8 to 13.8 s.
