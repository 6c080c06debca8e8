# Vector types and base64

At 768 dimensions, the vector was 3,072 of a ticket's 5,100 bytes, and parsing its digits was 23% of a node's samples during a load.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How a client learns the type | Read and cache the settings. Or name the type in each vector | A prefix, `f32:…`. A key that may only search cannot read the settings, and a cache is wrong after an alias moves: 384 `f32` components would be stored as 768 of `f16` |
| Base64 without a prefix | Infer the type from the length. Or require the collection's | The collection's. Inference would accept the wrong model's vectors for the same reason |
| Where it is decoded | In the parser. Or once the collection is known | `Vector::Untyped` lasts until the coordinator builds the entry. It converts for each generation, so a keyed retry after a reindex still matches the retired shard's fingerprint |
| Nodes of 0.3.0 | Retry with arrays after a 400. Or wait for a response header | The header. A bulk request fails line by line, so a retry could reorder a document's writes. The cost is that a client's first request has arrays |
| Fractions in `int8` | Round, scale, or refuse | Refuse. Rounding turns a unit vector into zeros, and a scale per vector changes `dot` and `l2` |
| Queries | Round to the type, or keep `f32` | Keep. The kernel widens the stored vector and calls the `f32` score, so all types and CPUs share one order of summation |
| An `int8` row without a vector | Reserve -128, or add a byte | A byte, because models emit -128 |
| Log entries | A variant of each change, or of the vector | The tag of the former `Option<Vec<f32>>` has more values, so `f32` keeps its bytes |
| The cause of a failed reindex | Name the document, or only the type | The first version named it. A review showed that the metadata would keep that id after a purge, and show it to other tenants |

## Measurements

One node, builds without LTO, alternating runs, on a machine with a load average of 10 to 33. [The manual](../../docs/vector-types.md#measurements) has the commands and the recall.

| 60,000 tickets | Load, documents/s | Load, µs | Search, µs |
|---|---|---|---|
| Before, arrays | 9,270, 10,981, 5,836 | 145, 121, 164 | 489, 413, 469 |
| `f32`, arrays | 8,910, 10,463, 4,888 | 143, 131, 180 | 484, 459, 486 |
| `f32`, base64 | 10,082, 14,563, 8,676 | 111, 96, 127 | 447, 351, 433 |
| `f16`, base64 | 22,906, 14,441, 15,767 | 59, 83, 72 | 445, 350, 462 |
| `int8`, base64 | 27,866, 21,702, 17,738 | 49, 56, 60 | 425, 430, 474 |

The first two rows suggest a regression, as did three more pairs of loads: 5.3, 6.4 and 6.5 s before, and 6.4, 7.2 and 6.3 s after. One profile of each build shows none: about 39,900 and
38,300 samples, with the same functions in about the same shares. A quiet machine has to decide. In memory, the type does not change a search's time, since it reads few exact vectors.

| Client + node µs per `f32` document, three runs | Before | After |
|---|---|---|
| Python, lists | 125–129 + 145–152 | 90–96 + 52–60 |
| Python, NumPy | 78–85 + 98–110 | 45–50 + 48–53 |
| `get_many` | 147–151 + 86–95 | 87–94 + 25–49 |
| A Python search, beside the merges of the load | 1,400–1,500 + 933–1,000 | 1,400–1,700 + 1,333–1,900 |
| `export` | 101–112 + 51–53 | 56–65 + 16–21 |
| `backup`, of 4,005 and 3,077 bytes | 261–288 + 51–57 | 170–181 + 20–21 |
| `restore` | 164–178 + 102–110 | 52–56 + 50–56 |
| `import`, finding the array with `serde_json` | 77–80 + 99–109 | 189–213 + 54–65 |
| `import`, splitting it at commas | 69–80 + 97–114 | 125–150 + 49–60 |

The node's time for the Python searches includes its background work, of which a faster load probably leaves more. I did not separate the two.

I expected `import` of arrays to gain. Somebody has to parse the digits, so base64 only moves that work from the node to the command. Where both shared three cores, the rate
was 9,386, 12,153 and 14,779 rows/s before, and 9,438, 10,316 and 14,550 after. It stays, because it halves the work of a cluster that also serves searches.

## Not built

An `int8` collection still stores the rotated 8-bit rows, which are as large as its vectors. The lists are built from them. Without them, a ticket would take about 2,030 bytes instead of 2,800.
