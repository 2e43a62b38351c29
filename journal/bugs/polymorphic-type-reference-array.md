# PL/pgSQL rejected `%TYPE[]` of polymorphic and array parameters

**Found by** an independent tester (a model).

**How it showed.** `CREATE FUNCTION` gave `42704` for `%TYPE[]` of `anyelement` or `int[]`, and `42804` for `FOREACH ... SLICE` into `%TYPE` of `anyarray`.

**Cause.** The validation at creation compiles the body with unresolved types, which have no array type and no element type. An array type has no array type either.

**Fix.** `%TYPE[]` keeps an array type, as in PostgreSQL. For a polymorphic type, both checks wait for the call.

**Tests.** internal/sql/sqltest/testdata/plpgsql/parameter_type_reference and test/bugs/sql/polymorphic_type_reference_array_is_refused.

**Regression,** from another tester (a model). The fix took `int2vector` and `oidvector` for array types, so their `%TYPE[]` stayed scalar. It now excludes them (test/bugs/sql/type_reference_array_of_vector_is_no_array).
