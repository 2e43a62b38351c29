# Value representation

**Problem.** A point read has about 20 µs of CPU for the whole cluster (an earlier estimate, inherited), and a runaway scan's
allocations become its neighbors' garbage collection. Values must therefore pass from a row buffer to the wire without
allocating, and still behave exactly as in PostgreSQL.

Figures: `go test ./internal/sql/types -bench . -cpu 1`, one run on a shared, loaded 32-core machine.

## Datum

| Option | Finding |
| --- | --- |
| An interface | Allocates for every string, float and most integers. Not built. |
| A 24-byte struct: pointer, word, tag | Chosen. Strings, UUIDs and jsonb alias the row buffer. A context and two values fit in argument registers. |

A test pins decoding, key encoding and printing at zero allocations for bigint, numeric, text, float, timestamptz, uuid and
jsonb. Decoding and printing take 32 ns for a bigint, 54 ns for a UUID, 137 ns for a timestamptz and 249 ns for a
three-member jsonb. An interval does not fit beside the tag and allocates; it is usually a constant.

The tag holds the physical kind, so a stored value can be skipped without its type, which dropped columns need.

## numeric

| Option | Multiply and add, as in `sum(price * quantity)` |
| --- | --- |
| cockroachdb/apd, the first candidate, with a new value for each result | 293 ns, 2 allocations |
| An int64 coefficient inside the Datum, and math/big on overflow | 13 ns, none |

apd also has a precision where PostgreSQL has result scales, which derive from its base-10000 digits, so those rules had
to be written either way. Wrong guess: the exact logarithm would do for estimating a power's scale. PostgreSQL rounds it to 8
digits first, and the differential test found that this shows in 1e-30^0.5. Small integer powers are computed exactly,
because 0.5^17 is a tie at the result scale.

## Enums

A value is its label's sort order, a float. A new label takes a midpoint, so comparison and keys need no catalog, and
neither `ADD VALUE BEFORE` nor `RENAME VALUE` rewrites rows. An OID would need a lookup in every comparison.

## jsonb

Containers have an offset table of 1 to 4 bytes per entry, so `->` is a binary search that returns a substring. Numbers are
stored as their output text, because they are printed far more often than compared. The price is that `1e100000` expands
and that each container copies its content during parsing; both have a limit.

## Keys

Keys are not decodable, because 1.0 and 1.00, or '1 day' and '24 hours', must encode equally. Rows therefore repeat their
key columns in the value.

## Functions against PostgreSQL

Time per row of one expression over `generate_series(1, 50000)`, as a multiple of PostgreSQL 17's: best of two runs, on a
loaded machine, where ratios moved by up to 2x between runs.

| Expression | First version | Change | After |
| --- | --- | --- | --- |
| `ln` of numeric | 12.5 | Fewer square roots at low precision | 5.9 |
| `@?` with a filter | 11.2 | The parsed path is cached in the context | 4.7 |
| `to_char` of numeric | 9.0 | The parsed template is cached | 2.0 or less |
| `sqrt` of numeric | 6.3 | A table of big powers of ten | 2.8 |
| `avg(i / 7.0)` | 4.0 | The same, and 128-bit division for larger scales | 2.8 |
| `to_char` of timestamptz | 4.6 | No `fmt` for numbers: no clear gain | 4.3 |

Sums, casts to text, `md5`, `json_agg` and `date_trunc` took 0.2 to 0.9 times PostgreSQL's time.
