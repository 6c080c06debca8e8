# A search ignored the token of its own tenant's lost write

**Found by** two models that wrote none of the code.

**How it showed.** After a rollback to before a split, and another split, a search with the token of "closed" returned 200 and "open".

**Cause.** The token's shard number now named a range outside the tenant's span, so the search dropped it.

**Fix.** A token has the random id of its shard's split, and is refused if the shard has another. [The rule](rule-lineage.md) has the decisions and the cost.

**Test.** `lost_positions_are_refused_although_their_shard_numbers_are_in_use_again` and `test_token_and_cursor_of_a_lost_child_are_refused_after_another_split`.
