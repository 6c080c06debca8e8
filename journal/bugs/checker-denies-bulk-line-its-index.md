# The history checker denied a bulk line the index of its own entry

**Found by** a model that traced six failing seeds of `--split --reindex`, and wrote none of the code. The product was right in all six.

**How it showed.** A bulk request ended as `outcome_unknown`, and a read revealed the index of one line. The checker rejected the effect of another line of the same shard if no other index was free.

**Cause.** The checker divides a request by key classes, which any split separates. It marked the revealed index as used for the sibling classes too, and lets a write without a known index take only an unused one.

**Fix.** An index that only other lines of the same request use stays available to that request, and to no other. Giving the sibling lines exactly that index was tried first, and failed 5 of 500 seeds,
because the lines of one request can reach a later generation separately.

**Test.** `only_lines_of_the_same_request_share_a_revealed_index_after_a_reindex` accepts the right history and rejects two wrong ones.

**Cost.** None.
