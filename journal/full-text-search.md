# Full-text search and extension types

**Problem.** Apps add search with `to_tsvector`, a generated column and a GIN index. Lexemes are stored, and ranks order pages, so
"close to PostgreSQL" would be a wrong result.

| Decision | Alternative | Why |
| --- | --- | --- |
| Values are held in their binary wire format | Canonical text, as for `jsonpath` | Text loses the shape of `a & (b & c)`, which equality sees, and must be parsed for every row. |
| One scanner for each token class | PostgreSQL's table of 77 states with a backtracking stack | Only six classes are treated differently. The scanners take 330 lines. `ts_debug`, which shows all 23, is left out. |
| blevesearch/snowballstem | kljensen/snowball | It is generated from the Snowball sources that PostgreSQL uses; the other is a port by hand. |
| Only `english` and `simple` | All of the library's languages | Each needs PostgreSQL's exact stop words. |
| `citext` has a fixed OID above 16,383, shared with its extension | An allocated OID, or a built-in one | Casts and operators are keyed by OID, and drivers treat unknown low OIDs as unsupported built-in types. Sharing it makes columns depend on the extension as they do on an enum. |

Compared with PostgreSQL 17.10 on 30,170 statements: 12,000 random strings of punctuation and words, 4,000 each of random queries
with ranks, cover density, headlines and web searches, and the words of this repository's docs and of PostgreSQL's sources.
The first run differed in 105. In 100, two operands matched one word, which PostgreSQL's headline then counts twice; it does here
now. The other 5 rank a query that has one lexeme both with and without `:*`, where PostgreSQL keeps whichever its unstable sort puts first.

## Other languages

Each stemmer was compared with PostgreSQL 17.10 on Snowball's test vocabularies, of 4,000 to 150,000 words.

| Library | Differences |
| --- | --- |
| blevesearch/snowballstem, in Go | French 79, Russian 112, Finnish 8, Danish 1. It stays for English, which has none. |
| tebeka/snowball 0.4.2, with the C code of Snowball 2.0 | None in 25 languages. Chosen, although its C code is old. It lacks Armenian, Serbian and Yiddish. |

The stop words are Bleve's, with 42 corrections for French, Russian and Spanish. Its Turkish list differs in 158 words, and none was compared for Nepali, so these two are left out.
The binary grew by 5.6 MB over the commits that include this change.

## Exact vector search

Apps store embeddings with pgvector's types. The target for an exact search was half of pgvector's time. **It is missed:** the search takes 1.0 to 4.9 times as long.

| Decision | Alternative | Why |
| --- | --- | --- |
| A value is its little-endian elements | The big-endian wire format | A distance reads a stored row in place. |
| Element-wise functions of tphakala/simd, and a fixed pairwise sum | The library's dot product | It chooses a kernel by processor, so an index on a distance could get different keys on different nodes. The cost of the fixed order was not measured. |
| `hnsw` and `ivfflat` are definitions without entries | `0A000` | Migrations run, and exact results are what the index approximates. No approximate index was built. |
| `earth` is a base type with a domain's checks | A stored domain | Operators and casts are keyed by fixed OIDs. |

Medians of three alternating runs on two cores, with equal results. A run beside tests took up to 659 ms for the largest table, and 30 ms with the B-tree index.

| Rows searched | Dimensions | baltradb, ms | pgvector without an index, ms |
| --- | --- | --- | --- |
| 1,000 | 1,536 | 15.6, 13.2, 11.6 | 3.2, 3.4, 3.8 |
| 10,000 | 768 | 46.5, 31.4, 40.3 | 31.1, 30.4, 32.5 |
| 1,000 of 100,000, through a B-tree index | 768 | 8.2, 7.5, 7.4 | 5.8, 4.3, 5.4 |
| 100,000 | 768 | 410, 442, 395 | 266, 253, 212 |

The search was not profiled. Every vector travels to the query node, in 17 round trips for the first table, so the next step to try is a distance bound that storage applies.
