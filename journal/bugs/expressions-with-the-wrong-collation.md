# Six expressions used the wrong collation

**Found by** a model that compared generated and targeted statements with PostgreSQL 17.10, under both linguistic default collations.

| Symptom | Cause and fix |
| --- | --- |
| `width_bucket` on strings gave another bucket. | It compared code points. It is now specialized for its collation, as `<` is. |
| A filter on `lower(name)` or `greatest(name, 'b')` above a `UNION ALL` with a `COLLATE "C"` column missed rows. | It matched an index on the same text under the column's own collation. Two calls are now equal only with the same collation. |
| The `CHECK` of a domain with `COLLATE` rejected valid values. | `VALUE` had the domain's collation. PostgreSQL gives it that of the base type. |
| A `RETURN` or `BEGIN ATOMIC` body compared by its arguments' collation. | PostgreSQL binds such a body at its creation, so its parameters keep their declared collation. |
| So did the parameters of `EXECUTE ... USING`. | They now have their types' collations. |
| `COLLATE` in a column definition list was ignored. | It is bound, and printed in a view's definition. |

**Cost.** None.

**Tests.** `TestLocales/en-US`.
