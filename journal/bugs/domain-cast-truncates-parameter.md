# A cast to a domain truncated a parameter

**Found by** an independent tester (a model) of applications' SQL.

**How it showed.** With a domain `sku` over `varchar(8)`, `DELETE ... WHERE code = $1::sku` deleted the row `WXYZ-000` for `WXYZ-0001`. PostgreSQL gives `22001`.

**Cause.** An untyped parameter or array literal took the domain's base type without its modifier, which the cast then applied explicitly.

**Fix.** Such a parameter keeps the modifier, and its input enforces it. An array literal is checked when it is bound. The same holds inside `ARRAY[...]` and `ROW(...)`,
under `COLLATE`, and for a parameter whose domain `PREPARE` declares. The generated differential tests later found the same truncation in a cast of a text to an array of the domain.

**Tests.** `TestSQL/types/domain_input`, `sql/prepared_domain_parameter_is_truncated` and `sql/domain_cast_truncates_parameter`.
