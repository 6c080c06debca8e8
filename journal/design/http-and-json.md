# HTTP and JSON

## Problem

25,000 searches/s on 8 cores leave about 300 µs of CPU per search, writes included. HTTP and JSON should take about
15 µs of that. A bulk load of 100,000 documents/s is 140 MB/s of JSON, which must not stall the async workers. Errors
must still name the field and the value, and no input may reach a log that a replica cannot decode.

## Measurements

The request is a hybrid search with 64 dimensions and a filter. The response has 10 hits with 500 bytes of text each. A
bulk line is 1,400 bytes. The machine was shared and busy, so the table has the minimum of 300 batches, over three
alternating runs; single runs were up to 60% slower.

| Change | Before | After |
|---|---|---|
| Parse vector components as `f64` and round: decode a search | 2.56 µs | 2.10 µs |
| The same: decode a bulk line | 3.84 µs | 3.07 µs (455 MB/s) |
| Scan texts for escapes 32 bytes at a time: encode a response | 5.59 µs | 3.76 µs |

A whole request over loopback, against a node that returned a fixed response, took 15 to 20 µs of user time and 14 to
21 µs of system time on the busy machine (32 connections). Before the two changes it took 17 to 22 µs of user time. The
kernel's one read and one write are half of the cost, and the profile of the rest is flat: no function of hyper or axum
exceeds 0.5%.

## With cold caches

Those figures hid most of the cost. Between two requests of a real node the index evicts the code and the connection's
state, and each stage then takes 3 to 5 times as long. Shares of the nodes' profile in the 12-shard benchmark:

| Change | Stage | Before | After |
|---|---|---:|---:|
| Append keys and stored metadata without `serde` | Encoding | 4.4% | 2.1% |
| Read one byte of each line of the hits' texts first, so that the cache misses overlap | Encoding | 2.4% | 1.9% |
| A search with a plain URI skips axum's router and extractors | Server and axum | 4.7% | 5.0%, but see below |
| Poll a connection's timeout and stop signal only when they were woken | Connection | 1.0% | 2.0%, so no gain was seen |
| **Not kept:** read small requests with `httparse`, without hyper (`experiments/http-without-hyper`) | All of HTTP | 10.4% | 8.1% |

Each pair is from one profile of each version, without the segment builds. Rows 1, 3 and 4 compare profiles between which the other stages
also became cheaper; scaled by the cost of decoding the request, which did not change, skipping the router saved a fifth of its
stage, or about 1% of a search.

**Wrong guess:** hyper and its glue had 37 µs, and I expected a loop of our own to save 27 of them. It saved 8. Most of
that time is the first touch of a connection's memory and of the code, which any server pays. 2% does not pay for a second
HTTP implementation.

## Other request sizes

One client, one request at a time, three nodes on 4 cores of a loaded machine, commit `9249ee9`. The CPU time is that of all
nodes, and includes about 0.5 ms of wake-ups and idle work per request.

| Request | Request bytes | Response bytes | p50, ms | CPU, ms |
|---|---:|---:|---:|---:|
| Hybrid, `limit` 1 | 1,400 | 700 | 0.8 | 0.7 |
| `limit` 100 | 1,400 | 65,000 | 1.0 | 0.9 |
| `limit` 1,000 | 1,400 | 651,000 | 3.5 | 3.5 |
| `limit` 10,000 | 1,400 | 6.5M | 32 | 29 |
| 768 dimensions, with 6 / 17 digits | 8,000 / 15,900 | 6,600 | 0.7 / 0.7 | 0.6 / 0.6 |
| 768 dimensions, `limit` 100, `include_vector` | 15,900 | 904,000 | 6.5 | 6.0 |
| 1,000 terms | 6,900 | 6,600 | 5.7 | 5.4 |
| 10 / 100 hits of 100 kB | 1,400 | 1M / 10M | 1.2 / 15 | 1.1 / 9.7 |
| 100 hits of 100 kB, with two escapes per word | 1,400 | 17M | 98 | 72 |
| Put of 500 bytes, with 64 / 768 dimensions | 1,900 / 16,300 | 80 | 2.6 / 3.6 | 1.9 / 2.0 |
| Put of 1 MB of text | 1M | 80 | 27 | 44 |

Time grows in proportion to size. The largest responses were encoded on a worker, which then served nothing else for up to
70 ms, so those with more than 512 KiB of documents now go to the compute pool. Parsing floats is no problem even at 768
dimensions, and another parser was not tried.

## Decisions

- **serde_json with borrowing structs.** One struct per form serves the server, the client and the OpenAPI schema. Only
  the response to a search has an encoder of its own, which a round-trip test ties to the struct.
- **Fast strings through the formatter.** serde_json scans each string byte by byte before its `Formatter` sees it, which
  was the largest entry of the profile (13%). Bytes reach the formatter unscanned, so document text is serialized as
  bytes and our formatter writes it as a string.
- **`f64` first.** The fast path of `f32` parsing covers 7 digits, but a shortest `f32` has up to 9. Rounding twice is
  wrong where the `f64` lies exactly between two `f32` values (`7.038531e-26` is such a case), so those are parsed again.
- **Error paths on a second pass.** Tracking the path allocates for each key. Only input that has failed is parsed again
  with tracking.
- **Metadata is checked as text first.** Size and depth are measured before a tree exists, because a tree is up to 16
  times larger than its text. It is stored as sorted compact JSON and spliced into responses.
- **Lingering close.** A 413 is sent as soon as `Content-Length` is seen. Closing then would reset the connection, and a
  client that sends its whole body first would see a broken pipe instead of the error. The server discards input for up
  to 10 s.
- **Large bodies** are parsed on blocking threads, on at most half of the cores, and hold a reservation of their size
  until the response. Bodies up to 64 KiB skip both.

## A wrong guess

With the `raw_value` feature, `serde_json::Value` treats a first key `$serde_json::private::RawValue` as embedded JSON,
with a fresh depth limit. Sorting can move such a key to the front, so metadata that parsed at the API could fail to
parse on every replica. I first checked the normalized text for the key. That misses a key that was already first, which
is expanded and disappears. Untrusted objects now go through a visitor that refuses the prefix.

## Limits that did not hold

I assumed that a limit on the body's size bounds a request's memory. Sending bad input to a three-node cluster and
reading each node's peak resident size showed otherwise:

| Request | Before | Now |
|---|---|---|
| A 30 MB search whose `sort` has 2.5 million elements | About 600 MB more before its 400 | 413 from a scan of the text, with no growth |
| A 5 KB `mget` that names one 1 MiB document 1,000 times | A 1 GB response, and 1.9 GB more | 413 after 128 MiB, and 180 MB more |
| A search whose hits hold 300 MiB | 200 through the shard's node; through any other, 503 at the deadline, because the reply exceeded a frame | 413 |
| A 2 MB bulk request of a million malformed lines | 470 MB, while it reserved 2 MB | It reserves 130 MB; of 64 at once, 2 ran and 62 got a 429 |

Of 64 simultaneous bulk requests of 30 MB, 9 ran and 55 got a 429. Each node peaked at 1.7 to 2.1 GB, replication and
indexing included, so the 256 MiB of reservations stand for several times as much memory.

One minute of random but well-formed writes and searches with extreme values (17,800 requests) gave no 5xx and no panic.
