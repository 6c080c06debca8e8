# Five assertions were lost with new features

**Found by** a model that compared the tests of f055addc with those of c6ab2d23.

| Lost assertion | Why | Now |
|---|---|---|
| `count()` compacts a session's tokens | Under tenant routing, a client must know which tokens were checked, and only a search said so | A count has `unchecked_shards` too, and all three clients use it. A scroll and a deletion still leave the tokens |
| A phone number is selected inside a sentence, and in another word order | The five documents had other digit groups, and became undecided | Each also has a document with the same groups |
| A shard that loses its majority during a move refuses writes within 2 s, and searches name it | The listed replicas of a moving shard are not its voters, so the check waited for the end of all moves | It takes the voters from the Raft configurations, both halves of a joint one too |
| A stopped cluster gets writes | Without the ranges of a reindex, no key can be chosen by its shard | It then writes a new key beside each of the clients' keys |
| `verify` repeats the request of a running reindex | A request that names tenant routing may cut the ranges again after the end | It begins at 1 document per second, repeats that three times, and then repeats it with the real rate |

Random runs seldom lose a majority during a move: 0 of the 30 losses in 250 seeds did. So `a_shard_that_loses_its_majority_during_a_move_refuses_writes_and_is_named`
begins the outage when a learner catches up, or when a configuration is joint.
