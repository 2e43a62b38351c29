# A login resets the history of expensive texts

**Found by** an independent tester (a model).

**How it shows.** In a debt, each login makes its query node forget which statements were expensive. A runaway beside logins is then refused only after it has started. 063643c6 has the bug too.

**Cause.** The reply that opens a database is not charged, so it has no `BudgetLevel`, and `observeStorage` takes that for the end of the debt.

**Fix.** Only the reply to a request for the database's incarnation sets the level (`observeLevel`).

**Tests.** `TestOpeningADatabaseKeepsItsBudgetLevel` and test/bugs/containment/login_resets_history_of_expensive_texts.
