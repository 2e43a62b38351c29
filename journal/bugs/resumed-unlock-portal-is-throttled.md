# A resumed unlock portal is throttled

**Found by** an independent tester (a model).

**How it showed.** Over the budget, an advisory unlock that was fetched with a row limit of 1 released its lock, and then got `53400`.

**Cause.** `Executor.ResumePortal` verifies the transaction before each batch, and lacked the exemption that the verification after a statement has.

**Fix.** Both use `Verifier.IgnoreExemptRefusal`.

**Test.** test/bugs/containment/resumed_unlock_portal_is_throttled.
