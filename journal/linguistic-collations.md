# Linguistic collations

## Problem

Most PostgreSQL databases sort by `en_US`. After an import, `ORDER BY name` gave another order, and `name < 'c'` other rows.

## Source of the weights

| Option | Outcome |
| --- | --- |
| ICU or `strcoll` through cgo | Not built. Stored keys would depend on each host's library, which is how PostgreSQL's indexes get corrupted. |
| The keys of `golang.org/x/text/collate` as they are | Not built. They take five bytes per character and contain zeros, a collator is not safe for concurrent use, and its `Compare` has no primary level when punctuation is ignored. |
| That library's weights for each character alone, in an own encoding | Chosen. Without contractions, one digest over all code points pins every possible key. |

The library's table is from Unicode 6.2. Four rules cover the later changes that common text meets: Cyrillic diacritics, typographic quotation marks, new emoji, and
the leading vowels of Thai, which are the only contraction kept.

## Stored keys

| Option | Outcome |
| --- | --- |
| Keep indexes in code point order, and always sort | Not built. Nothing stored could become stale, but pagination by name and `max(name)` would read whole tables. |
| Derive an index's order from its column at each load | Not built. Domains, expressions and operator classes each add a rule, and a mistake reads a key in the wrong format. |
| Store an `Order` number with each index key | Chosen. The planner uses an index for a range or an order only if the numbers are equal, so a mistake costs a sort. |

`TestKeysNeverChange` fails if a release of the library or of Go changes any weight. New weights need a new `Order`. The database's default is in the catalog's
counters, so it is part of the hash by which plans are shared, and of every clone, snapshot and backup.

A key is the primary weights (one byte per ASCII character), the secondary and tertiary ones without their trailing defaults, and the text. It has no zero byte,
so storage can still skip it. Storage cannot build or decode it, which turns off three shortcuts for such keys and comparisons: index-only reads, the prefetch of a join's rows, and range filters.

Equality never collates: hash joins, grouping and filters on `=` still compare bytes.

## Differences from PostgreSQL

PostgreSQL 17.10 sorted 21,000 to 42,000 distinct random strings of one to six characters per row. Each group of 50 shares an alphabet of four, so ties are far more
frequent than in real text. The table counts the neighbors whose order differs here.

| Alphabet, with some ASCII | glibc 2.36 | ICU 78 | Before the four rules, if other |
| --- | --- | --- | --- |
| Words and lines of the manual (13,555) | 1, at a `ー` | 0 | |
| Letters, a digit, a space and `-_.` | 101 | 0 | |
| All ASCII, with control characters | 718 | 0 | |
| Latin-1; Latin Extended-A; Vietnamese | 350; 16; 33 | 0 | |
| Combining accents | 2,127 | 0 | |
| Typographic punctuation | 169 | 0 | 1,988 for ICU |
| Cyrillic | 1 | 0 | 2,291 and 2,306 |
| Greek; Arabic; Hebrew; Devanagari | 0; 5; 18; 1 | 0 | |
| Thai; kana | 579; 160 | 0 | |
| Chinese | 338 | 157 | |
| Hangul | 1,483 | 0 | |
| Emoji | 2,443 | 494 | |

The examples that were read for glibc are ties at the first level, except for Hangul and `ー`. In `A1 B` < `a1b`, `strcoll` seems to skip a digit's second-level weight when it
reads a run of digits and punctuation backward. That was not copied.

With `en_US.UTF-8` as the default on both sides, 14,400 generated statements showed no difference. The recorded SQL tests showed one, which is fixed: the text columns of PostgreSQL's
catalogs have the collation `C`.

## Wrong guess

The first encoder trimmed default weights by whole characters, so `É` kept a trailing one. Trimming bytes is both shorter and faster.
