# A JDBC call with an output parameter gave `42883`

**Found by** an independent tester (a model) of the clients.

**How it showed.** `{? = call double_price(?)}` found no function.

**Cause.** The driver sends a parameter of type `void` for each output parameter, and the binder treated it as an argument.

**Fix.** As in PostgreSQL, a function call omits such a parameter, and `CALL` infers its type. No cost.

**Tests.** `TestSQL/plpgsql/void_parameters` and test/bugs/clients/jdbc_function_call_gets_42883.
