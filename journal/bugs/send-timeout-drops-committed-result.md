# The send timeout dropped a committed result

**Found by** an independent tester (a model).

**How it showed.** A small `idle_in_transaction_session_timeout` closed autocommit connections of prompt readers, with "bad record mac" under TLS.

**Cause.** A write's deadline could pass before the write began, so the node's scheduling delay counted as the client's. TLS then sent an alert after the unsent record.

**Fix.** `rawio.Conn` makes one attempt after an expired deadline, so a write fails only if the socket has no space. The send timeout is at least 1 s. After a failed write the socket closes without an alert.

**Cost.** A client that does not read keeps its session for 1 s under a shorter timeout.

**Tests.** `TestExpiredDeadlineFailsOnlyAWriteThatWouldWait`, `TestSendTimeoutAppliesToEachPiece`, and clients/send_timeout_drops_committed_result.
