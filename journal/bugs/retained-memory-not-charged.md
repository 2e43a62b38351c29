# Plans, settings and descriptions outlived their statements without a charge

**Found by** an independent tester (a model) of containment. One database took a query node beyond `--memory` in five ways, and some of the
memory stayed after the database was deleted.

**Cause.** Each holder was weighed by the client's text, and not by what it retained.

| Holder | Retained | Fix |
| --- | --- | --- |
| A cached plan | Its own copy of each literal of a view | The binder counts literals. A statement whose literals do not fit gets `53200`. |
| A cached routine | The plans that its statements attach later | Each plan adds to the entry's weight, and a large one is charged to the running call. |
| An idle session | Its last plan, and in a block also its last syntax tree | Both are dropped above 64 KiB. |
| A prepared statement | The described columns | It keeps a seeded hash of them. |
| A savepoint | A version of the settings and of the edited catalog | It is charged what differs from the savepoint below it. |

The same mistake was in the plans of cursors, named portals and a pipeline's finished statements, the savepoints of `EXCEPTION` blocks, and an idle session's settings, temporary
objects, unnamed portal and compiled domain checks. A session now has an account of its own within its database's. When it idles, it drops what it
can build again and is charged for the rest above 32 KiB. When it closes, the account returns whatever it still holds.

Charging the described columns was rejected: they are normally shared with a cached plan, so large pools would be refused for memory that they do not use.

**Cost.** One more atomic addition per reservation, and a hash of the result's columns per execution of a prepared statement. A plan above 64 KiB
that the shared cache refuses is built again after each wait for the client.

**Tests.** `TestWhatOneSessionRetainsIsCharged`, `TestWhatOneStatementRetainsIsCharged`, `TestWhatIdleSessionsRetainIsCharged`,
`TestClosedSessionAccountHoldsNothing`, and in test/bugs/containment: plan_constant_cache_memory, routine_plan_cache_memory,
idle_connection_plan_memory, prepared_columns_memory and savepoint_settings_memory.
