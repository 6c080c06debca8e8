# Floods of each kind of request (partly open)

The target: under ten times its capacity, a cluster serves 80% of that capacity and refuses the rest with 429. A model that wrote none of the admission code checked it.

Three nodes shared two cores and held 40,000 documents of 200 tenants in 12 shards. The capacity is what 192 clients that wait for their responses got in 3 s (24 for bulk).
The flood had 9,000 connections, and dropped a request if none was free. Compilers ran on the same cores, so the capacity of one kind varied by up to 3.6 times, and a low
one flatters its percentage.

## Fixed: no `mget` was served

Admission counts an `mget` as one request, but it has up to 64 reads in progress. All admitted requests advanced together, and all timed out. Their timeouts never reached
admission control, nor did those of the tenant list, the feed and reads with a token, so they were 503s and lowered no limit.

All of those reads now report their timeouts. An `mget` also waits, in order of arrival, for permits from 4,096 per node.

| Three floods of 10 s, 100 ids, dev builds side by side | Before | After |
|---|---|---|
| Served, % of the capacity | 0, 0, 0 | 87, **63**, **56** |
| 503s | 5,863, 4,256, 5,469 | 0, 0, 0 |

The two changes were not measured apart. Reporting alone cannot act before the first timeout, after 5 s. A plain semaphore would let requests for a lost shard block all others, so those take
no permits, and a batch that stalls for 1 s returns them.

## Open: refusals displace cheap requests

| Kind | Served in 10 s, % (capacity per second) | In 60 s |
|---|---|---|
| Hybrid search | 187 (4,096) | 109 (4,776) |
| Searches, reads and writes mixed | | **62** (6,026) |
| Linearizable search; count; facets | **58**; **64**; 186 | |
| Fuzzy search with highlights | **64** | |
| Scroll | **23** (2,139) | 97 (2,031) |
| `GET` of a document | **27** (31,860), **48** (22,830) | 93 (8,791) |
| `PUT` | **51** (13,865) | 83 (8,146) |
| Bulk lines | **57** (20,300) | 85 (19,067) |
| `PATCH`; `delete_by_query` without a match | **64**; **36** | |
| Feed; tenant list; `GET` of the collection | 84; **74**; 100 | |

Every error was a 429. A refusal is delayed by 0.75 s on average, so 9,000 connections still cause 12,000 a second, and each success earns 2.5 immediate ones. That probably
explains why the cheapest requests lose most; it was not profiled.

Linearizable searches, counts and facets were served at 0 to 16% in the first 3 to 4 s. The probable cause is the unlimited burst of 0.5 s, which admits 5 s of work.

## Fixed: 429 without a majority

At 1,494 requests/s, about a third of the capacity, nodes that kept a majority refused nothing during or after a kill, a pause or a partition. A node without one holds each request until its
deadline, reaches its limit of 640, and answered 254 to 341 requests with 429 in 3 s. They ended within a second of the fault.
See the fixes for [lost shards](lost-shard-refuses-other-tenants.md) and for [the reconnection](reconnection-counts-as-overload.md).
