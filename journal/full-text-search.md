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
