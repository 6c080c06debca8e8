# Statements that contradicted each other

A model that listed the promises of `b27c869` found 24 pairs of statements that disagreed. Where the product could keep the stronger one, it was
fixed. Otherwise the page that misdescribed the behavior was corrected.

| Subject | Outcome |
|---|---|
| A deleted document and `local` searches | Page: the README and promise 3 name the exception, which a request must ask for |
| Results and the shard count | Page: scores are independent of it, and each page names the approximate vector ranking |
| Requests that need the metadata group | Page: one list in the guarantees' limits |
| Atomicity of a shard's bulk lines | Page: 32 lines and 8 MiB everywhere |
| How long an external version is kept | Product: it survives a restore, a purge and a write without one. Page: 7 days everywhere |
| Clocks | Page: only a revocation assumes their rates |
| `shards_unreachable` without shards | Product: a node without the metadata answers `no_quorum` |
| Writes after a lost majority | Page: promise 5 includes the 2 s of detection |
| Bulk writes beside a full replica | Page: the fault model links to the one table |
| Searches on a full disk | Page: while the node can store its shards' writes |
| A purge and quarantined files | Product: a purge fails while they exist |
| Equal segments and a merge beyond the memory | Page: such a merge leaves several files. Replicas do not compare the files' names |
| The result set of a hybrid search | Page: later pages widen it |
| The hybrid `score` | Page: identifiers and later windows are named as exceptions |
| The majorities that `validated` needs | Page: those of the hits' shards |
| E-mail addresses with `simple` syntax | Page: they match only whole |
| Tokens and epochs | Page: only a forced recovery invalidates tokens |
| Implied actions | Page: `admin` implies `monitor` |
| The command line of emptied founders | Page: the exception is linked |
| `safe_to_stop` | Page: never true below 3 replicas, and Kubernetes does not ask for it |
| `external_version` on a patch | Page: it is refused |
| The lifetime of an export cursor | Page: at most 2 minutes |
| The number of tokens | Page: 4,096 is a read's limit. `resolve_tokens` takes 8,192, those of the shards before and after a reindex |
| `null` | Page: it equals an absent field outside patches and filters |
