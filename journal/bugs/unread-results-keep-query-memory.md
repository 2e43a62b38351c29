# Unread results kept the query memory

**Found by** an independent tester (a model).

**How it showed.** Databases whose clients read a large result slowly kept the node's query memory, so their neighbors' statements failed with `53000`.

**Cause.** The reclaimer gave an active session an error that does not end a write or a read of `COPY` data, and selected the same session in each round. An HTTP session could not be aborted at all, and each 256 KiB renewed the grace period of an aborted TCP session.

**Fix.** The reclaimer closes a session that has waited for its client for 50 ms. An abort ends the read of an HTTP body, and leaves 1 s in all for the remaining output on every transport.

**Cost.** A reclaimed or terminated session can lose the rest of a committed statement's result.

**Tests.** `TestSessionThatWaitsForItsClientYieldsMemory`, `TestSendTimeoutAppliesToEachPiece`, and clients/unread_results_keep_query_memory.
