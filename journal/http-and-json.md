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
exceeds 0.5%. I had expected axum's routing to be worth replacing; it is not.

## Decisions

- **serde_json with borrowing structs.** One struct per form serves the server, the client and the OpenAPI schema. A
  hand-written response encoder would save perhaps 2 µs more, but would define each form twice. It was not built.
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
