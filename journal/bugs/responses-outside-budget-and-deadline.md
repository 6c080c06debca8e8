# Responses were outside the memory budget and the deadline (partly open)

**Found by** models that stressed the limits and tested searches, and wrote none of the code.

**How it showed.** On a node of 2 GiB, 60 `mget` requests reached 2.5 GiB and 600 feed pages 3.8 GiB. A scroll page stalled other
searches for 1.2 s. A large response left 1 s after its deadline, and one of 1 MB waited as long behind log entries. So did the lookup
of an API key. Headers of 160 KiB were accepted.

**Cause.** Each route chose whether and when to reserve memory and to leave the worker. The deadline began after authentication
and parsing, and ended before encoding. hyper checks its buffer's size only between reads.

**Fix.** A route returns its JSON unencoded if it exceeds 256 KiB. One function after the router reserves it, and encodes it in chunks of
512 KiB on a new pool. What is unfinished at the deadline, or beyond 16 MiB, is encoded while it is sent. Failing at the deadline
instead would have refused pages that succeeded before, and cannot be done for a committed bulk request. `mget` reserves each document
as it arrives, and a leader reads a large one on the search pool. Small reservations may exceed a full share by an eighth.

A task-local `RequestProgress` starts the deadline at the request's arrival. A request whose key needs a lookup first reads `timeout_ms`
from its query or a body of up to 256 KiB. A body that waits too long for a thread is `overloaded`.

**Still open.** A `timeout_ms` in any other body is unknown during the lookup, which then takes up to 1 s. Reading such bodies first would let
unauthenticated clients fill the memory for requests. An expected failure of `test_lookup_of_an_api_key_ends_by_the_deadline` shows it.

**Tests.** Those of `mget`, feed pages, deadlines and headers in `tests/test_resource_bounds.py`.

**Cost.** Two threads, and one more per core. A burst of feed pages gets 429 where it exceeded the limit: 567 of those 600, at a peak of 516 MiB.
A large write has less time for its commit, by the time of its parsing. Throughput was not measured.

**Independent test.** A model that did not write the fix tried HTTP/1.0, pipelining, `HEAD`, nginx, slow uploads and downloads, and the header limit without a find. It found [stalled responses](responses-wait-for-each-other.md), [refused reads](large-read-waits-for-searches.md) and [refused gzipped bodies](gzip-ignores-timeout.md).
