# PL/pgSQL rejected `$1%TYPE`

**Found by** an independent tester (a model).

**How it showed.** A function that declares a variable as `$1%TYPE` got `42601`.

**Cause.** The parser accepted only identifiers before `%TYPE`.

**Fix.** It resolves a parameter's number as it does for the target of an assignment. `$0` stays unsupported (`0A000`).

**Tests.** internal/sql/sqltest/testdata/plpgsql/parameter_type_reference and test/bugs/sql/parameter_number_in_type_reference.
