# A stored row constructor truncated its fields

**Found by** an independent tester (a model) of applications' SQL.

**How it showed.** With a field `zip varchar(5)`, `home address GENERATED ALWAYS AS (ROW(city, zip)) STORED` stored `12345` for `12345-6789`. PostgreSQL gives `22001`.

**Cause.** The stored text was `ROW(...)::address`, whose next binding is an explicit cast.

**Fix.** An implicit conversion that can apply a type modifier is printed without a label, as in PostgreSQL. Its context converts it again, which earlier releases do too.
`ALTER COLUMN TYPE` changes that context, so it adds the label. Without that, a tester (a model) got `(1.26,EUR)` from a default that had given `(1.3,EUR)`.

**Cost.** Stored text of earlier releases cannot be told from a cast that the user wrote, so the changelog asks to review it. Truncated values are not recoverable.
`ALTER COLUMN TYPE` gives `0A000` where its label could truncate a field.

**Tests.** `TestSQL/ddl/stored_conversions`, `TestColumnTypeChangeRefusesRowThatCouldBeTruncated`, `sql/column_type_change_drops_row_conversion` and `sql/stored_row_constructor_truncates_fields`.
