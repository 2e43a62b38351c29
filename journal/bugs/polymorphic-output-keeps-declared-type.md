# A polymorphic output parameter kept its declared type

**Found by** an independent tester (a model).

**How it showed.** `CALL` of a procedure with one such parameter returned an empty string for an array, and `XX000` for a number.

**Cause.** In `FROM`, a function that returns no set had the columns of its declaration, and not those of the resolved call.

**Fix.** Every call uses its resolved columns.

**Tests.** `TestSQL/plpgsql/polymorphic_outputs` and test/bugs/sql/procedure_with_polymorphic_output_returns_wrong_value.
