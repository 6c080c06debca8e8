# A search forwarded to a node that has missed the upgrade

Simulator seed 54030040 (`--reindex --upgrade`) failed with `WrongRanking`. Of four cursor pages through one node at version 4, the third had version 3's BM25 scores.
The node had forwarded it to the owner of a time slot, which had just restarted and had not learned of the raise.

The first guess was stale statistics from a lagging replica. But all four pages reported the same log positions.

The check had hidden most such cases: one search through a node at version 3 exempted all earlier searches of every node. With that check, 1 of 1,700 upgrade
seeds failed in this way. With an exemption for only that search, 5 of 800 did.

| Option | Result |
|---|---|
| Accept version 3's scores while any node lags | A client of one upgraded node would see scores alternate, for as long as a fault delays the owner |
| Require the owner to have applied all of the entry node's metadata | No new message, but every metadata change would briefly end forwarding |
| Send the entry node's version with the search | Chosen. An owner below it refuses, and the entry node searches by itself. It costs two bytes per forwarded search |

`a_slot_owner_that_missed_the_upgrade_scores_no_search_of_an_upgraded_node` fails without the owner's comparison: the score alternates between 0.131 and 0.224.
