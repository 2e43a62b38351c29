# A definer's cursor returned the result of a function that the fetching role cannot call

**Found by** an independent tester (a model). 83917fea does not have it.

**How it showed.** A `SECURITY DEFINER` function opened a cursor over a stable routine, which called a function without `EXECUTE` for the caller, or in a schema without `USAGE`. The caller fetched that result. PostgreSQL gives `42501`.

**Cause.** The cursor [reads ahead](../started-queries.md) as the definer. `RoleGuard` counted the privileges of a routine's tables as a use of the role, but not those of its functions.

**Fix.** While a guard watches, a statement or an expression that names a function which `PUBLIC` cannot call counts too, so the fetch gives `0A000`.

**Rejected.** Counting every nested call would refuse a cursor over a wrapper of a public function such as `uid()`.

**Tests.** `TestFetchUnderAnotherRoleFailsIfTheQueryCanObserveIt` and test/bugs/sql/definer_cursor_returns_result_of_private_function.
