# The send timeout drops a committed result

**Found by** an independent tester (a model).

**How it shows.** A small `idle_in_transaction_session_timeout` closes autocommit connections of prompt readers, with "bad record mac" under TLS.

**Cause,** as read in the code. `connection.Send` (`internal/pgwire/connection.go`) sets an absolute write deadline before the write, so a scheduling delay of the query node counts as the
client's, and the write fails without a system call although the socket buffer is empty. crypto/tls has consumed a sequence number for the unsent record, so the `close_notify` that
`closeWithCause` sends next fails the client's MAC check. No bytes of two connections mix.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/clients/send_timeout_drops_committed_result.
