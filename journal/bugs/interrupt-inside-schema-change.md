# An interrupt could leave a session inside a schema change

**Found by** a model's review of the packages that the watchdog may interrupt. It was read from the code, and never seen.

**Cause.** Those packages must not update state that outlives a statement. Package `ddl` sets the session's catalog and three flags, and restores them by `defer`. A signal
between an assignment and its `defer`, or inside the deferred function, would leave the session on an unfinished catalog. The review found no other such state and no new lock
in what has changed since the last release.

**Fix.** `Runner.ChangeSchema`, which cannot be interrupted, restores them too.

**Tests.** `TestInterruptedSchemaChangeLeavesEnvironmentUnchanged`.
