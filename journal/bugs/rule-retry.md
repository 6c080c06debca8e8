# A record lives for its promised time, and is consulted before anything is logged

**Found by** models that wrote none of the code. Another model built the rule. Each case below showed on release 0.3.0.

| Case | Test |
|---|---|
| A retry wrote purged text to the log | `tests/test_retry_records.py`, and `repetitions.rs` of the shard's tests |
| The drop of an alias's former collection doubled a retried append | `tests/test_retry_records.py`, `dropped_collection_answers_retries_through_its_alias_until_the_retention_ends`, and the simulator's `collection` check |
| A keyed bulk line kept a dropped collection's result | `test_keyed_bulk_request_reports_a_line_that_fails_after_a_drop` |
| After 66,240 `begin_copy` calls, a retried tenant deletion destroyed a later document | `result_outlasts_an_upgrade_and_any_number_of_requests_until_it_expires`, `caller_that_fills_its_share_of_the_results_is_refused_until_they_expire` |
| Behind nginx without `Server`, the clients denied an applied write | `tests/test_retrying_proxy.py`, `a_refusal_through_nginx_is_an_unknown_outcome_without_its_server_header` |
| A node whose clocks stopped during a suspension served an old request | `tests/test_hidden_suspension.py`, with libfaketime in place of a hypervisor |

The fixes of the bulk request, the clients and `begin_copy` hold at once. The others need cluster version 4.

## Purged text

The leader reads the shard's tables of attempts and keys, and removes the operations that have a result. It logs the rest with the hashes that identify the write.
No record changed, so records are as easy to partition as before.

| Rejected, unbuilt | Reason |
|---|---|
| Answer from the table without an entry | A retry under another name must add that name to the record, a partly applied bulk request has new lines, and only entries advance the time that expires keys |
| Let the coordinator ask first | One more round trip for each first attempt |

**Cost.** A keyed entry has 4 more bytes, so that the leader finds its identity without decoding a document. The check of a first attempt of 2 KB against 20,000 keys took
3.0 to 3.4 µs with a key and 0.32 to 0.34 µs without, in three runs of the `dev` profile on a busy machine. No release build was measured. The tables are now behind a lock,
and a retired shard no longer copies them.

## Drops

A drop keeps the generations that an alias has left under hidden keys. The first plan was to commit a reindex's retirement and a purge. Two things in the code spoke against it: an exhausted disk admits
only a drop entry, and a forced recovery takes a retired replica as proof of a reindex. So one drop entry of version 4 removes the documents, and any replica then answers lookups.
An alias that the drop itself removes counts as having left, because "drop, then point the alias elsewhere" doubled the append too.

The simulator's new check first ran at version 3 as well, and there found the old bug in 15 of 80 seeds.

**Cost.** The empty shards stay for about 15 minutes. They count in health and with 64 KiB a replica in memory, and each is one more call for a keyed write through the alias.

## Bulk requests

A request stays in its collection once a shard may have evaluated a line. Binding it at the first line that it *sends* would refuse the ordinary request of a node that has only missed a drop.
A request without any effect starts over, which replaced the code that checked rejected lines again. The clients had the same bug across their retries, and now discard earlier results that a retry contradicts.

## Metadata results

Results expire with the moves of aliases, by one command. The share is checked before a request has any effect, and applying an entry never refuses a result.
A fixed share would be too small for one busy key or unbounded for many, so a caller may use as much as is still free. Mass deletions have their own share, so that they cannot block a drain
in a cluster without API keys. `begin_copy` needs no record and takes none. Results are in chunks of 32 KiB, because each request used to copy all 2 MiB.

Of 132,000 keyed deletions in 85 s, 131,084 succeeded and 916 got 429. An earlier deletion kept its result, also after a restart, and an alias could still be set.

## Proxies

| Option | Result |
|---|---|
| Echo `X-Forwarded-For` | Plain nginx does not send it |
| A hop-by-hop header | It relies on every proxy removing it |
| Echo the address of the connection | Chosen. It needs nothing from the proxy |

**Cost.** NAT looks like a proxy, so there too a final refusal becomes `outcome_unknown`. So does that of a `POST` or `PATCH`, which nginx repeats with `non_idempotent`.
Only errors and bulk responses have the header.

## Suspensions that stop the clocks

Peers close their connections to a silent node, so it must shake hands before any write can commit. Each side reports there how long it has heard nothing, and a node that measured less was suspended.
Comparing wall clocks was rejected: one node's clock step would close the connections of all others.

**Limit.** Nothing tells a node without peers, or one whose peers have all just started. A shard with one replica commits before any handshake.

## Independent check

A model that wrote none of this code tested `9aa8c270`, and repeated the load runs after the fixes below.

| Check | Result |
|---|---|
| Four runs of keyed bulk requests, their retries, token conditions and a feed reader. They had 80 kills, pauses and restarts, with alias moves and reindexes, and either drops or an upgrade from 0.3.0 | In 104,651 requests, all 139,455 repeated line results equalled the first, and 53,590 appends applied once each |
| Retries after a purge, with an alias move, a reindex, a restart or an upgrade. A purge after the drop of an alias's collection | No erased text in any file |
| A tenant deletion through an alias, followed by as many others as the share allows | 429 after 65,538. The record answered after 885 s, and after 1,090 s it had expired and the share was free |

Three bugs had one cause: code that tests `is_dropping` took a retained generation for an existing collection.

| Bug | Fix |
|---|---|
| A change of an alias or of synonyms that was planned before the drop applied after it, to the freed name. Only a unit test shows it | Both use `find_undropped_generation` |
| A collection that took over half of the memory for replicas could not be created again after its drop | A retained replica counts without its vectors. The 64 KiB of its Raft group stay, and a refusal names them |
| A drain was refused for the replica count of the dropped collection | The drain lowers that count |
