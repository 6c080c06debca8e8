# A shard's number was reused after a rollback or a forced recovery

Children take the next free numbers. After the loss of a split, a number can therefore name another range, and the loss of a reindex leaves tokens of a generation that nobody knows.
Code that *dropped* a token as irrelevant trusted both. A token is now dropped only with proof that it belongs elsewhere.

| Bug | Fix |
|---|---|
| [A search ignored its own tenant's lost token](search-ignores-token-of-lost-split.md) | A token has its split's id |
| [A tenant's feed missed deletions](feed-cursor-survives-lost-split.md) | A cursor has a hash of the ids of its span's splits |
| [A session on an alias forgot its write](alias-session-forgets-lost-write.md) | A token of no known or dropped collection is lost |
| [An import reported lost rows as stored](import-succeeds-after-lost-split.md) | It always resolves its tokens at the end |
| [A re-embedding got the wrong error](reembedding-misses-lost-split.md) | A token of an unknown child or generation is lost, not foreign |
| [A numeric `if_version` matches another write](numeric-if-version-after-rollback.md) | Open |

## Decisions

- **The id is in the 19 bits of the shard's number that 8,192 numbers leave.** The clients of 0.4.0 refuse a fourth number, the issuer has no free bit, and the index has 11. Stored outputs and search messages keep their types.
  A cursor's hash is in `next_shard` in the same way, because the Rust client decodes and re-encodes cursors.
- **`unchecked_shards` lists a child under both numbers.** The clients compare it with the number in a token. Those of 0.4.0 would otherwise merge tokens that no search has checked.
- **A token without an id proves nothing, but is not refused.** `export` makes such tokens from a cursor. If one names a child outside a search's span, that child's leader checks it.
- **The hash covers only the splits of the cursor's tenant,** so that a substitute for another tenant's lost split does not expire it.
- **The metadata remembers dropped generations, not the past targets of each alias.** That needs one place instead of every path that moves an alias, and the manual promises that any other collection's token is left out.
  A rollback to before an alias's move is found by asking the other collection, for at most 0.5 s.

## Cost

A child's token is up to 4 bytes longer before its Base64 encoding, and so is a cursor. An import sends one more request. The metadata keeps up to 16,384 ids.
A session on an alias fails if it holds a token of a collection that was dropped before the cluster reached version 5.

## What its tester found

`any_token_round_trips` no longer generated a token without a split id. It now generates both forms.

## What remains

At version 4 nothing may be added to a token or to the metadata. There, a search can still ignore the token of a lost split, and an alias's session that of a lost reindex.
The feed needs no id: a cursor without a position in a shard of its span expires.
