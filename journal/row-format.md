# Row format: every column in the value, tagged by column ID

## Problem

Apps migrate all day, so `ADD COLUMN` and `DROP COLUMN` must not rewrite rows. Scans decode every row on the query node.

## Options

| Option | Outcome |
| --- | --- |
| Positional values with a schema version in each row | Rejected without being built. The decoder would need every past schema. |
| Key columns only in the key | Rejected. Equal values share one key (`1.0` and `1.00`), so a key cannot be decoded. |
| `(column ID, value)` pairs in ID order, without NULLs | Chosen. A dropped column is skipped, and an added one reads as its missing value. It costs one byte per column. |

A table without a primary key gets a nanosecond timestamp and a random 8-byte process ID as its key. A sequence would
cost a round trip per statement, and a random key would lose the insertion order that users expect of `SELECT *`.

## Decoder

`BenchmarkDecodeTenColumns`, five integers and five short strings, eight alternating runs on a busy machine:

| Decoder | ns per row, best / median / worst |
| --- | --- |
| One call of `DecodeValue` per column | 95 / 136 / 148 |
| One loop with a size table, and integers and short strings inline | 55 / 76 / 103 |

The loop moved into package `types` because it needs the value tags.
