# Unread results keep the query memory

**Found by** an independent tester (a model).

**How it shows.** Databases whose clients read a large result slowly keep the node's query memory, so their neighbors' statements fail with `53000`.

**Cause,** as read in the code. `interruptLargestHolder` (`internal/sql/memory.go`) gives an active session an error that is not FATAL, so `Session.Interrupt` does not call Abort, and
`connection.Send` (`internal/pgwire/connection.go`) stays in its write, by default for 5 minutes per 256 KiB. An HTTP session has no Abort at all (`runSession`,
`internal/sqlhttp/handler.go`). The reclaimer selects the same holder again in each round, and so no other.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/clients/unread_results_keep_query_memory.
