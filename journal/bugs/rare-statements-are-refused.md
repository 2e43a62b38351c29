# Statements that PostgreSQL accepts were refused

**Found by** independent testers (models) of applications and of the clients.

| Statement | Error | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `ON CONFLICT DO NOTHING` without a target, beside a deferrable constraint | Always `55000` | The binder checked all arbiters. | As in PostgreSQL, a row that conflicts on an older index is skipped, and any other gives the error. | `TestSQL/dml/conflict_inference` |
| `CREATE TABLE event (source regclass DEFAULT 'event')` | `42P01` | Defaults were bound before the table was in the catalog. | They are bound after all columns, at the cost of one more edit of the catalog. | `TestSQL/ddl/self_referencing_default` |
| `ARRAY[x]::oidvector`, which Active Record sends for a uniqueness validation that ignores case | `42846` | No array had that cast. | The constructor has it. The result starts at subscript 0, so that it equals the catalog's values. | `TestSQL/types/vector_constructor` |

test/bugs/sql/rare_statements_are_refused shows the first two.
