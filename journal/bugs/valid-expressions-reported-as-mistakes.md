# Four valid expressions gave another error than `0A000`

**Found by** an independent tester (a model) of the clients.

| Expression | Cause | Fix |
| --- | --- | --- |
| `person.display_name` for `display_name(person)` | Column notation for a call is not implemented | `0A000` if such a function exists, also for `(value).name` |
| `inet + 1` | The arithmetic and bitwise operators of `inet` are not implemented | `0A000` |
| `'1mon1d'::interval` | The tokenizer did not end the name of a day before a digit | It does, and also `AD`, `BC`, `at` and `on` |
| `'... GMT+0100'::timestamptz` | The hours of a POSIX zone had at most three digits | Leading zeros are skipped. As in PostgreSQL, this zone is 100 hours west. |

**Cost.** None.

**Tests.** `TestSQL/query/unsupported_notation`, `TestSQL/types/datetime_token_boundaries` and test/bugs/sql/valid_expressions_get_wrong_errors.

**Regression,** found by another independent tester (a model). `'mon10:00'::timetz` was accepted, because the parser of times ignored the name of a day.
It now gives `22007`, as PostgreSQL does, also for `'mon 10:00'`, which earlier releases accept. Test: `TestSQL/types/time_with_weekday`.
