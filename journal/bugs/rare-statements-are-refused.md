# Two statements that PostgreSQL accepts are refused

**Found by** an independent tester (a model) of applications.

| Statement | PostgreSQL 17 | baltradb |
| --- | --- | --- |
| `ON CONFLICT DO NOTHING` without a target, on a table with a deferrable unique constraint | Skips a row that conflicts on an earlier index, and gives `55000` for any other | Always `55000`. With the target `(id)` it works. |
| `CREATE TABLE event (source regclass DEFAULT 'event'::regclass)` | Creates the table | `42P01` |

**Open.** The causes are not confirmed, and no fix has been tried.

**Test.** test/bugs/sql/rare_statements_are_refused, expected to fail.
