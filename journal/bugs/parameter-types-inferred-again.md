# A prepared statement failed after a column was widened

**Found by** an independent tester (a model) of the clients.

**Symptom.** Every execution with a binary parameter gave `0A000`.

**Cause.** Each plan inferred the parameter types again, and a binary value of the described type was refused.

**Fix.** On such a mismatch, the statement is planned with the described types. If those no longer fit, the error that makes
drivers prepare again remains.

**Cost.** A second cached plan for such a statement.

**Tests.** test/bugs/clients/prepared_statement_fails_after_widening.
