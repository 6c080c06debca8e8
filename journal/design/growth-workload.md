# The workload `growth`

## Problem

`helpdesk` has one hashed vector per document, and its searches follow the tenants' sizes. A node beyond its memory sees something else: tickets with chunks, a model's
embeddings, and mostly tiny tenants, whose latency an overall p99 hides among that of the large ones, or the reverse.

## Design

It is one more corpus of the existing driver, so it has the same checks: brute force at the returned log positions, tokens, read-backs and digests.

| Question | Choice | Rejected |
|---|---|---|
| Vectors | A common mean, 2,000 topics that each stretch a falling spectrum differently, a ticket's offset, a chunk's offset, and noise. A latent component is copied to four dimensions | A dense projection of the latent vector, which takes 147,000 multiplications per chunk. The index rotates vectors anyway |
| The order of busy tenants | The search's index includes the number of its period of 5 minutes | A fixed count of searches per period, which holds for one rate |
| Writes | They follow the tenants' sizes, as in `helpdesk`. So do the searches that follow half of them, which raises the share of medium and large tenants from 20% to 28% | |
| Added chunks | 20 ids per ticket, which replace each other | New ids: the busiest ticket could reach the limit of 1,000 |
| Samples | The same number in each class | Uniform sampling, which gives the large tenant a tenth |

## Comparison with real embeddings

The real vectors are those of BANKING77, TweetSumm and the sentences of SciFact, cut at 48 tokens, with these sets' own queries. A NumPy script ranked one tenant's vectors for 500 queries by centered, rotated codes,
and by k-means lists of 128 vectors. Each cell has what recall@10 of 0.95 and of 0.99 needs.

| Vectors | Norm of the mean | Tenth cosine | Candidates, 1 bit | Candidates, 2 bits | Share of the rows in lists |
|---|---|---|---|---|---|
| `all-MiniLM-L6-v2`, 58,950 × 384 | 0.27 | 0.68 | 22 / 49 | 13 / 19 | 3.3% / 16% |
| `growth`, 59,127 × 384 | 0.48 | 0.83 | 42 / 97 | 19 / 34 | 2.9% / 9% |
| `all-mpnet-base-v2`, 20,000 × 768 | 0.31 | 0.67 | 16 / 29 | 12 / 16 | 4.8% / 17% |
| `growth`, 19,832 × 768 | 0.47 | 0.75 | 24 / 48 | 14 / 22 | 14% / 37% |

So the generator needs 1.2 to 2 times the candidates of these models. Its lists are as good at 59,000 vectors, and worse at 20,000, where most topics are too small for a list.
No real set above 59,000 vectors was compared.
