# A `security_barrier` view leaked hidden rows through errors

**Found by** a review (a model) of the design.

**Cause.** The option was stored and never read.

**Fix.** [Security levels](../security-levels.md).

**Tests.** `TestSQL/query/security_barrier`, test/bugs/sql/security-barrier.
